#include "validator/storage.h"

#include "store/checked_file.h"
#include "store/identity.h"
#include "store/names.h"
#include "validator/commit/bad_proofs.h"
#include "validator/commit/clock_evidence.h"
#include "validator/messages.h"
#include "validator/recovery/new_epoch.h"

namespace pledger::validator {
namespace {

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
  PLEDGER_TRY(carry_out_act(disk, genesis.charter, **stored));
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

Result<> open_certificates(store::FileSystem& disk, const ledger::Charter& charter,
                           Storage& storage) {
  auto certificates = store::CertificateStore::open(disk);
  PLEDGER_TRY(certificates);
  storage.certificates = std::move(*certificates);
  const ledger::SealVote held = storage.certificates->newest().value_or(ledger::Certificate{}).seal;
  const ledger::Ledger& ledger = storage.ledger->ledger();
  storage.validators = advanced(ledger::ValidatorSet::of_founders(charter), ledger.sealed_fields());
  storage.own_chain = OwnChain::read(*storage.ledger, *storage.validators, held);
  if (held.number > ledger.head().number) storage.later_hashes[held.number] = held.hash;
  for (auto number = storage.archive()->last(); number > ledger.head().number; --number) {
    if (const auto header = storage.archive()->header(number)) {
      storage.later_hashes[number] = hash_of(*header);
      break;
    }
  }
  // If this file is damaged, the peers' certificates will halt the validator again.
  const auto rivals = store::read_whole(disk, store::kRivalsName).and_then(ledger::decode_rivals);
  if (rivals) storage.rivals = *rivals;
  storage.spent_audit = store::SpentAudit::load(disk, *storage.ledger);
  storage.bad_proof = BadProofs::load(disk);
  PLEDGER_TRY(only_whole_for(disk).map([&](auto found) { storage.only_whole = found; }));
  return survivors_for(disk, ledger.head().number).map([&](auto count) {
    storage.survivors = count;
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
                             const ledger::SharedSet& known, const proof::Verifier& verifier) {
  const ledger::Genesis& genesis = *setup.genesis;
  const auto epoch = enter_epoch(disk, genesis.charter, known);
  PLEDGER_TRY(epoch);
  Storage storage{.epoch = *epoch};
  storage.clocks = ClockEvidence::load(disk);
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
  const auto is_log_lost = has_lost_log(disk, storage);
  PLEDGER_TRY(is_log_lost);
  // A blank validator fetches the filler before it follows the log.
  const bool needs_filler =
      storage.ledger->has_lost_filler() && !storage.log_contents.saved.hard_state.blank;
  if (!needs_filler && !*is_log_lost) {
    PLEDGER_TRY(open_certificates(disk, genesis.charter, storage));
    return storage;
  }
  storage = {};
  PLEDGER_TRY(store::mark_log_lost(disk, ledger::id_of(genesis.charter)));
  return open_storage(disk, setup, known, verifier);
}

Result<Storage> reopen_ledger(store::FileSystem& disk, const Setup& setup,
                              const proof::Verifier& verifier) {
  auto stored = open_founded(disk, *setup.genesis, setup.policy.sizes, verifier);
  PLEDGER_TRY(stored);
  if ((*stored)->has_lost_filler())
    return fail(kLogMustClose, "seals from before the log are lost");
  Storage storage{.ledger = std::move(*stored)};
  PLEDGER_TRY(open_certificates(disk, setup.genesis->charter, storage));
  return storage;
}

}  // namespace pledger::validator
