// What a driver saw besides the answers.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/result.h"

namespace pledger::bench {

struct Verdict {
  uint32_t origin = 0;   // The validator that gave it.
  uint32_t held_us = 0;  // By its own word.
};

struct Sealing {
  int64_t closed_us = 0;  // By the leader's clock.
  int64_t read_us = 0;    // By the wallet, under a certificate.
};

// Moments count from the start.
struct Commit {
  int64_t at_us = 0;
  uint32_t wait_us = 0;    // From the transaction's first submission.
  uint32_t making_us = 0;  // From its start until then.
  uint32_t party = 0;
  uint64_t position = 0;
  std::optional<Verdict> verdict;  // None if the wallet saw the seal first.
  std::optional<Sealing> seal;
};

// Which transaction answered a request.
struct Receipt {
  uint32_t request = 0;
  uint64_t position = 0;
};

// From when a bank saw a payment until it saw its decision in a certified seal.
struct Decided {
  uint32_t bank = 0;
  uint32_t seen_ms = 0;
  uint32_t wait_us = 0;
  uint64_t position = 0;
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
  std::vector<Receipt> receipts;
  uint64_t payments = 0;  // That banks saw.
  std::vector<Decided> acceptances;
  std::vector<Decided> returns;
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
  std::vector<uint32_t> host_strikes_ms;

  void add(const Measures& other);
};

Result<> write_measures(const std::filesystem::path& file, const Measures& measures);
Result<Measures> read_measures(const std::filesystem::path& file);

}  // namespace pledger::bench
