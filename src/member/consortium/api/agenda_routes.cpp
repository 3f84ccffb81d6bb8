// Posting proposals and signatures on the ledger, and showing what is open and what has closed.
#include "consortium/agenda.h"
#include "consortium/api/posting.h"
#include "consortium/api/routes.h"

namespace pledger::service {
namespace {

using namespace consortium;

// `then` answers the call.
void post_for(Context& context, const Call::Ptr& call, std::vector<Bytes> posts,
              const Slots::Slot& turn, std::function<Result<>(const PublicView&)> then) {
  post_all(context,
           {std::move(posts), turn, std::bind_front(with_fresh_seal, std::ref(context), call),
            std::move(then), [call](const Error& error) { call->send_error(error); }});
}

Json open_json(const Reviewer& reviewer, const PublicView& view, const OpenProposal& open) {
  const Result<Json> reviewed = reviewer.review(view, open.proposal);
  Json answer = reviewed.value_or(summary_of(open.proposal));
  if (!reviewed) answer["problem"] = reviewed.error().message;
  const std::vector<Governor> governors = governors_of(view.fields);
  answer.update({{"hash", to_hex(open.hash)},
                 {"posted_by", open.posted_by},
                 {"needed", governors.size() / 2 + 1},
                 {"signed", Json::array()}});
  const std::vector<ledger::Endorsement> endorsements = endorsements_of(view, open);
  for (const Governor& governor : governors) {
    if (std::ranges::count(endorsements, governor.key, &ledger::Endorsement::governor) > 0) {
      answer["signed"].push_back(governor.name);
    }
  }
  return answer;
}

// The list goes by the wallet's clock, because an idle ledger's time stands still, and no proposal
// or notice would ever run out. Signing does ask the ledger for the time.
Result<> list(Context& context, const Call::Ptr& call) {
  const auto slot = context.ledger_slots.take();
  PLEDGER_TRY(slot);
  return with_fresh_seal(context, call, [&context, call, slot](const wallet::SealView& head) {
    agenda_thread(context).run([call, slot, reviewer = Reviewer(context), fields = head.fields,
                                pool = pool::state_of(head), now_ms = context.loop.unix_time_ms()] {
      const PublicView view{fields, pool, now_ms};
      Json proposals = Json::array();
      for (const OpenProposal& open : agenda_of(view)) {
        proposals.push_back(open_json(reviewer, view, open));
      }
      Json answer{{"proposals", proposals}};
      for (const std::string& bank : banks_with_later_posts(view)) {
        answer["later_posts_by"].push_back(bank);
      }
      call->reply(answer);
    });
    return Result<>();
  });
}

Result<> list_closed(Context& context, const Call::Ptr& call) {
  return with_fresh_seal(context, call, [&context, call](const wallet::SealView&) {
    Json proposals = Json::array();
    for (const Fates::Entry& entry : fates_of(context).closed(context.loop.unix_time_ms())) {
      Json& shown = proposals.emplace_back(summary_of(entry.proposal));
      shown.update({{"fate", to_string(entry.fate)}, {"time", time_text(entry.unix_time_ms)}});
      if (entry.fate != Fate::enacted) shown["proposal"] = to_document(entry.proposal);
    }
    call->reply({{"proposals", proposals}});
    return Result<>();
  });
}

Result<> post(Context& context, const Call::Ptr& call, const Slots::Slot& turn) {
  const Result<Proposal> proposal = proposal_in(json_in(*call));
  PLEDGER_TRY(proposal);
  const auto answer = [&context, call, hash = to_hex(hash_of(*proposal))](const PublicView& view) {
    return find_open(view, hash).map([&](const OpenProposal& open) {
      call->reply(open_json(Reviewer(context), view, open));
    });
  };
  return with_present_view(context, call, [=, &context](const PublicView& view) -> Result<> {
    PLEDGER_TRY(context.wallet.follower().check_key());
    PLEDGER_TRY(Reviewer(context).review(view, *proposal));
    // The last signature enacts a posted proposal, and nothing would enact it later.
    PLEDGER_TRY(check_erases_no_end(view, proposal->measure));
    return posts_of(view, *proposal, *context.wallet.follower().self()).map([&](const auto& posts) {
      post_for(context, call, posts, turn, answer);
    });
  });
}

// Of two banks that sign at once, the later sees both signatures, so somebody always enacts.
Result<> enact_if_carried(Context& context, const Call::Ptr& call, const PublicView& view,
                          const ledger::Motion& motion, Json answer, const Slots::Slot& turn) {
  if (!is_enacted(view, motion)) {
    const Result<OpenProposal> open = find_open(view, call->parameter);
    PLEDGER_TRY(open);
    answer = open_json(Reviewer(context), view, *open);
    const Result<ledger::Act> act = act_of(view, open->proposal, endorsements_of(view, *open));
    answer["enacted"] = act.has_value();
    act ? submit(context, call, *act, answer, turn) : call->reply(answer);
    return {};
  }
  answer["enacted"] = true;
  call->reply(answer, 201);
  return {};
}

Result<> sign(Context& context, const Call::Ptr& call, const Slots::Slot& turn) {
  return with_present_view(
      context, call, [&context, call, turn](const PublicView& view) -> Result<> {
        const Result<OpenProposal> open = find_open(view, call->parameter);
        PLEDGER_TRY(open);
        PLEDGER_TRY(Reviewer(context).review(view, open->proposal));
        const auto endorsement =
            endorse(view, open->proposal, notes::spending_key(context.setup.seed));
        PLEDGER_TRY(endorsement);
        const auto then = [&context, call, turn, hash = open->hash,
                           motion = motion_of(view, open->proposal).value(),
                           answer =
                               open_json(Reviewer(context), view, *open)](const PublicView& after) {
          standing_votes_of(context).add(hash, Warrant::of(call->clerk, Role::approve));
          return enact_if_carried(context, call, after, motion, answer, turn);
        };
        post_for(context, call, {post_of(open->hash, *endorsement)}, turn, then);
        return {};
      });
}

template <auto kHandle>
Result<> in_turn(Context& context, const Call::Ptr& call) {
  return with_turn_to_post(context, call, std::bind_front(kHandle, std::ref(context), call));
}

}  // namespace

Routes agenda_routes() {
  return {
      {"GET", "/v1/governance/agenda", Role::view, list},
      {"POST", "/v1/governance/agenda", Role::enter, in_turn<post>, kMaxProposalBytes},
      without_body({"POST", "/v1/governance/agenda/{id}/signature", Role::approve, in_turn<sign>}),
      {"GET", "/v1/governance/closed", Role::view, list_closed}};
}

}  // namespace pledger::service
