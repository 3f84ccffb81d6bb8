#pragma once

#include "ledger/leaf.h"
#include "store/archive.h"
#include "store/cache_chapter.h"

namespace pledger::store {

// What the RowCache held at one moment. Any thread may read by it, and each read blocks. A read
// fails for what the cache never had, has dropped since, or has lost.
struct CacheView {
  FileSystem& disk;
  std::shared_ptr<const Archive> archive{};
  std::vector<std::shared_ptr<const CacheChapter>> chapters{};    // In a row.
  std::deque<std::shared_ptr<const ledger::Sealed>> in_memory{};  // The newest few seals.
  ledger::SealNumber first_seal = 0;
  ledger::Position first = 0;  // Where that seal begins.
  ledger::Position end = 0;

  bool has(ledger::SealNumber seal) const {
    return !chapters.empty() && first_seal <= seal && seal <= chapters.back()->last;
  }

  // It has been checked against its leaf.
  Result<ledger::WholeRow> row(ledger::Position position) const;
  // From level 0, with zero for each that is not complete at `end`.
  Result<std::vector<ledger::TreeHash>> siblings(ledger::Position position, size_t levels) const;
  // What the summary of that seal follows: the hash of all earlier outlines, and of all leaves.
  Result<std::pair<ledger::OutlineHash, ledger::Cover>> base_of(ledger::SealNumber seal) const;
  // One for each seal from `from`: at least one, and no more once `most_bytes` is reached.
  Result<std::vector<ledger::Summary>> summaries(ledger::SealNumber from, ledger::SealNumber to,
                                                 size_t most_bytes) const;
};

}  // namespace pledger::store
