#include "contracts/pool/wallet/plan/exact_fit.h"

#include <algorithm>
#include <random>

#include "contracts/pool/wallet/plan/second_round.h"

namespace pledger::wallet::plan {
namespace {

// No one way of laying suits all amounts, and trying one is cheap.
constexpr size_t kLaidInAllTries = 20'000;  // Requests and pieces.
constexpr size_t kMostTries = 100;

// The choices of one try. They are drawn from its number alone, so that a replay makes the same.
class Manner {
 public:
  explicit Manner(size_t attempt) : attempt_(attempt), random_(attempt + 1) {}

  // That saves those requests a round, but costs a transaction one of its three notes.
  bool serves_at_once() { return attempt_ < 3 || (attempt_ >= 6 && one_in(3)); }
  // With more sealed pieces than this for each request, spare positions take dust.
  size_t pieces_per_row() const { return std::array<size_t, 3>{2, 0, 6}.at(attempt_ % 3); }
  // Whether to spend a small piece on a top-up, and keep the large ones for later.
  bool tops_up_from_small() { return attempt_ >= 6 && one_in(2); }
  // Dust that is merged first goes to the first bookings. The last may have no positions for it.
  size_t early_merges(size_t most) { return attempt_ >= 6 ? random_() % (1 + most) : 0; }
  size_t extra_pieces() { return attempt_ >= 6 ? random_() % 3 : 0; }

 private:
  bool one_in(unsigned count) { return random_() % count == 0; }

  size_t attempt_;
  std::minstd_rand random_;
};

// Lays the first round's transactions, from the largest sealed pieces down.
class Layout {
 public:
  Layout(const Wave& wave, Stock& stock, const Policy& policy, const Manner& manner,
         bool may_put_off)
      : side_(source_of(wave.front().operation)),
        sealed_(stock.sealed(side_)),
        policy_(policy),
        manner_(manner),
        may_put_off_(may_put_off),
        second_(wave, sealed_, policy) {
    if (sum_of(wave) > sealed_.total()) second_.expect(stock.coming(side_));
  }

  // Leaves the stock as it was.
  ExactFit run(size_t slots) && {
    const size_t merges = std::min({sealed_.size() / kPositions, second_.rows() * 3, slots});
    for (size_t left = manner_.early_merges(merges); left > 0; --left) merge_dust();
    while (second_.book_expected() && !sealed_.empty() && drafts_.size() < slots) {
      lay_transaction();
    }
    sealed_.put(taken_);
    ExactFit fit{.drafts = std::move(drafts_)};
    std::tie(fit.bookings, fit.blocked) = std::move(second_).finish();
    return fit;
  }

 private:
  void merge_dust() {
    Draft& draft = drafts_.emplace_back();
    while (draft.free_positions() > 0) spend(draft, sealed_.smallest());
    second_.expect(pot(draft));
    leave_whole(draft);
  }

  void lay_transaction() {
    Draft draft;
    const bool from_small = second_.lack() > Amount{} && manner_.tops_up_from_small();
    do {
      const auto enough = sealed_.smallest_from(second_.lack() - pot(draft));
      spend(draft, from_small && enough ? *enough : sealed_.largest());
    } while (pot(draft) < second_.lack() && draft.free_positions() > 0 && !sealed_.empty());
    top_up_bookings(draft);
    if (manner_.serves_at_once() || pot(draft) > second_.most_for_one_booking())
      serve_at_once(draft);
    if (pot(draft) > Amount{}) sweep_dust(draft);
    hand_on(draft);
    leave_whole(draft);
    const bool changes_nothing = draft.wants.empty() && draft.inputs.size() == 1 &&
                                 draft.outputs.size() == 1 && draft.outputs.front().count == 1;
    if (!changes_nothing) drafts_.push_back(std::move(draft));
  }

  void top_up_bookings(Draft& draft) {
    while (spare_notes(draft) > 0 && second_.lack() > Amount{} && second_.lack() < pot(draft)) {
      cut_note(draft, side_, second_.lack(), 1, policy_);
      second_.feed(second_.lack());
      second_.book_expected();
    }
  }

  // Small requests go now, unless the pot is too large for the next booking to absorb.
  void serve_at_once(Draft& draft) {
    if (spare_notes(draft) == 0 || second_.lack() >= pot(draft)) return;
    while (draft.free_positions() > 0 && draft.wants.size() < policy_.max_requests()) {
      const auto want =
          second_.take_row(draft.wants, pot(draft), pot(draft) > second_.most_for_one_booking());
      if (!want) return;
      draft.serve(*want);
    }
  }

  void sweep_dust(Draft& draft) {
    while (draft.free_positions() > 0 &&
           sealed_.size() > manner_.pieces_per_row() * second_.rows() &&
           sealed_.smallest().value < pot(draft)) {
      spend(draft, sealed_.smallest());
    }
  }

  // Cuts what is left in the pot for the second round.
  void hand_on(Draft& draft) {
    while (spare_notes(draft) > 0 && pot(draft) > second_.most_for_one_booking()) {
      const auto [value, count] = second_.book_within(pot(draft));
      if (count == 0) break;
      cut_note(draft, side_, value, count, policy_);
    }
    const Amount rest = pot(draft);
    if (rest == Amount{}) return;
    if (may_put_off_ && rest > second_.most_for_one_booking()) {
      return cut_note(draft, side_, rest, second_.put_off(rest), policy_);
    }
    const double pieces = second_.pieces_to_absorb(rest);
    cut_note(draft, side_, rest, pieces > 1 ? pieces + manner_.extra_pieces() : 1, policy_);
    const pool::Output& note = draft.outputs.back();
    for (uint16_t index = 0; index < note.count; ++index) {
      second_.expect(most_on(side_, pool::balances_of(note, index)));
    }
  }

  void spend(Draft& draft, const Shelf::Item& item) {
    draft.spend(side_, taken_.emplace_back(sealed_.take(item)));
  }
  Amount pot(const Draft& draft) const { return most_on(side_, draft.left); }
  // Beside one for the rest of the pot, and one for what its requests yield.
  static size_t spare_notes(const Draft& draft) {
    return ledger::kNotesPerTx - 1 - draft.outputs.size() - (draft.wants.empty() ? 0 : 1);
  }

  Side side_;
  Shelf& sealed_;
  const Policy& policy_;
  Manner manner_;
  bool may_put_off_;  // Whether the requests for a counted note wait for another fit.
  SecondRound second_;
  Shelf::Items taken_;
  std::vector<Draft> drafts_;
};

}  // namespace

ExactFit fit_exactly(const Wave& wave, Stock& stock, const Policy& policy, size_t slots) {
  const size_t laid = wave.size() + stock.count(source_of(wave.front().operation));
  const size_t tries = std::min(kLaidInAllTries / laid, kMostTries);
  for (size_t attempt = 0; attempt < tries; ++attempt) {
    ExactFit fit = Layout(wave, stock, policy, Manner(attempt), false).run(slots);
    if (fit.blocked.empty()) return fit;
  }
  return Layout(wave, stock, policy, Manner(0), true).run(slots);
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
