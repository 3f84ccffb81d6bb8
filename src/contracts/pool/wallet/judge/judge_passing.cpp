// When a transaction may pass earlier requests of a lane, beyond what the counters show.
#include <ranges>

#include "contracts/pool/wallet/judge/judge.h"

namespace pledger::pool::judging {
namespace {

bool comes_after(const Entry& later, const Entry& first) {
  return later.is_from(*first.lane, first.want.rank) && later.turn() > first.turn();
}

}  // namespace

bool Judge::passes_in_a_lane(const Job& job) {
  return std::ranges::any_of(job.entries, [](const Entry* entry) {
    const auto& undecided = entry->lane->undecided;
    const auto own = undecided.find(entry->want.rank);
    return own != undecided.begin() && std::prev(own)->second->job != entry->job;
  });
}

// A request that is on its way either commits or is judged again, and it is bound. If it or all
// that pass it are plain, it also does the same on either side of them. So only its failure could
// bring news to bear on it, and then it keeps its outcome or is overtaken.
bool Judge::passes_safely(const Job& job) const {
  if (docket_.has_other_copies()) return false;
  const bool is_plain = std::ranges::all_of(job.entries, &Want::is_plain, &Entry::want);
  const auto is_safe = [&](const Entry* passed) {
    return passed->job == job.entries.front()->job ||
           (passed->job && is_on_its_way(jobs_.at(*passed->job).stage) &&
            (is_plain || passed->want.is_plain()));
  };
  return std::ranges::all_of(last_in_each_lane(job.entries), [&](const auto& lane_and_end) {
    const auto& [lane, end] = lane_and_end;
    const std::ranges::subrange earlier(lane->undecided.begin(), lane->undecided.find(end));
    return std::ranges::all_of(std::views::values(earlier), is_safe);
  });
}

bool Judge::nets_in_a_lane(const Job& job, Sums inputs) {
  if (job.entries.size() < 2) return false;
  std::vector<Entry*> entries = job.entries;
  std::ranges::sort(entries, {}, [](const Entry* entry) { return entry->want.rank; });
  const auto is_covered_in_turn = [left = inputs](const Entry* entry) mutable {
    if (outcome_in(entry->result) == Outcome::committed) left += entry->change();
    return !left.is_short();
  };
  if (std::ranges::all_of(entries, is_covered_in_turn)) return false;
  for (const Entry* entry : entries) inputs -= entry->change().losses();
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
    if (!job.is_doomed) all.insert(all.end(), job.entries.begin(), job.entries.end());
  }
  return all;
}

void Judge::set_has_other_copies(bool has) {
  if (has != docket_.has_other_copies()) docket_.on_change();
  docket_.set_has_other_copies(has);
}

bool Judge::follows_a_barred_one(const Run& run) const {
  if (sealed_({Counter::standing}) == standing_under(std::nullopt)) return false;
  absl::flat_hash_set<const Lane*> lanes;
  for (const auto& [entry, is_early, result] : run.admitted_) {
    if (run.has_taken(*entry)) lanes.insert(entry->lane);
  }
  const auto holds_up = [&](const Entry* entry) {
    return is_barred(entry->result) && !entry->want.may_keep_a_bar() && lanes.contains(entry->lane);
  };
  return std::ranges::any_of(std::views::values(jobs_), [&](const Job& job) {
    return job.is_open() && std::ranges::any_of(job.entries, holds_up);
  });
}

// Whether the job has a later request of that lane which must not commit before `first`: any if
// `first` is a barred draw, one that adds to a balance that `first` could lose to another
// copy, or one that books the same line's loans. If `first` is in an earlier job, the line's window
// of keys sees to the last.
bool Judge::must_follow(const Job& job, const Entry* first, bool is_in_the_window) const {
  const Want& want = first->want;
  // Just as in Run::Pass::park, or the same job would be made and dropped for ever.
  const bool holds_all = !want.ruling && is_barred(first->result) && !want.may_keep_a_bar() &&
                         ((first->job && !first->is_doomed) || !docket_.is_behind_a_person(*first));
  const bool bars_gifts = want.bars_later_gifts(sealed_);
  const bool books = !is_in_the_window && !want.ruling && books_loans(want.request, sealed_);
  if ((!holds_all && !bars_gifts && !books) || !first->lane->undecided.contains(want.rank))
    return false;
  const bool opens = only_opens_a_loan(want.request, sealed_);
  Sums added;
  for (const Entry* entry : job.entries) {
    if (!comes_after(*entry, *first)) continue;
    if (holds_all) return true;
    if (outcome_in(entry->result) != Outcome::committed) continue;
    added += entry->change();
    const LedgerRequest& later = entry->want.request;
    if (books && later.to == want.request.to && books_loans(later, sealed_) &&
        !(opens && only_opens_a_loan(later, sealed_))) {
      return true;
    }
  }
  return bars_gifts && added.gains().min(first->change().losses()) != Sums{};
}

// The job may wait only for an earlier one, since a later one may need its notes.
Review Judge::review_in_lanes(JobId id) const {
  const Job& job = jobs_.at(id);
  const auto is_followed = [&](const Entry* first) {
    const std::optional<MemberId>& to = first->want.request.to;
    return must_follow(job, first,
                       to && first->job && first->job < id && !first->is_doomed &&
                           job.stakes.find({Counter::pen, *to}) != nullptr);
  };
  for (const auto& [other_id, other] : std::ranges::subrange(jobs_.begin(), jobs_.find(id))) {
    if (other.is_open() && std::ranges::any_of(other.entries, is_followed)) return Review::wait;
  }
  const auto is_wrongly_passed = [&](const Entry* first) {
    return first->job != id && is_followed(first);
  };
  return std::ranges::any_of(all_admitted(), is_wrongly_passed) ? Review::drop : Review::send;
}

}  // namespace pledger::pool::judging
