// The list of requests that a counterparty finds in a box, with their details.
#include "base/check.h"
#include "contracts/pool/rules/details_json.h"
#include "contracts/pool/rules/memo.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  const auto requests =
      pool::unpack_requests(ledger::Format::v3, {.memo = Bytes(data, data + size)});
  for (const pool::LedgerRequest& request : requests.value_or(std::vector<pool::LedgerRequest>())) {
    // Whatever is read can be shown, and an approver can state it again.
    const pool::Details details = pool::unpack_details(request.details).value();
    document::Reader shown(details_json(details));
    PLEDGER_CHECK(pool::details_in(shown) == details && shown.check());
    PLEDGER_CHECK(decode<pool::LedgerRequest>(encode(request)) == request);
  }
  return 0;
}
