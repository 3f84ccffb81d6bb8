#include "contracts/pool/wallet/plan/choice.h"

#include <ranges>

#include "contracts/pool/wallet/plan/claim.h"

namespace pledger::pool::plan {
namespace {

constexpr size_t kCoresOfARush = 64;

using Reply = Run::Reply;
using Filter = absl::FunctionRef<bool(const Run::Offer&)>;

class Packing {
 public:
  Packing(Run run, Purse purse, const Scope& scope, const Supply& supply)
      : run_(std::move(run)),
        purse_(std::move(purse)),
        scope_(scope),
        claims_{Claim(supply), Claim(supply)} {}

  void pack_all(Filter filter) {
    const judging::Docket& docket = scope_.docket;
    if (docket.waiting() > docket.waiting_rows() || scope_.replaces_jobs) pack_singles(filter);
    if (docket.waiting_rows() > 0) pack(true, filter);
  }

  void pack(bool with_rows, Filter filter) {
    if (take_longest_start(with_rows, filter)) return;
    // What later requests yield may cover those that were left.
    for (size_t before = SIZE_MAX; before != purse_.offers().size();) {
      before = purse_.offers().size();
      pass(run_, purse_, with_rows, filter, [this](const Run::Offer& offer) {
        if (purse_.add_if_covered(offer, claimed_)) return on_taken(offer);
        claim_for(offer);
        return Reply::lacks_notes;
      });
    }
  }

  Run& run() { return run_; }
  const Purse& purse() const { return purse_; }
  bool lacked_space() const { return lacked_space_; }
  const std::map<Rank, Sums>& stuck() const { return stuck_; }

  // A payment to the next counterparty could wait a turnaround for the cash of the draws just ahead
  // of it. This gives the first of those that had better go with it.
  const Want* first_draw_to_leave() const {
    if (!left_out_) return nullptr;
    const Want& payment = *left_out_->want;
    const Sums::Cents cash = left_out_->change().losses()[2];
    if (cash == 0) return nullptr;
    Sums::Cents drawn = 0;
    for (const Run::Offer& offer : std::views::reverse(purse_.offers())) {
      if (offer.want->lane != payment.lane || offer.outcome != Outcome::committed) continue;
      if (offer.want->request.operation != Operation::draw || offer.want->rank > payment.rank)
        break;
      drawn += offer.change()[2];
      if (drawn >= cash) return offer.want;
    }
    return nullptr;
  }

  // For the first claim that needs one.
  std::optional<Pieces> merge(const Supply& supply) const {
    // With nothing going and nothing to wait for, merging is the only way forward.
    if (merge_ || !purse_.offers().empty() || !supply.coming.empty() || claimed_.empty())
      return merge_;
    Pieces notes = claims_.at(claims_[0].notes().empty() ? 1 : 0).notes();
    notes.resize(std::min(notes.size(), kInputs));
    return notes;
  }

 private:
  // The rows that a single request is waiting for count as single ones.
  void pack_singles(Filter filter) {
    // A refusal gets no turn until it goes, so later requests to other counterparties could take
    // every transaction.
    const auto& admitted = scope_.docket.admitted();
    const auto& singles = scope_.docket.singles();
    if (scope_.docket.counterparties() > 1 && !admitted.empty() && !singles.empty() &&
        singles.begin()->first < admitted.begin()->second->want.rank) {
      pack(false, [&, end = admitted.begin()->second->want.rank](const Run::Offer& offer) {
        return offer.outcome != Outcome::committed && offer.want->request.to &&
               offer.want->rank < end && !offer.is_row && !offer.goes_apart && filter(offer);
      });
    }
    pack(false, [&](const Run::Offer& offer) {
      return !offer.is_row && (stuck_.empty() || !offer.had_better_wait) && !offer.goes_apart &&
             filter(offer);
    });
    if (std::ranges::count(purse_.offers(), Outcome::committed, &Run::Offer::outcome) == 0) {
      pack(false, [&](const Run::Offer& offer) { return !offer.is_row && filter(offer); });
    }
    const std::optional<MemberId> urgent = run_.held_up();
    if (!urgent || scope_.docket.waiting_rows() == 0) return;
    pack(false,
         [&](const Run::Offer& row) { return row.want->request.to == urgent && filter(row); });
  }

  // Requests that the notes cover together need not be covered one by one, since they are netted.
  // Returns whether it took all that there was space for.
  bool take_longest_start(bool with_rows, Filter filter) {
    Run whole_run = run_;
    Purse whole = purse_;
    pass(whole_run, whole, with_rows, filter, [&](const Run::Offer& offer) {
      whole.add(offer);
      return Reply::take;
    });
    const auto offers = std::span(whole.offers()).subspan(purse_.offers().size());
    if (whole.cover(claimed_)) {
      adopt(std::move(whole_run), std::move(whole));
      return true;
    }
    size_t covered = purse_.offers().size();
    for (Purse start = purse_; const Run::Offer& offer : offers) {
      start.add(offer);
      if (Purse(start).cover(claimed_)) covered = start.offers().size();
    }
    Run run = run_;
    Purse purse = purse_;
    pass(run, purse, with_rows, filter, [&](const Run::Offer& offer) {
      if (purse.offers().size() == covered) return Reply::stop;
      if (offer.want != whole.offers()[purse.offers().size()].want) return Reply::skip;
      purse.add(offer);
      return Reply::take;
    });
    // Each pass moves the lanes' cursors, so this one may have met rows that keep it from the rest.
    if (purse.cover(claimed_)) adopt(std::move(run), std::move(purse));
    return false;
  }

  void adopt(Run run, Purse purse) {
    for (const Run::Offer& offer : std::span(purse.offers()).subspan(purse_.offers().size()))
      on_taken(offer);
    run_ = std::move(run);
    purse_ = std::move(purse);
  }

  void pass(Run& run, const Purse& purse, bool with_rows, Filter filter, Run::Planner planner) {
    run.offer(with_rows, [&](const Run::Offer& offer) {
      if (!filter(offer)) return Reply::skip;
      if (purse.has_space_for(offer)) return planner(offer);
      lacked_space_ = true;
      if (!purse.is_full() && !left_out_ && offer.outcome == Outcome::committed) left_out_ = offer;
      // Nothing that books this line's loans can follow it.
      if (offer.is_row && offer.needs_serial && offer.want->request.to == purse.counterparty())
        return Reply::stop;
      return could_take_more(purse) ? Reply::skip : Reply::stop;
    });
  }

  // A bank's file has few rows for each counterparty, and judging all the others would be wasted.
  bool could_take_more(const Purse& purse) const {
    if (purse.is_full()) return false;
    const std::optional<MemberId> to = purse.counterparty();
    return !to || scope_.replaces_jobs || purse.offers().size() < scope_.docket.waiting_near(*to);
  }

  Reply on_taken(const Run::Offer& offer) {
    stuck_.erase(offer.want->rank);
    return Reply::take;
  }

  // A request that cannot go yet claims the notes that it will need, and later ones leave them.
  void claim_for(const Run::Offer& offer) {
    const Sums need = offer.change().losses();
    if (!stuck_.emplace(offer.want->rank, need).second) return;
    Claim& claim = claims_.at(need.room() != Sums{} ? 0 : 1);
    claim.add(need);
    claimed_ = claims_[0].notes();
    claimed_.insert(claimed_.end(), claims_[1].notes().begin(), claims_[1].notes().end());
    if (!merge_) merge_ = claim.merge();
  }

  Run run_;
  Purse purse_;
  const Scope& scope_;
  std::array<Claim, 2> claims_;  // For room, and for debt and cash.
  Pieces claimed_;
  std::optional<Pieces> merge_;
  std::map<Rank, Sums> stuck_;  // With what each would take.
  bool lacked_space_ = false;
  std::optional<Run::Offer> left_out_;  // The first that lacked space in a job that is not full.
};

// A merge carries the requests that its notes cover, unless they came long after the first
// claimant. A stream of those could spend what each merge gathers, and the claimant would starve.
Choice merge_for(Rank claimant, Pieces notes, const Run& run, const Scope& scope,
                 const Supply& supply) {
  Packing packing(run, {scope.capacity, std::move(notes)}, scope, supply);
  packing.pack_all([&](const Run::Offer& offer) {
    return offer.want->rank.value <= claimant.value + kMaxRequestsPerTx && scope.includes(offer);
  });
  Job job = merge(packing.purse().job(), packing.purse().change());
  job.is_merge = job.is_full = true;
  return {std::move(packing.run()), std::move(job)};
}

// Whether the job's change must serve many cores, since much more may be waiting by its seal.
bool is_in_a_rush(const Job& job, const Supply& supply) {
  const Sums spent = sum_of(job.inputs);
  for (size_t part = 0; part < Sums::kParts; ++part) {
    if (spent[part] > 0 && supply.free.count(part) <= supply.busy_cores) return true;
  }
  return job.items.size() > kMaxRequestsPerTx / 2;
}

std::optional<Choice> refusals_apart(const Run& run, const Scope& scope, const Supply& supply) {
  if (!run.sets_refusals_apart() || scope.replaces_jobs) return std::nullopt;
  Packing packing(run, {scope.capacity, Pieces{}}, scope, supply);
  packing.pack(false,
               [&](const Run::Offer& offer) { return offer.goes_apart && scope.includes(offer); });
  if (std::ranges::none_of(packing.purse().offers(), &Run::Offer::has_waited)) return std::nullopt;
  return Choice{std::move(packing.run()), packing.purse().job()};
}

}  // namespace

Choice choose(const Run& run, const Scope& scope, Supply supply) {
  if (std::optional<Choice> apart = refusals_apart(run, scope, supply)) return std::move(*apart);
  supply.cores = scope.cores;
  const bool is_thrifty = supply.free.size() < 2 * scope.cores;
  const auto packed = [&](Filter filter) {
    Packing packing(run, {scope.capacity, supply.free, is_thrifty}, scope, supply);
    packing.pack_all(filter);
    return packing;
  };
  Packing whole = packed(scope.includes);
  std::optional<Packing> shorter;
  if (const Want* left = whole.first_draw_to_leave()) {
    shorter.emplace(packed([&](const Run::Offer& offer) {
      return (offer.want->lane != left->lane || offer.want->rank < left->rank) &&
             scope.includes(offer);
    }));
  }
  const bool is_shorter = shorter && (!shorter->purse().offers().empty() ||
                                      (!shorter->stuck().empty() && !supply.coming.empty()));
  Packing& packing = is_shorter ? *shorter : whole;
  const Purse& purse = packing.purse();
  Sums awaited;
  Sums::Cents cash_lacked = 0;
  std::vector<Rank> stuck;
  for (const auto& [rank, need] : packing.stuck()) {
    if (cash_lacked == 0) cash_lacked = need[2];
    awaited += need;
    stuck.push_back(rank);
  }

  std::optional<Pieces> merge = stuck.empty() ? std::nullopt : packing.merge(supply);
  if (merge && (purse.offers().empty() || scope.may_merge_first)) {
    Choice choice = merge_for(stuck.front(), std::move(*merge), run, scope, supply);
    choice.stuck = std::move(stuck);
    if (sum_of(choice.job->inputs)[2] > 0) choice.cash_lacked = cash_lacked;
    return choice;
  }
  if (purse.offers().empty()) {
    return {std::move(packing.run()), std::nullopt, std::move(stuck), cash_lacked};
  }

  Job job = purse.job();
  job.is_full =
      whole.lacked_space() || purse.is_full() || (!stuck.empty() && job.inputs.size() == kInputs);
  const size_t later_jobs = scope.docket.waiting() / (purse.offers().size() + stuck.size());
  // The merges after a lone transaction would show that it had been a full one.
  const bool is_alone = supply.busy_cores == 0 && stuck.empty() && !whole.lacked_space();
  if (!is_alone && is_in_a_rush(job, supply))
    supply.busy_cores = std::max(supply.busy_cores, kCoresOfARush);
  if (!is_alone && job.is_full) supply.busy_cores += later_jobs;
  supply.busy_cores = std::min(scope.cores, supply.busy_cores);
  supply.taken = purse.most_taken();
  // While requests wait for notes, no job takes more than it needs.
  if (stuck.empty()) sweep(job, purse.change(), purse.outputs(), supply);
  cut(job, purse.change(), purse.outputs(), supply, awaited);
  return {std::move(packing.run()), std::move(job), std::move(stuck)};
}

}  // namespace pledger::pool::plan
