// What a driver saw besides the answers.
#pragma once

#include <filesystem>
#include <vector>

#include "base/result.h"

namespace pledger::bench {

struct Commit {
  uint32_t at_ms = 0;    // From the start.
  uint32_t wait_us = 0;  // From the transaction's first submission.
};

struct Measures {
  std::vector<Commit> commits;                // One for each ledger transaction.
  std::vector<uint32_t> acceptance_waits_us;  // From when the bank saw the payment.
  uint64_t payments_awaiting = 0;             // Those that came within their lines.
  uint64_t proofs = 0;
  uint64_t proofs_again = 0;
  uint64_t housekeeping_proofs = 0;
  uint64_t calls = 0;
  uint64_t envelopes = 0;
  uint64_t busy_answers = 0;
  uint64_t most_proofs_at_once = 0;  // Of one party.
  uint64_t cpu_prover_wallets = 0;
  uint64_t delay_prover_wallets = 0;

  void add(const Measures& other);
};

Result<> write_measures(const std::filesystem::path& file, const Measures& measures);
Result<Measures> read_measures(const std::filesystem::path& file);

}  // namespace pledger::bench
