#include "bench/measures.h"

#include <algorithm>

#include "base/codec.h"
#include "base/files.h"

namespace pledger::bench {
namespace {

constexpr uint8_t kMeasuresVersion = 6;

}  // namespace

void CpuUse::add(const CpuUse& other) {
  *this = {cpu_ms + other.cpu_ms, std::max(span_ms, other.span_ms), processes + other.processes,
           resident_bytes + other.resident_bytes};
}

void Measures::add(const Measures& other) {
  commits.insert(commits.end(), other.commits.begin(), other.commits.end());
  std::ranges::copy(other.receipts, std::back_inserter(receipts));
  std::ranges::copy(other.acceptances, std::back_inserter(acceptances));
  std::ranges::copy(other.returns, std::back_inserter(returns));
  std::ranges::copy(other.worst_lags_ms, std::back_inserter(worst_lags_ms));
  std::ranges::copy(other.restarted_parties, std::back_inserter(restarted_parties));
  std::ranges::copy(other.parties, std::back_inserter(parties));
  std::ranges::copy(other.hosts, std::back_inserter(hosts));
  for (const auto count : {&FeedUse::scan_bytes, &FeedUse::detail_bytes, &FeedUse::readers})
    feed.*count += other.feed.*count;
  for (const auto count :
       {&Measures::payments, &Measures::proofs, &Measures::proofs_again,
        &Measures::housekeeping_proofs, &Measures::calls, &Measures::envelopes,
        &Measures::busy_answers, &Measures::cpu_prover_wallets, &Measures::delay_prover_wallets}) {
    this->*count += other.*count;
  }
  most_proofs_at_once = std::max(most_proofs_at_once, other.most_proofs_at_once);
  ready_ms = std::max(ready_ms, other.ready_ms);
  drivers.add(other.drivers);
}

Result<> write_measures(const std::filesystem::path& file, const Measures& measures) {
  return write_file(file, encode_versioned(kMeasuresVersion, measures));
}

Result<Measures> read_measures(const std::filesystem::path& file) {
  return read_file(file).and_then(
      [](const Bytes& bytes) { return decode_versioned<Measures>(kMeasuresVersion, bytes); });
}

}  // namespace pledger::bench
