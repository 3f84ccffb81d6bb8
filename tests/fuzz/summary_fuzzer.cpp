// What a light wallet reads: a summary from a relay, and a validator's reply to a Fetch.
// Also the base by which a relay checks a summary.
#include "base/check.h"
#include "ledger/summary.h"
#include "protocol/fetch.h"
#include "protocol/summary_base.h"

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
  PLEDGER_CHECK(
      !protocol::follows_base({{.number = 9, .end = 8}, {4, 8, {{{1}}}}, {{}}}, to_hex(input)));
  return 0;
}
