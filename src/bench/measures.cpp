#include "bench/measures.h"

#include <algorithm>

#include "base/codec.h"
#include "base/files.h"

namespace pledger::bench {
namespace {

constexpr uint8_t kMeasuresVersion = 4;

}  // namespace

void Measures::add(const Measures& other) {
  commits.insert(commits.end(), other.commits.begin(), other.commits.end());
  std::ranges::copy(other.acceptance_waits_us, std::back_inserter(acceptance_waits_us));
  std::ranges::copy(other.return_waits_us, std::back_inserter(return_waits_us));
  std::ranges::copy(other.worst_lags_ms, std::back_inserter(worst_lags_ms));
  std::ranges::copy(other.restarted_parties, std::back_inserter(restarted_parties));
  for (const auto count :
       {&Measures::payments, &Measures::scan_bytes, &Measures::detail_bytes,
        &Measures::feed_readers, &Measures::proofs, &Measures::proofs_again,
        &Measures::housekeeping_proofs, &Measures::calls, &Measures::envelopes,
        &Measures::busy_answers, &Measures::cpu_prover_wallets, &Measures::delay_prover_wallets}) {
    this->*count += other.*count;
  }
  most_proofs_at_once = std::max(most_proofs_at_once, other.most_proofs_at_once);
  drivers = {drivers.cpu_ms + other.drivers.cpu_ms,
             std::max(drivers.span_ms, other.drivers.span_ms),
             drivers.processes + other.drivers.processes};
}

Result<> write_measures(const std::filesystem::path& file, const Measures& measures) {
  return write_file(file, encode_versioned(kMeasuresVersion, measures));
}

Result<Measures> read_measures(const std::filesystem::path& file) {
  return read_file(file).and_then(
      [](const Bytes& bytes) { return decode_versioned<Measures>(kMeasuresVersion, bytes); });
}

}  // namespace pledger::bench
