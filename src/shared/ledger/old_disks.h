// How many validators' disks may be old at once, as after a restore from an image, with no commit
// lost. A higher bound is safer, and needs more validators for a start after most have stopped.
#pragma once

#include "ledger/validator_set.h"

namespace pledger::ledger {

constexpr uint16_t largest_minority(size_t voters) { return (voters - 1) / 2; }

struct OldDisks {
  std::optional<uint16_t> chosen;  // By the founders or an act. Without one, the bound is the cap.
  // The largest minority, or less if so many disks, put back to the time of the smallest set that
  // has voted in this epoch, could be a quorum of that set by themselves.
  uint16_t cap = 0;
  bool operator==(const OldDisks&) const = default;

  uint16_t bound() const { return std::min(cap, chosen.value_or(cap)); }
  // What it would be among so many voters with no cap.
  uint16_t wanted(size_t voters) const { return chosen.value_or(largest_minority(voters)); }
};

// Fails with `bad_bound` if it is more than a minority.
Result<> check_bound(uint16_t old_disks, size_t voters);

// How many of the voters a start needs when none is trusted and none is blank.
constexpr size_t needed_for_cold_start(size_t voters, uint16_t bound) {
  return std::max(voters / 2 + 1, (voters + 1) / 2 + bound);
}

// `set` must be that of `fields`.
OldDisks old_disks_of(const ValidatorSet& set, const Fields& fields);
// The same for so many voters, if the smallest set of the epoch had `fewest`.
OldDisks old_disks_of(size_t voters, size_t fewest, const Fields& fields);

// The most voters that a set may grow to, if the smallest set of the epoch had `fewest`. Disks from
// the time of that set, old or blank, can start it again and reverse what has committed since.
// Within this limit, enough of them to do so are never a minority.
size_t growth_limit(size_t fewest, const Fields& fields);
// Fails with `bad_proposal` if going from so many voters to so many would pass that limit. It is no
// rule of the ledger, since earlier releases have enacted such changes.
Result<> check_growth(size_t voters_before, size_t voters, size_t limit);
// The same for a change that the governors have yet to order, with the result `after`.
Result<> check_growth(const Charter& charter, const Fields& fields, const WantedValidators& after);

// The bound is ordered as a change of the validators that adds none, and removes a name that none
// has. Wallets make every act again and stop at a kind that they do not know, so in format 2 it
// cannot be a kind of its own.
ValidatorChange change_of_bound(uint16_t old_disks);
std::optional<uint16_t> bound_in(const ValidatorChange& change);

}  // namespace pledger::ledger
