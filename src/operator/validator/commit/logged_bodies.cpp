#include "validator/commit/logged_bodies.h"

namespace pledger::validator {

store::LogChange with_bodies(order::Write write, std::vector<LoggedBody> bodies) {
  const size_t bytes = encoded_size(bodies);
  return {std::move(write),
          [bodies = std::move(bodies)](Bytes& record) { append_encoded(record, bodies); }, bytes};
}

Result<store::OrderLog> open_log(store::FileSystem& disk, const ledger::LedgerId& ledger,
                                 uint64_t segment_bytes, LogContents& contents) {
  contents = {};
  return store::OrderLog::open(disk, ledger, segment_bytes, contents.saved, [&](Decoder& decoder) {
    std::vector<LoggedBody> bodies;
    if (!decoder.read(bodies)) return false;
    for (auto& [id, body] : bodies) contents.bodies[id] = std::move(body);
    return true;
  });
}

}  // namespace pledger::validator
