#include "contracts/pool/wallet/plan/planner.h"

#include <algorithm>

#include "contracts/pool/wallet/plan/merging.h"

namespace pledger::wallet::plan {
namespace {

// Well below the 180 that three rounds can spend, since more may come while these are merged.
constexpr size_t kUntidyPieces = 120;
constexpr Duration kQuickTidying = std::chrono::milliseconds(500);
constexpr Duration kSplittingMixtures = std::chrono::seconds(20);
// Every member may have a hoard, and all together then make about 140 merges a second.
constexpr Duration kHoardPauseByMember = std::chrono::milliseconds(7);
constexpr Duration kLeastHoardPause = std::chrono::seconds(2);
constexpr size_t kEarnedMergesAtOnce = 12;

Balances sum_of(const std::vector<pool::Output>& outputs) {
  Balances sum;
  for (const pool::Output& output : outputs) sum += output.balances;
  return sum;
}

}  // namespace

void Planner::add(const Piece& piece) {
  unsettle();
  stock_.add(piece);
  total_ += piece.balances;
}

void Planner::remove(const Piece& piece) {
  unsettle();
  stock_.remove(piece);
  total_ -= piece.balances;
}

void Planner::admit(const Want& want) {
  gathering_.add(want);
  backlog_.admit(want, total_);
}

// Its amount does not count, but it shows that a rush goes on.
void Planner::refuse(const Want& want) {
  gathering_.add({.in_file = want.in_file});
  backlog_.refused.push(want);
}

void Planner::withdraw_waiting() {
  unsettle();
  backlog_ = {};
  blocked_ = {};
}

Job Planner::resume(Job job) {
  for (const Piece& input : job.inputs) stock_.remove(input);
  launch(std::move(job));
  on_proved(started_.front().can_wait);
  return std::move(std::exchange(started_, {}).front());
}

bool Planner::on_proved(bool can_wait) {
  // Blocked requests may have gone without a merge, or a job, for want of this slot.
  if (proving_ >= policy_.slots) unsettle();
  --proving_;
  proving_that_can_wait_ -= can_wait ? 1 : 0;
  return holds_are_stale_ || !backlog_.covered.empty() || !backlog_.refused.empty();
}

void Planner::finish(const Job& job) {
  unsettle();
  stock_.stop_expecting(job);
  total_ -= sum_of(job.outputs);
}

void Planner::abandon(const Job& job) {
  finish(job);
  for (const Piece& input : job.inputs) add(input);
}

void Planner::unsettle() {
  stock_.release_holds();
  holds_are_stale_ = true;
}

size_t Planner::free_slots(bool can_wait) const {
  const size_t spare = can_wait ? 0 : std::min(policy_.spare_slots, proving_that_can_wait_);
  return policy_.slots + spare - std::min(policy_.slots + spare, proving_);
}

Duration Planner::time_to_gather(Instant now) {
  demand_.advance(now);
  return gathering_.time_left(now, stock_, demand_);
}

std::vector<Job> Planner::plan(Instant now) {
  demand_.advance(now);
  backlog_.promote_deferred(total_);
  // After any stall a fast stream looks like a flood, and at a file's pace it would never catch up.
  const bool is_streaming = demand_.is_streaming();
  backlog_.refused.sort_arrivals(is_streaming);
  for (const Want& want : backlog_.covered.sort_arrivals(is_streaming)) demand_.record(want);
  // Otherwise they wait for `tidy`: to split one as it arrives would show who received it.
  if (!backlog_.covered.empty() || has_blocked()) cut_mixtures();
  const bool afresh = std::exchange(holds_are_stale_, false);
  for (const bool of_files : {false, true}) plan_class(of_files, afresh);
  for (const Side side : kSides) merge_before_drained(side);
  return std::exchange(started_, {});
}

bool Planner::has_blocked() const { return blocked_[0].size() + blocked_[1].size() > 0; }

void Planner::cut_mixtures() {
  while (stock_.has_mixtures() && free_slots(false) > 0) {
    Draft draft;
    for (const Piece& piece : stock_.take_mixtures(kPositions)) draft.spend(piece);
    leave_whole(draft);
    start(std::move(draft), false);
  }
}

// The last requests will need every piece, so those too small to serve one are merged meanwhile.
void Planner::merge_before_drained(Side side) {
  // It is only a guess, and too costly a one for a hoard.
  if (stock_.count(side) > kHoardPieces || !demand_.will_drain(side, stock_.value(side))) return;
  const Amount useless = whole(demand_.usual_amount(side) / 4);
  while (has_idle_slots()) {
    auto merge = merge_smallest(side, stock_, useless);
    if (!merge) break;
    start(std::move(*merge), true);
  }
}

void Planner::plan_class(bool of_files, bool afresh) {
  plan_refusals(of_files);
  Round({.stock = stock_,
         .demand = demand_,
         .policy = policy_,
         .queue = backlog_.covered,
         .blocked = blocked_[of_files ? 1 : 0],
         .spare = backlog_.spare(total_),
         .slots = free_slots(of_files),
         .of_files = of_files,
         .start = [&](Draft draft) { start(std::move(draft), of_files); }})
      .play(afresh);
}

void Planner::plan_refusals(bool of_files) {
  Queue& queue = backlog_.refused;
  // They leave half of the slots to requests that move money.
  size_t slots = free_slots(of_files);
  if (!backlog_.covered.empty() && slots > 1) slots /= 2;
  for (; slots > 0 && queue.size(of_files) > 0; --slots) {
    Wave wave = queue.take(of_files, policy_.max_requests());
    const auto to = wave.front().to;
    const auto others = std::ranges::stable_partition(wave, [&](auto& w) { return w.to == to; });
    queue.put_back({others.begin(), others.end()});
    wave.erase(others.begin(), others.end());
    Job job{.refuses = true, .can_wait = of_files};
    for (const Want& want : wave) job.tickets.push_back(want.ticket);
    launch(std::move(job));
  }
}

size_t Planner::most_pieces_on_a_side() const {
  size_t most = 0;
  for (const Side side : kSides) most = std::max(most, stock_.count(side));
  return most;
}

std::optional<Duration> Planner::time_to_tidy(size_t members) const {
  const size_t pieces = most_pieces_on_a_side();
  if (pieces > kHoardPieces && earned_merges_ == 0) {
    return std::max(kLeastHoardPause, kHoardPauseByMember * static_cast<int64_t>(members));
  }
  if (pieces > kUntidyPieces) return kQuickTidying;
  return stock_.has_mixtures() ? std::optional(kSplittingMixtures) : std::nullopt;
}

std::vector<Job> Planner::tidy(Instant now) {
  demand_.advance(now);
  cut_mixtures();
  if (has_blocked()) return std::exchange(started_, {});
  if (most_pieces_on_a_side() <= kHoardPieces) {
    earned_merges_ = 0;
    merge_surplus();
  } else {
    const size_t earned = std::min(earned_merges_, kEarnedMergesAtOnce);
    earned_merges_ -= earned;
    for (size_t left = std::max<size_t>(earned, 1); left > 0; --left) merge_in_hoard();
  }
  return std::exchange(started_, {});
}

void Planner::merge_in_hoard() {
  const auto side = neediest_hoard(kSides, stock_, demand_);
  if (!side || !has_idle_slots()) return;
  Draft merge;
  widen_reach(merge, *side, stock_);
  leave_whole(merge);
  start(std::move(merge), true);
}

void Planner::merge_surplus() {
  for (const Side side : kSides) {
    const size_t enough = demand_.pieces_kept(side);
    if (stock_.count(side) <= kUntidyPieces) continue;
    while (stock_.count(side) > enough && has_idle_slots()) {
      auto merge = merge_smallest(side, stock_, {stock_.value(side).cents / kDustShare});
      if (!merge) break;
      start(std::move(*merge), true);
    }
  }
}

void Planner::start(Draft draft, bool can_wait) {
  Job job{
      .inputs = std::move(draft.inputs), .outputs = std::move(draft.outputs), .can_wait = can_wait};
  for (const Want& want : draft.wants) {
    job.tickets.push_back(want.ticket);
    backlog_.on_started(want);
    earned_merges_ += want.in_file ? 1 : 0;
  }
  launch(std::move(job));
}

// The job's inputs are already off the shelves.
void Planner::launch(Job job) {
  job.id = next_job_++;
  for (const Piece& input : job.inputs) total_ -= input.balances;
  total_ += sum_of(job.outputs);
  stock_.expect(job);
  ++proving_;
  proving_that_can_wait_ += job.can_wait ? 1 : 0;
  started_.push_back(std::move(job));
}

}  // namespace pledger::wallet::plan
