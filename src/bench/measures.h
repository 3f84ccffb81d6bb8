// What a driver saw besides the answers.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/result.h"

namespace pledger::bench {

struct Commit {
  uint32_t at_ms = 0;    // From the start.
  uint32_t wait_us = 0;  // From the transaction's first submission.
};

// From the start to the last answer.
struct CpuUse {
  uint64_t cpu_ms = 0;
  uint64_t span_ms = 0;
  uint64_t processes = 0;
};

struct Measures {
  std::vector<Commit> commits;  // One for each ledger transaction.
  uint64_t payments = 0;        // That banks saw.
  // From when the bank saw a payment until it saw its decision in a seal.
  std::vector<uint32_t> acceptance_waits_us;
  std::vector<uint32_t> return_waits_us;
  uint64_t proofs = 0;
  uint64_t proofs_again = 0;
  uint64_t housekeeping_proofs = 0;
  uint64_t calls = 0;
  uint64_t envelopes = 0;
  uint64_t busy_answers = 0;
  uint64_t scan_bytes = 0;
  uint64_t detail_bytes = 0;
  uint64_t feed_readers = 0;
  // For each wallet that was not restarted, the most time from a seal's closing until it was read.
  std::vector<uint32_t> worst_lags_ms;
  uint64_t most_proofs_at_once = 0;  // Of one party.
  uint64_t cpu_prover_wallets = 0;
  uint64_t delay_prover_wallets = 0;
  std::vector<uint32_t> restarted_parties;
  CpuUse drivers;
  std::optional<CpuUse> relays;  // Known only if they ran on this machine.

  void add(const Measures& other);
};

Result<> write_measures(const std::filesystem::path& file, const Measures& measures);
Result<Measures> read_measures(const std::filesystem::path& file);

}  // namespace pledger::bench
