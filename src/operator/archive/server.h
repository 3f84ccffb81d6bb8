#pragma once

#include "archive/config.h"
#include "ledger/act_check.h"

namespace pledger::archive {

// A running archive. It serves what its storage has, whether or not any validator answers.
class Server {
 public:
  static Result<std::unique_ptr<Server>> start(const Config& config, ledger::ActCheck check_acts);
  virtual ~Server() = default;
};

}  // namespace pledger::archive
