// Copies the nullifier set from one validator to another, in portions by hash.
//
// The receiver adopts the sender's placement key. Portions then arrive in the order in which they
// are stored, so each entry is written once however large the set is.
#pragma once

#include "store/nullifier_checkpoint.h"
#include "store/run_tree.h"

namespace pledger::store {

// Into how many portions of at most about `portion_bytes` a set is cut. It is a power of four.
uint32_t nullifier_portion_count(uint64_t entries, size_t portion_bytes);
Result<HashRange> range_of_portion(uint32_t index, uint32_t count);

// The entries of `runs` that are in `range` and from before position `end`.
Result<Bytes> read_portion(FileSystem& disk, const HashKey& key, const RunTree::Runs& runs,
                           HashRange range, ledger::Position end);

// A forger can choose entries that give any SpentHash. It cannot if their hashes are salted with
// bytes that are drawn afterwards.
using SpentSalt = Blob<ledger::ShortNullifier::kSize, struct SpentSaltTag>;
ledger::ShortNullifier salted(ledger::ShortNullifier nullifier, const SpentSalt& salt);
// Of a portion that this disk has given.
ledger::SpentHash salted_sum_of(ByteView portion, const SpentSalt& salt);

// It writes beside the set that is in use, which stays until `finish` succeeds and must be older
// than the new one. No NullifierStore may be open on the disk meanwhile, and the next that opens
// removes the runs of whichever set is left over. After any error, begin again.
class NullifierImport {
 public:
  static Result<NullifierImport> begin(FileSystem& disk, const ledger::SpentHash& expected,
                                       uint32_t portion_count, const NullifierSizes& sizes = {});

  // Takes the portions of one sender in order. Fails with kDamaged on any other bytes.
  Result<> add(ByteView portion);
  // These two fail with kDamaged unless the portions had the expected count and sum. That stops no
  // forger, so have the salted sum confirmed first. It reads the whole set back.
  Result<ledger::SpentHash> salted_sum(const SpentSalt& salt) const;
  Result<> finish(Bytes state);

 private:
  NullifierImport(FileSystem& disk, const ledger::SpentHash& expected, uint32_t portion_count,
                  const NullifierSizes& sizes);
  bool is_whole() const { return next_portion_ == portion_count_ && received_ == expected_; }
  Result<> write_run();

  FileSystem* disk_;
  ledger::SpentHash expected_;
  ledger::SpentHash received_;
  uint32_t portion_count_;
  uint32_t next_portion_ = 0;
  uint64_t next_run_ = 1;
  size_t filter_room_bytes_;
  HashRange range_;  // Of the run that is being gathered.
  std::vector<Bytes> packed_;
  std::vector<PackedEntry> entries_;  // They point into `packed_`.
  NullifierCheckpoint checkpoint_;
};

}  // namespace pledger::store
