// What a light wallet reads: a summary from a relay, and a validator's reply to a Fetch.
#include "base/check.h"
#include "ledger/summary.h"
#include "protocol/fetch.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  const ByteView input(data, size);
  if (const auto summary = ledger::read_summary(input)) {
    PLEDGER_CHECK(encode_summary(*summary) == to_bytes(input));
    PLEDGER_CHECK(!follows(*summary, {}, {}) || summary->first() == 1);
  }
  if (const auto fetched = protocol::decode_fetched(input)) {
    PLEDGER_CHECK(!fetched->proves_row(5, {0, 8, {{{1}}}}));
  }
  return 0;
}
