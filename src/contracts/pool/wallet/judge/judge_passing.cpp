// When a transaction may pass earlier requests of a lane, beyond what the counters show.
#include <ranges>

#include "contracts/pool/wallet/judge/judge.h"

namespace pledger::pool::judging {
namespace {

bool commits_after(const Entry& later, const Entry& first) {
  return later.is_from(*first.lane, first.want.rank) && later.turn() > first.turn() &&
         outcome_in(later.result) == Outcome::committed;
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

// Whether the job has a later request of that lane which must not commit before `first`: one that
// adds to a balance that `first` could lose to another copy, or one that books the same line's
// loans.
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
  const auto is_followed = std::bind_front(&Judge::must_follow, this, std::cref(job));
  for (const auto& [other_id, other] : std::ranges::subrange(jobs_.begin(), jobs_.find(id))) {
    if (other.stage < Job::committed && std::ranges::any_of(other.entries, is_followed))
      return Review::wait;
  }
  const auto is_wrongly_passed = [&](const Entry* first) {
    return first->job != id && must_follow(job, first);
  };
  return std::ranges::any_of(all_admitted(), is_wrongly_passed) ? Review::drop : Review::send;
}

}  // namespace pledger::pool::judging
