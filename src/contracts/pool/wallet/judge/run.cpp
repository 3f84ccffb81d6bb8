#include "contracts/pool/wallet/judge/run.h"

#include <ranges>

#include "contracts/pool/rules/batch.h"
#include "contracts/pool/wallet/judge/limits.h"

namespace pledger::pool::judging {
namespace {

constexpr int64_t kWeightOfARowLackingNotes = 8;  // Against the look-ahead.
// A wire keeps its turn among all that books loans on its line, whoever entered that.
constexpr const Lane* kAnyLane = nullptr;

bool is_spendable(Counter counter) {
  return counter.kind <= Counter::cash || counter.kind == Counter::available;
}

bool is_a_lack(Outcome outcome) {
  return outcome == Outcome::no_room || outcome == Outcome::no_debt || outcome == Outcome::no_cash;
}

bool has_passed(const Entry& entry) {
  return entry.want.admission && entry.want.admission->only_as;
}

// A transaction from before a restart may still commit the request, so its amounts stay in escrow.
Verdict as_withdrawn(const Verdict& verdict) {
  Verdict withdrawn{.outcome = Outcome::withdrawn};
  for (const Stake& stake : verdict.stakes) withdrawn.stakes[stake.counter].escrow = stake.escrow;
  return withdrawn;
}

}  // namespace

class Run::Pass {
 public:
  Pass(Run& run, Planner planner) : run_(run), planner_(planner) {}

  void over_admitted() {
    for (size_t at = 0; at < run_.admitted_.size() && !has_stopped_; ++at) {
      Entry& entry = *run_.admitted_[at].entry;
      if (run_.has_taken(entry)) continue;
      Verdict verdict = judge(entry);
      const bool is_recalled = has_passed(entry) && !may_stay_ahead(entry, verdict);
      if (is_recalled) run_.docket_->recall(entry.want.rank);
      run_.is_unfinished_ |= is_recalled;
      const bool is_clear = !is_recalled && is_decided(entry, verdict);
      const Reply reply = run_.replies_[&entry] = is_clear ? offer(entry, verdict) : Reply::skip;
      run_.admitted_[at].result = verdict.result();
      if (reply == Reply::take) continue;
      leave_amounts_to(entry, verdict);  // It may have been sent, whatever its verdict is now.
      if (!is_clear || verdict.outcome != Outcome::committed) park(entry, verdict, is_clear);
    }
  }

  void over_singles() {
    size_t left = look_ahead();
    for (const auto& [rank, entry] : run_.docket_->singles()) {
      if (has_stopped_ || left == 0) return;
      // Those that wait for a draw may be many, and must not hide their colleagues' requests.
      const bool has_gone = take_up(*entry) == Reply::take;
      if (!has_gone && run_.replies_.contains(entry)) --left;
    }
    has_seen_all_singles_ = true;
  }

  void over_rows() {
    if (!has_seen_all_singles_) return;
    const std::vector<Lane*> lanes = run_.docket_->lanes_in_turn();
    for (Lane* lane : lanes) {
      if (has_stopped_) return;
      if (!move_cursor(*lane)) continue;
      auto left = int64_t(std::max(look_ahead() / lanes.size(), kLimits.least_look_ahead));
      for (auto row = lane->rows.lower_bound(lane->cursor.at);
           row != lane->rows.end() && left > 0 && !has_stopped_; ++row) {
        const Reply reply = take_up(*row->second);
        if (reply == Reply::take) continue;
        left -= reply == Reply::lacks_notes ? kWeightOfARowLackingNotes : 1;
      }
    }
  }

 private:
  struct Passed {
    Outlook before;
    Cents change = 0;
    Escrow escrow;
  };
  struct Behind {
    Escrow parked;
    Cents keep = -kFar;        // As in Escrow, for the lane's admitted requests.
    bool is_vied_for = false;  // By one of those, so no later one may go and move it.
  };
  struct Bookings {
    bool only_open = true;
  };

  size_t look_ahead() const {
    const size_t most = kLimits.look_ahead;
    return most - std::min(run_.docket_->admitted().size(), most - kLimits.least_look_ahead);
  }

  Passed& passed(Counter counter) {
    const auto [found, is_new] = passed_.try_emplace(counter);
    if (is_new) found->second.before = run_.before_(counter);
    return found->second;
  }
  Behind behind(const Entry& entry, Counter counter) const {
    if (entry.want.is_stop() && counter.kind == Counter::unstopped)
      counter.kind = Counter::ahead_of_stops;
    const auto found = behind_.find(std::pair(entry.lane, counter));
    return found != behind_.end() ? found->second : Behind{};
  }
  // The counter at the end of the run so far, and once those that it has passed have committed too.
  Outlook now(Counter counter) {
    Outlook outlook = passed(counter).before;
    if (const Stake* stake = run_.stakes_.find(counter)) outlook.add(*stake);
    return outlook;
  }
  Cents in_turn(Counter counter) {
    const Cents value = now(counter).expected;
    return value + passed(counter).change;
  }

  // A request that was passed while it lacked something is not bound. But it may have lacked only
  // what an earlier one was to take, and if that is overtaken, so is its refusal.
  bool has_lost_its_ground(const Entry& entry) const {
    const auto first = with_overtaken_.find(entry.lane);
    return first != with_overtaken_.end() && first->second < entry.want.rank &&
           entry.want.rank < entry.lane->last_committed && !entry.want.is_blocked;
  }

  // The ledger takes a refusal for a freeze or a suspension only while that lasts.
  Verdict verdict_on_a_ruled_bar(Outcome bar) {
    const Counter standing{Counter::standing};
    const Cents barred = standing_under(bar);
    if (in_turn(standing) != barred) return {.outcome = Outcome::withdrawn};
    Verdict verdict{.outcome = bar};
    verdict.stakes[standing].bounds = {barred, barred + 1};
    return verdict;
  }

  bool repeats_a_commit(const Want& want) {
    return want.lane == kLostRequests &&
           in_turn({Counter::is_repeated, number_of(want.request.ref)}) > 0;
  }

  Verdict judge(const Entry& entry) {
    Verdict verdict = judge_untied(entry);
    const Want& want = entry.want;
    if (run_.docket_->has_a_payment_tied_to(want.rank))
      verdict.stakes[counter_of_draw(want.rank)] = stake_of_tied_draw(want.rank, verdict.outcome);
    const Entry* draw = want.draw && !want.ruling ? run_.docket_->find(*want.draw) : nullptr;
    if (draw == nullptr) return verdict;
    const Counter counter = counter_of_draw(draw->want.rank);
    if (in_turn(counter) > 0) {
      verdict.stakes[counter].bounds.floor = 1;
    } else if ((draw->job && !draw->is_doomed) || run_.replies_.contains(draw)) {
      verdict = as_withdrawn(verdict);
      verdict.stakes[counter].bounds.ceiling = 1;
    } else {
      verdict.outcome.reset();
    }
    return verdict;
  }

  Verdict judge_untied(const Entry& entry) {
    const Want& want = entry.want;
    if (want.ruling && is_barred(uint8_t(*want.ruling)))
      return verdict_on_a_ruled_bar(*want.ruling);
    if (want.ruling && !(want.is_bound && want.ruling == Outcome::withdrawn))
      return {.outcome = want.ruling};
    if (!want.ruling && want.keeps_a_lack()) return {.outcome = want.kept_refusal};
    Verdict verdict =
        verdict_on(want.request, want.kind, [this](Counter each) { return in_turn(each); });
    if (want.ruling || (want.keeps_a_bar() && !is_barred(verdict.result())))
      return as_withdrawn(verdict);
    // What had committed before a recovery is never refused. The replay takes it back.
    if (verdict.outcome != Outcome::committed && repeats_a_commit(want)) verdict.outcome.reset();
    const bool is_bound = want.is_bound || has_lost_its_ground(entry);
    if (!is_bound || !verdict.outcome || succeeds(verdict.result()) || entry.has_never_fitted())
      return verdict;
    // An earlier request that is parked may yet give it what it lacks.
    const auto may_be_given = [&](const Stake& stake) {
      return in_turn(stake.counter) + behind(entry, stake.counter).parked.gives >=
             stake.bounds.ceiling;
    };
    if (!want.admission && std::ranges::any_of(verdict.stakes, may_be_given)) {
      verdict.outcome.reset();
      return verdict;
    }
    if (entry.is_overtaken()) with_overtaken_.try_emplace(entry.lane, want.rank);
    if (entry.is_overtaken()) return as_withdrawn(verdict);
    if (entry.may_be_overtaken()) verdict.outcome.reset();
    return verdict;
  }

  bool is_decided(const Entry& entry, const Verdict& verdict) {
    if (entry.want.is_blocked || !verdict.outcome || entry.follows_one_apart()) return false;
    if (!entry.want.admission && run_.overruled_.contains(&entry)) return false;
    // No loan or stop above can lift such a refusal, and its payment cannot go back before it.
    const bool is_refused_acceptance =
        entry.want.request.operation == Operation::accept && verdict.outcome != Outcome::committed;
    if (!entry.want.admission && !is_refused_acceptance && awaits_a_rival(entry)) return false;
    if (with_parked_.empty()) return true;
    if (behind(entry, {Counter::standing}).parked.is_ordered) return false;
    const std::optional<Stake> booking = is_refused_acceptance ? std::nullopt : booking_of(entry);
    if (booking && !booking->ahead_of(behind(entry, booking->counter).parked).hold(0)) return false;
    return std::ranges::all_of(verdict.stakes,
                               std::bind_front(&Pass::may_pass_parked, this, std::cref(entry)));
  }

  // A row that the run has passed over may not be admitted with it.
  bool awaits_a_rival(const Entry& entry) const {
    return std::ranges::any_of(
        run_.docket_->rivals_of(entry, Precedence::waits), [this](const Entry* rival) {
          if (rival->want.is_blocked) return false;
          return rival->is_row ? !run_.has_taken(*rival) : !run_.replies_.contains(rival);
        });
  }

  // It gets the earlier turn for good, so it may count on nothing that is in no seal.
  bool may_pass_parked(const Entry& entry, const Stake& stake) {
    const Escrow parked = behind(entry, stake.counter).parked;
    if (parked == Escrow{}) return true;
    // Others may spend all that the parked ones count on, which would then live off this one.
    if (is_spendable(stake.counter) && stake.given > 0 && parked.takes > 0) return false;
    const Bounds bounds = stake.ahead_of(parked);
    const Outlook outlook = now(stake.counter);
    const Escrow& admitted = passed(stake.counter).escrow;
    return bounds.hold(outlook.low - admitted.takes) && bounds.hold(outlook.high + admitted.gives);
  }

  // It may have passed on old books, and the restart has lost the bounds that would have shown
  // that. But one that was sent had passed on confirmed books, and may commit at any moment.
  bool may_stay_ahead(const Entry& entry, Verdict& verdict) {
    if ((verdict.result() | kWasSent) == entry.want.admission->only_as) return true;
    if (verdict.result() != entry.want.admission->only_as) return false;
    if (entry.lane->passed_by.empty()) sum_up_the_passed(*entry.lane);
    Escrows& passed = entry.lane->passed_by[&entry];
    return std::ranges::all_of(verdict.stakes, [&](Stake& stake) {
      stake.bounds = stake.ahead_of(passed[stake.counter]);
      return stake.bounds.hold(in_turn(stake.counter));
    });
  }

  void sum_up_the_passed(Lane& lane) {
    Escrows unadmitted;
    absl::btree_map<Turn, const Entry*> admitted;
    const auto add = [this](Escrows& sum, const Entry& entry) {
      for (const Verdict verdict = judge(entry); const Stake& stake : verdict.stakes)
        sum[stake.counter] += stake.escrow;
    };
    auto left = std::ranges::count_if(
        std::views::values(run_.docket_->admitted()),
        [&](const Entry* entry) { return entry->lane == &lane && has_passed(*entry); });
    for (auto next = lane.undecided.begin(); left > 0; ++next) {
      const Entry& entry = *next->second;
      if (entry.job && !entry.is_doomed) continue;
      if (!entry.want.admission) {
        add(unadmitted, entry);
        continue;
      }
      auto later = admitted.emplace(entry.want.admission->turn, &entry).first;
      if (!has_passed(entry)) continue;
      --left;
      Escrows& passed = lane.passed_by[&entry];
      for (const Verdict verdict = judge(entry); const Stake& stake : verdict.stakes)
        passed[stake.counter] = unadmitted[stake.counter];
      while (++later != admitted.end()) add(passed, *later->second);
    }
  }

  // Anyone may add to what a colleague's admitted request takes from.
  Bounds bounds_for_going(const Entry& entry, const Stake& stake) {
    const auto [parked, keep, is_vied_for] = behind(entry, stake.counter);
    if (is_vied_for && stake.change() != 0) return {kFar, -kFar};
    Escrow earlier = passed(stake.counter).escrow;
    if (stake.taken == 0) earlier.keep = keep;
    earlier += parked;
    return stake.ahead_of(earlier);
  }

  bool had_better_wait(const Entry& entry, const Verdict& verdict) {
    const auto needs_a_seal = [this](const Stake& stake) {
      const Stake* in_run = run_.stakes_.find(stake.counter);
      return passed(stake.counter).before.high + (in_run != nullptr ? in_run->change() : 0) >=
             stake.bounds.ceiling;
    };
    return verdict.outcome != Outcome::committed && !entry.is_row &&
           entry.want.rank == entry.lane->newest &&
           std::ranges::any_of(verdict.stakes, needs_a_seal);
  }

  bool goes_apart(const Entry& entry, const Verdict& verdict) const {
    constexpr uint8_t kMostTries = 3;
    constexpr size_t kMostOpenOfAClerk = 8;  // A program's later requests would all have to wait.
    return run_.sets_refusals_apart() && verdict.outcome == Outcome::no_room &&
           entry.want.is_plain() && !entry.want.ruling && !entry.want.kept_refusal &&
           !entry.is_row && entry.tries_apart < kMostTries &&
           entry.lane->undecided.size() <= kMostOpenOfAClerk;
  }

  // Whether the refusal is true only after what its own transaction takes.
  bool rests_on_the_run(const Verdict& verdict, bool of_a_line = false) {
    return std::ranges::any_of(verdict.stakes, [&](const Stake& stake) {
      const Stake* in_run = run_.stakes_.find(stake.counter);
      return in_run != nullptr && (!of_a_line || stake.counter.kind == Counter::available) &&
             now(stake.counter).expected + in_run->taken >= stake.bounds.ceiling;
    });
  }

  // A refusal is firm if it holds whatever the requests before it in its transaction get, should
  // that fail. One that a freeze refuses may then commit, and add what this one lacks.
  bool note_if_firm(Entry& entry, const Verdict& verdict) {
    if (!entry.want.is_plain() || !is_a_lack(*verdict.outcome) || entry.want.lane == kLostRequests)
      return false;
    Stakes needs = run_.needs_of_firm_refusals_;
    for (const Stake& stake : verdict.stakes) {
      const Bounds bounds = stake.ahead_of(run_.escrow_once_kept(stake.counter));
      if (!bounds.hold(passed(stake.counter).before.expected)) return false;
      needs[stake.counter].append({.counter = stake.counter, .bounds = bounds});
    }
    run_.needs_of_firm_refusals_ = std::move(needs);
    run_.firm_refusals_.push_back(&entry);
    return true;
  }

  // Another copy may be refusing a request for lack of just what this run gives. No order would
  // explain both if either refusal rests on its own transaction, as a second try's may come to. So
  // such a transaction takes a key of every chain, and any other with a refusal takes one. Of two
  // that were judged without each other, only one then commits. Nothing lifts the refusal of an
  // acceptance, so that needs none.
  size_t refusal_keys_for(const Entry& entry, const Verdict& verdict) {
    const bool is_final = entry.want.ruling || entry.want.request.operation == Operation::accept;
    if (!run_.docket_->has_refusal_keys() || is_final || !is_a_lack(*verdict.outcome)) return 0;
    const bool is_second_try = entry.arrival <= run_.docket_->set_back_through();
    return (is_second_try && run_.amounts_ > 0) || rests_on_the_run(verdict) ? kRefusalChains : 1;
  }

  // The chain with the lowest number was used longest ago.
  void take_refusal_keys(size_t count) {
    std::vector<NumberedKey>& keys = run_.refusal_keys_;
    if (keys.size() >= count) return;
    std::vector<MemberId> chains;
    for (MemberId chain = 0; chain < kRefusalChains; ++chain) {
      if (std::ranges::count(keys, chain, &NumberedKey::line) == 0) chains.push_back(chain);
    }
    std::ranges::stable_sort(
        chains, {}, [this](MemberId chain) { return now({Counter::refusal, chain}).expected; });
    for (const MemberId chain : std::span(chains).first(count - keys.size()))
      keys.push_back({Series::refusal, chain, take_number({Counter::refusal, chain})});
  }

  size_t window_keys_for(const Entry& entry, const Verdict& verdict) {
    if (!run_.docket_->has_refusal_keys()) return 0;
    const bool has_the_pen = now({Counter::pen, *entry.want.request.to}).expected > 0;
    return has_the_pen && commutes(entry.want.request, entry.want.kind, *verdict.outcome)
               ? 1
               : kWindowChains;
  }

  void take_serial(MemberId borrower, size_t window_keys) {
    if (!run_.serial_)
      run_.serial_ = {borrower, window_keys == 0 ? take_number({Counter::serial, borrower}) : 0};
    std::vector<NumberedKey>& keys = run_.window_keys_;
    if (keys.size() >= window_keys) return;
    std::vector<uint64_t> chains;
    for (uint64_t chain = 0; chain < kWindowChains; ++chain) {
      if (keys.empty() || window_key_of(keys.front()).chain != chain) chains.push_back(chain);
    }
    std::ranges::stable_sort(
        chains, {}, [&](uint64_t chain) { return now(chain_of(borrower, chain)).expected; });
    for (const uint64_t chain : std::span(chains).first(window_keys - keys.size()))
      keys.push_back(key_of(WindowKey{borrower, chain, take_number(chain_of(borrower, chain))}));
    const Counter pen{Counter::pen, borrower};
    run_.stakes_[pen].append(window_keys == 1
                                 ? Stake{.counter = pen, .bounds = {.floor = 1}}
                                 : Stake{.counter = pen, .given = 1, .escrow = {.gives = 1}});
  }

  // Without those keys, a refusal beside another copy waits for the seal of the requests that cause
  // it. So does one for lack of a line, which a copy can take from those requests with no key at
  // all. That copy may be unknown, but a lone wallet's long queue or second try cannot wait for a
  // seal at each refusal.
  bool must_follow_the_run(const Entry& entry, const Verdict& verdict) {
    if (verdict.outcome == Outcome::committed) return false;
    const Docket& docket = *run_.docket_;
    if (docket.has_other_copies())
      return rests_on_the_run(verdict, /*of_a_line=*/docket.has_refusal_keys());
    return docket.waiting() <= kMaxRequestsPerTx && entry.arrival > docket.set_back_through() &&
           rests_on_the_run(verdict, /*of_a_line=*/true);
  }

  bool is_booking(const Entry& entry) {
    return !entry.want.ruling &&
           books_loans(entry.want.request, std::bind_front(&Pass::in_turn, this));
  }
  bool only_opens(const Entry& entry) {
    return only_opens_a_loan(entry.want.request, std::bind_front(&Pass::in_turn, this));
  }

  // What keeps a lane's requests in order behind a parked one, if both book loans on one line.
  std::optional<Stake> booking_of(const Entry& entry) {
    if (!is_booking(entry)) return std::nullopt;
    return Stake{.counter = {Counter::serial, *entry.want.request.to},
                 .escrow = {.gives = 1, .is_ordered = !only_opens(entry)}};
  }

  // Only the run has this stake, so it orders transactions and holds up nothing on the docket.
  uint64_t take_number(Counter counter) {
    const Cents number = now(counter).expected;
    run_.stakes_[counter].append({.counter = counter,
                                  .bounds = {number, number + 1},
                                  .given = 1,
                                  .escrow = {.gives = 1, .is_ordered = true}});
    return uint64_t(number);
  }

  Reply offer(Entry& entry, Verdict& verdict) {
    for (Stake& stake : verdict.stakes) {
      stake.bounds = bounds_for_going(entry, stake);
      const bool may_join = stake.may_join(run_.stakes_.find(stake.counter));
      if (stake.bounds.hold(now(stake.counter).expected) && may_join) continue;
      if (!entry.is_row && !run_.held_up_) run_.held_up_ = entry.want.request.to;
      return Reply::skip;
    }
    const Lane* lane = entry.want.is_completed_in_turn() ? kAnyLane : entry.lane;
    const auto left = bookings_left_.find(std::pair(lane, entry.want.request.to.value_or(0)));
    const bool is_too_soon = left != bookings_left_.end() && is_booking(entry) &&
                             !(left->second.only_open && only_opens(entry));
    // With a request that is newer than the books, a second try would not be safe from gains.
    const bool is_too_new = run_.is_second_try_ && entry.arrival > run_.docket_->known_through();
    // A draw goes with the payment that is tied to it, so that such rows still gather by bank.
    const std::optional<MemberId> bank = run_.docket_->counterparty_of(entry.want);
    const bool leaves_its_payment =
        !entry.want.request.to && bank && run_.counterparty_ && bank != run_.counterparty_;
    if (entry.is_doomed || is_too_soon || is_too_new || leaves_its_payment ||
        must_follow_the_run(entry, verdict)) {
      return Reply::skip;
    }
    const bool is_serial =
        !entry.want.ruling &&
        needs_serial(entry.want.request, *verdict.outcome, std::bind_front(&Pass::in_turn, this));
    const MemberId to = entry.want.request.to.value_or(0);
    std::optional<uint64_t> stamp;
    if (verdict.outcome == Outcome::committed && is_stamped(entry.want.request.operation))
      stamp = uint64_t(now({Counter::stamp, to}).expected);
    const size_t refusal_keys = refusal_keys_for(entry, verdict);
    const bool is_apart = goes_apart(entry, verdict);
    const size_t window_keys = is_serial ? window_keys_for(entry, verdict) : 0;
    const Reply reply =
        planner_({&entry.want, *verdict.outcome, entry.is_row, had_better_wait(entry, verdict),
                  is_serial, verdict.redraws, stamp, refusal_keys, window_keys, is_apart,
                  entry.arrival <= run_.waited_through_});
    has_stopped_ = reply == Reply::stop;
    if (reply != Reply::take) return reply;
    if (entry.want.ruling) entry.want.ruling = verdict.outcome;  // Its bar may have ended.
    run_.is_apart_ &= is_apart;
    const bool is_firm = note_if_firm(entry, verdict);
    for (Stake& stake : verdict.stakes) {
      // If a colleague overtook it and spoiled its passing, a restart would recall it on its way.
      if (has_passed(entry) || with_parked_.contains(entry.lane))
        stake.escrow.keep = std::max(stake.escrow.keep, stake.bounds.floor - stake.escrow.takes);
      run_.add(stake, is_firm);
    }
    if (verdict.outcome == Outcome::committed) run_.amounts_ += entry.want.request.amount.cents;
    if (is_serial) take_serial(to, window_keys);
    if (bank) run_.counterparty_ = bank;
    take_refusal_keys(refusal_keys);
    if (stamp) take_number({Counter::stamp, to});
    run_.needs_confirming_ |= verdict.needs_confirming;
    run_.is_second_try_ |=
        verdict.outcome != Outcome::committed && entry.arrival <= run_.docket_->set_back_through();
    return reply;
  }

  bool counts_on_the_passed(const Entry& entry) {
    if (run_.docket_->lanes_with_rows() <= size_t{entry.is_row}) return false;
    return !succeeds(verdict_on(entry.want.request, entry.want.kind, [this](Counter each) {
                       return in_turn(each) - passed(each).escrow.gives;
                     }).result());
  }

  Reply take_up(Entry& entry) {
    if (const auto known = run_.replies_.find(&entry); known != run_.replies_.end()) {
      return known->second;
    }
    Verdict verdict = judge(entry);
    const bool is_early = with_parked_.contains(entry.lane);
    const bool is_clear = is_decided(entry, verdict);
    const Reply reply = is_clear ? offer(entry, verdict) : Reply::skip;
    run_.parked_.erase(&entry);
    if (reply != Reply::take) {
      // Behind a parked request it is admitted only by going, so that its job's bounds guard that
      // one.
      if (!is_clear || is_early || verdict.outcome != Outcome::committed) {
        park(entry, verdict, is_clear);
        const bool would_succeed = succeeds(verdict.result());
        if (is_clear && would_succeed != entry.want.is_bound) run_.parked_[&entry] = would_succeed;
        return reply;
      }
      if (counts_on_the_passed(entry)) run_.counting_on_others_.insert(&entry);
      leave_amounts_to(entry, verdict);
    }
    run_.admitted_.push_back({&entry, is_early, verdict.result()});
    for (const Entry* rival : run_.docket_->rivals_of(entry, Precedence::withdraws_it)) {
      if (!run_.replies_.contains(rival)) run_.overruled_.insert(rival);
    }
    if (is_early) {
      for (const Entry* passed : run_.docket_->passed_by_stop(entry)) {
        if (!run_.replies_.contains(passed)) run_.overruled_.insert(passed);
      }
      admit_those_passed_by(entry);
    }
    return run_.replies_[&entry] = reply;
  }

  // Whatever is taken up from now on comes after all that this one has passed. So those get their
  // turns now, though some have no outcome yet. One that waits for a person, for its draw or for a
  // rival cannot hold money, and those behind it could not keep their order with it.
  void admit_those_passed_by(const Entry& early) {
    const auto& lane = early.lane->undecided;
    Rank& first = first_without_a_turn_[early.lane];
    for (auto next = lane.lower_bound(first); next != lane.end() && next->first < early.want.rank;
         ++next) {
      Entry& entry = *next->second;
      first = next->first;
      if (entry.want.admission || run_.replies_.contains(&entry)) continue;
      if (entry.want.is_blocked || line_switched_by(entry.want.request) ||
          run_.overruled_.contains(&entry) ||
          !run_.docket_->rivals_of(entry, Precedence::waits).empty()) {
        return;
      }
      const Verdict verdict = judge(entry);
      if (counts_on_the_passed(entry)) run_.counting_on_others_.insert(&entry);
      leave_amounts_to(entry, verdict);
      run_.parked_.erase(&entry);
      run_.replies_[&entry] = Reply::skip;
      run_.admitted_.push_back({&entry, /*is_early=*/false, verdict.result()});
    }
  }

  void leave_booking_to(const Entry& entry) {
    if (!is_booking(entry)) return;
    for (const Lane* lane : std::array<const Lane*, 2>{entry.lane, kAnyLane})
      bookings_left_[{lane, *entry.want.request.to}].only_open &= only_opens(entry);
  }

  void leave_amounts_to(const Entry& entry, const Verdict& verdict) {
    const bool bars_gifts = entry.want.bars_later_gifts(std::bind_front(&Pass::in_turn, this));
    // Passing it saves a proof only if it has another counterparty, and may cost it its outcome.
    const std::optional<MemberId> to = run_.docket_->counterparty_of(entry.want);
    const bool keeps_turn = !to || !run_.counterparty_ || to == run_.counterparty_;
    leave_booking_to(entry);
    for (const Stake& stake : verdict.stakes) {
      Passed& all = passed(stake.counter);
      all.change += stake.change();
      all.escrow += stake.escrow;
      if (stake.escrow.takes == 0) continue;
      Behind& lane = behind_[{entry.lane, stake.counter}];
      lane.keep = bars_gifts ? kFar : std::max(lane.keep, stake.escrow.keep);
      lane.is_vied_for |= is_spendable(stake.counter) && keeps_turn;
    }
  }

  // Returns the stakes that it holds against its lane. One that is not decided has no outcome to
  // be bound to, so no later one may move what it takes from, unless its wait is for a person.
  Stakes park(const Entry& entry, const Verdict& verdict, bool is_decided) {
    Stakes held = verdict.stakes;
    const bool ends_soon = is_decided || !run_.docket_->is_behind_a_person(entry);
    if (ends_soon && !is_decided) {
      for (Stake& stake : held) stake.escrow.is_ordered |= stake.escrow.takes > 0;
      // Another lane may yet take its balance, so no new business may commit ahead of it either.
      if (!entry.want.is_blocked && succeeds(verdict.result()) &&
          entry.want.change().losses() != Sums{}) {
        held[{Counter::room}].escrow.is_ordered = true;
      }
    }
    if (ends_soon && is_barred(verdict.result()) && !entry.want.may_keep_a_bar())
      held[{Counter::standing}].escrow.is_ordered = true;
    if (const std::optional<Stake> booking = booking_of(entry)) held[booking->counter] = *booking;
    hold_stops_unless_for_a_person(entry, verdict, held);
    for (const Stake& stake : held) {
      with_parked_.insert(entry.lane);
      behind_[{entry.lane, stake.counter}].parked += stake.escrow;
    }
    if (!verdict.outcome) leave_booking_to(entry);
    return held;
  }

  // A stop waits for no person. It passes what is parked behind one, which then ends: see
  // Docket::passed_by_stop. A request with no outcome yet waits for a seal first.
  void hold_stops_unless_for_a_person(const Entry& entry, const Verdict& verdict, Stakes& held) {
    constexpr Counter kPerson{Counter::ahead_of_stops, UINT64_MAX};  // It marks the whole lane.
    const bool is_behind_a_person =
        run_.docket_->is_behind_a_person(entry) || behind(entry, kPerson).parked.is_ordered;
    if (is_behind_a_person) held[kPerson].escrow.is_ordered = true;
    if (is_behind_a_person && (verdict.outcome || entry.want.is_blocked)) return;
    const MemberId line = entry.want.request.to.value_or(0);
    if (const Stake* stake = verdict.stakes.find({Counter::unstopped, line}))
      held[{Counter::ahead_of_stops, line}].escrow = stake->escrow;
  }

  // Moves it past the rows that are blocked or depend on those. Returns whether it got past all.
  bool move_cursor(Lane& lane) {
    Lane::Cursor& cursor = lane.cursor;
    for (const auto& [counter, escrow] : cursor.passed) behind_[{&lane, counter}].parked += escrow;
    if (!cursor.passed.empty()) with_parked_.insert(&lane);
    size_t steps = 0;
    for (auto row = lane.rows.lower_bound(cursor.at); row != lane.rows.end(); ++row) {
      const Entry& entry = *row->second;
      if (!entry.want.is_blocked && (cursor.passed.empty() || run_.replies_.contains(&entry))) {
        return true;
      }
      if (++steps > kLimits.cursor_steps) break;
      const Verdict verdict = judge(entry);
      if (is_decided(entry, verdict)) return true;
      for (const Stake& stake : park(entry, verdict, /*is_decided=*/false))
        cursor.passed[stake.counter] += stake.escrow;
      cursor.at = row->first.next();
      cursor.has_passed_dependents |= !entry.want.is_blocked;
    }
    run_.is_unfinished_ |=
        steps > kLimits.cursor_steps || (cursor.is_stale && cursor.has_passed_dependents);
    return false;
  }

  Run& run_;
  Planner planner_;
  absl::flat_hash_map<Counter, Passed> passed_;  // The admitted requests that do not go.
  absl::flat_hash_map<std::pair<const Lane*, Counter>, Behind> behind_;
  absl::flat_hash_set<const Lane*> with_parked_;
  absl::flat_hash_map<const Lane*, Rank> first_without_a_turn_;
  absl::flat_hash_map<const Lane*, Rank> with_overtaken_;  // And the first that is.
  absl::flat_hash_map<std::pair<const Lane*, MemberId>, Bookings> bookings_left_;
  bool has_seen_all_singles_ = false;
  bool has_stopped_ = false;
};

Run::Run(Docket& docket, std::span<Entry* const> admitted, std::function<Outlook(Counter)> before)
    : docket_(&docket), before_(std::move(before)) {
  admitted_.reserve(admitted.size());
  for (Entry* entry : admitted) admitted_.push_back({entry});
}

void Run::offer(bool with_rows, Planner planner) {
  held_up_.reset();
  Pass pass(*this, planner);
  pass.over_admitted();
  pass.over_singles();
  if (with_rows) pass.over_rows();
}

Escrow Run::escrow_once_kept(Counter counter) const {
  if (const auto rest = escrows_once_kept_.find(counter); rest != escrows_once_kept_.end())
    return rest->second;
  const Stake* all = stakes_.find(counter);
  return all != nullptr ? all->escrow : Escrow{};
}

void Run::add(const Stake& stake, bool is_firm_refusal) {
  Stake& all = stakes_[stake.counter];
  if (is_firm_refusal && stake.counter.kind <= Counter::cash) {
    escrows_once_kept_.try_emplace(stake.counter, all.escrow);
  } else if (const auto rest = escrows_once_kept_.find(stake.counter);
             rest != escrows_once_kept_.end()) {
    rest->second += stake.escrow;
  }
  all.append(stake);
}

bool Run::has_taken(const Entry& entry) const {
  const auto found = replies_.find(&entry);
  return found != replies_.end() && found->second == Reply::take;
}

}  // namespace pledger::pool::judging
