#include "order/notary.h"

#include <algorithm>
#include <ranges>

namespace pledger::order {

std::vector<NodeIds> voter_sets_from(const Notary& notary, const NodeIds& first) {
  std::vector<NodeIds> sets = notary.voter_sets();
  const auto found = std::ranges::find(sets, first);
  if (found != sets.end()) sets.erase(sets.begin(), found);
  return sets;
}

std::optional<Mandate> verified(const Notary& notary, const Mandate& mandate, Term term,
                                std::span<const NodeIds> sets) {
  const Claim claim = mandate.leader ? Claim(VoteClaim{term, *mandate.leader}) : PreVoteClaim{term};
  const auto holds = [&](const Ballot& ballot) {
    return notary.is_signed_by(ballot.voter, claim, ballot.signature);
  };
  for (const NodeIds& voters : sets | std::views::reverse) {
    const size_t majority = voters.size() / 2 + 1;
    Mandate least{mandate.leader};
    for (const NodeId voter : voters) {
      const auto ballot = std::ranges::find(mandate.ballots, voter, &Ballot::voter);
      if (ballot != mandate.ballots.end()) least.ballots.push_back(*ballot);
    }
    if (least.ballots.size() < majority) continue;
    least.ballots.resize(majority);
    if (std::ranges::all_of(least.ballots, holds)) return least;
  }
  return std::nullopt;
}

}  // namespace pledger::order
