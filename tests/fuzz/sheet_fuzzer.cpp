// Uploaded spreadsheets. Whatever is accepted must be a request that a wallet would take.
#include "base/check.h"
#include "sheets/sheet.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  const auto sheet = sheets::read_sheet({data, size}, {});
  if (!sheet) return 0;
  size_t counted = 0;
  for (const sheets::Sum& sum : sheet->sums) counted += sum.count;
  PLEDGER_CHECK(sheet->rows.size() == counted);
  for (const auto& [number, request] : sheet->rows) {
    // With no wallet there are no members, so a counterparty cannot be checked.
    PLEDGER_CHECK(pool::has_counterparty(request.operation) ||
                  pool::check_request({}, nullptr, request).has_value());
    PLEDGER_CHECK(notes::normalise_ref(request.ref) == request.ref);
  }
  return 0;
}
