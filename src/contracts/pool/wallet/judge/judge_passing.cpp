// What keeps a lane's order when a cut or another copy acts while one request is passing another.
#include <ranges>

#include "contracts/pool/wallet/judge/judge.h"

namespace pledger::pool::judging {
namespace {

bool commits_after(const Entry& later, const Entry& first) {
  return later.is_from(*first.lane, first.want.rank) && later.turn() > first.turn() &&
         outcome_in(later.result) == Outcome::committed;
}

// Whether a transaction with this counterparty may not go ahead of it, if the two vie.
bool keeps_its_turn(const Docket& docket, const Entry& first,
                    std::optional<MemberId> counterparty) {
  const Lane& lane = *first.lane;
  return !first.want.ruling &&
         (Docket::sends_in_turn(lane) || !docket.goes_apart(first, counterparty)) &&
         lane.undecided.contains(first.want.rank);
}

std::optional<MemberId> line_taken_by(const LedgerRequest& request) {
  const bool takes = request.operation == Operation::pay || request.operation == Operation::release;
  return takes ? request.to : std::nullopt;
}

// Whether the later one, with that change, moves a balance or a line that `first` takes.
bool vie(const Entry& first, const Want& later, const Sums& change) {
  const std::optional<MemberId> line = line_taken_by(first.want.request);
  return (change.gains() + change.losses()).min(first.change().losses()) != Sums{} ||
         (line && line == line_taken_by(later.request));
}

}  // namespace

bool Judge::passes_in_a_lane(const Job& job) {
  return std::ranges::any_of(job.entries, [](const Entry* entry) {
    const auto& undecided = entry->lane->undecided;
    const auto own = undecided.find(entry->want.rank);
    return own != undecided.begin() && std::prev(own)->second->job != entry->job;
  });
}

bool Judge::nets_in_a_lane(const Job& job, Sums inputs) {
  if (job.entries.size() < 2) return false;
  for (const Entry* entry : job.entries) inputs -= entry->change().losses();
  std::vector<Entry*> entries = job.entries;
  std::ranges::sort(entries, {}, [](const Entry* entry) { return entry->want.rank; });
  absl::flat_hash_set<std::pair<const Lane*, size_t>> taken;
  for (const Entry* entry : entries) {
    const Sums change = entry->change();
    for (size_t part = 0; part < Sums::kParts; ++part) {
      if (change[part] < 0 && inputs[part] < 0) taken.emplace(entry->lane, part);
      if (change[part] > 0 && taken.contains({entry->lane, part})) return true;
    }
  }
  return false;
}

std::vector<Entry*> Judge::all_admitted() const {
  const auto waiting = std::views::values(docket_.admitted());
  std::vector all(waiting.begin(), waiting.end());
  for (const auto& [id, job] : jobs_) {
    if (job.stage != Job::doomed) all.insert(all.end(), job.entries.begin(), job.entries.end());
  }
  return all;
}

void Judge::set_has_other_copies(bool has) {
  if (has != docket_.has_other_copies()) docket_.on_change();
  docket_.set_has_other_copies(has);
}

// Whether it has a later request of that lane which vies with `first`.
bool Judge::vies_with(const Job& job, const Entry* first) const {
  return keeps_its_turn(docket_, *first, job.counterparty) &&
         std::ranges::any_of(job.entries, [&](const Entry* entry) {
           return commits_after(*entry, *first) && vie(*first, entry->want, entry->change());
         });
}

// Only a busy lane asks, since its jobs must grow fuller once they queue up to be sent.
bool Judge::follows_a_job_in_a_lane(const Run& run) const {
  return std::ranges::any_of(run.admitted_, [&](const Run::Admitted& later) {
    const Want& want = later.entry->want;
    const Lane& lane = *later.entry->lane;
    if (Docket::sends_in_turn(lane) || !run.has_taken(*later.entry) ||
        outcome_in(later.result) != Outcome::committed) {
      return false;
    }
    const auto is_followed = [&](const Entry* first) {
      return first->lane == &lane && first->want.rank < want.rank &&
             keeps_its_turn(docket_, *first, run.counterparty_) && vie(*first, want, want.change());
    };
    return std::ranges::any_of(std::views::values(jobs_), [&](const Job& job) {
      return job.stage < Job::committed && std::ranges::any_of(job.entries, is_followed);
    });
  });
}

// No counter shows these two orders.
bool Judge::must_follow(const Job& job, const Entry* first) const {
  const Want& want = first->want;
  const bool bars_gifts = want.bars_later_gifts(sealed_);
  const bool books = !want.ruling && books_loans(want.request, sealed_);
  if ((!bars_gifts && !books) || !first->lane->undecided.contains(want.rank)) return false;
  const bool opens = only_opens_a_loan(want.request, sealed_);
  return std::ranges::any_of(job.entries, [&](const Entry* entry) {
    const Want& later = entry->want;
    return commits_after(*entry, *first) &&
           ((bars_gifts && entry->change().gains().min(first->change().losses()) != Sums{}) ||
            (books && later.request.to == want.request.to && books_loans(later.request, sealed_) &&
             !(opens && only_opens_a_loan(later.request, sealed_))));
  });
}

// The job may wait only for an earlier one, since a later one may need its notes.
Review Judge::review_in_lanes(JobId id) const {
  const Job& job = jobs_.at(id);
  const auto is_followed = std::bind_front(&Judge::follows_in_a_lane, this, std::cref(job));
  for (const auto& [other_id, other] : std::ranges::subrange(jobs_.begin(), jobs_.find(id))) {
    if (other.stage < Job::committed && std::ranges::any_of(other.entries, is_followed))
      return Review::wait;
  }
  const auto is_wrongly_passed = [&](const Entry* first) {
    return first->job != id && must_follow(job, first);
  };
  return std::ranges::any_of(all_admitted(), is_wrongly_passed) ? Review::drop : Review::send;
}

void Judge::on_surprise(bool is_members_own) {
  if (is_members_own) unfix_lacks({});
  for (auto& [id, job] : jobs_) job.is_surprised |= job.has_left();
}

Judge::Rulings Judge::refuse_those_passed_by(std::optional<JobId> id, std::span<const Rank> ranks) {
  std::vector<Entry*> passing;
  if (id && jobs_.at(*id).is_surprised) passing = jobs_.at(*id).entries;
  for (const Rank rank : ranks) {
    if (Entry* entry = docket_.find(rank)) passing.push_back(entry);
  }
  Rulings rulings = left_short_by(passing);
  for (const auto& [rank, outcome] : rulings) rule(*docket_.find(rank), outcome);
  return rulings;
}

void Judge::rule(Entry& entry, Outcome outcome) {
  const bool is_on_docket = !entry.job || entry.is_doomed;
  if (is_on_docket) docket_.take_off(entry);
  entry.want.ruling = outcome;
  if (is_on_docket) docket_.put_on(entry);
}

// Only the seal of the job that has passed a request can tell whether that one is to be refused.
Review Judge::review_as_passed(const Job& job) const {
  const auto is_overruled = [](const Entry* entry) {
    return entry->want.ruling && entry->want.ruling != outcome_in(entry->result);
  };
  if (std::ranges::any_of(job.entries, is_overruled)) return Review::drop;
  std::vector<Entry*> passing;
  for (const auto& [id, other] : jobs_) {
    if (other.is_surprised && other.has_left())
      std::ranges::copy(other.entries, std::back_inserter(passing));
  }
  for (const Rank rank : std::views::keys(left_short_by(passing))) {
    const auto commits = [rank](const Entry* entry) {
      return entry->want.rank == rank && outcome_in(entry->result) == Outcome::committed;
    };
    if (std::ranges::any_of(job.entries, commits)) return Review::wait;
  }
  return Review::send;
}

// Each may count on all that its lane's earlier requests could give, so the lack is true in order.
Judge::Rulings Judge::left_short_by(std::span<Entry* const> passing) const {
  if (passing.empty()) return {};
  absl::flat_hash_map<const Lane*, Rank> last;
  for (const Entry* entry : passing)
    last[entry->lane] = std::max(last[entry->lane], entry->want.rank);
  std::vector<Entry*> open = all_admitted();
  std::erase_if(open, [&](const Entry* entry) {
    return entry->want.ruling || entry->want.rank >= last[entry->lane];
  });
  const auto may_be_refused = [&](const Entry* entry) {
    const Job::Stage stage = entry->job ? jobs_.at(*entry->job).stage : Job::unsent;
    const bool may_commit = stage == Job::sent && outcome_in(entry->result) == Outcome::committed;
    return stage != Job::committed && !may_commit && !entry->want.is_blocked &&
           !entry->want.is_completed_in_turn() && std::ranges::count(passing, entry) == 0;
  };
  if (std::ranges::none_of(open, may_be_refused)) return {};
  std::ranges::sort(open, {}, [](const Entry* entry) { return entry->want.rank; });

  using Gifts = absl::flat_hash_map<std::pair<const Lane*, Counter>, Cents>;
  const auto add = [this](Gifts& gifts, const Entry* entry) {
    const Verdict verdict = verdict_on(entry->want.request, entry->want.kind, sealed_);
    for (const Stake& stake : verdict.stakes)
      gifts[{entry->lane, stake.counter}] += stake.escrow.gives;
  };
  Gifts earlier;
  Gifts later;
  for (const Entry* entry : passing) add(later, entry);
  Rulings rulings;
  for (const Entry* entry : open) {
    const Verdict verdict = verdict_on(entry->want.request, entry->want.kind, [&](Counter counter) {
      return sealed_(counter) + earlier[{entry->lane, counter}];
    });
    const auto would_be_made_good = [&](const Stake& stake) {
      return stake.bounds.ceiling < kFar && later[{entry->lane, stake.counter}] > 0;
    };
    const bool lacks = verdict.outcome == Outcome::no_room || verdict.outcome == Outcome::no_debt ||
                       verdict.outcome == Outcome::no_cash;
    if (lacks && std::ranges::any_of(verdict.stakes, would_be_made_good) && may_be_refused(entry)) {
      rulings.emplace_back(entry->want.rank, *verdict.outcome);
    } else {
      add(earlier, entry);
    }
  }
  return rulings;
}

}  // namespace pledger::pool::judging
