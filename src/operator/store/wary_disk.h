// A read that fails is no proof of damage: shared storage may fail for a while under every node at
// once. What the store does about damage, such as making a disk blank, cannot be undone.
#pragma once

#include <atomic>

#include "store/file_system.h"

namespace pledger::store {

inline constexpr const char* kUnreadable = "unreadable";  // For now. Nothing has been given up.

// The files that do not count as damaged when they cannot be read.
enum class Doubt : uint8_t {
  all,
  promises,  // Those whose loss makes the disk blank. Any other is used again once it reads.
  none,
};

// Gives kUnreadable where `disk` takes such a file for damaged. Wrong or missing bytes stay damage.
class WaryDisk final : public FileSystem {
 public:
  explicit WaryDisk(FileSystem& disk) : disk_(disk) {}

  void set_doubt(Doubt doubt) { doubt_ = doubt; }  // For the files that are opened from now on.

  Result<std::unique_ptr<File>> open(const std::string& name, Open mode) override;
  Result<std::vector<std::string>> list(std::string_view prefix) override {
    return disk_.list(prefix);
  }
  Result<> rename(const std::string& from, const std::string& to) override {
    return disk_.rename(from, to);
  }
  Result<> remove(const std::string& name) override { return disk_.remove(name); }
  Result<> sync_names() override { return disk_.sync_names(); }
  Result<uint64_t> free_bytes() override { return disk_.free_bytes(); }
  bool checks_syncs() const override { return disk_.checks_syncs(); }
  bool is_view() const override { return disk_.is_view(); }

 private:
  bool doubts(std::string_view name) const;

  FileSystem& disk_;
  std::atomic<Doubt> doubt_ = Doubt::all;
};

}  // namespace pledger::store
