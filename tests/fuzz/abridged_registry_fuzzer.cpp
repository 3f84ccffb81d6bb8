// An exporter that keeps only a part of the registry reads a seal which changes a stranger's
// record. The input spoils that seal's changes, as a false summary may, and then what the wallet
// has stored.
#include "base/check.h"
#include "consortium/testing/test_ledger.h"
#include "spoilt.h"
#include "testing/seeded_random.h"

namespace {

using namespace pledger;
using consortium::kMill;
using notes::Registry;
using Changes = std::vector<ledger::FieldChange>;

struct Renewal {
  Renewal() {
    const testing::SeededRandom seeded(1);
    consortium::TestLedger ledger;
    before = ledger.fields();
    Registry::read(before).value()->abridge(before, kMill).value();
    ledger.renew(consortium::kPress);
    changes = encode(ledger.seals().back().scan.changes);
    root = Registry::read(ledger.fields()).value()->root();
  }

  ledger::Fields before;
  Bytes changes;
  notes::RegistryRoot root;
};

void use(const Result<Registry::Ptr>& registry) {
  if (!registry) return;
  for (const notes::Member& member : (*registry)->members())
    PLEDGER_CHECK((*registry)->membership(member.id).member == *(*registry)->find(member.name));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const Renewal kTrue;
  const ByteView edits(data, size);
  if (const auto changes = decode<Changes>(fuzz::spoilt(kTrue.changes, edits))) {
    ledger::Fields fields = kTrue.before;
    for (const ledger::FieldChange& change : *changes) fields.apply(change);
    const auto registry = Registry::keep_in(fields, kTrue.before, *changes);
    PLEDGER_CHECK(encode(*changes) != kTrue.changes || registry.value()->root() == kTrue.root);
    use(registry);
  }

  ledger::Fields stored = kTrue.before;
  const ledger::FieldKey key{notes::registry_contract(), notes::kMembersField};
  stored.apply({key, fuzz::spoilt(to_bytes(stored.value(key.contract, key.field)), edits)});
  use(Registry::read(stored));
  return 0;
}
