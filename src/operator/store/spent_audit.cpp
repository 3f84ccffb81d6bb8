#include "store/spent_audit.h"

#include "crypto/random.h"
#include "ledger/spends.h"
#include "store/names.h"

namespace pledger::store {
namespace {

constexpr uint8_t kSpentAuditVersion = 1;

Result<SpentAudit> load_saved_audit(FileSystem& disk) {
  return load_checked<SpentAudit>(disk, kSpentAuditName, kSpentAuditVersion);
}

}  // namespace

// No peer has a snapshot until history has been coded. A checkpoint that was set aside may come
// back, and is no later than the archive's end.
SpentAudit SpentAudit::load(FileSystem& disk, StoredLedger& stored) {
  if (auto saved = load_saved_audit(disk)) return *saved;
  SpentAudit audit;
  const auto segments = list_own(disk, kSegmentPrefix);
  if (stored.archive().first() > 1 || !segments || !segments->empty()) {
    audit.due_through = stored.saved_seal() > 0 ? stored.saved_seal() : stored.archive().last();
  }
  std::ignore = audit.save(disk);  // Or the next opening decides.
  return audit;
}

Result<> SpentAudit::require(FileSystem& disk, ledger::SealNumber seal) {
  auto audit = load_saved_audit(disk);
  if (!audit || audit->added_through > seal) audit = SpentAudit{};
  audit->due_through = seal;
  return audit->save(disk);
}

bool SpentAudit::may_go_beyond(FileSystem& disk, ledger::SealNumber seal) {
  const auto audit = load_saved_audit(disk);
  return !audit || std::max(audit->due_through, audit->added_through) > seal;
}

Result<> SpentAudit::save(FileSystem& disk) const {
  return save_checked(disk, kSpentAuditName, kSpentAuditVersion, *this);
}

Result<> SpentAudit::add(const ledger::SealFiles& next) {
  const auto seal = ledger::read_seal(next);
  PLEDGER_TRY(seal);
  if (seal->header.number != added_through + 1) return damaged("the order of the seals");
  const auto entries = ledger::spends_of(*seal);
  PLEDGER_TRY(entries);
  if (added_through == 0) salt = crypto::random<SpentSalt>();
  for (const auto& [nullifier, spend] : *entries)
    sum.add(salted(ledger::shortened(nullifier), salt), spend);
  added_through = seal->header.number;
  end = seal->header.end;
  return {};
}

}  // namespace pledger::store
