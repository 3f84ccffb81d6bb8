#include "contracts/pool/wallet/plan/choice.h"

#include "contracts/pool/wallet/plan/claim.h"

namespace pledger::pool::plan {
namespace {

// Requests, and notes that cover each of them in its turn.
class Purse {
 public:
  Purse(const Basket& basket, const Stock& free) : basket_(basket), free_(&free) {}

  // Returns whether the entry could join, on notes other than the claimed ones.
  bool add(const Entry& entry, const Pieces& claimed) {
    if (!basket_.allows(entry)) return false;
    const Sums change = entry.commits() ? entry.change_of_notes() : Sums{};
    const Sums need = need_.max((basket_.change_of_notes() + change).losses());
    if ((sum_of(inputs_) - need).is_short() && !take_notes(need, claimed)) return false;
    need_ = need;
    basket_.add(entry);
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
    std::optional<Pieces> inputs = free_->cover(need, std::move(claimed));
    if (inputs) inputs_ = std::move(*inputs);
    return inputs.has_value();
  }

  Basket basket_;
  const Stock* free_;  // Null once the inputs are fixed.
  Pieces inputs_;
  Sums need_;  // The most that the requests so far are down, at any point.
};

// Single requests that yield the scarcer side run first, so that only its net amount is needed. A
// file's rows may not, so that they are still covered in order if the transaction is lost.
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

struct Choice {
  Purse purse;
  std::optional<Pieces> merge;  // For the first claim that needs one.
};

// Each request in its turn joins the purse, or else claims the notes that it will need.
Choice claim_in_turn(const Entries& order, Purse purse, const Supply& supply) {
  std::array claims{Claim(supply), Claim(supply)};
  Pieces claimed;
  std::optional<Pieces> merge;
  Entries left;
  for (const Entry* entry : order) {
    if (purse.add(*entry, claimed)) continue;
    if (!entry->want.in_file) left.push_back(entry);
    if (!purse.basket().allows(*entry)) continue;
    const Sums need = entry->change_of_notes().losses();
    Claim& claim = claims[need.room() != Sums{} ? 0 : 1];
    claim.add(need);
    claimed = claims[0].notes();
    claimed.insert(claimed.end(), claims[1].notes().begin(), claims[1].notes().end());
    if (!merge) merge = claim.merge();
  }
  // What later requests yield may cover the single ones that were left.
  for (size_t before = 0; before != left.size();) {
    before = left.size();
    std::erase_if(left, [&](const Entry* entry) { return purse.add(*entry, claimed); });
  }
  // With nothing going and nothing to wait for, merging is the only way forward.
  if (!merge && purse.basket().entries().empty() && supply.coming.empty() && !claimed.empty()) {
    merge = claims[claims[0].notes().empty() ? 1 : 0].notes();
  }
  return {std::move(purse), std::move(merge)};
}

Job job_of(const Purse& purse) {
  Job job{.inputs = purse.inputs()};
  for (const Entry* entry : purse.basket().entries()) {
    job.items.push_back({entry->want.ticket, *entry->outcome});
  }
  return job;
}

// A merge carries what its notes cover.
Job merge_for_claim(const Pieces& notes, const Entries& order, Purse purse) {
  purse.fix(notes);
  for (const Entry* entry : order) purse.add(*entry, {});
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

std::optional<Job> choose(const Turns& turns, const Basket& basket, const Supply& supply,
                          bool may_merge_first) {
  const Entries order = netted(turns, supply.free);
  const Purse empty(basket, supply.free);
  const auto [purse, merge] = claim_in_turn(order, empty, supply);
  const Basket& carried = purse.basket();
  const Sums awaited = left_behind(turns.batch, carried);
  if (merge && (carried.entries().empty() || (may_merge_first && awaited != Sums{}))) {
    return merge_for_claim(*merge, order, empty);
  }
  if (carried.entries().empty()) return std::nullopt;
  Job job = job_of(purse);
  job.is_full = turns.is_full || (awaited != Sums{} && job.inputs.size() == kInputs);
  // While requests wait for notes, no job takes more than it needs.
  if (awaited == Sums{}) sweep(job, carried.change_of_notes(), carried.outputs(), supply);
  cut(job, carried.change_of_notes(), carried.outputs(), supply, awaited);
  return job;
}

}  // namespace pledger::pool::plan
