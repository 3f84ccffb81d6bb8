// A host's list of firms. Whatever is accepted must be fit for a folder and for the ledger.
#include "base/check.h"
#include "host/config.h"
#include "host/firm_list.h"
#include "notes/names.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  const auto firms = host::read_firms({data, size});
  for (const host::Firm& firm : firms.value_or(std::vector<host::Firm>()))
    PLEDGER_CHECK(host::check_label(firm.label) && notes::check_name(firm.name));
  return 0;
}
