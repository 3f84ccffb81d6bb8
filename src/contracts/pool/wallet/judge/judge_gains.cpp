// What keeps a stream of grants or paybacks from dropping every proof that has a refusal.
//
// A job is dropped once a gain would cover a request that it refuses. Its second try is not, if two
// things hold. The gain must have committed after all of the job's requests were entered, and all
// of those ahead of it, so that it can count as coming after them. And the job's refusals must have
// been true in some seal since then, less what the job itself takes.
//
// The jobs behind a dropped one are dropped too, which costs a busy wallet a second of all its
// work. So while such a wallet has few refusals for lack of room, those of its clerks go *apart*:
// in a job of their own, which holds nothing in escrow and holds up only their lanes. If it is
// dropped, they lose their turns.
#include <ranges>

#include "contracts/pool/wallet/judge/judge.h"

namespace pledger::pool::judging {
namespace {

bool may_lack_a_gain(const Stake& stake) {
  const Counter::Kind kind = stake.counter.kind;
  return stake.least_lacked > 0 && stake.least_lacked < kFar &&
         (kind == Counter::room || kind == Counter::cash || kind == Counter::available);
}

// These decide how much a request needs: a release needs less room while its line has a cut, and a
// retry none while its cash is there.
bool sets_a_need(const Stake& stake) {
  const Counter::Kind kind = stake.counter.kind;
  return kind == Counter::called_back || kind == Counter::kept_room ||
         kind == Counter::returned_cash;
}

// A seal shows a lack only if the requests would need as much there as they do in their turn.
bool needs_as_much(const Stakes& stakes, Values sealed) {
  return std::ranges::all_of(stakes, [&](const Stake& stake) {
    return !sets_a_need(stake) || stake.bounds.hold(sealed(stake.counter));
  });
}

}  // namespace

void Judge::on_books_changed() {
  docket_.on_change();
  may_have_gained_ = true;
  for (auto& [id, job] : jobs_) {
    if (!job.lacks || !needs_as_much(job.stakes, sealed_)) continue;
    for (Lack& lack : *job.lacks) lack.lowest = std::min(lack.lowest, sealed_(lack.counter));
  }
}

// Waiting for the ends of those proofs would delay their requests, and later jobs would be built on
// them. A second try is left alone until it is known which gains count as coming after it.
std::vector<JobId> Judge::lost_proofs() {
  const bool may_have_gained = std::exchange(may_have_gained_, false);
  std::vector<JobId> lost;
  for (const auto& [id, job] : jobs_) {
    if (job.stage != Stage::proving) continue;
    const auto is_lifted = [&, id = id](const Stake& stake) {
      return may_lack_a_gain(stake) && review(id, stake) == Review::drop;
    };
    if (may_have_gained && (!job.is_second_try || job.lacks) &&
        std::ranges::any_of(job.stakes, is_lifted)) {
      doom(id);
    }
    if (job.is_doomed) lost.push_back(id);
  }
  return lost;
}

// If each gain got a job at once, one would always be unspent, and no refusal would ever be true.
bool Judge::is_too_soon(const Run& run) const {
  const auto rests_on_other_jobs = [this](const Stake& stake) {
    const Cents sealed = sealed_(stake.counter);
    return may_lack_a_gain(stake) && sealed - stake.taken >= stake.least_lacked &&
           outlook(stake.counter).expected < sealed;
  };
  return run.is_second_try_ && std::ranges::any_of(run.stakes(), rests_on_other_jobs);
}

void Judge::note_start(const Job& job) {
  constexpr size_t kStartsRemembered = 32;
  if (starts_.size() == kStartsRemembered) starts_.pop_front();
  const auto lacks_room = [](const Entry* entry) {
    return outcome_in(entry->result) == Outcome::no_room;
  };
  starts_.push_back({docket_.arrivals(), size_t(std::ranges::count_if(job.entries, lacks_room))});
}

// Such a job takes a core from the others, so its refusals gather for two starts.
std::optional<uint64_t> Judge::waited_through() const {
  constexpr size_t kJobsOfABusyWallet = 3;
  constexpr size_t kStartsForEachRefusal = 4;
  if (jobs_.size() < kJobsOfABusyWallet || starts_.size() < 2 * kStartsForEachRefusal)
    return std::nullopt;
  size_t refusals = 0;
  for (const Start& start : starts_) refusals += start.refusals;
  if (refusals * kStartsForEachRefusal > starts_.size()) return std::nullopt;
  return starts_[starts_.size() - 2].arrivals;
}

void Judge::set_apart(Job& job) {
  job.is_apart = true;
  for (Stake& stake : job.stakes) {
    if (stake.counter.kind != Counter::refusal) stake.escrow = {};
  }
  for (Entry* entry : job.entries) {
    ++entry->tries_apart;
    entry->lane->apart.insert(entry->want.rank);
  }
}

Cents Judge::expected_before(JobId id, Counter counter) const {
  Cents value = sealed_(counter);
  for (const auto& [other_id, other] : jobs_) {
    const Stake* stake = other.stakes.find(counter);
    if (stake != nullptr && (other_id < id || has_left(other.stage))) value += stake->change();
  }
  return value;
}

void Judge::fix_lacks() {
  for (auto& [id, job] : jobs_) {
    if (job.is_doomed) continue;
    if (job.last_arrival > docket_.known_through()) return;
    if (!job.is_second_try || job.lacks || !job.is_unsent()) continue;
    job.lacks.emplace();
    const bool shows_lacks = needs_as_much(job.stakes, sealed_);
    for (const Stake& stake : job.stakes | std::views::filter(may_lack_a_gain)) {
      job.lacks->push_back({stake.counter, expected_before(id, stake.counter),
                            shows_lacks ? sealed_(stake.counter) : kFar});
    }
  }
}

// A lost job and another copy's transaction change what is expected too, and are no such gains.
void Judge::unfix_lacks(JobId after) {
  for (auto& [id, job] : std::ranges::subrange(jobs_.upper_bound(after), jobs_.end()))
    job.lacks.reset();
}

// A release that a cut has overtaken takes less room than was expected of it, which is no gain.
void Judge::unfix_lacks_if_changed(const Job& sealed) {
  if (!needs_as_much(sealed.stakes, sealed_)) unfix_lacks({});
}

Cents Judge::gains_after(JobId id, const Stake& stake) const {
  const auto job = jobs_.find(id);
  if (job == jobs_.end() || !job->second.lacks) return 0;
  const std::vector<Lack>& lacks = *job->second.lacks;
  const auto lack = std::ranges::find(lacks, stake.counter, &Lack::counter);
  if (lack == lacks.end() || lack->lowest - stake.taken >= stake.least_lacked) return 0;
  return std::max<Cents>(0, expected_before(id, stake.counter) - lack->judged_on);
}

}  // namespace pledger::pool::judging
