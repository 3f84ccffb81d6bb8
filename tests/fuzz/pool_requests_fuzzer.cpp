// The list of requests that a counterparty finds in a box, with their details.
#include "base/check.h"
#include "contracts/pool/rules/memo.h"
#include "shown_details.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  const auto requests =
      pool::unpack_requests(ledger::Format::v3, {.memo = Bytes(data, data + size)});
  for (const pool::LedgerRequest& request : requests.value_or(std::vector<pool::LedgerRequest>())) {
    // The relation lets no wire's whole sum through.
    const unsigned fields = pool::unpack_details(request.details).value().fields();
    if ((fields & pool::Details::has_wired) == 0) fuzz::check_can_be_shown(request.details);
    PLEDGER_CHECK(decode<pool::LedgerRequest>(encode(request)) == request);
  }
  return 0;
}
