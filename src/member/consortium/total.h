// Decrypting `outstanding`, the sum of all that is drawn, with a share from each bank that holds a
// key of it. See sums.h for how those banks change.
#pragma once

#include "consortium/governance.h"
#include "ledger/period_end.h"
#include "ledger/seal.h"

namespace pledger::consortium {

using ledger::Naming;

// A seal that governance named. Each wallet takes the ciphertext from its own copy of the fields,
// so no majority can pass a single transaction's addend off as the total.
struct PeriodEnd {
  uint64_t act = 0;
  ledger::SealNumber seal = 0;
  uint64_t unix_time_ms = 0;
  crypto::CiphertextBytes outstanding;
  // Two totals close together would show the deals between them.
  bool too_soon = false;
};

// The period that this seal ends, if any. `earlier` are those that earlier seals ended, in order.
std::optional<PeriodEnd> period_ended_by(const ledger::SealHeader& header,
                                         const ledger::Fields& fields,
                                         std::span<const PeriodEnd> earlier);

struct Share {
  ledger::SealNumber seal = 0;
  std::string bank;
  crypto::PointBytes point;  // The bank's secret times the ciphertext's ephemeral point.
  EqualLogs proof;
  uint64_t sum = 0;  // The number of the sum that it opens.
};

// Fails with `too_soon` unless a period that ended now could be opened, and no other end is to
// come.
Result<> check_period_may_end(const PublicView& view, std::span<const PeriodEnd> earlier);

// Fails with `too_soon`, or `not_allowed` for a key that is not in the sum. `now_ms` is the bank's
// own clock: seal times are a leader's word, which could be set ahead to shorten the interval.
Result<Share> give_share(const PublicView& view, const PeriodEnd& end,
                         const notes::SpendingKey& key, uint64_t now_ms);

// What a bank remembers of a share that it gave, since a recovery may lose that period's end.
struct SharedTotal {
  uint64_t unix_time_ms = 0;  // Of the end.
  crypto::CiphertextBytes outstanding;
};

// Fails with `too_soon` if the end has another total than one of those, within an interval of it.
Result<> check_apart_from(const PublicView& view, const PeriodEnd& end,
                          std::span<const SharedTotal> shared);

struct Combined {
  crypto::Point point;  // The amount times the generator.
  // If set, the amount is only the change since this time, when a sum was closed.
  std::optional<uint64_t> since_unix_ms;
};

// Checks every share. Beside those for `end`, they may be the last ones of earlier sums, whose
// amounts it adds, back to the first that has none. Fails with `bad_share` or `missing_share`,
// naming the banks.
Result<Combined> combine_shares(const PublicView& view, const PeriodEnd& end,
                                std::span<const Share> shares);

}  // namespace pledger::consortium
