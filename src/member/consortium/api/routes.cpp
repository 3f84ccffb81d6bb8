// Proposing, signing and enacting the banks' decisions.
#include "consortium/api/routes.h"

#include "consortium/api/lock.h"
#include "consortium/api/validator_checks.h"
#include "consortium/member_keys.h"
#include "consortium/versions.h"
#include "service/api/routes.h"

namespace pledger::service {
namespace {

using namespace consortium;

constexpr uint64_t kDefaultLifeMs = 14 * kDayMs;

Json with(Json object, const char* key, Json value) {
  object[key] = std::move(value);
  return object;
}

Json governance_json(const PublicView& view) {
  Json answer{{"next_act", act_count(view.fields)},
              {"ledger_format", static_cast<int>(ledger::format_of(view.fields))},
              {"capacity", to_string(view.pool->capacity())},
              {"frozen", view.pool->terms().frozen},
              {"members", view.pool->registry().size()}};
  Json& banks = answer["banks"] = Json::array();
  for (const Governor& governor : governors_of(view.fields)) banks.push_back(governor.name);
  Json& suspended = answer["suspended"] = Json::array();
  Json& locked = answer["locked"] = Json::array();
  Json& retired = answer["retired"] = Json::array();
  for (const notes::Member& member : view.pool->registry().members()) {
    if (member.suspended) suspended.push_back(member.name);
    if (member.locked) locked.push_back(member.name);
    if (member.retired) retired.push_back(member.name);
  }
  Json& contracts = answer["contracts"] = Json::array();
  for (const auto& [key, relation] :
       view.fields.entries(ledger::kSystem, ledger::kContractsField)) {
    contracts.push_back(as_text(*relation));
  }
  return answer;
}

Result<> show(Context& context, const Call::Ptr& call) {
  return with_fresh_view(context, call, [call](const PublicView& view) -> Result<> {
    call->reply(governance_json(view));
    return {};
  });
}

Result<> draft(Context& context, const Call::Ptr& call) {
  const Json body = json_in(*call);
  const Result<Measure> measure = read_measure(body);
  const Result<uint64_t> expires = read_object(body, [&](Reader& in) {
    return in.has("expires") ? in.parsed("expires", parse_time)
                             : context.loop.unix_time_ms() + kDefaultLifeMs;
  });
  PLEDGER_TRY(measure);
  PLEDGER_TRY(expires);
  return with_fresh_view(
      context, call, [&context, call, measure, expires](const PublicView& view) -> Result<> {
        PLEDGER_TRY(check_validators(context.setup.charter, view, *measure));
        return propose(view, *measure, *expires).and_then([&](const Proposal& proposal) {
          return reply_if_addresses_are_free(
              context, call, view, proposal,
              with(with_effect(summary_of(proposal), context.setup.charter, view, *measure),
                   "proposal", to_document(proposal)));
        });
      });
}

Result<> review(Context& context, const Call::Ptr& call) {
  const Result<Proposal> proposal = proposal_in(json_in(*call));
  PLEDGER_TRY(proposal);
  return with_present_view(context, call, [&context, call, proposal](const PublicView& view) {
    return Reviewer(context).review(view, *proposal).and_then([&](const Json& answer) {
      return reply_if_addresses_are_free(context, call, view, *proposal, answer);
    });
  });
}

// Two openings for one proposal share a blinding, so they would show the difference of their
// shares.
Result<> hold_to_one_share(wallet::Store& store, const Proposal& proposal, notes::Amount share) {
  constexpr std::string_view kTable = "raise_shares.1";
  const Bytes key = encode(std::get<Raise>(proposal.measure).nonce);
  const auto earlier = store.get_as<notes::Amount>(kTable, key);
  PLEDGER_TRY(earlier);
  if (earlier->value_or(share) != share) {
    return fail(
        "conflict",
        "this bank took another share in this proposal; to change it, propose the raise again");
  }
  store.put(kTable, key, encode(share));
  return {};
}

Result<> make_opening(Context& context, const Call::Ptr& call) {
  const Json body = json_in(*call);
  const Result<Proposal> proposal = proposal_in(body);
  const auto share =
      read_object(body, [](Reader& in) { return in.parsed("share", notes::parse_amount); });
  PLEDGER_TRY(proposal);
  PLEDGER_TRY(share);
  const auto slot = context.ledger_slots.take();
  PLEDGER_TRY(slot);
  auto on_proved = context.lifetime.guard([&context, call, slot, summary = summary_of(*proposal)](
                                              const Result<ledger::Transaction>& opening) {
    if (!opening) return call->send_error(opening.error());
    context.reply_when_durable(call, with(summary, "opening", to_document(OpeningFile{*opening})));
  });
  return with_fresh_view(
      context, call, [&context, proposal, share, on_proved](const PublicView& view) -> Result<> {
        const Result<pool::Unproved> built =
            take_up(view, *proposal, notes::spending_key(context.setup.seed), *share);
        PLEDGER_TRY(built);
        PLEDGER_TRY(hold_to_one_share(context.wallet.store(), *proposal, *share));
        context.proving.prove(view.pool->scope().ledger, {built->statement, built->witness},
                              on_proved);
        return {};
      });
}

// Whoever holds the new key is bound by no approval, so one administrator cannot agree alone.
Result<> record_agreement(Context& context, const Call& call, const std::string& what) {
  if (call.clerk.name != kSeedsHolder) {
    const Result<bool> is_guarded = has_safeguard(context);
    PLEDGER_TRY(is_guarded);
    const Result<> allowed =
        *is_guarded ? context.consents.require(call.clerk.name, "agree to " + what) : Result<>();
    context.handover.save();
    PLEDGER_TRY(allowed);
  }
  context.audit_trail.add(call.event(EventType::key_change_agreed), "agreed to " + what);
  return {};
}

Result<> consent_to_retire(Context& context, const Call::Ptr& call, Proposal proposal) {
  return with_fresh_view(context, call, [&context, call, proposal](const PublicView& view) mutable {
    Retire& retire = std::get<Retire>(proposal.measure);
    return consent_to(view, retire, proposal.id, notes::spending_key(context.setup.seed))
        .and_then([&](const EqualLogs& consent) -> Result<> {
          PLEDGER_TRY(record_agreement(context, *call, "the party's retirement"));
          retire.consent = consent;
          context.reply_when_durable(call,
                                     with(summary_of(proposal), "proposal", to_document(proposal)));
          return {};
        });
  });
}

Result<> consent(Context& context, const Call::Ptr& call) {
  const Result<Proposal> proposal = proposal_in(json_in(*call));
  PLEDGER_TRY(proposal);
  if (std::holds_alternative<Retire>(proposal->measure))
    return consent_to_retire(context, call, *proposal);
  const NewKey* change = std::get_if<NewKey>(&proposal->measure);
  if (change == nullptr)
    return fail("bad_proposal", "only a new key or a retirement takes consent");
  const auto slot = context.ledger_slots.take();
  PLEDGER_TRY(slot);
  auto on_proved = context.lifetime.guard(
      [&context, call, slot, proposal](const Result<ledger::Transaction>& proved) {
        if (!proved) return call->send_error(proved.error());
        Proposal agreed = *proposal;
        NewKey& agreed_change = std::get<NewKey>(agreed.measure);
        agreed_change.consent = *proved;
        context.reply_when_durable(
            call, with(with(summary_of(agreed), "newcomers", newcomers_json(agreed_change)),
                       "proposal", to_document(agreed)));
      });
  return with_fresh_view(
      context, call,
      [&context, call, change = *change, on_proved](const PublicView& view) -> Result<> {
        const auto built = consent_to(view, change, notes::spending_key(context.setup.seed));
        PLEDGER_TRY(built);
        PLEDGER_TRY(record_agreement(context, *call, "the new key " + fingerprint_of(change)));
        context.proving.prove(view.pool->scope().ledger, {built->statement, built->witness},
                              on_proved);
        return {};
      });
}

Result<> sign(Context& context, const Call::Ptr& call) {
  const Result<Proposal> proposal = proposal_in(json_in(*call));
  PLEDGER_TRY(proposal);
  return with_present_view(context, call, [&context, call, proposal](const PublicView& view) {
    const auto endorsement = endorse(view, *proposal, notes::spending_key(context.setup.seed));
    if (!endorsement) return Result<>(fail(endorsement.error()));
    return Reviewer(context).review(view, *proposal).map([&](const Json& answer) {
      const Signature signature{context.wallet.follower().self()->name, *endorsement};
      call->reply(with(answer, "signature", to_document(signature)));
    });
  });
}

Error refusal_of(const protocol::Reply& reply) {
  if (reply.answer == protocol::Answer::judged &&
      reply.receipt.verdict == ledger::Verdict::out_of_turn) {
    return {"out_of_turn", "the proposal has expired, or its id is used: propose it again"};
  }
  return {"act_refused",
          "the validators refused the act. Another may have changed the same thing first. "
          "A new validator cannot have the address of one that stays. "
          "For a raise, each bank's opening must be there once, "
          "and the shares must add up to the amount; to change a share, propose it again"};
}

Result<> enact(Context& context, const Call::Ptr& call) {
  const Json body = json_in(*call);
  const Result<Proposal> proposal = proposal_in(body);
  const auto endorsements = read_object(body, [](Reader& in) {
    return in.items("signatures", [](const Json& item) {
      return read_signature(item).map([](const Signature& one) { return one.endorsement; });
    });
  });
  PLEDGER_TRY(proposal);
  PLEDGER_TRY(endorsements);
  const auto slot = context.ledger_slots.take();
  PLEDGER_TRY(slot);
  return with_fresh_view(context, call, [=, &context](const PublicView& view) {
    return act_of(view, *proposal, *endorsements).map([&](const ledger::Act& act) {
      submit(context, call, act, summary_of(*proposal), *slot);
    });
  });
}

}  // namespace

Result<Proposal> proposal_in(const Json& body) {
  return read_object(body, [](Reader& in) {
    return in.value_of("proposal", read_proposal(in.object("proposal")));
  });
}

// A copy that was sent twice is `out_of_turn` though it committed, so the ledger has the last word.
void submit(Context& context, const Call::Ptr& call, const ledger::Act& act, Json summary,
            Slots::Slot slot) {
  auto conclude = [&context, call, motion = act.motion, summary = std::move(summary),
                   slot](const protocol::Reply& reply) {
    context.wallet.follower().catch_up(
        context.lifetime.guard([&context, call, motion, summary, reply, slot] {
          const PublicView view = public_view(context);
          if (is_enacted(view, motion)) return call->reply(summary, 201);
          // Another list got in first, and the wallets that posted their votes will sign again.
          const Proposal proposal = decode_proposal(motion.proposal).value();
          if (summary.contains("enacted") && outlasts_admissions(view.fields, proposal.measure) &&
              check_open(view, proposal)) {
            return call->reply(with(summary, "enacted", false));
          }
          call->send_error(refusal_of(reply));
        }));
  };
  context.wallet.client().submit(act, context.lifetime.guard(std::move(conclude)), {},
                                 wallet::Client::First::any);
}

Routes proposal_routes() {
  return {{"GET", "/v1/governance", Role::view, show},
          repeatable({"POST", "/v1/governance/proposals", Role::view, draft, kMaxProposalBytes}),
          repeatable({"POST", "/v1/governance/reviews", Role::view, review, kMaxProposalBytes}),
          {"POST", "/v1/governance/openings", Role::approve, make_opening, kMaxProposalBytes},
          {"POST", "/v1/governance/consents", Role::administer, consent, kMaxProposalBytes,
           /*is_open_while_restored=*/true},
          without_body({"POST", "/v1/governance/lock", Role::administer, lock_self,
                        service::kMaxJsonBytes,
                        /*is_open_while_restored=*/true}),
          {"POST", "/v1/governance/signatures", Role::approve, sign, kMaxProposalBytes},
          {"POST", "/v1/governance/acts", Role::enter, enact, kMaxProposalBytes}};
}

}  // namespace pledger::service
