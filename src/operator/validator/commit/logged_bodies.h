// How batch bodies are kept in the consensus log, beside the entries that name them.
#pragma once

#include <map>

#include "order/core.h"
#include "store/order_log.h"
#include "validator/messages.h"

namespace pledger::validator {

struct LoggedBody {
  BodyId id;
  SharedBody body;
};

struct LogContents {
  order::Saved saved;
  std::map<BodyId, SharedBody> bodies;  // At least those that the entries name.
};

store::LogChange with_bodies(order::Write write, std::vector<LoggedBody> bodies);

Result<store::OrderLog> open_log(store::FileSystem& disk, const ledger::LedgerId& ledger,
                                 uint64_t segment_bytes, LogContents& contents);

}  // namespace pledger::validator
