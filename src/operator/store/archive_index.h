// The index of one segment of the archive: an entry of fixed size for each seal that is durable.
#pragma once

#include "ledger/seal.h"
#include "store/checked_file.h"

namespace pledger::store {

// Where a seal's files lie, one after another, in its segment.
struct SealSlot {
  uint64_t offset = 0;
  std::array<uint32_t, ledger::kParts.size()> sizes{};
  std::array<Checksum, ledger::kParts.size()> checksums{};
};

class ArchiveIndex {
 public:
  // A segment is named for its first seal.
  ArchiveIndex(FileSystem& disk, ledger::SealNumber segment);

  // How many seals it lists. Unless the disk is a view, those entries are durable.
  Result<size_t> recover() const;
  Result<SealSlot> read(ledger::SealNumber number) const;
  // Lists the seals from `first` on, durably. It keeps the file open, since opening costs a sync.
  Result<> write(ledger::SealNumber first, std::span<const SealSlot> slots);
  // The same, after a `write` that failed.
  Result<> write_in_new_file(ledger::SealNumber first, std::span<const SealSlot> slots) const;

 private:
  FileSystem& disk_;
  ledger::SealNumber segment_;
  std::string name_;
  std::unique_ptr<File> file_;
};

}  // namespace pledger::store
