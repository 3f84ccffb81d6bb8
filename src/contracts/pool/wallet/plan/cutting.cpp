#include "contracts/pool/wallet/plan/cutting.h"

#include <algorithm>
#include <cmath>

#include "contracts/pool/wallet/plan/merging.h"
#include "contracts/pool/wallet/plan/restocking.h"

namespace pledger::wallet::plan {
namespace {

// Pieces cut for blocked requests hold at most this many times what those need.
constexpr double kMostMargin = 2.5;
constexpr double kPiecesForLargest = kMaxInputs - 0.1;  // Of a band, which they must cover.
constexpr double kPiecesPerSlot = 3;
constexpr double kLastPieces = 3;  // In mean amounts.
// The rest of a large piece is cut in up to three, so that it is not all busy at once.
constexpr double kLeastPart = 0.17;  // Of its side.
constexpr double kMostParts = 3;
constexpr double kCrumb = 0.15;  // In usual amounts. Less is swept up however few the pieces are.

// What one draft leaves on one side.
struct Change {
  Draft* draft = nullptr;
  Amount value;
  bool has_two_notes = false;
};

// Cuts the change that all the drafts of a wave leave on one side.
class SideCutter {
 public:
  SideCutter(Side side, std::vector<Change> changes, const CuttingContext& context)
      : side_(side), changes_(std::move(changes)), context_(context) {
    std::ranges::stable_sort(changes_, std::greater{}, &Change::value);
    for (const Change& change : changes_) change_value_ += change.value;
    total_ = real(context.stock.value(side) + change_value_);
    for (const Want& want : context.blocked) {
      if (may_spend(want.operation, side)) blocked_.push_back(&want);
    }
  }

  void cut() {
    const Demand& demand = context_.demand;
    if (context_.crowded && is_spent_here()) {
      // Each proof should find one piece that serves five requests.
      cut_evenly(total_ / (kPiecesPerSlot * static_cast<double>(context_.policy.slots)));
    } else if (demand.will_drain(side_, whole(total_))) {
      // A large piece would have to be cut again before the last requests could share it.
      cut_evenly(kLastPieces * demand.mean_amount(side_));
    } else if (blocked_.size() > changes_.size()) {
      cut_for_blocked();
    } else {
      cut_for_rate();
    }
  }

 private:
  bool is_spent_here() const {
    return std::ranges::any_of(changes_, [&](const Change& change) {
      const Wave& wants = change.draft->wants;
      return !wants.empty() && may_spend(wants.front().operation, side_);
    });
  }

  void add_note(Draft& draft, Amount value, double count) const {
    cut_note(draft, side_, value, count, context_.policy);
  }

  void cut_evenly(double piece) const {
    for (const Change& change : changes_) {
      add_note(*change.draft, change.value, real(change.value) / piece);
    }
  }

  // Chips small pieces off until there are enough, and keeps the rest for large requests.
  void cut_for_rate() const {
    // On a quiet side the next request may well want all of it, such as what a draw has just made.
    const double share_of_one_note = context_.demand.is_quiet(side_) ? 0 : 1;
    const double chip = chip_size(side_, total_, context_);
    double missing = chips_missing(side_, context_);
    for (const Change& change : changes_) {
      const double share = change.has_two_notes ? 0.5 : share_of_one_note;
      const double chips = std::min(std::floor(share * real(change.value) / chip), missing);
      if (change.has_two_notes) {
        const Amount rest = change.value - whole(chips * chip);
        const double parts = std::floor(real(rest) / (kLeastPart * total_));
        add_note(*change.draft, rest, std::min(parts, kMostParts));
        add_note(*change.draft, change.value - rest, chips);
      } else {
        add_note(*change.draft, change.value, 1 + chips);
      }
      missing -= chips;
    }
  }

  // Gives each note a band of the blocked requests, and pieces of about their size. So nearly all
  // of them start at the next seal, even when they need most of the balance.
  void cut_for_blocked() {
    double needed = 0;
    for (const Want* want : blocked_) needed += real(want->amount);
    share_ = real(change_value_) / total_;
    double surplus = std::max(0.0, real(change_value_) - kMostMargin * share_ * needed);
    std::vector<std::pair<Draft*, Amount>> notes;
    double to_cut = 0;
    for (const Change& change : changes_) {
      Amount rest = change.value;
      if (change.has_two_notes) {
        const Amount kept = whole(std::min(surplus, 0.9 * real(rest)));
        add_note(*change.draft, kept, 1);
        surplus -= real(kept);
        rest -= kept;
        to_cut -= real(kept);
        if (kept == Amount{}) {
          notes.emplace_back(change.draft, Amount{rest.cents / 2});
          rest -= notes.back().second;
        }
      }
      notes.emplace_back(change.draft, rest);
      to_cut += real(change.value);
    }
    for (const auto& [draft, value] : notes) {
      add_note(*draft, value, pieces_for_band(real(value), real(value) * needed / to_cut));
    }
  }

  // Takes the next blocked requests, worth `band`.
  double pieces_for_band(double value, double band) {
    double pieces = 0;
    double largest = 1;
    for (band_left_ += band; band_left_ > 0 && next_ < blocked_.size(); ++next_) {
      const Want& want = *blocked_[next_];
      pieces += pieces_for(want, context_.policy);
      largest = std::max(largest, real(want.amount));
      band_left_ -= real(want.amount);
    }
    return std::min(pieces * share_, value * kPiecesForLargest / largest);
  }

  Side side_;
  std::vector<Change> changes_;
  const CuttingContext& context_;
  Amount change_value_;
  double total_ = 0;
  std::vector<const Want*> blocked_;
  double share_ = 1;  // Of the side's value, how much these drafts hold.
  size_t next_ = 0;
  double band_left_ = 0;
};

// The sides whose dust a draft can take in and still have a note for each side that it leaves.
std::vector<Side> sweepable_sides(Operation operation) {
  if (operation == Operation::pay) return {Side::cash, Side::debt};
  if (pool::has_counterparty(operation)) return {Side::room};
  return {Side::room, Side::paired};
}

void sweep_dust(Draft& draft, Side side, const CuttingContext& context, size_t drafts) {
  Stock& stock = context.stock;
  Shelf& shelf = stock.sealed(side);
  const size_t wanted = context.demand.pieces_wanted(side, context.policy);
  const Amount crumb = whole(kCrumb * context.demand.usual_amount(side));
  while (draft.free_positions() > 0 && shelf.size() > 1 &&
         (stock.count(side) + drafts > wanted || shelf.smallest().value < crumb) &&
         shelf.smallest().value.cents < stock.value(side).cents / kDustShare) {
    draft.spend(side, shelf.take(shelf.smallest()));
  }
}

void use_spare_positions(Draft& draft, const CuttingContext& context, size_t drafts) {
  const std::vector<Side> sides = sweepable_sides(draft.wants.front().operation);
  if (const auto hoard = neediest_hoard(sides, context.stock, context.demand)) {
    widen_reach(draft, *hoard, context.stock);
  }
  for (const Side side : sides) sweep_dust(draft, side, context, drafts);
}

// A spare output goes to the side that the draft spends, or else to the largest.
std::optional<Side> side_with_two_notes(const Draft& draft, const BySide<Amount>& values) {
  const auto is_used = [](Amount value) { return value > Amount{}; };
  const auto used = static_cast<size_t>(std::ranges::count_if(values.items, is_used));
  if (used >= draft.most_outputs()) return std::nullopt;
  if (!draft.wants.empty()) {
    const Side source = source_of(draft.wants.front().operation);
    if (is_used(values[source])) return source;
  }
  return std::ranges::max(kSides, {}, [&](Side side) { return values[side]; });
}

}  // namespace

void cut(std::span<Draft> drafts, const CuttingContext& context) {
  if (!drafts.empty() && context.blocked.empty() && !context.crowded) {
    restock(drafts.front(), context);
  }
  BySide<std::vector<Change>> changes;
  for (Draft& draft : drafts) {
    if (context.blocked.empty()) use_spare_positions(draft, context, drafts.size());
    const BySide<Amount> values = split_by_side(draft.left);
    const auto doubled = side_with_two_notes(draft, values);
    for (const Side side : kSides) {
      if (values[side] > Amount{}) changes[side].push_back({&draft, values[side], side == doubled});
    }
  }
  for (const Side side : kSides) {
    if (!changes[side].empty()) SideCutter(side, std::move(changes[side]), context).cut();
  }
}

}  // namespace pledger::wallet::plan
