// What a driver saw besides the answers.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/result.h"

namespace pledger::bench {

struct Commit {
  uint32_t at_ms = 0;      // From the start.
  uint32_t wait_us = 0;    // From the transaction's first submission.
  uint32_t making_us = 0;  // From its start until then.
};

// From the start to the last answer.
struct CpuUse {
  uint64_t cpu_ms = 0;
  uint64_t span_ms = 0;
  uint64_t processes = 0;
  uint64_t resident_bytes = 0;  // At the end.

  void add(const CpuUse& other);
};

// A wallet that is asleep is a light one that starts at its first request.
enum class Mode : uint8_t { full, light, asleep, hosted };
constexpr Mode last_value(Mode) { return Mode::hosted; }

struct PartyUse {
  uint32_t party = 0;
  Mode mode{};
  uint32_t cores = 0;
  bool shares_feed = false;  // Through a relay on its own machine.
  // What its line carried while the workload's requests came. Zero if it has none of its own.
  uint64_t received_bytes = 0;
  uint64_t sent_bytes = 0;
};

struct HostUse {
  uint64_t start_ms = 0;
  uint64_t most_proofs_at_once = 0;
  uint64_t openings = 0;    // Of wallets, until the last answer.
  CpuUse process;           // That of its driver.
  uint64_t proving_ms = 0;  // Of that CPU time.
};

struct FeedUse {
  uint64_t scan_bytes = 0;  // With summaries.
  uint64_t detail_bytes = 0;
  uint64_t readers = 0;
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
  FeedUse feed;
  // For each wallet that was not restarted, the most time from a seal's closing until it was read.
  std::vector<uint32_t> worst_lags_ms;
  uint64_t most_proofs_at_once = 0;  // Of one party.
  uint64_t cpu_prover_wallets = 0;
  uint64_t delay_prover_wallets = 0;
  std::vector<uint32_t> restarted_parties;
  std::vector<PartyUse> parties;
  std::vector<HostUse> hosts;
  uint64_t ready_ms = 0;  // How long the slowest driver took to prepare and open its wallets.
  CpuUse drivers;
  // Known only if they ran on this machine.
  std::optional<CpuUse> relays;
  std::optional<CpuUse> validators;

  void add(const Measures& other);
};

Result<> write_measures(const std::filesystem::path& file, const Measures& measures);
Result<Measures> read_measures(const std::filesystem::path& file);

}  // namespace pledger::bench
