// What requests need of one counter and do to it, and when one may go ahead of others.
#pragma once

#include <absl/container/inlined_vector.h>

#include "contracts/pool/wallet/judge/sums.h"

namespace pledger::pool::judging {

using Cents = Sums::Cents;

// A number in the member's books on which outcomes depend.
struct Counter {
  enum Kind : uint8_t {
    // The balances, without what is reserved.
    room,
    debt,
    cash,
    kept_room,  // For cuts.
    kept_cash,  // For the payments that this bank has yet to answer.
    standing,   // As `standing_under` gives it.
    is_bank,    // 1 or 0, for the member `of`.

    // Of the line on which the member borrows from the bank `of`.
    is_open,   // 0, or else as `open_through` gives it.
    was_open,  // The same without its expiry, for a payment that is asked again.
    limit,
    called_back,
    available,

    // Of the line on which it lends to `of`.
    cuttable,
    unused,  // No rule reads it. A cut keeps its order with whatever moves it.
    paid_out,
    exposure,
    credit,
    // These are 1 in every seal, and each stop, cut or correction takes 1 until then.
    unstopped,
    uncut,
    terms,  // Nothing takes this one. Terms, extensions and resumptions keep their order on it.
    unmended,
    steady,  // Likewise for each correction of loans, and 0 while the loans are being booked again.
    serial,  // The number of the line's next Serial. No rule reads it.
    stamp,   // Likewise for its next Stamp.
    window,  // And for the next turn in a chain of its window: see `chain_of`.
    pen,     // Above 0 while this run has made the line's last booking.
    refusal,  // And for the next key of Series::refusal in the chain `of`.

    acceptable,      // The amount of the payment `of`, or 0 unless it awaits an answer.
    is_loan,         // 1 once that payment has been accepted, even if that is cancelled later.
    is_written_off,  // Above 0 while a write-off that names that loan stands.

    // Of the reference `of`, whose payment came back or failed. See ReturnedCash.
    returned_cash,  // The cash that is left for it.
    was_returned,   // The same as of the newest seal, since nothing moves it.
    was_drawn,      // The amount of its standing draw, or 0 if it has no cash left.

    all_returned,  // The cash that all such references have in the newest seal.
    other_cash,    // The cash beyond that.
    undipped,      // 1 in every seal. Each request that spends beyond the other cash takes 1.

    // 1 if the reference `of` had committed before a recovery, and the cuts had come after it.
    is_repeated,

    // These two are 0 in every seal, and no rule reads them.
    is_drawn,  // The open draw of rank `of` gives 1, which a payment that is tied to it needs.
    // The part of `unstopped` that a stop heeds: what is parked there, and waits for no person.
    ahead_of_stops,
  };

  Kind kind{};
  uint64_t of = 0;

  bool operator==(const Counter&) const = default;
  // Whether a receipt that only a seal can confirm will do for it.
  bool only_orders_keys() const { return kind == serial || (kind >= window && kind <= refusal); }
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, Counter counter) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), counter.kind, counter.of);
  }
};

// Beyond the sum of all the requests that a wallet can hold.
inline constexpr Cents kFar = absl::MakeInt128(int64_t{1} << 40, 0);

struct Bounds {
  Cents floor = -kFar;
  Cents ceiling = kFar;  // The first value that is too high.

  bool hold(Cents value) const { return floor <= value && value < ceiling; }
};

// What some requests may do to a counter, whatever outcomes they get.
struct Escrow {
  Cents takes = 0;
  Cents gives = 0;
  Cents keep = -kFar;       // If this much is left after all that they take, none of them lacks it.
  bool is_ordered = false;  // What one of them does depends on exactly which others came first.
  bool does_more_than_drain = false;  // Draining leaves the same value in any order.

  bool operator==(const Escrow&) const = default;
  bool moves() const { return takes > 0 || gives > 0; }
  bool only_drains() const { return moves() && !does_more_than_drain; }
  void operator+=(const Escrow& other) {
    takes += other.takes;
    gives += other.gives;
    keep = std::max(keep, other.keep);
    is_ordered |= other.is_ordered;
    does_more_than_drain |= other.does_more_than_drain;
  }
};

// Of one request, or of several that run in turn.
struct Stake {
  Counter counter;
  Bounds bounds{};  // The values beforehand for which the outcomes are right.
  Cents taken = 0;
  Cents given = 0;
  Escrow escrow{};
  bool may_take_more =
      false;  // With the same outcomes, as a payment does that comes to fit its line.
  bool needs_notes = false;  // So that another copy cannot spend what they take as well.
  // The smallest amount for lack of which one of them is refused. It is -kFar if one that commits
  // rests on the ceiling.
  Cents least_lacked = kFar;

  Cents change() const { return given - taken; }

  // The values for which these requests may go ahead of `earlier` ones: their outcomes are right
  // whichever of those commit, and they change none of theirs.
  Bounds ahead_of(const Escrow& earlier) const {
    const bool clashes = (earlier.is_ordered && (escrow.is_ordered || escrow.moves())) ||
                         (escrow.is_ordered && earlier.moves());
    if (clashes) return {kFar, -kFar};
    if (escrow.only_drains() && earlier.only_drains()) return bounds;
    const Cents for_earlier = taken > 0 || given > 0 ? earlier.keep + taken : -kFar;
    return {std::max(bounds.floor, for_earlier) + earlier.takes, bounds.ceiling - earlier.gives};
  }

  // A transaction nets its requests.
  bool may_join(const Stake* run) const {
    return run == nullptr || !(needs_notes || run->needs_notes) || given + run->given == 0;
  }

  void append(const Stake& next) {
    bounds = {std::max(bounds.floor, next.bounds.floor - change()),
              std::min(bounds.ceiling, next.bounds.ceiling - change())};
    taken += next.taken;
    given += next.given;
    escrow += next.escrow;
    may_take_more |= next.may_take_more;
    needs_notes |= next.needs_notes;
    least_lacked = std::min(least_lacked, next.least_lacked);
  }
};

// One for each counter that is concerned.
class Stakes {
 public:
  const Stake* find(Counter counter) const {
    const auto* found = std::ranges::find(all_, counter, &Stake::counter);
    return found != all_.end() ? found : nullptr;
  }
  Stake& operator[](Counter counter) {
    auto* found = std::ranges::find(all_, counter, &Stake::counter);
    return found != all_.end() ? *found : all_.emplace_back(Stake{counter});
  }

  Stake* begin() { return all_.begin(); }
  Stake* end() { return all_.end(); }
  const Stake* begin() const { return all_.begin(); }
  const Stake* end() const { return all_.end(); }

 private:
  absl::InlinedVector<Stake, 6> all_;
};

}  // namespace pledger::pool::judging
