// What light wallets need of the recent ledger: rows by their position, their paths, and summaries.
// The rows stay in the archive, so this is an index of it, and can be made again from it.
#pragma once

#include "store/cache_view.h"
#include "store/coded/history_sizes.h"

namespace pledger::store {

// For one thread at a time. Others read by its views.
class RowCache {
 public:
  struct Limits {
    uint64_t most_rows = kMostCachedRows;
    uint64_t kept_rows = 0;  // Their seals are to stay whole, even once they are coded.
    uint64_t chapter_rows = kChapterRows;
    uint64_t chapter_seals = 1 << 13;
  };

  // It goes on from what is on the disk, or else begins with the genesis or after `head`. Nothing
  // is read yet.
  RowCache(FileSystem& disk, std::shared_ptr<const Archive> archive, const SealedTree& head,
           const Limits& limits);

  // A newer seal of the archive. Those that are left out are read from there.
  void note(std::shared_ptr<const ledger::Sealed> sealed);
  bool is_behind() const { return !has_opened_ || tree_.seal < newest_.seal; }
  // Takes in one more seal. After a failure, call it again later. A seal that keeps failing makes
  // the cache begin afresh at the newest.
  Result<> step();
  // For a disk that is filling: drops the oldest chapter, unless it is the only one.
  Result<> shrink();

  const CacheView& view() const { return view_; }
  // The archive may drop these seals, as far as the cache is concerned.
  ledger::SealNumber unneeded_through() const;

 private:
  Result<> open();
  SealedTree earliest_tree() const;
  Result<bool> is_in_archive(const SealedTree& before) const;
  Result<> add_next();
  Result<> add(const ledger::SealFiles& files);
  Result<> pass_over(const ledger::SealHeader& header, const ledger::PackedScan& scan);
  Result<> begin_after(const SealedTree& tree);
  bool is_chapter_full() const;
  Result<> drop_oldest();
  Result<> trim();

  FileSystem& disk_;
  const Limits limits_;
  bool has_opened_ = false;
  SealedTree newest_;
  SealedTree tree_;                             // As far as the cache has come.
  std::optional<ledger::SealNumber> stuck_at_;  // The newest seal when steps began to fail.
  std::optional<ChapterWriter> writer_;
  CacheView view_;
};

}  // namespace pledger::store
