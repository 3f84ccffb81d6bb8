#include "consortium/governance.h"

#include <fmt/format.h>

#include <set>

#include "consortium/json.h"
#include "consortium/measures.h"
#include "consortium/member_keys.h"
#include "consortium/proposal_id.h"
#include "consortium/versions.h"
#include "crypto/random.h"
#include "ledger/period_end.h"

namespace pledger::consortium {
namespace {

std::vector<std::string> active_banks(const notes::Registry& registry) {
  std::vector<std::string> names;
  for (const notes::Member& member : registry.banks()) {
    if (member.may_start_business() && !member.locked) names.push_back(member.name);
  }
  return names;
}

// Not part of motion_of, whose answer must not depend on the installed Unicode tables.
Result<> check_names(const PublicView& view, const Measure& measure) {
  const Admit* admit = std::get_if<Admit>(&measure);
  return admit != nullptr ? check_new_names(admit->members, view.pool->registry().members())
                          : Result<>{};
}

// None for a member that takes no part in the raise.
Result<std::optional<notes::Amount>> share_in(const Raise& raise, const pool::State& pool,
                                              const notes::ViewingKey& key) {
  const notes::Member* self = pool.registry().find(address_of(key));
  for (const ledger::Transaction& opening : raise.openings) {
    if (self == nullptr || pool::maker_of(opening, intake_of(raise)) != self->id) continue;
    const auto effects = pool::read_own(pool, key, self->id, scan_row_of(opening.statement),
                                        detail_row_of(opening.statement));
    if (!effects) return fail("bad_opening", "the opening in this bank's name is not its own");
    return effects->opened.room;
  }
  return std::nullopt;
}

// With every bank's signature, since no relay or validator takes a larger act.
Result<> check_fits_an_act(const PublicView& view, const ledger::Motion& motion) {
  const ledger::Act act{motion, std::vector<ledger::Endorsement>(governors_of(view.fields).size())};
  if (encoded_size(act) <= ledger::kMaxActBytes) return {};
  return fail("too_large",
              fmt::format("this would make an act of over {} KiB: split it into several",
                          ledger::kMaxActBytes >> 10));
}

// Neither relation of the pledge knows what the other has taken. Only a bank's own choice is held
// to this, since an act that has passed must stay readable.
Result<> check_has_no_rival(const PublicView& view, const Measure& measure) {
  const Deploy* wanted = std::get_if<Deploy>(&measure);
  if (wanted == nullptr || !wanted->relation.starts_with("pledge/")) return {};
  for (const char* rival : {"pledge/1", "pledge/2"}) {
    if (rival == wanted->relation || !is_deployed(view.fields, proof::contract_id(rival))) continue;
    return fail(
        "bad_proposal",
        fmt::format("this ledger has {}, and with both an invoice could be pledged twice", rival));
  }
  return {};
}

// The ledger cannot go back to a seal that it has passed.
Result<> check_ends_in_time(const PublicView& view, const Proposal& proposal) {
  const EndPeriod* end = std::get_if<EndPeriod>(&proposal.measure);
  if (end == nullptr || end->unix_time_ms == 0) return {};
  if (end->unix_time_ms <= view.unix_time_ms) {
    return fail("out_of_turn", format_time(end->unix_time_ms) +
                                   " has passed, and a period cannot end in the past");
  }
  if (proposal.expires_unix_ms >= end->unix_time_ms) {
    return fail("out_of_turn",
                "this proposal could be enacted after the period's end; propose it again");
  }
  return {};
}

Result<> check_none_is_admitted(const PublicView& view, const Measure& measure) {
  if (!outlasts_admissions(view.fields, measure)) return {};
  const notes::Registry& registry = view.pool->registry();
  for (const Enrolment& firm : std::get<Admit>(measure).members) {
    const notes::Member* member = registry.find(firm.name);
    if (member == nullptr) member = registry.find(firm.keys.address);
    if (member == nullptr) continue;
    return fail("out_of_turn", member->name + " is a member already; propose the others again");
  }
  return {};
}

// An opening or a consent is a proof, which holds only in its format and for the members it saw.
Result<> check_still_holds(const PublicView& view, const ledger::Transaction& proved) {
  if (proved.statement.format < ledger::format_of(view.fields)) {
    return fail("out_of_turn",
                "the ledger's format has changed since an opening or a consent in this proposal "
                "was made; propose it again");
  }
  for (const ledger::Query& query : proved.statement.transcript) {
    const auto* root = std::get_if<ledger::Contains>(&query);
    if (root == nullptr || root->field != notes::kRegistriesField ||
        view.fields.find({pool::contract(), root->field, root->item}) != nullptr) {
      continue;
    }
    return fail("out_of_turn",
                "a member was locked, suspended or given a new key since an opening or a consent "
                "in this proposal was made; propose it again");
  }
  return {};
}

Result<> check_proofs_still_hold(const PublicView& view, const Measure& measure) {
  return std::visit(
      [&](const auto& one) -> Result<> {
        if constexpr (requires { one.openings; }) {
          for (const auto& opening : one.openings) PLEDGER_TRY(check_still_holds(view, opening));
        } else if constexpr (requires { one.consent->statement; }) {
          if (one.consent) return check_still_holds(view, *one.consent);
        }
        return {};
      },
      measure);
}

Result<> check_in_turn(const PublicView& view, const Proposal& proposal) {
  if (proposal.ledger != view.pool->scope().ledger) {
    return fail("wrong_ledger", "this proposal is for another ledger");
  }
  if (view.fields.contains(ledger::kSystem, ledger::kActsField, encode(proposal.id))) {
    return fail(
        "out_of_turn",
        fmt::format("the ledger has its act {} already, and an act counts only once", proposal.id));
  }
  if (proposal.version != version_of(view.fields, proposal.measure)) {
    return fail("out_of_turn",
                "another act has changed what this proposal changes; propose it again");
  }
  if (proposal.expires_unix_ms < view.unix_time_ms) {
    return fail("out_of_turn", "this proposal expired at " + format_time(proposal.expires_unix_ms));
  }
  return {};
}

}  // namespace

std::vector<Governor> governors_of(const ledger::Fields& fields) {
  std::vector<Governor> governors;
  for (const auto& [key, name] : fields.entries(ledger::kSystem, ledger::kGovernorsField)) {
    if (const auto signer = decode<crypto::SignerKey>(key.item.value_or(Bytes{}))) {
      governors.push_back({std::string(as_text(*name)), *signer});
    }
  }
  std::ranges::sort(governors, {}, &Governor::name);
  return governors;
}

uint64_t act_count(const ledger::Fields& fields) {
  return fields.entries(ledger::kSystem, ledger::kActsField).size();
}

bool is_enacted(const PublicView& view, const ledger::Motion& motion) {
  const Bytes* id =
      view.fields.find({ledger::kSystem, ledger::kActsField, encode(motion.sequence)});
  return id != nullptr && *id == encode(ledger::id_of(view.pool->scope().ledger, motion));
}

bool is_deployed(const ledger::Fields& fields, const ledger::ContractId& contract) {
  return fields.contains(ledger::kSystem, ledger::kContractsField, contract);
}

Result<> check_erases_no_end(const PublicView& view, const Measure& measure) {
  const EndPeriod* end = std::get_if<EndPeriod>(&measure);
  const auto enacted = ledger::next_period_end(view.fields, view.unix_time_ms);
  if (end == nullptr || !enacted || end->unix_time_ms < *enacted) return {};
  return fail("too_soon", "a period is to end at " + format_time(*enacted) +
                              "; enact the next end once that has passed");
}

Result<> check_open(const PublicView& view, const Proposal& proposal) {
  PLEDGER_TRY(check_in_turn(view, proposal));
  PLEDGER_TRY(check_has_no_rival(view, proposal.measure));
  PLEDGER_TRY(check_ends_in_time(view, proposal));
  PLEDGER_TRY(check_none_is_admitted(view, proposal.measure));
  PLEDGER_TRY(check_proofs_still_hold(view, proposal.measure));
  if (changes_members(proposal.measure) &&
      is_from_before_a_lock(proposal.id, view.pool->registry())) {
    return fail("out_of_turn",
                "a member has locked itself since this was proposed; propose it again");
  }
  return {};
}

Result<Proposal> propose(const PublicView& view, Measure measure, uint64_t expires_unix_ms) {
  const uint64_t id = new_proposal_id(view.pool->registry());
  if (Raise* raise = std::get_if<Raise>(&measure)) {
    raise->nonce = crypto::random<decltype(raise->nonce)>();
    if (raise->takers.empty()) raise->takers = active_banks(view.pool->registry());
    PLEDGER_TRY(takers_of(*view.pool, *raise));
  } else if (const NewKey* change = std::get_if<NewKey>(&measure)) {
    PLEDGER_TRY(check_change(view, *change));
  } else {
    PLEDGER_TRY(check_names(view, measure));
    PLEDGER_TRY(check_has_no_rival(view, measure));
    PLEDGER_TRY(steps_of(view, measure, id));
  }
  if (const auto* end = std::get_if<EndPeriod>(&measure); end != nullptr && end->unix_time_ms > 0) {
    expires_unix_ms = std::min(expires_unix_ms, end->unix_time_ms - 1);
  }
  const uint64_t version = version_of(view.fields, measure);
  Proposal proposal{view.pool->scope().ledger, id, std::move(measure), version, expires_unix_ms};
  PLEDGER_TRY(check_ends_in_time(view, proposal));  // Or a past end would be called expired.
  PLEDGER_TRY(check_open(view, proposal));
  if (std::holds_alternative<Admit>(proposal.measure)) {  // No other measure comes near that size.
    PLEDGER_TRY(motion_of(view, proposal).and_then(std::bind_front(check_fits_an_act, view)));
  }
  return proposal;
}

Result<ledger::Motion> motion_of(const PublicView& view, const Proposal& proposal) {
  PLEDGER_TRY(check_in_turn(view, proposal));
  return steps_of(view, proposal.measure, proposal.id).map([&](std::vector<ledger::Step>&& steps) {
    steps.emplace_back(raise_versions(view.fields, proposal.measure));
    if (auto votes = end_of_a_locked_vote(view, steps)) steps.emplace_back(std::move(*votes));
    return ledger::Motion{proposal.id,
                          describe(proposal.measure, ledger::format_of(view.fields)),
                          std::move(steps),
                          encode_proposal(proposal),
                          std::max(ledger::format_of(view.fields), ledger::kOldestWrittenFormat),
                          proposal.expires_unix_ms};
  });
}

Result<Review> review(const PublicView& view, const Proposal& proposal,
                      const notes::ViewingKey& key) {
  PLEDGER_TRY(check_open(view, proposal));
  Result<ledger::Motion> motion = motion_of(view, proposal);
  PLEDGER_TRY(motion);
  PLEDGER_TRY(check_fits_an_act(view, *motion));
  PLEDGER_TRY(check_names(view, proposal.measure));
  PLEDGER_TRY(check_notices(view, proposal.measure, view.unix_time_ms));
  const Raise* raise = std::get_if<Raise>(&proposal.measure);
  if (raise == nullptr) return Review{std::move(*motion)};
  return share_in(*raise, *view.pool, key).map([&](const std::optional<notes::Amount>& share) {
    return Review{std::move(*motion), share};
  });
}

Result<pool::Unproved> take_up(const PublicView& view, const Proposal& proposal,
                               const notes::SpendingKey& key, notes::Amount share) {
  PLEDGER_TRY(check_open(view, proposal));
  const Raise* raise = std::get_if<Raise>(&proposal.measure);
  if (raise == nullptr) return fail("bad_proposal", "this proposal does not raise the capacity");
  return takers_of(*view.pool, *raise).and_then([&](const std::vector<notes::MemberId>& takers) {
    return build_share(view.pool, key, intake_of(*raise), takers, share);
  });
}

Result<ledger::Endorsement> endorse(const PublicView& view, const Proposal& proposal,
                                    const notes::SpendingKey& key) {
  const crypto::Signer governor = governor_of(key);
  if (!view.fields.contains(ledger::kSystem, ledger::kGovernorsField, governor.key())) {
    return fail("not_allowed", "only a bank can sign a proposal");
  }
  return review(view, proposal, notes::viewing_key(key)).map([&](const Review& reviewed) {
    return ledger::endorse(proposal.ledger, reviewed.motion, governor);
  });
}

Result<ledger::Act> act_of(const PublicView& view, const Proposal& proposal,
                           const std::vector<ledger::Endorsement>& endorsements) {
  PLEDGER_TRY(check_open(view, proposal));
  PLEDGER_TRY(check_erases_no_end(view, proposal.measure));
  Result<ledger::Motion> motion = motion_of(view, proposal);
  PLEDGER_TRY(motion);
  const ledger::RecordId id = ledger::id_of(proposal.ledger, *motion);
  const std::vector<Governor> governors = governors_of(view.fields);
  PLEDGER_TRY(check_fits_an_act(view, *motion));
  ledger::Act act{std::move(*motion)};
  std::set<crypto::SignerKey> signers;
  Result<> all_sound;
  for (const ledger::Endorsement& endorsement : endorsements) {
    const auto governor = std::ranges::find(governors, endorsement.governor, &Governor::key);
    if (governor == governors.end()) {
      all_sound = fail("bad_signature", "a signature is not that of any bank of this ledger");
    } else if (!crypto::is_signed_by(endorsement.governor, id, endorsement.signature)) {
      all_sound = fail("bad_signature", "the signature of " + governor->name +
                                            " is forged, is for another proposal, or is from "
                                            "before the last admission or change of format");
    } else if (signers.insert(endorsement.governor).second) {
      act.endorsements.push_back(endorsement);
    }
  }
  if (signers.size() * 2 <= governors.size()) {
    PLEDGER_TRY(all_sound);
    return fail("under_signed",
                fmt::format("{} of the {} banks signed, and an act needs {}", signers.size(),
                            governors.size(), governors.size() / 2 + 1));
  }
  return act;
}

}  // namespace pledger::consortium
