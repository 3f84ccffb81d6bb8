#include "wallet/plan/exact_fit.h"

#include <algorithm>
#include <deque>

#include "wallet/plan/cutting.h"

namespace pledger::wallet::plan {
namespace {

constexpr size_t kMostCarried = 3;

class Layout {
 public:
  Layout(Wave wave, Stock& stock, const Policy& policy)
      : side_(source_of(wave.front().operation)),
        sealed_(stock.sealed(side_)),
        coming_(stock.coming(side_)),
        policy_(policy),
        rows_(wave.begin(), wave.end()) {
    std::ranges::stable_sort(rows_, std::greater{}, &Want::amount);
  }

  ExactFit run(size_t slots) && {
    carry_coming();
    while ((!rows_.empty() || lack_ > Amount{}) && !sealed_.empty() && fit_.drafts.size() < slots) {
      lay_transaction();
    }
    block(open_.wants);
    block({rows_.begin(), rows_.end()});
    std::ranges::stable_sort(fit_.blocked, std::greater{}, &Want::amount);
    sealed_.put(untouched_);
    return std::move(fit_);
  }

 private:
  // A few coming pieces, such as the last change of an earlier layout, go to the first booking.
  void carry_coming() {
    if (coming_.empty() || coming_.size() > kMostCarried) return;
    if (sum_of_largest(rows_.size()) <= sealed_.total()) return;
    const Shelf::Items carried = coming_.take_largest(coming_.total(), kMostCarried);
    coming_.put(carried);
    if (!open_booking(sum_of(carried), kMaxInputs - carried.size())) return;
    for (const Shelf::Item& item : carried) feed_booking(item.value);
  }

  void lay_transaction() {
    Draft draft;
    Shelf::Item last;
    do {
      last = sealed_.take(sealed_.largest());
      draft.spend(Claim{side_, true, last}.piece());
    } while (pot(draft) < lack_ && draft.free_positions() > 0 && !sealed_.empty());
    if (pot(draft) <= lack_ && draft.inputs.size() == 1) {
      untouched_.push_back(last);
      return feed_booking(last.value);
    }
    if (const Amount head = std::min(pot(draft), lack_); head > Amount{}) {
      add_note(draft, head, 1);
      feed_booking(head);
    }
    serve_inner_rows(draft);
    hand_on(draft);
    leave_whole(draft);
    const bool changes_nothing = draft.wants.empty() && draft.inputs.size() == 1 &&
                                 draft.outputs.size() == 1 && draft.outputs.front().count == 1;
    if (changes_nothing) return untouched_.push_back(last);
    fit_.drafts.push_back(std::move(draft));
  }

  // Small requests go now, and large ones straddle, unless the pot is too large for them to absorb.
  void serve_inner_rows(Draft& draft) {
    while (!rows_.empty() && draft.free_positions() > 0 &&
           draft.wants.size() < policy_.max_requests()) {
      const bool takes_large = pot(draft) > sum_of_largest(most_straddlers());
      const Want want = takes_large ? rows_.front() : rows_.back();
      if (want.amount > pot(draft) || !may_share(draft.wants, want)) return;
      takes_large ? rows_.pop_front() : rows_.pop_back();
      draft.serve(want);
    }
  }

  // Cuts what is left in the pot for the next round.
  void hand_on(Draft& draft) {
    if (pot(draft) == Amount{}) return;
    const bool has_spare_note = draft.outputs.empty();
    if (has_spare_note && !rows_.empty() && pot(draft) > sum_of_largest(most_straddlers())) {
      Booking whole{.wants = take_largest(pot(draft), policy_.max_requests(), false)};
      whole.values.push_back(sum_of(whole.wants));
      add_note(draft, whole.values.front(), 1);
      fit_.bookings.push_back(std::move(whole));
    }
    const Amount tail = pot(draft);
    if (tail == Amount{}) return;
    if (open_booking(tail, kMaxInputs - 1)) {
      add_note(draft, tail, 1);
      return feed_booking(tail);
    }
    // Too much for one booking: fan it out, and lay those requests again once it is sealed.
    double pieces = 0;
    for (Amount left = tail; left > Amount{} && !rows_.empty(); rows_.pop_front()) {
      left -= rows_.front().amount;
      pieces += pieces_for(rows_.front(), policy_);
      fit_.blocked.push_back(rows_.front());
    }
    add_note(draft, tail, pieces);
  }

  // Books the fewest of the largest requests that absorb `value`, if `most` do.
  bool open_booking(Amount value, size_t most) {
    Wave wants = take_largest(value, std::min(most, policy_.max_requests()), true);
    if (sum_of(wants) < value) {
      rows_.insert(rows_.begin(), wants.begin(), wants.end());
      return false;
    }
    lack_ = sum_of(wants);
    open_ = {.wants = std::move(wants)};
    return true;
  }

  void feed_booking(Amount value) {
    open_.values.push_back(value);
    lack_ -= value;
    if (lack_ > Amount{}) return;
    Booking booking = std::exchange(open_, {});
    if (booking.wants.size() + booking.values.size() > kPositions) return block(booking.wants);
    fit_.bookings.push_back(std::move(booking));
  }

  // The largest requests that may share, until they reach `value` or just before they pass it.
  Wave take_largest(Amount value, size_t most, bool may_pass) {
    Wave wants;
    while (!rows_.empty() && wants.size() < most && value > Amount{} &&
           may_share(wants, rows_.front()) && (may_pass || rows_.front().amount <= value)) {
      value -= wants.emplace_back(rows_.front()).amount;
      rows_.pop_front();
    }
    return wants;
  }

  size_t most_straddlers() const {
    return rows_.front().to ? 1 : std::min(kMaxInputs - 1, policy_.max_requests());
  }
  Amount sum_of_largest(size_t count) const {
    Amount sum;
    for (size_t row = 0; row < std::min(count, rows_.size()); ++row) sum += rows_[row].amount;
    return sum;
  }
  static bool may_share(const Wave& wants, const Want& want) {
    return wants.empty() ||
           (wants.front().operation == want.operation && wants.front().to == want.to);
  }
  Amount pot(const Draft& draft) const { return most_on(side_, draft.left); }
  void add_note(Draft& draft, Amount value, double pieces) const {
    cut_note(draft, side_, value, pieces, policy_);
  }
  void block(const Wave& wants) {
    fit_.blocked.insert(fit_.blocked.end(), wants.begin(), wants.end());
  }

  Side side_;
  Shelf& sealed_;
  Shelf& coming_;
  const Policy& policy_;
  std::deque<Want> rows_;   // The largest first.
  Booking open_;            // The one that straddles the end of what is laid so far.
  Amount lack_;             // What it still needs.
  Shelf::Items untouched_;  // Sealed pieces that are booked as they are.
  ExactFit fit_;
};

}  // namespace

ExactFit fit_exactly(Wave wave, Stock& stock, const Policy& policy, size_t slots) {
  return Layout(std::move(wave), stock, policy).run(slots);
}

Claims claim_pieces(const Booking& booking, Stock& stock) {
  const Side side = source_of(booking.wants.front().operation);
  Claims claims;
  for (const Amount value : booking.values) {
    const auto claim = stock.take_worth(side, value);
    if (!claim) {
      stock.put_back(claims);
      return {};
    }
    claims.push_back(*claim);
  }
  return claims;
}

}  // namespace pledger::wallet::plan
