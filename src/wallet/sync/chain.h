// The public state of the ledger, rebuilt and checked seal by seal. No I/O.
#pragma once

#include <deque>

#include "wallet/sync/seal_view.h"

namespace pledger::wallet {

// A seal's files, each checked against its header.
struct FetchedSeal {
  ledger::SealHeader header;
  ledger::Scan scan;
  ledger::Detail detail;  // See SealView::details.
};

// Two different seals with this number have each been signed or vouched for.
Error contradiction(ledger::SealNumber seal);

// Also checks that the file has a row for each of the scan file's.
Result<ledger::Detail> read_details(const ledger::SealHeader& header, size_t rows, ByteView file);

// The seals after the genesis that aged a test ledger. A benchmark makes their rows much faster
// than it could fetch them. It fetches only the last, whose signed root covers every leaf.
struct KnownFiller {
  ledger::SealNumber last = 1;
  // Whether rows hold notes that members made for themselves. If not, they are hashed unscanned.
  bool has_owners = false;
  // A seal without its header, and with details only if it has owners. Thread-safe.
  std::function<FetchedSeal(ledger::SealNumber)> make;

  bool contains(ledger::SealNumber seal) const { return 1 < seal && seal <= last; }
  bool is_made(ledger::SealNumber seal) const { return 1 < seal && seal < last; }
  bool is_unscanned(ledger::SealNumber seal) const { return contains(seal) && !has_owners; }
};

// What a restart needs in order to go on after a seal.
Result<SharedSeal> resume_view(const ledger::LedgerId& ledger, const ledger::SealHeader& header,
                               const ledger::Frontier& frontier, ledger::Fields fields);

class Chain {
 public:
  // Goes on after `from`, or starts before the genesis if it is null. Filler that has no owners
  // becomes one view without rows.
  Chain(const ledger::LedgerId& ledger, const SharedSeal& from, KnownFiller filler);

  ledger::SealNumber next() const { return number_ + 1; }

  // Null within such filler. Fails with `bad_seal`, changing nothing, if the seal does not follow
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

  TreeStep grow(const ledger::Scan& scan) const;
  Result<> check(const ledger::SealHeader& header, const ledger::Frontier& grown);
  Result<SharedSeal> view_of(FetchedSeal seal);

  ledger::LedgerId ledger_;
  KnownFiller filler_;
  ledger::SealNumber number_ = 0;
  uint64_t unix_time_ms_ = 0;
  std::deque<ledger::SealHash> hashes_;  // Of the last seals, newest last.
  std::optional<Claim> awaited_;
  TreeStep tree_;
  ledger::Fields fields_;
  std::vector<ledger::FieldChange> changes_;  // Since the last view.
  pool::State::Ptr pool_;
};

}  // namespace pledger::wallet
