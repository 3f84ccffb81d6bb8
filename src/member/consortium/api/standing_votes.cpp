#include "consortium/api/standing_votes.h"

#include <spdlog/spdlog.h>

#include "consortium/api/posting.h"
#include "consortium/api/routes.h"
#include "consortium/versions.h"

namespace pledger::service {
namespace {

using namespace consortium;

// The ledger's posts do not count as votes, since a thief with an earlier key may have made them.
// Nor do the rows of `standing_votes.1`, which do not say who voted.
constexpr std::string_view kVotesTable = "standing_votes.2";
constexpr Duration kBetweenLooksAtVotes = std::chrono::milliseconds(500);
// Every signer finds the majority at about the same time, and an act is large.
constexpr Duration kBetweenEnactors = std::chrono::milliseconds(250);

struct SavedVote {
  ProposalHash proposal;
  std::vector<Warrant> approvers;
};

Bytes grounds_of_an_act(const PublicView& view) {
  return encode(view.pool->registry().root(), ledger::format_of(view.fields));
}

}  // namespace

Result<> StandingVotes::open(Context& context, const Slots& turns) {
  context_ = &context;
  turns_ = &turns;
  return context.wallet.store().list_as<SavedVote>(kVotesTable).map([this](const auto& saved) {
    for (const SavedVote& vote : saved) votes_[vote.proposal] = {vote.approvers};
    look_later();
  });
}

void StandingVotes::add(const ProposalHash& proposal, const Warrant& approver) {
  Vote& vote = votes_[proposal];
  if (std::ranges::count(vote.approvers, approver) == 0) vote.approvers.push_back(approver);
  vote.grounds.clear();
  save(proposal);
  look_later();
}

void StandingVotes::save(const ProposalHash& proposal) {
  context_->wallet.store().put(kVotesTable, encode(proposal),
                               encode(SavedVote{proposal, votes_.at(proposal).approvers}));
  context_->wallet.store().when_durable([] {});
}

void StandingVotes::forget(const ProposalHash& proposal) {
  context_->wallet.store().erase(kVotesTable, encode(proposal));
  votes_.erase(proposal);
}

void StandingVotes::forget_lapsed() {
  const auto has_lapsed = [this](const Warrant& one) { return !one.holds(context_->staff); };
  for (auto next = votes_.begin(); next != votes_.end();) {
    const ProposalHash proposal = next->first;
    std::vector<Warrant>& approvers = (next++)->second.approvers;
    if (std::erase_if(approvers, has_lapsed) > 0)
      approvers.empty() ? forget(proposal) : save(proposal);
  }
}

void StandingVotes::look_later() {
  if (votes_.empty() || std::exchange(will_look_, true)) return;
  context_->loop.after(kBetweenLooksAtVotes, context_->lifetime.guard([this] {
    will_look_ = false;
    if (context_->wallet.ready() && !context_->restore.is_unconfirmed()) look();
    look_later();
  }));
}

void StandingVotes::look() {
  forget_lapsed();
  const Bytes grounds = grounds_of_an_act(public_view(*context_));
  const auto due = std::ranges::find_if(
      votes_, [&](const auto& vote) { return vote.second.grounds != grounds; });
  const auto turn = turns_->take();
  if (due == votes_.end() || !turn) return;
  due->second.grounds = grounds;
  const ProposalHash proposal = due->first;
  sign_again(proposal, *turn);
}

void StandingVotes::sign_again(const ProposalHash& proposal, const Slots::Slot& turn) {
  Context& context = *context_;
  const PublicView view = public_view(context);
  const Result<OpenProposal> open = find_open(view, to_hex(proposal));
  if (!open) return forget(proposal);
  const auto warn = [](const Error& error) {
    spdlog::warn("cannot renew this bank's signature of a proposal: {}", error.message);
  };
  const auto endorsement = endorse(view, open->proposal, notes::spending_key(context.setup.seed));
  if (!endorsement) return warn(endorsement.error());
  // Only an admission's act can have lost a race that another try would win.
  if (!outlasts_admissions(view.fields, open->proposal.measure) &&
      std::ranges::count(endorsements_of(view, *open), endorsement->governor,
                         &ledger::Endorsement::governor) > 0) {
    return;
  }
  if (const auto reviewed = Reviewer(context).review(view, open->proposal); !reviewed)
    return warn(reviewed.error());
  const auto with_seal = [&context](SealAnswer answer) {
    context.wallet.catch_up(
        context.lifetime.guard([&context, answer = std::move(answer)]() mutable {
          (void)answer(*context.wallet.follower().head());  // Errors go to `warn`.
        }));
    return Result<>();
  };
  const size_t signers_before = std::ranges::count_if(
      open->unchecked_endorsements,
      [&](const ledger::Endorsement& other) { return other.governor < endorsement->governor; });
  const auto then = [this, proposal, signers_before](const PublicView&) {
    context_->loop.after(kBetweenEnactors * static_cast<int>(signers_before),
                         context_->lifetime.guard([=, this] { enact_if_carried(proposal); }));
    return Result<>();
  };
  post_all(context, {{post_of(proposal, *endorsement)}, turn, with_seal, then, warn});
}

void StandingVotes::enact_if_carried(const ProposalHash& proposal) {
  const PublicView view = public_view(*context_);
  const auto act = find_open(view, to_hex(proposal)).and_then([&](const OpenProposal& open) {
    return act_of(view, open.proposal, endorsements_of(view, open));
  });
  // Only a change to the members refuses it, and that brings another look.
  if (act)
    context_->wallet.client().submit(
        *act, [](const protocol::Reply&) {}, {}, wallet::Client::First::any);
}

}  // namespace pledger::service
