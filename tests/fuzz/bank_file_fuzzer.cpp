// A bank's statement, notification or status report. Whatever is read must be fit for the store,
// for JSON, and for matching.
#include "base/check.h"
#include "base/codec.h"
#include "iso20022/bank_file.h"
#include "notes/utf8.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  const Result<iso20022::BankFile> file = iso20022::read_bank_file({data, size});
  if (!file) {
    PLEDGER_CHECK(file.error().code == "bad_document" || file.error().code == "too_large");
    return 0;
  }
  for (const iso20022::Movement& movement : file->movements) {
    const std::string& amount = movement.money.amount;
    PLEDGER_CHECK(amount.find_first_not_of("0123456789.") == amount.npos);
    PLEDGER_CHECK(amount.find('.') > 0 && amount.find('.') + 2 < amount.size());
    PLEDGER_CHECK(movement.money.currency.size() == 3 && !movement.account.empty());
    PLEDGER_CHECK(movement.date.empty() || movement.date.size() == 10);
    PLEDGER_CHECK(notes::is_utf8(movement.party) && notes::is_utf8(movement.note));
    for (const iso20022::Invoice& invoice : movement.invoices)
      PLEDGER_CHECK(!invoice.names.empty());
    PLEDGER_CHECK(decode<iso20022::Movement>(encode(movement)) == movement);
  }
  for (const iso20022::Status& status : file->statuses)
    PLEDGER_CHECK(!status.code.empty() && decode<iso20022::Status>(encode(status)) == status);
  return 0;
}
