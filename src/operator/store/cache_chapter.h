// A run of seals in the RowCache. It has four files, named for its first seal: where it starts, its
// summaries, an entry for each seal, and a record for each row. A row's record is followed by the
// tree's nodes that the row completes, so the place of each follows from its position.
#pragma once

#include "ledger/ledger.h"
#include "ledger/summary.h"
#include "store/file_system.h"

namespace pledger::store {

// The tree as a seal left it.
struct SealedTree {
  ledger::SealNumber seal = 0;
  ledger::SealHash hash;
  ledger::OutlineHash outlines;
  ledger::Frontier frontier;

  static SealedTree of(const ledger::SealHeader& header, const ledger::Frontier& frontier) {
    return {header.number, hash_of(header), header.outlines, frontier};
  }
};

// A value that says how far the files may be read. Any thread may read by a copy of it.
struct CacheChapter {
  struct Start {
    SealedTree before;
    ledger::SealNumber earlier_first = 0;   // These two are of the chapter before it.
    ledger::Position earlier_rows_end = 0;  // Below the tree's size if a recovery left a gap.
  };
  struct SealEntry {
    ledger::Position begin = 0;
    ledger::OutlineHash earlier_outlines;
    uint64_t summary_offset = 0;
    uint32_t summary_bytes = 0;
  };
  struct Row {
    ledger::SealNumber seal = 0;
    uint32_t index = 0;  // In that seal.
    ledger::Commitments notes;
  };

  Start start;
  ledger::SealNumber last = start.before.seal;
  ledger::Position rows_end = begin();

  ledger::SealNumber first() const { return start.before.seal + 1; }
  ledger::Position begin() const { return start.before.frontier.size; }
  uint64_t rows() const { return rows_end - begin(); }

  // In the file of rows. The node must end within the chapter's rows.
  uint64_t offset_of(ledger::Position row) const;
  uint64_t offset_of(const ledger::NodeId& node) const;
  Result<std::unique_ptr<File>> open_rows(FileSystem& disk) const;

  Result<std::vector<SealEntry>> entries(FileSystem& disk, ledger::SealNumber from,
                                         ledger::SealNumber to) const;
  // One for each seal, and no more once `room` is used up.
  Result<std::vector<ledger::Summary>> summaries(FileSystem& disk, ledger::SealNumber from,
                                                 ledger::SealNumber to, size_t& room) const;

  static Result<Start> load_start(FileSystem& disk, ledger::SealNumber first);
  static Result<> remove(FileSystem& disk, ledger::SealNumber first);
};

// Only a chapter's start is synced, since all the rest can be made again from there.
class ChapterWriter {
 public:
  // Makes the chapter empty, in place of any that has that start.
  static Result<ChapterWriter> create(FileSystem& disk, const CacheChapter::Start& start);

  // The next seal, in format 3 or later. After a failure, it may be given again.
  Result<> add(const ledger::SealHeader& header, const ledger::PackedScan& scan,
               ByteView evidence_file);

  const CacheChapter& chapter() const { return chapter_; }
  const SealedTree& tree() const { return tree_; }

 private:
  explicit ChapterWriter(const CacheChapter::Start& start) : chapter_{start}, tree_(start.before) {}

  CacheChapter chapter_;
  SealedTree tree_;
  uint64_t summary_bytes_ = 0;
  std::unique_ptr<File> summaries_;
  std::unique_ptr<File> entries_;
  std::unique_ptr<File> rows_;
};

}  // namespace pledger::store
