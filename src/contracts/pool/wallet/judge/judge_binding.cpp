// The log of outcomes, which keeps each lane's order though its transactions do not wait for each
// other.
//
// A cut, a freeze or another copy can fail any transaction after a later one has committed. If its
// requests were then refused, no order of running the lane would explain the answers. So a request
// that is to succeed is *bound* as soon as a later one of its lane is taken up, and that is saved
// before the later one is sent. What a bound request gets once it can no longer succeed depends on
// those later ones:
//
//   none has left, or all have failed    its refusal
//   one is on its way                    nothing, until that one's verdict
//   one has committed                    it is withdrawn as *overtaken*, and can be tried again
//
// After a restart nobody knows what is on its way, so the last line holds. Run::Pass::judge applies
// the table, and Judge::review_bindings again before the sending.
//
// A refusal for a lack is *kept* as it leaves, if it is true without what its own transaction
// takes. It was then true of the ledger, so it can be given again whatever happens, and later
// transactions need not wait for it. Only another copy's requests can contradict it. It is then
// judged again, so it is bound like any request that was passed. journal/log-of-outcomes.md has the
// reasons.
#include <ranges>

#include "contracts/pool/wallet/judge/judge.h"

namespace pledger::pool::judging {
namespace {

// What the later requests of a lane do to a counter.
struct Feeding {
  Cents dip = 0;    // How far they lower it before their last gift.
  Cents gifts = 0;  // In the transaction at hand.
};

Feeding feeding_after(Rank first, std::span<const Move> moves) {
  Feeding feeding;
  Cents change = 0;
  Cents lowest = 0;
  for (const Move& move : moves) {
    if (move.rank <= first) continue;
    change += move.change;
    lowest = std::min(lowest, change);
    feeding.gifts += move.gift;
    if (move.gift > 0) feeding.dip = -lowest;
  }
  return feeding;
}

// The most that other lanes have added to each balance by any point of the transaction before this
// lane's last request. The lane may have counted on that.
Sums help_for(const Lane& lane, std::span<Entry* const> commits) {
  Sums change;
  Sums most;
  Sums help;
  for (const Entry* entry : commits) {
    if (entry->lane == &lane) help = most;
    if (entry->lane != &lane) most = most.max(change += entry->change());
  }
  return help;
}

}  // namespace

// The job has just been made of the run. Its own requests commit together, so they do not bind
// each other.
void Judge::bind(const Run& run, JobId id) {
  struct Last {
    Rank in_the_job;
    Rank outside;
    Rank in_another;
  };
  absl::flat_hash_map<const Lane*, Last> last;
  for (const auto& [entry, is_early, result] : run.admitted_) {
    if (!entry->want.admission || !result || outcome_in(*result) != Outcome::committed) continue;
    Rank& rank = entry->job == id ? last[entry->lane].in_the_job : last[entry->lane].outside;
    rank = std::max(rank, entry->want.rank);
  }
  std::vector<Entry*> in_other_jobs;  // That are to succeed, and have no receipt.
  for (const auto& [other_id, other] : jobs_) {
    if (other_id == id || !other.is_open()) continue;
    for (Entry* entry : other.entries) {
      if (entry->want.ruling) continue;
      if (outcome_in(entry->result) == Outcome::committed) {
        Last& ranks = last[entry->lane];
        ranks.in_another = std::max(ranks.in_another, entry->want.rank);
        ranks.outside = std::max(ranks.outside, entry->want.rank);
      }
      if (succeeds(entry->result) || entry->want.keeps_a_lack()) in_other_jobs.push_back(entry);
    }
  }
  const auto bind_if_followed = [&](Entry& entry) {
    const auto found = entry.want.is_bound ? last.end() : last.find(entry.lane);
    if (found == last.end()) return;
    const Rank in_the_job = found->second.in_the_job;
    const Rank outside = found->second.outside;
    if (entry.place() < (entry.job == id ? outside : std::max(in_the_job, outside)))
      docket_.set_bound(entry, true);
  };
  const auto follow_verdict = [&](Entry& entry, bool would_succeed) {
    if (would_succeed || entry.want.keeps_a_lack()) return bind_if_followed(entry);
    if (!entry.want.is_bound || entry.is_overtaken()) return;
    // A later proof counts on its being bound, and it may be about to succeed again by the sending.
    if (last[entry.lane].in_another <= entry.place()) docket_.set_bound(entry, false);
  };

  for (const auto& [entry, is_early, result] : run.admitted_) {
    if (!result || entry->want.ruling) continue;
    if (entry->job == id && outcome_in(*result) == Outcome::withdrawn &&
        !falls_with_its_draw(jobs_.at(id), *entry)) {
      overtake(*entry);
    }
    follow_verdict(*entry, succeeds(*result));
  }
  for (const auto& [entry, would_succeed] : run.parked_) follow_verdict(*entry, would_succeed);
  for (Entry* entry : in_other_jobs) bind_if_followed(*entry);
}

// A later request of its lane may have left since a bound one was put in the job to be refused.
Review Judge::review_bindings(const Job& job) {
  Review worst = Review::send;
  for (const Entry* entry : job.entries) {
    const Want& want = entry->want;
    if (!want.is_bound || want.ruling || want.kept_refusal || succeeds(entry->result) ||
        entry->has_never_fitted() || falls_with_its_draw(job, *entry)) {
      continue;
    }
    if (entry->is_overtaken()) return Review::drop;
    if (entry->may_be_overtaken()) worst = Review::wait;
  }
  return worst;
}

// If a thaw let a refused request commit after a later one had been refused for that freeze, no
// order would explain the two. So nothing of its lane passes a refused draw, which fits in any
// transaction. But a lane with many counterparties would then take a commit for each change of
// those. A refusal that has one is therefore kept once a seal has a later answer of its lane, and a
// thaw overtakes it. Nothing that is only on its way counts, since the thaw fails every such proof.
void Judge::keep_bars(std::span<Entry* const> answered) {
  if (sealed_({Counter::standing}) == standing_under(std::nullopt)) return;
  for (const auto& [lane, end] : last_in_each_lane(answered)) {
    for (const auto& [rank, entry] :
         std::ranges::subrange(lane->undecided.begin(), lane->undecided.lower_bound(end))) {
      const Want& want = entry->want;
      if (!want.may_keep_a_bar() || want.ruling || want.kept_refusal || want.is_blocked ||
          entry->place() >= end || (!want.admission && docket_.is_behind_a_person(*entry))) {
        continue;
      }
      const uint8_t result = verdict_on(want.request, want.kind, sealed_).result();
      if (is_barred(result)) docket_.keep_refusal(*entry, outcome_in(result));
    }
  }
}

// The job is about to leave. That takes a sync, which is spared unless a later job is there to gain
// from it.
void Judge::keep_refusals(JobId id) {
  Job& job = jobs_.at(id);
  job.are_refusals_saved = false;
  // A gain since its start, or a job that is still on its way, may have left them less than firm.
  const auto holds = [&](const Stake& need) { return review(id, need) == Review::send; };
  if (id == jobs_.rbegin()->first || job.lacks ||
      !std::ranges::all_of(job.needs_of_firm_refusals, holds)) {
    return;
  }
  const auto is_in_a_later_job = [id](const Entry* entry) { return entry->job > id; };
  for (Entry* entry : job.firm_refusals) {
    if (entry->want.ruling) continue;
    docket_.keep_refusal(*entry, outcome_in(entry->result));
    const auto& lane = entry->lane->undecided;
    const std::ranges::subrange later(lane.upper_bound(entry->want.rank), lane.end());
    if (std::ranges::any_of(std::views::values(later), is_in_a_later_job))
      docket_.set_bound(*entry, true);
  }
}

bool Judge::has_kept_refusals(JobId id) const {
  const auto job = jobs_.find(id);
  const auto is_fixed = [](const Entry* entry) {
    return entry->want.ruling || entry->want.kept_refusal;
  };
  return job != jobs_.end() && !job->second.firm_refusals.empty() &&
         std::ranges::all_of(job->second.firm_refusals, is_fixed);
}

void Judge::on_refusals_saved(JobId id) {
  if (has_kept_refusals(id)) jobs_.at(id).are_refusals_saved = true;
}

// That copy may have refused a request for lack of what this one's lanes gave before their
// refusals.
void Judge::on_other_copys_requests() {
  for (auto& [id, job] : jobs_) job.are_refusals_saved = false;
  for (const auto kept = docket_.kept(); const auto& [rank, entry] : kept) {
    if (!entry->lane->undecided.contains(rank) || entry->want.keeps_a_bar()) continue;
    docket_.keep_refusal(*entry, std::nullopt);
    if (entry->want.is_bound && entry->is_overtaken() && !entry->want.ruling) overtake(*entry);
  }
}

void Judge::overtake(Entry& entry) {
  rule(entry, Outcome::withdrawn);
  withdrawn_.push_back({entry.want.rank, /*is_overtaken=*/true});
  // The others that were passed may have lacked only what this one was to take.
  const Lane& lane = *entry.lane;
  for (auto later = lane.undecided.upper_bound(entry.want.rank);
       later != lane.undecided.end() && later->first < lane.last_committed; ++later) {
    if (later->second->job == entry.job && entry.job) continue;  // It has been judged without it.
    suspect_passing(later->first);
  }
}

// A request's turn is saved before it is sent. So if one has none, this store is an image from
// before that, and lacks the bindings too.
void Judge::on_earlier_commits(std::span<const Rank> ranks, std::span<const Rank> refusals) {
  std::vector<Entry*> commits;
  absl::flat_hash_map<const Lane*, Rank> unforeseen;
  for (const Rank rank : ranks) {
    Entry* entry = docket_.find(rank);
    if (entry == nullptr) continue;
    commits.push_back(entry);
    Lane& lane = *entry->lane;
    lane.last_committed = std::max(lane.last_committed, rank);
    if (!entry->want.admission) unforeseen[&lane] = std::max(unforeseen[&lane], rank);
  }
  for (const auto& [lane, end] : unforeseen) {
    for (const auto& [rank, earlier] : lane->undecided) {
      if (rank >= end || earlier->want.awaits_a_person) break;
      suspect_passing(rank);
    }
  }
  // An image can have a refusal's turn, and lack that it was kept and then passed.
  absl::btree_map<Rank, Entry*> passed = docket_.bound();
  for (Entry* entry : all_admitted()) {
    const Want& want = entry->want;
    if (want.is_plain() && !want.is_blocked && !std::ranges::count(ranks, want.rank))
      passed.emplace(want.rank, entry);
  }
  for (const Rank rank : refusals) passed.erase(rank);  // They end with this transaction.
  overtake_those_fed_by(commits, passed);
  for (const Rank rank : refusals) {
    Entry* entry = docket_.find(rank);
    if (entry != nullptr && !entry->want.ruling) commits.push_back(entry);
  }
  keep_bars(commits);
}

bool Judge::has_been_passed(Rank rank) {
  const Entry* entry = docket_.find(rank);
  return entry != nullptr && !entry->want.is_blocked && entry->is_overtaken();
}

void Judge::suspect_passing(Rank rank) {
  Entry* entry = docket_.find(rank);
  if (entry == nullptr || entry->want.is_blocked || entry->want.ruling) return;
  docket_.set_bound(*entry, true);
  entry->came_bound = true;
}

// A request that is on its way may commit whatever happens, so it counts like one of `commits`.
Judge::Moves Judge::moves_in(const Lane& lane, std::span<Entry* const> commits,
                             const absl::btree_map<Rank, Entry*>& passed) const {
  absl::btree_map<Rank, const Entry*> sent;
  for (const Entry* entry : commits) {
    if (entry->lane == &lane) sent.emplace(entry->want.rank, entry);
  }
  for (const auto& [rank, entry] :
       std::ranges::subrange(passed.begin(), passed.lower_bound(sent.rbegin()->first))) {
    const auto job = entry->job ? jobs_.find(*entry->job) : jobs_.end();
    if (entry->lane == &lane && job != jobs_.end() && has_left(job->second.stage) &&
        outcome_in(entry->result) == Outcome::committed) {
      sent.emplace(rank, entry);
    }
  }
  Moves moves;
  absl::flat_hash_map<Counter, Cents> changes;
  for (const auto& [rank, entry] : sent) {
    const Verdict verdict = verdict_on(entry->want.request, entry->want.kind,
                                       [&](Counter each) { return sealed_(each) + changes[each]; });
    for (const Stake& stake : verdict.stakes) {
      if (!stake.escrow.moves()) continue;
      const Cents taken = verdict.outcome == Outcome::committed ? stake.taken : stake.escrow.takes;
      changes[stake.counter] += stake.escrow.gives - taken;
      // Only this takes just what it has in escrow.
      const bool is_exact = stake.counter.kind == Counter::cash && !entry->want.is_pair();
      const Cents gift = stake.escrow.gives - (is_exact ? stake.escrow.takes : 0);
      moves[stake.counter].push_back(
          {rank, stake.escrow.gives - taken, std::ranges::count(commits, entry) > 0 ? gift : 0});
    }
  }
  return moves;
}

// If a cut or another copy has taken what a bound request was to take, that one would now succeed
// on what later ones of its lane add. Once those are in the books, nothing shows that any more. So
// it must fit the lowest value that they reach in their order before they add to it.
void Judge::overtake_those_fed_by(std::span<Entry* const> commits,
                                  const absl::btree_map<Rank, Entry*>& passed) {
  const LastRanks last = last_in_each_lane(commits);
  absl::flat_hash_map<const Lane*, Moves> lanes;
  absl::flat_hash_map<std::pair<const Lane*, Counter>, Cents> changes;  // By those before it.
  std::vector<Entry*> fed;
  for (const auto& [rank, each] : passed) {
    Entry& entry = *each;
    const auto end = last.find(entry.lane);
    if (end == last.end() || entry.place() >= end->second || entry.want.ruling) continue;
    if (entry.want.kept_refusal) continue;
    const auto [moves, is_new] = lanes.try_emplace(entry.lane);
    if (is_new) {
      moves->second = moves_in(*entry.lane, commits, passed);
      const Sums help = help_for(*entry.lane, commits);
      for (const Counter::Kind kind : {Counter::room, Counter::debt, Counter::cash})
        changes[{entry.lane, {kind}}] = help[kind];
    }
    const auto feeding_of = [&, &moves = moves->second](Counter counter) {
      const auto found = moves.find(counter);
      return found != moves.end() ? feeding_after(entry.place(), found->second) : Feeding{};
    };
    const auto verdict_at = [&](bool is_at_lowest) {
      return verdict_on(entry.want.request, entry.want.kind, [&](Counter counter) {
        const bool dips = is_at_lowest && counter.kind <= Counter::cash;
        return sealed_(counter) + changes[{entry.lane, counter}] -
               (dips ? feeding_of(counter).dip : 0);
      });
    };
    const auto is_fed = [&](const Stake& stake) {
      const auto [dip, gifts] = feeding_of(stake.counter);
      return stake.bounds.ceiling < kFar && gifts + dip > 0;
    };
    if (entry.lane->undecided.contains(rank) && !std::ranges::count(commits, &entry) &&
        !entry.want.is_completed_in_turn()) {
      const Verdict verdict = verdict_at(/*is_at_lowest=*/true);
      if (verdict.outcome && !succeeds(verdict.result()) &&
          std::ranges::any_of(verdict.stakes, is_fed)) {
        fed.push_back(&entry);
        continue;
      }
    }
    for (const Verdict verdict = verdict_at(false); const Stake& stake : verdict.stakes)
      changes[{entry.lane, stake.counter}] += stake.change();
  }
  for (Entry* entry : fed) overtake(*entry);  // That binds others, so not inside the loop.
}

}  // namespace pledger::pool::judging
