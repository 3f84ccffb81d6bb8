// What the routes of governance share, whether a proposal comes as a file or from the agenda.
#pragma once

#include "consortium/api/fates.h"
#include "consortium/api/reviewer.h"
#include "consortium/api/standing_votes.h"

namespace pledger::service {

// Room for any proposal that fits an act.
inline constexpr size_t kMaxProposalBytes = 1 << 20;

Result<consortium::Proposal> proposal_in(const nlohmann::json& body);

// Answers the call with 201 and `summary` once the act has committed.
void submit(Context& context, const Call::Ptr& call, const ledger::Act& act, nlohmann::json summary,
            Slots::Slot slot);

// A wallet posts for one call at a time, since two would choose the same free slot. This runs
// `act(turn)` once no other call has the turn. It answers the call, or returns the error.
Result<> with_turn_to_post(Context& context, const Call::Ptr& call,
                           std::function<Result<>(const Slots::Slot&)> act);
const consortium::Fates& fates_of(const Context& context);
StandingVotes& standing_votes_of(const Context& context);
// Other banks decide how long the agenda takes to review, so that has a thread of its own.
Workers& agenda_thread(const Context& context);
Routes proposal_routes();
Routes agenda_routes();
Routes total_routes();

}  // namespace pledger::service
