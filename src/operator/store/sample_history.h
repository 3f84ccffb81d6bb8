// For tests: a short ledger, and a stored ledger that follows it as a validator would.
#pragma once

#include "ledger/sample.h"
#include "store/stored_ledger.h"

namespace pledger::store::sample {

// Small enough that a few seals fill segments, and split and merge runs.
inline constexpr Sizes kTinySizes{
    .segment_bytes = 8000, .checkpoint_nullifiers = 20, .nullifiers = {.run_entries = 16}};

struct History : ledger::sample::Chain {
  std::vector<ledger::Transaction> transactions;  // Transaction i has position i + 1.

  explicit History(size_t seal_count) : Chain{ledger::Format::v2} {
    while (seals.size() < seal_count) {
      for (size_t count = 0; count <= seals.size() % 3; ++count) {
        submit(transactions.emplace_back(
            ledger::sample::transaction(transactions.size(), anchor(), {}, founded_in)));
      }
      seal();
    }
  }

  const ledger::SealFiles& files(ledger::SealNumber number) const {
    return seals[number - 1].files;
  }

  // Absorbs and keeps the seals that `stored` lacks, with its syncs and maintenance between them.
  // It can be called again after a failure.
  Result<> feed(StoredLedger& stored) const {
    for (const ledger::SealHeader& head = stored.ledger().head();;) {
      if (head.number > 0) PLEDGER_TRY(stored.keep(files(head.number)));
      while (stored.needs_maintenance()) PLEDGER_TRY(stored.maintain());
      if (head.number == seals.size()) return stored.archive().sync();
      if (head.number % 3 == 0) PLEDGER_TRY(stored.archive().sync());
      PLEDGER_TRY(stored.ledger().absorb(ledger::read_seal(files(head.number + 1)).value()));
    }
  }
};

}  // namespace pledger::store::sample
