// The public state of the ledger, rebuilt and checked seal by seal. No I/O.
#pragma once

#include <deque>

#include "wallet/sync/seal_view.h"

namespace pledger::wallet {

// A seal's files, each checked against its header.
struct FetchedSeal {
  ledger::SealHeader header;
  ledger::Scan scan;
  ledger::Detail detail;  // Of the genesis only.
};

// Also checks that the file has a row for each of the scan file's.
Result<ledger::Detail> read_details(const ledger::SealHeader& header, size_t rows, ByteView file);

struct SealRange {
  ledger::SealNumber first = 1;
  ledger::SealNumber last = 0;

  bool contains(ledger::SealNumber seal) const { return first <= seal && seal <= last; }
};

// What a restart needs in order to go on after a seal.
Result<SharedSeal> resume_view(const ledger::LedgerId& ledger, const ledger::SealHeader& header,
                               const ledger::Frontier& frontier, ledger::Fields fields);

class Chain {
 public:
  // Goes on after `from`, or starts before the genesis if it is null. The seals of `filler` become
  // one view without rows.
  Chain(const ledger::LedgerId& ledger, const SharedSeal& from, SealRange filler);

  ledger::SealNumber next() const { return number_ + 1; }

  // Null within the filler. Fails with `bad_seal`, changing nothing, if the seal does not follow
  // the last or its leaves do not give its root. Any other error is for good.
  Result<SharedSeal> extend(FetchedSeal seal);

  // A validator says that this seal has this hash. Fails if the chain says otherwise, now or in a
  // later `extend`. One seal vouches for all before it.
  Result<> vouch(ledger::SealNumber seal, const ledger::SealHash& hash);

 private:
  struct Claim {
    ledger::SealNumber seal = 0;
    ledger::SealHash hash;
  };

  Result<TreeStep> grow(const FetchedSeal& seal) const;
  Result<SharedSeal> view_of(FetchedSeal seal);

  ledger::LedgerId ledger_;
  SealRange filler_;
  ledger::SealNumber number_ = 0;
  std::deque<ledger::SealHash> hashes_;  // Of the last seals, newest last.
  std::optional<Claim> awaited_;
  TreeStep tree_;
  ledger::Fields fields_;
  std::vector<ledger::FieldChange> changes_;  // Since the last view.
  pool::State::Ptr pool_;
};

}  // namespace pledger::wallet
