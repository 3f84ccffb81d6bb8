#pragma once

#include <optional>

#include "store/file_system.h"

namespace pledger::store {

// A disk for tests and the simulator. Its faults depend only on the seeds that it is given.
// A copy is an independent image: assign it back to roll the disk back, or assign {} to wipe it.
// Assigning, like `cut_power`, makes the files that were open fail from then on.
class MemoryFileSystem final : public FileSystem {
 public:
  MemoryFileSystem();
  MemoryFileSystem(const MemoryFileSystem& other);
  MemoryFileSystem& operator=(const MemoryFileSystem& other);
  ~MemoryFileSystem() override;

  Result<std::unique_ptr<File>> open(const std::string& name, Open mode) override;
  Result<std::vector<std::string>> list(std::string_view prefix) override;
  Result<> rename(const std::string& from, const std::string& to) override;
  Result<> remove(const std::string& name) override;
  Result<> sync_names() override;
  Result<uint64_t> free_bytes() override;

  // Loses all, none or some sectors of each file's unsynced writes, and the last of the unsynced
  // changes of names. Ends `fail_after`.
  void cut_power(uint64_t seed);
  // After this many more writes, syncs and changes of names, they all fail with kIoError.
  void fail_after(uint64_t changes);
  // Until it is called with no seed, each sync that has something to write fails as on ext4: what
  // was written can still be read, but no later write or sync of those sectors saves them. A power
  // cut, or opening the file for update, then loses some or all.
  void fail_syncs(std::optional<uint64_t> seed);
  // Writes that would take the files past this many bytes in all fail with kDiskFull.
  void set_capacity(uint64_t bytes);
  uint64_t used_bytes() const;
  // Until it is called with none, the files whose names now start with `prefix` read as if every
  // sector were bad. No byte is harmed.
  void fail_reads(std::optional<std::string> prefix);
  // That part of that file can never be read or written again.
  void ruin_first_sector(const std::string& name);
  // That name is still listed, but can no longer be opened, renamed or removed.
  void ruin_inode(const std::string& name);
  void run_fsck();  // It clears those names.
  // That file can still be read, but never written again.
  void refuse_writes(const std::string& name);
  // Flips one bit in one of the files whose names start with `prefix`. False if all are empty.
  bool damage(uint64_t seed, std::string_view prefix = "");

 private:
  struct Disk;
  class Handle;
  std::shared_ptr<Disk> disk_;
};

}  // namespace pledger::store
