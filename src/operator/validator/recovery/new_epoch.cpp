#include "validator/recovery/new_epoch.h"

#include <fmt/format.h>

#include "ledger/seal_replay.h"
#include "store/certificate_store.h"
#include "store/identity.h"
#include "store/set_aside.h"
#include "validator/storage.h"

namespace pledger::validator {
namespace {

constexpr uint8_t kEpochFileVersion = 1;

// The file says which epoch the log is of. A disk that entered it without the act has no tail.
Result<std::optional<RecoveryAct>> load_act(store::FileSystem& disk) {
  const auto bytes = store::load_checked<Bytes>(disk, store::kEpochName, kEpochFileVersion);
  if (!bytes && store::is_lost(bytes.error())) return std::nullopt;
  return bytes.and_then(decode_recovery_act);
}

Result<> save_act(store::FileSystem& disk, const RecoveryAct& act) {
  return store::save_checked(disk, store::kEpochName, kEpochFileVersion, encode_recovery_act(act));
}

std::string shelf_of(const ledger::Recovery& terms) {
  return fmt::format("before-epoch-{}.", terms.epoch);
}

// It leaves the disk blank.
Result<> begin_log(store::FileSystem& disk, const ledger::LedgerId& ledger,
                   const RecoveryAct& act) {
  PLEDGER_TRY(store::save_identity(disk, {ledger, true}));
  PLEDGER_TRY(store::set_log_aside(disk, shelf_of(act.terms())));
  LogContents nothing;
  auto log = open_log(disk, ledger, Policy{}.log_segment_bytes, nothing);
  PLEDGER_TRY(log);
  const auto [index, term] = ledger::point_of_first_seals(act.terms().kept, 2);
  const order::Write first{.hard_state = order::HardState{.term = term, .blank = true},
                           .base = order::Point{index, term},
                           .first = index + 1,
                           .roll = {.membership = order::Membership{act.link().update.voters},
                                    .old_disks = act.terms().old_disks}};
  return log->write(std::array{with_bodies(first, {})});
}

// The disk's last seal that the act keeps. If it lacks the act's certified seal, that cannot
// be seen, and the answer is `undisputed`.
ledger::SealNumber last_in_common(const store::Archive& archive, const RecoveryAct& act,
                                  ledger::SealNumber undisputed) {
  const ledger::SealVote& certified = act.terms().certificate.seal;
  if (archive.last() < certified.number) return std::min(archive.last(), undisputed);
  ledger::SealNumber common = certified.number;
  for (const ledger::SealFiles& files : act.tail) {
    if (const auto own = archive.read(common + 1); !own || *own != files) break;
    ++common;
  }
  const auto own = archive.header(certified.number);
  if (common > certified.number || (own && hash_of(*own) == certified.hash)) return common;
  return undisputed < certified.number ? undisputed : 0;
}

Result<> take_seals_back(store::FileSystem& disk, ValidatorId self, const RecoveryAct& act,
                         const ledger::SealVote& own, bool was_blank) {
  const auto archive = store::Archive::open(disk);
  PLEDGER_TRY(archive);
  const auto rivals = store::read_whole(disk, store::kRivalsName).and_then(ledger::decode_rivals);
  const bool has_met_rival = rivals && rivals->other.certificate.seal.electorate.epoch >=
                                           act.terms().certificate.seal.electorate.epoch;
  const ledger::SealNumber unkept = act.declared().unkept;
  const bool may_be_dropped =
      unkept != 0 && own.number <= unkept && unkept <= act.terms().kept.number;
  // A blank disk may have been fetching from either side of a fork.
  const ledger::SealNumber undisputed = has_met_rival || may_be_dropped ? 0
                                        : own.number > 0 || was_blank   ? own.number
                                                                        : UINT64_MAX;
  // If the seal after its last is gone, nothing could ever show that its own are the ledger's.
  // Nor may a voter wait for returning validators to bring that seal: empty disks would copy its
  // seals, and wait too.
  const bool votes = std::ranges::binary_search(act.link().update.voters, self);
  const bool is_cut_off =
      (*archive)->last() < (votes ? act.declared().out_of_reach : act.declared().undecodable);
  const ledger::SealNumber common = is_cut_off ? 0 : last_in_common(**archive, act, undisputed);
  if (common == (*archive)->last()) return {};
  return store::set_seals_aside(disk, shelf_of(act.terms()), common);
}

// Only its peers' seals can show such a disk that its own are of another history, and not where the
// two part.
Result<> drop_seals_short_of_act(store::FileSystem& disk, const ledger::Recovery& terms) {
  const auto last = store::Archive::open(disk).map([](const auto& own) { return own->last(); });
  PLEDGER_TRY(last);
  if (*last >= terms.certificate.seal.number) return {};
  PLEDGER_TRY(store::set_seals_aside(disk, shelf_of(terms), 0));
  return store::set_rivals_aside(disk, shelf_of(terms));
}

// Number 0 is for none.
Result<ledger::SealVote> newest_certified(store::FileSystem& disk) {
  return store::CertificateStore::open(disk).map([](const auto& certificates) {
    return certificates->newest().value_or(ledger::Certificate{}).seal;
  });
}

// A certificate of the epoch shows it too, in case the file is damaged.
ledger::Epoch epoch_shown_by(const std::optional<RecoveryAct>& act,
                             const ledger::SealVote& certified) {
  return std::max(act ? act->terms().epoch : 0, certified.electorate.epoch);
}

// The disk must be of an earlier epoch than the act.
Result<> check_losses(store::FileSystem& disk, ValidatorId self, const ledger::ValidatorSet& known,
                      const RecoveryAct& act, Testimonies testimonies, bool accepts_loss) {
  const auto certified = newest_certified(disk);
  const auto archive = store::Archive::open(disk);
  PLEDGER_TRY(certified);
  PLEDGER_TRY(archive);
  const bool is_loss_declared = act.declared().is_loss_certain();
  const bool is_in_effect = has_taken_effect(known, act, testimonies);
  if (!is_in_effect) {
    // One that was away may hold more of a history that the banks have given up.
    const auto own = testimony_of(disk, known.ledger(), UINT64_MAX);
    if (own && (!is_loss_declared || std::ranges::binary_search(act.link().update.voters, self)))
      testimonies[self] = *own;
    PLEDGER_TRY(check_not_stale(known, act, testimonies));
  }
  const bool is_unkept = certified->number > act.terms().kept.number ||
                         (certified->number <= (*archive)->last() &&
                          certified->number > last_in_common(**archive, act, certified->number));
  const bool is_past_saving =
      is_in_effect || certified->electorate.epoch < act.terms().certificate.seal.electorate.epoch;
  if (!is_unkept || is_loss_declared || (is_past_saving && accepts_loss)) return {};
  return fail(
      kLossNotAccepted,
      fmt::format("this validator has a certificate of seal {}, which the act leaves out and its "
                  "drafter never saw. {}",
                  certified->number,
                  is_past_saving
                      ? "The ledger has gone on without it. Tell the banks, and add --accept-loss "
                        "to set it aside"
                      : "Start it again, and have a new act drafted with a higher --epoch"));
}

}  // namespace

Result<ledger::Epoch> epoch_of_disk(store::FileSystem& disk) {
  const auto own = load_act(disk);
  PLEDGER_TRY(own);
  return newest_certified(disk).map(
      [&](const ledger::SealVote& certified) { return epoch_shown_by(*own, certified); });
}

// A disk that entered the epoch without the act has no signatures of its findings.
std::optional<RecoveryAct> unsettled_act(store::FileSystem& disk) {
  std::optional<RecoveryAct> act = load_act(disk).value_or(std::nullopt);
  if (!act || act->signatures.empty()) return std::nullopt;
  const auto certified = newest_certified(disk);
  if (certified && certified->electorate.epoch >= act->terms().epoch) return std::nullopt;
  return act;
}

Result<> install_act(store::FileSystem& disk, ValidatorId self, const ledger::ValidatorSet& known,
                     const RecoveryAct& act, Testimonies others, bool accepts_loss) {
  const ledger::LedgerId& ledger = known.ledger();
  const auto identity = store::load_identity(disk, ledger);
  PLEDGER_TRY(identity);
  const auto own = load_act(disk);
  PLEDGER_TRY(own);
  const auto certified = newest_certified(disk);
  PLEDGER_TRY(certified);
  const ledger::Epoch epoch = epoch_shown_by(*own, *certified);
  const bool has_other_act = *own && encode((*own)->link()) != encode(act.link());
  if (epoch > act.terms().epoch || (epoch == act.terms().epoch && has_other_act)) {
    return fail("other_act", fmt::format("this validator has begun epoch {} from another act, or "
                                         "from a copy with other signatures",
                                         epoch));
  }
  if (epoch < act.terms().epoch) {
    PLEDGER_TRY(check_losses(disk, self, known, act, std::move(others), accepts_loss));
    PLEDGER_TRY(begin_log(disk, ledger, act));
    PLEDGER_TRY(take_seals_back(disk, self, act, *certified, identity->blank));
  } else if (accepts_loss) {
    PLEDGER_TRY(drop_seals_short_of_act(disk, act.terms()));
  }
  PLEDGER_TRY(save_act(disk, act));
  return store::save_identity(disk, {ledger, false});
}

Result<ledger::SharedSet> enter_epoch(store::FileSystem& disk, const ledger::Charter& charter,
                                      const ledger::SharedSet& known) {
  const auto own = load_act(disk);
  PLEDGER_TRY(own);
  if (*own && (*own)->terms().epoch >= known->epoch()) {
    return advanced(ledger::ValidatorSet::of_founders(charter), (*own)->updates);
  }
  if (known->epoch() == 0) return known;
  const auto certified = newest_certified(disk);
  PLEDGER_TRY(certified);
  const ledger::Epoch epoch = epoch_shown_by(*own, *certified);
  if (epoch >= known->epoch()) return known;

  const auto identity = store::load_identity(disk, known->ledger());
  const auto archive = store::Archive::open(disk);
  PLEDGER_TRY(identity);
  PLEDGER_TRY(archive);
  if (!identity->blank ||
      (*archive)->last() > known->recovery_after(epoch)->certificate.seal.number) {
    return fail(kNeedsRecoveryAct,
                fmt::format("the banks have begun epoch {}; stop this validator, and run `pledger "
                            "recovery install` with their act",
                            known->epoch()));
  }
  const ledger::SharedSet at_recovery = known->as_of(ledger::first_version_of(known->epoch()));
  const auto updates = at_recovery->updates_from(0);
  const RecoveryAct bare{{updates.begin(), updates.end()}};
  PLEDGER_TRY(begin_log(disk, known->ledger(), bare));
  PLEDGER_TRY(save_act(disk, bare));
  return known;
}

Result<std::optional<size_t>> survivors_for(store::FileSystem& disk, ledger::SealNumber head) {
  return load_act(disk).map([&](const std::optional<RecoveryAct>& act) -> std::optional<size_t> {
    const size_t vouchers = act ? act->declared().vouchers : 0;
    if (vouchers == 0 || head > act->terms().kept.number) return std::nullopt;
    return vouchers;
  });
}

Result<OnlyWhole> only_whole_for(store::FileSystem& disk) {
  return load_act(disk).map([](const std::optional<RecoveryAct>& act) {
    return act ? act->declared().only_whole : OnlyWhole{};
  });
}

Result<> carry_out_act(store::FileSystem& disk, const ledger::Charter& charter,
                       store::StoredLedger& stored) try {
  const auto own = load_act(disk);
  PLEDGER_TRY(own);
  if (!*own || !stored.damaged_recent_seals().empty()) return {};
  const RecoveryAct& act = **own;
  const ledger::KeptSeal& kept = act.terms().kept;
  const ledger::SealNumber certified = act.terms().certificate.seal.number;
  ledger::Ledger& ledger = stored.ledger();
  if (ledger.head().number < kept.number - act.tail.size() ||
      ledger.head().number >= kept.number + 2) {
    return {};
  }
  // Only `install` asks whether the act is out of date. If disks that have merely heard of it made
  // its seals, they would sign them too, and one operator could put it beyond recall.
  if (act.signatures.empty()) {
    const auto identity = store::load_identity(disk, id_of(charter));
    PLEDGER_TRY(identity);
    if (identity->blank) return {};
  }
  // Peers with empty disks fetch the ledger on the strength of it.
  PLEDGER_TRY(store::CertificateStore::open(disk).and_then([&](const auto& certificates) {
    certificates->add(act.terms().certificate);
    return certificates->save();
  }));
  ledger::SealReplay replay(charter, ledger);
  while (ledger.head().number < kept.number) {
    const ledger::SealFiles& files = act.tail.at(ledger.head().number - certified);
    const auto seal = ledger::read_seal(files);
    auto records = seal.and_then(ledger::records_of);
    PLEDGER_TRY(records);
    PLEDGER_TRY(replay.replay(*seal, std::move(*records)));
    PLEDGER_TRY(stored.keep(files));
  }
  while (ledger.head().number < kept.number + 2) {
    PLEDGER_TRY(replay.begin_epoch(act.link()).and_then([&](const ledger::Sealed& sealed) {
      return stored.keep(sealed.files);
    }));
  }
  return {};
} catch (const store::NullifiersUnreadable& error) {
  return fail(store::kDamaged, error.what());
}

}  // namespace pledger::validator
