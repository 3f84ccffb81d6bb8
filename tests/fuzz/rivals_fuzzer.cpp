// The evidence of a fork, which the audit reads from another operator's folder.
#include "base/check.h"
#include "rivals_set.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  static const ledger::SharedSet kSet = fuzz::set_of_one();
  const auto rivals = ledger::decode_rivals({data, size});
  if (!rivals || !check_rivals(*kSet, *rivals)) return 0;
  // The only two seals that were ever signed have the number 3, and differ from seal 2 on.
  PLEDGER_CHECK(rivals->number == 2 || rivals->number == 3);
  PLEDGER_CHECK(rivals->one.certificate != rivals->other.certificate);
  return 0;
}
