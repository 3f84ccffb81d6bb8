// Reads the certified chain from sources that nobody trusts.
//
// It first reads headers as far as a certificate, which tells it the hash of each of those seals.
// Only then does it fetch their files, so it never holds a seal that might be false.
#pragma once

#include <deque>

#include "chain/source.h"

namespace pledger::chain {

// A certified chain does not follow from the seal that the reader began after.
inline constexpr const char* kOtherHistory = "other_history";

// Seals in a row, all of which a certificate covers.
struct Run {
  std::vector<ledger::SealFiles> seals;
  std::optional<ledger::Certificate> certificate;  // If the last of them has one of its own.
};

class Reader {
 public:
  // `previous` is the hash of the seal before `first`, if the caller has that seal.
  Reader(ledger::SealNumber first, std::optional<ledger::SealHash> previous)
      : next_(first), previous_(previous) {}

  ledger::SealNumber next() const { return next_; }

  // The next seals, a few megabytes at most and none after `last`. The run is empty if no source
  // has a certified one yet. It tries the sources in order, and fails if all that might have one
  // do.
  Result<Run> read(const ledger::ValidatorSet& set, const Sources& sources,
                   ledger::SealNumber last = UINT64_MAX);

  // What a certificate of these sources says is the hash of the next seal, if any does.
  Result<std::optional<ledger::SealHash>> next_hash(const ledger::ValidatorSet& set,
                                                    const Sources& sources);

 private:
  enum class Search : uint8_t { found, nothing_yet, too_far };

  Result<> learn_hashes(const ledger::ValidatorSet& set, const Sources& sources);
  Result<Search> search(const ledger::ValidatorSet& set, const Sources& sources, size_t preferred,
                        size_t most_headers);
  Result<std::vector<ledger::SealFiles>> fetch(Source& source, size_t count) const;

  ledger::SealNumber next_;
  std::optional<ledger::SealHash> previous_;
  std::deque<ledger::SealHash> hashes_;  // From `next_` on, up to the seal of `certificate_`.
  ledger::Certificate certificate_;
};

// The header of these files, if it covers all three of them.
Result<ledger::SealHeader> checked_header_of(const ledger::SealFiles& files);

}  // namespace pledger::chain
