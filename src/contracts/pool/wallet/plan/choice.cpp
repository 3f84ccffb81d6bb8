#include "contracts/pool/wallet/plan/choice.h"

#include <ranges>

#include "contracts/pool/wallet/plan/claim.h"

namespace pledger::pool::plan {
namespace {

// Requests, and notes that cover each of them in its turn.
class Purse {
 public:
  Purse(const Basket& basket, const Stock& free) : basket_(basket), free_(&free) {}

  // Returns whether the entry could join, on notes other than the claimed ones.
  bool add(const Entry& entry, const Pieces& claimed) {
    return basket_.allows(entry) && add_all({&entry}, claimed);
  }
  // The same for requests that the basket is known to allow, in this order.
  bool add_all(const Entries& entries, const Pieces& claimed) {
    Sums change = basket_.change_of_notes();
    Sums need = need_;
    for (const Entry* entry : entries) {
      if (entry->commits()) change += entry->change_of_notes();
      need = need.max(change.losses());
    }
    if ((sum_of(inputs_) - need).is_short() && !take_notes(need, claimed)) return false;
    need_ = need;
    for (const Entry* entry : entries) basket_.add(*entry);
    return true;
  }
  // From now on it has these notes, and takes no others.
  void fix(Pieces inputs) {
    inputs_ = std::move(inputs);
    free_ = nullptr;
  }

  const Basket& basket() const { return basket_; }
  const Pieces& inputs() const { return inputs_; }

 private:
  bool take_notes(const Sums& need, Pieces claimed) {
    if (free_ == nullptr) return false;
    std::erase_if(claimed,
                  [&](const Piece& note) { return std::ranges::count(inputs_, note) > 0; });
    std::optional<Pieces> inputs = free_->cover(need, claimed);
    if (inputs) inputs_ = std::move(*inputs);
    return inputs.has_value();
  }

  Basket basket_;
  const Stock* free_;  // Null once the inputs are fixed.
  Pieces inputs_;
  Sums need_;  // The most that the requests so far are down, at any point.
};

// Single requests that yield the scarcer side run first, so that only its net amount is needed.
Entries netted(const Turns& turns, const Stock& free) {
  const Sums& total = free.total();
  const bool is_room_scarcer = total[0] <= std::min(total[1], total[2]);
  const auto yields = [&](const Entry* entry) {
    const Sums gains = entry->change.gains();
    return !entry->want.in_file && entry->commits() &&
           (is_room_scarcer ? gains.room() : gains.money()) != Sums{};
  };
  Entries order = turns.batch;
  std::ranges::stable_partition(order, yields);
  order.insert(order.end(), turns.others.begin(), turns.others.end());
  return order;
}

struct Merge {
  Pieces notes;
  Mark claimant = 0;  // The oldest that waits for notes.
};

struct Choice {
  Purse purse;
  Pieces claimed;
  std::optional<Merge> merge;  // For the first claim that needs one.
};

// Each request in its turn joins the purse, or else claims the notes that it will need.
Choice claim_in_turn(const Entries& order, Purse purse, const Supply& supply) {
  std::array claims{Claim(supply), Claim(supply)};
  Pieces claimed;
  std::optional<Merge> merge;
  Mark oldest = std::numeric_limits<Mark>::max();  // Of the claimants.
  Entries left;
  for (const Entry* entry : order) {
    if (purse.add(*entry, claimed)) continue;
    if (!entry->want.in_file) left.push_back(entry);
    if (!purse.basket().allows(*entry)) continue;
    const Sums need = entry->change_of_notes().losses();
    Claim& claim = claims[need.room() != Sums{} ? 0 : 1];
    claim.add(need);
    oldest = std::min(oldest, entry->mark);
    claimed = claims[0].notes();
    claimed.insert(claimed.end(), claims[1].notes().begin(), claims[1].notes().end());
    if (auto notes = merge ? std::nullopt : claim.merge()) merge = {*notes, oldest};
  }
  // What later requests yield may cover the single ones that were left.
  for (size_t before = 0; before != left.size();) {
    before = left.size();
    std::erase_if(left, [&](const Entry* entry) { return purse.add(*entry, claimed); });
  }
  // With nothing going and nothing to wait for, merging is the only way forward.
  if (!merge && purse.basket().entries().empty() && supply.coming.empty() && !claimed.empty()) {
    merge = {claims[claims[0].notes().empty() ? 1 : 0].notes(), oldest};
    merge->notes.resize(std::min(merge->notes.size(), kInputs));
  }
  return {std::move(purse), std::move(claimed), std::move(merge)};
}

// A run commits whole, so its rows may be netted. It needs notes only for the net amount of one
// side if the rows that yield that side go first.
std::optional<Purse> with_rows(const Purse& purse, const Entries& rows, const Pieces& claimed) {
  for (const Sums& side : {Sums{{1, 0, 0}}, Sums{}, Sums{{0, 1, 1}}}) {
    Entries order = rows;
    std::ranges::stable_partition(order,
                                  [&](const Entry* row) { return row->change.overlaps(side); });
    if (Purse both = purse; both.add_all(order, claimed)) return both;
  }
  return std::nullopt;
}

// Of the longest runs that the notes cover, it takes the one that leaves least of what the lane
// lacks. That makes the most refusals true, and the next run then needs none of this one's change.
std::optional<Purse> with_run(const Purse& purse, const Run& run, const Pieces& claimed) {
  const std::vector<Run::Stop> stops = run.stops(purse.basket());
  std::optional<Purse> best;
  size_t shortest = 0;
  Sums::Cents least_left = 0;
  for (const auto& [rows, left] : std::views::reverse(stops)) {
    if (rows.size() < shortest) break;
    if (best && left >= least_left) continue;
    std::optional<Purse> both = with_rows(purse, rows, claimed);
    if (!both) continue;
    if (!best) shortest = rows.size() * 3 / 4;
    best = std::move(both);
    least_left = left;
  }
  return best;
}

Job job_of(const Purse& purse) {
  Job job{.inputs = purse.inputs()};
  for (const Entry* entry : purse.basket().entries()) {
    job.items.push_back({entry->want.ticket, *entry->outcome});
    if (entry->commits() && entry->want.payment) job.paying.push_back(entry->want.ticket);
  }
  return job;
}

// A merge carries the requests that its notes cover, unless they came long after the first
// claimant. A stream of those could spend what each merge gathers, and the claimant would starve.
Job merge_for_claim(const Merge& merge, const Entries& order, Purse purse) {
  constexpr Mark kMostLater = kMaxRequestsPerTx;
  purse.fix(merge.notes);
  for (const Entry* entry : order) {
    if (entry->mark <= merge.claimant + kMostLater) purse.add(*entry, {});
  }
  Job job = job_of(purse);
  cut(job, purse.basket().change_of_notes());
  job.is_merge = job.is_full = true;
  return job;
}

// What the requests of the batch that the basket leaves behind would take.
Sums left_behind(const Entries& batch, const Basket& basket) {
  Sums left;
  for (const Entry* entry : batch) {
    if (entry->commits() && !basket.has(*entry)) left += entry->change_of_notes().losses();
  }
  return left;
}

}  // namespace

std::optional<Job> choose(const Turns& turns, const Run* run, const Basket& basket,
                          const Supply& supply, bool may_merge_first) {
  const Entries order = netted(turns, supply.free);
  const Purse empty(basket, supply.free);
  auto [purse, claimed, merge] = claim_in_turn(order, empty, supply);
  const std::optional<Purse> longer = run ? with_run(purse, *run, claimed) : std::nullopt;
  if (longer) purse = *longer;
  const Basket& carried = purse.basket();
  Sums awaited = left_behind(turns.batch, carried);
  if (merge && (carried.entries().empty() || (may_merge_first && awaited != Sums{}))) {
    return merge_for_claim(*merge, order, empty);
  }
  if (carried.entries().empty()) return std::nullopt;
  Job job = job_of(purse);
  job.is_full = turns.is_full || (awaited != Sums{} && job.inputs.size() == kInputs);
  if (longer) {
    job.run_of = run->lane();
    job.is_full |= carried.is_full() || !carried.has(run->last_row());
    awaited += run->lacked();  // What is scarce is not cut up.
  }
  // While requests wait for notes, no job takes more than it needs.
  if (awaited == Sums{}) sweep(job, carried.change_of_notes(), carried.outputs(), supply);
  cut(job, carried.change_of_notes(), carried.outputs(), supply, awaited);
  return job;
}

}  // namespace pledger::pool::plan
