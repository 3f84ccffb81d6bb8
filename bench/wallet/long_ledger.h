// A ledger as the peak leaves it: seals of one size, each of which changes `outstanding`. Among
// rows of random bytes are real transactions of one bank and one exporter, from first to last.
#pragma once

#include <mutex>

#include "cases.h"
#include "consortium/testing/test_ledger.h"
#include "net/shared_bytes.h"

namespace pledger::wallet_bench {

// One thread grows it while others read.
class LongLedger {
 public:
  LongLedger(const ledger::Charter& charter, size_t rows_per_seal);

  // Each party makes `requests`, spread evenly over the new seals.
  void grow(uint64_t seals, uint64_t requests);

  Party bank() const { return bank_.party; }
  Party exporter() const { return exporter_.party; }
  ledger::SealHeader head() const;
  net::SharedBytes file(ledger::SealNumber seal, ledger::Part part) const;

 private:
  struct Trader {
    notes::MemberId id = 0;
    Party party;
    notes::Input room;  // The note that its next request spends.
  };
  struct Draft {
    ledger::Seal seal;
    ledger::SealFiles files;
  };

  Trader trader(notes::MemberId id) const;
  ledger::Statement request(Trader& trader, const pool::LedgerRequest& request,
                            ledger::Position position);
  std::vector<ledger::Statement> trade(uint64_t requests, ledger::Position first);
  Draft draft(ledger::SealNumber number, std::span<const ledger::Statement> trades) const;
  void append(Draft draft);

  size_t rows_per_seal_;
  consortium::TestLedger founded_;
  Trader bank_;
  Trader exporter_;
  uint64_t serial_ = 0;
  ledger::Frontier frontier_;
  mutable std::mutex mutex_;
  ledger::SealHeader head_;
  std::vector<std::array<net::SharedBytes, 2>> files_;
};

}  // namespace pledger::wallet_bench
