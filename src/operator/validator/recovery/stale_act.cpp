#include "validator/recovery/stale_act.h"

#include <fmt/format.h>

#include <ranges>

namespace pledger::validator {
namespace {

// Only a disk can tell whether a seal before the act's certified one leads to it.
bool is_undeclared(const RecoveryAct& act, const ledger::SealVote& seal) {
  const ledger::SealVote& certified = act.terms().certificate.seal;
  // An earlier act has decided on the seals of an epoch before that one's.
  if (seal.number <= act.declared().unkept || seal.electorate.epoch < certified.electorate.epoch)
    return false;
  if (seal.number < certified.number) return seal.electorate.epoch > certified.electorate.epoch;
  if (seal.number == certified.number) return seal.hash != certified.hash;
  if (seal.number > act.terms().kept.number) return true;
  const ledger::SealFiles& kept = act.tail.at(seal.number - certified.number - 1);
  return seal.hash != hash_of(ledger::read_header(kept[index_of(ledger::Part::scan)]).value());
}

// It may have been answered, and even certified, though no disk has saved the certificate.
bool has_unseen_request(const RecoveryAct& act, ValidatorId witness, const Testimony& log) {
  const Findings declared = act.declared();
  if (log.blank || log.epoch != ledger::epoch_of(act.link().update.number) ||
      declared.met_bad_proof)
    return false;
  // An act of release 0.5 or earlier says only what it keeps.
  const auto [kept_index, kept_term] = act.terms().kept.closed_at;
  const order::Point seen =
      act.signatures.empty() ? order::Point{kept_index - 1, kept_term} : declared.newest_entry;
  return std::ranges::any_of(requests_after(seen, log), [&](const EntryHash& hash) {
    return !std::ranges::binary_search(declared.later_requests, hash) &&
           !std::ranges::binary_search(declared.later_requests, dropped_at(witness, hash));
  });
}

struct Unkept {
  std::string holder;
  std::string what;
};

// A log that the drafter never saw may end with entries that never committed. Any that did
// are in the logs that the drafter saw too, unless those were so few that one liar could hide them.
std::optional<Unkept> find_unkept(const ledger::ValidatorSet& known, const RecoveryAct& act,
                                  const Testimonies& testimonies) {
  for (const auto& [id, testimony] : testimonies) {
    const std::string& name = known.ever()[id].info.name;
    for (const ledger::Certificate& one : testimony.certificates) {
      if (is_undeclared(act, one.seal) && may_be_genuine(known, one, id))
        return Unkept{name, fmt::format("a certificate of seal {}", one.seal.number)};
    }
    if (!has_unseen_request(act, id, testimony)) continue;
    if (std::ranges::binary_search(act.link().update.voters, id))
      return Unkept{name, "logged a request since the draft"};
    if (act.declared().could_one_hide_a_commit())
      return Unkept{name, "logged a request that may have been confirmed"};
  }
  return std::nullopt;
}

}  // namespace

std::set<EntryHash> requests_after(order::Point point, const Testimony& log) {
  std::set<EntryHash> hashes;
  order::Index index = log.base.index;
  for (const order::Entry& entry : log.entries) {
    if (order::is_behind(point, {++index, entry.term}) && has_requests(entry))
      hashes.insert(hash_of_entry(index, entry));
  }
  return hashes;
}

bool may_be_genuine(const ledger::ValidatorSet& known, const ledger::Certificate& certificate,
                    std::optional<ValidatorId> witness) {
  const Result<> checked =
      check_past_certificate(*known.as_of(certificate.seal.electorate.since), certificate);
  if (checked || checked.error().code != ledger::kLaterVoters) return checked.has_value();
  const auto is_run_by_witness = [&](const ledger::Joiner& one) {
    return witness && one.info.operator_name == known.ever()[*witness].info.operator_name;
  };
  const bool has_one_operator = std::ranges::all_of(known.ever(), is_run_by_witness);
  return std::ranges::any_of(certificate.signatures, [&](const ledger::VoterSignature& one) {
    return one.signer < known.ever().size() &&
           (has_one_operator || !is_run_by_witness(known.ever()[one.signer])) &&
           holds(known, certificate.seal, one);
  });
}

ledger::ValidatorIds witnesses_for(const ledger::ValidatorSet& known, const RecoveryAct& act) {
  ledger::ValidatorIds ids;
  std::ranges::set_union(known.as_of(act.link().update.number)->members(), known.members(),
                         std::back_inserter(ids));
  for (const ValidatorId id : act.declared().distrusted) std::erase(ids, id);
  return ids;
}

bool has_taken_effect(const ledger::ValidatorSet& known, const RecoveryAct& act,
                      const Testimonies& testimonies) {
  const auto shows_it = [&](const ledger::Certificate& one) {
    return one.seal.electorate.epoch >= act.terms().epoch && check_past_certificate(known, one);
  };
  return std::ranges::any_of(testimonies | std::views::values, [&](const Testimony& testimony) {
    return std::ranges::any_of(testimony.certificates, shows_it);
  });
}

Result<Testimonies> testimonies_in(const ledger::ValidatorSet& known, const RecoveryAct& act,
                                   const std::map<ValidatorId, net::HttpResponse>& responses) {
  Testimonies testimonies;
  for (const auto& [id, response] : responses) {
    if (auto testimony = decode_testimony(response.body)) testimonies[id] = std::move(*testimony);
  }
  if (has_taken_effect(known, act, testimonies)) return testimonies;
  // A refusal has no log. If its certificate shows that the act is out of date, that says more.
  const bool is_stale = find_unkept(known, act, testimonies).has_value();
  for (const auto& [id, response] : responses) {
    if (testimonies.contains(id) && (response.status != kStrangerStatus || is_stale)) continue;
    return fail("no_testimony",
                fmt::format("{} runs but does not say what it holds (HTTP {}), and nothing was "
                            "changed. Upgrade or mend it, or stop it to give up whatever only it "
                            "holds. Then try again",
                            known.ever()[id].info.name, response.status));
  }
  return testimonies;
}

Result<> check_not_stale(const ledger::ValidatorSet& known, const RecoveryAct& act,
                         const Testimonies& testimonies) {
  const std::optional<Unkept> unkept = find_unkept(known, act, testimonies);
  if (!unkept) return {};
  return fail(
      kLossNotAccepted,
      fmt::format("the act is out of date, and nothing was changed: {0} has {1}, which the act "
                  "neither keeps nor declares lost. Start this validator again. If the ledger "
                  "then commits, it needs no recovery. Otherwise draft a new act at {0}, "
                  "with --epoch {2}",
                  unkept->holder, unkept->what, act.terms().epoch + 1));
}

// One that does not answer holds nothing up, as with a validator. So an archive that follows a
// history which the banks give up, and has ever newer certificates, must be stopped by a person.
Result<> check_archive_is_kept(const ledger::ValidatorSet& known, const RecoveryAct& act,
                               chain::Source& archive) {
  const auto newest = newest_certificate_of(archive);
  if (!newest) {
    const ledger::SealNumber claimed = archive.newest().value_or(0);
    if (claimed <= std::max(act.terms().kept.number, act.declared().unkept)) return {};
    return fail(
        "no_testimony",
        fmt::format("the archive {} says that it has seal {}, which the act does not keep, "
                    "but cannot show it, and nothing was changed. Mend its storage, or stop "
                    "it to give up whatever only it holds. Then try again",
                    archive.name(), claimed));
  }
  if (!*newest || (*newest)->seal.electorate.epoch >= act.terms().epoch ||
      !is_undeclared(act, (*newest)->seal) || !may_be_genuine(known, **newest, std::nullopt)) {
    return {};
  }
  return fail(kLossNotAccepted,
              fmt::format("the act is out of date, and nothing was changed: the archive {} has a "
                          "certificate of seal {}, which the act neither keeps nor declares lost. "
                          "Follow the runbook's \"An act that is out of date\". A new act needs "
                          "--epoch {}",
                          archive.name(), (*newest)->seal.number, act.terms().epoch + 1));
}

Result<> check_still_not_stale(const ledger::ValidatorSet& known, const RecoveryAct& act,
                               const Testimonies& testimonies) {
  const std::optional<Unkept> unkept = find_unkept(known, act, testimonies);
  if (!unkept || has_taken_effect(known, act, testimonies)) return {};
  return fail(
      kLossNotAccepted,
      fmt::format("the act that this validator has installed is out of date, so it will not start: "
                  "{0} has {1}, which the act neither keeps nor declares lost. If the ledger "
                  "commits, follow the runbook's \"An act that is out of date\". Otherwise draft a "
                  "new act at {0}, with --epoch {2} and this validator as --returning",
                  unkept->holder, unkept->what, act.terms().epoch + 1));
}

}  // namespace pledger::validator
