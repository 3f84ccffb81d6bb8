#include "validator/storage.h"

#include "store/checked_file.h"
#include "store/identity.h"
#include "store/names.h"
#include "validator/messages.h"

namespace pledger::validator {
namespace {

// Whatever else an operator keeps in the folder is not this program's to erase. Shards and their
// descriptions stay too: each is checked against the agreed hash before it counts.
constexpr std::array kLedgerFiles{store::kNewestLogPrefix, store::kLogPrefix,
                                  store::kSparePrefix,     store::kKeptCheckpointPrefix,
                                  store::kCheckpointName,  store::kRunPrefix,
                                  store::kRepairPrefix,    store::kIndexPrefix,
                                  store::kSealsPrefix,     store::kSnapshotName};

// The tool that made a test genesis holds every key, so its many proofs would show nothing.
Result<> verify_proofs(const ledger::Genesis& genesis, const proof::Verifier& verifier) {
  if (genesis.charter.test) return {};
  if (verifier.verify_all(ledger::id_of(genesis.charter), ledger::Act{genesis.founding})) return {};
  return fail("bad_genesis", "a proof in the genesis does not hold; do not run this ledger");
}

Result<std::unique_ptr<store::StoredLedger>> open_founded(store::FileSystem& disk,
                                                          const ledger::Genesis& genesis,
                                                          const store::Sizes& sizes,
                                                          const proof::Verifier& verifier) {
  auto stored = store::StoredLedger::open(disk, ledger::id_of(genesis.charter), sizes,
                                          ledger::filler_rule_of(genesis.charter));
  PLEDGER_TRY(stored);
  ledger::Ledger& ledger = (*stored)->ledger();
  PLEDGER_TRY(ledger.understood());
  if (ledger.head().number == 0) {
    PLEDGER_TRY(verify_proofs(genesis, verifier));
    const auto sealed = ledger.found(genesis.founding, genesis.charter.founded_unix_ms);
    PLEDGER_TRY(sealed);
    PLEDGER_TRY((*stored)->keep(sealed->files));
  }
  PLEDGER_TRY((*stored)->archive().sync());
  return stored;
}

// A seal that consensus closed shows that there was a term, which a whole log would have. So does a
// file of seals that no index lists yet, since `init` leaves none.
Result<bool> has_lost_log(store::FileSystem& disk, const Storage& storage) {
  const order::HardState& state = storage.log_contents.saved.hard_state;
  if (state.blank || state.term > 0) return false;
  if (storage.ledger->ledger().head().closed_at.index > 0) return true;
  return store::list_numbers(disk, store::kSealsPrefix).map([&](const auto& segments) {
    return !segments.empty() && segments.back() > storage.ledger->archive().last();
  });
}

}  // namespace

Result<> init_storage(store::FileSystem& disk, const ledger::Genesis& genesis,
                      const proof::Verifier& verifier) {
  PLEDGER_TRY(store::init_disk(disk, ledger::id_of(genesis.charter)));
  const auto stored = open_founded(disk, genesis, {}, verifier);
  PLEDGER_TRY(stored);
  return (*stored)->save();
}

Result<Storage> open_storage(store::FileSystem& disk, const Setup& setup,
                             const proof::Verifier& verifier) {
  const ledger::Genesis& genesis = *setup.genesis;
  Storage storage;
  auto log = open_log(disk, ledger::id_of(genesis.charter), setup.policy.log_segment_bytes,
                      storage.log_contents);
  PLEDGER_TRY(log);
  for (const order::Entry& entry : storage.log_contents.saved.entries) {
    const auto* command = std::get_if<order::Command>(&entry.payload);
    if (command != nullptr) PLEDGER_TRY(decode_command(command->bytes));
  }
  storage.log = std::make_shared<store::OrderLog>(std::move(*log));
  auto stored = open_founded(disk, genesis, setup.policy.sizes, verifier);
  PLEDGER_TRY(stored);
  storage.ledger = std::move(*stored);
  const bool has_lost_filler = storage.ledger->has_lost_filler();
  const auto is_log_lost = has_lost_log(disk, storage);
  PLEDGER_TRY(is_log_lost);
  if (!has_lost_filler && !*is_log_lost) return storage;
  storage = {};
  const ledger::LedgerId id = ledger::id_of(genesis.charter);
  if (has_lost_filler) {
    PLEDGER_TRY(erase_storage(disk, id));
  } else {
    PLEDGER_TRY(store::mark_log_lost(disk, id));
  }
  return open_storage(disk, setup, verifier);
}

// Marked first, so that a crash midway leaves nothing that passes for a whole disk.
Result<> erase_storage(store::FileSystem& disk, const ledger::LedgerId& ledger) {
  PLEDGER_TRY(disk.empty_ruined_files());
  PLEDGER_TRY(store::save_identity(disk, {ledger, true}));
  for (const char* prefix : kLedgerFiles) {
    const auto names = store::list_own(disk, prefix);
    PLEDGER_TRY(names);
    for (const std::string& name : *names) PLEDGER_TRY(disk.remove(name));
  }
  return disk.sync_names();
}

}  // namespace pledger::validator
