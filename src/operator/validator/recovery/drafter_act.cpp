#include <fmt/format.h>

#include <future>

#include "ledger/old_disks.h"
#include "validator/recovery/drafter.h"

namespace pledger::validator {
namespace {

// The banks read from the act how many may vote. A lower bound on old disks that the ledger has had
// before lowers that number too, and the act has no place to say so.
Result<> check_promise_to_returning(const RecoveryAct& act, const ledger::Fields& fields) {
  const ledger::SetUpdate& update = act.link().update;
  const size_t limit = ledger::growth_limit(update.voters.size(), fields);
  if (update.members.size() <= limit || limit == act.growth_limit()) return {};
  return fail(
      "too_many_returning",
      fmt::format("those named in --returning could never vote again, since a ledger that "
                  "goes on with {} validators may grow only to {}. Start more of them before "
                  "the draft, even on new machines, or name at most {}",
                  update.voters.size(), limit, limit - update.voters.size()));
}

}  // namespace

Result<std::vector<crypto::SignerKey>> Drafter::governors_before(
    std::span<const ledger::SealFiles> tail) const {
  for (const ledger::SealFiles& files : tail) {
    const auto seal = ledger::read_seal(files);
    PLEDGER_TRY(seal);
    if (auto keys = ledger::governors_before(seal->scan.changes, seal->detail)) return *keys;
  }
  return governor_keys(ledger().sealed_fields());
}

// The drafter stays even if it is leaving, since its disk may be the only one with the ledger.
bool Drafter::stays(ValidatorId id) const {
  return known().is_member(id) &&
         (known().phase_of(id) != ledger::Phase::leaving || id == setup_.self);
}

Result<> Drafter::check_keeps_drafter(const ledger::SetUpdate& update,
                                      const ledger::ValidatorSet& before) const {
  const crypto::SignerKey& own = setup_.own_info().signer;
  const auto is_drafter = [&](const ledger::Joiner& one) { return one.info.signer == own; };
  if (before.find(own) || std::ranges::any_of(update.admitted, is_drafter)) return {};
  return fail("draft_elsewhere",
              "this validator's seals end before its own admission, so the act would leave out "
              "the disk that it is drafted from. Draft it at another, or --add this one");
}

ledger::SetUpdate Drafter::successors_of(const ledger::ValidatorSet& set) const {
  ledger::SetUpdate update{set.version(), inquiry_.added};
  for (const ValidatorId id : set.members()) {
    if (!stays(id)) continue;
    if (testimonies_.contains(id)) update.voters.push_back(id);
    if (testimonies_.contains(id) || is_named(inquiry_.returning, id)) update.members.push_back(id);
  }
  for (size_t added = 0; added < inquiry_.added.size(); ++added) {
    update.voters.push_back(update.members.emplace_back(set.ever().size() + added));
  }
  return update;
}

// An act ends every change that is under way.
std::vector<std::string> Drafter::lapsed_by(const ledger::SetUpdate& update,
                                            const ledger::ValidatorSet& before) const {
  const ledger::WantedValidators wanted(setup_.genesis->charter, ledger().sealed_fields());
  std::vector<std::string> names;
  for (const ValidatorId id : update.members) {
    if (id < before.ever().size() && !std::ranges::binary_search(wanted.ids(), id))
      names.push_back(before.ever()[id].info.name);
  }
  for (const ValidatorId id : wanted.ids()) {
    if (id >= before.ever().size()) names.push_back(wanted.ever()[id].info.name);
  }
  return names;
}

// How far that witness's disk is known to have come.
ledger::SealNumber Drafter::reached_by(ValidatorId id) const {
  if (id == setup_.self) return UINT64_MAX;
  ledger::SealNumber newest = 0;
  if (const Testimony& log = testimonies_.at(id); !log.blank) {
    for (const auto& one : log.certificates) newest = std::max(newest, one.seal.number);
  }
  return newest;
}

ShardsRead Drafter::read_shards(ShardsToRead wanted) const {
  const auto own = wanted.extract(setup_.self);
  auto others = std::async(std::launch::async, inquiry_.read_shards, std::cref(known()), wanted);
  std::vector<SoundShard> sound;
  if (own) sound = sound_shards_of(disk_, setup_.self, own.mapped());
  ShardsRead found = others.get();
  found[setup_.self] = std::move(sound);
  return found;
}

HistoryCount Drafter::count_history_under(const ledger::SetUpdate& update,
                                          ledger::SealNumber certified) const {
  HistoryAtHand history{.disk = disk_,
                        .seals = archive(),
                        .coded = ledger::coded_history_of(ledger().sealed_fields()),
                        .most_voters = known().most_voters(),
                        .returning = update.members.size() - update.voters.size(),
                        .only_here_through = certified,
                        .read_shards = std::bind_front(&Drafter::read_shards, this)};
  chain::Sources in_use = archives();
  std::erase_if(in_use, [this](const auto& source) { return is_left_out(*source); });
  history.is_archived = std::bind_front(gives_all, std::move(in_use), std::cref(known()));
  for (const auto& [id, log] : testimonies_) {
    if (!stays(id)) continue;
    history.holders.push_back({id, reached_by(id), log.shards});
    if (id != setup_.self && reached_by(id) > history.coded.through + 1)
      history.only_here_through = 0;
  }
  return count_history(history);
}

// One that needs a seal which cannot be decoded must itself fetch a snapshot.
uint16_t Drafter::count_vouchers(ledger::SealNumber out_of_reach) const {
  return std::ranges::count_if(testimonies_, [&](const auto& one) {
    const auto& [id, log] = one;
    return id == setup_.self || (known().phase_of(id) == ledger::Phase::voting && !log.blank &&
                                 reached_by(id) >= out_of_reach);
  });
}

Result<RecoveryAct> Drafter::write_act() {
  const auto certificate = newest_kept();
  PLEDGER_TRY(certificate);
  RecoveryAct act{.findings = findings_};
  for (const ledger::Certificate& one : certificates_) {
    if (one.seal.number >= archive().first() && !is_kept(one)) {
      act.findings.unkept = std::max(act.findings.unkept, one.seal.number);
    }
  }
  for (const ledger::Certificate& one : of_other_histories_) {
    if (one.seal.electorate.epoch >= certificate->seal.electorate.epoch && !is_kept(one)) {
      act.findings.unkept = std::max(act.findings.unkept, one.seal.number);
    }
  }
  for (auto number = certificate->seal.number + 1; number <= ledger().head().number; ++number) {
    PLEDGER_TRY(archive().read(number).map([&](auto&& files) { act.tail.push_back(files); }));
  }
  const auto governors = governors_before(act.tail);
  PLEDGER_TRY(governors);
  const ledger::Fields& fields = ledger().sealed_fields();
  const ledger::SharedSet before = last_that_vouches(*certificate);
  const ledger::SetUpdate update = successors_of(*before);
  PLEDGER_TRY(check_successors(setup_.genesis->charter, *before, update));
  PLEDGER_TRY(check_keeps_drafter(update, *before));
  act.findings.lapsed = lapsed_by(update, *before);
  const HistoryCount history = count_history_under(update, certificate->seal.number);
  act.findings.out_of_reach = history.out_of_reach;
  act.findings.undecodable = history.undecodable;
  act.findings.only_whole = history.only_whole;
  act.findings.vouchers = count_vouchers(history.out_of_reach);
  const ledger::Epoch epoch = inquiry_.epoch.value_or(newest_epoch_ + 1);
  if (epoch <= newest_epoch_)
    return fail("bad_epoch", fmt::format("the ledger is in epoch {} already", newest_epoch_));
  const ledger::OldDisks old_disks{old_disks_of(*before, fields).chosen,
                                   ledger::largest_minority(update.voters.size())};
  const ledger::Recovery terms{
      .epoch = epoch,
      .kept = kept_seal(ledger().head()),
      .first_position = ledger::first_position_after(ledger().head().end, before->epoch(), epoch),
      .changes = count_changes(fields),
      .old_disks = old_disks.bound(),
      .roster = before->roster(),
      .certificate = *certificate,
      .governors = *governors};
  std::ranges::copy(before->updates_from(0), std::back_inserter(act.updates));
  act.updates.push_back({update, {}, ledger::EndorsedRecovery{terms}});
  PLEDGER_TRY(check_promise_to_returning(act, fields));
  return act;
}

// Voters that an update named and that have certified nothing yet are passed over.
ledger::SharedSet Drafter::last_that_vouches(const ledger::Certificate& certificate) const {
  ledger::SharedSet set = advanced(known().as_of(0), ledger().sealed_fields());
  const uint64_t since =
      std::max(certificate.seal.electorate.since, ledger::first_version_of(set->epoch()));
  while (electorate_of(*set).since > since) set = set->as_of(electorate_of(*set).since - 1);
  return set;
}

}  // namespace pledger::validator
