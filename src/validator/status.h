#pragma once

#include "order/core.h"
#include "validator/setup.h"

namespace pledger::validator {

struct Status {
  order::NodeId id = 0;
  order::Status order;
  bool ready = false;  // It takes transactions, unless it is busy.
  bool catching_up = false;
  bool has_disk_space = true;
  uint64_t disk_free_bytes = 0;
  int64_t clock_error_ms = 0;  // See ClockCheck.
  ledger::SealNumber seal = 0;
  ledger::SealHash seal_hash;
  ledger::Position position = 0;
  std::optional<std::string> problem;  // Why its storage is not open, if an error is the reason.
  uint64_t challenge = 0;              // For the operator's next command to sign.

  bool trusted() const { return order.standing == order::Standing::trusted; }
};

// The body of /v1/status.
std::string to_json(const Status& status, const Setup& setup, const ledger::LedgerId& ledger);

}  // namespace pledger::validator
