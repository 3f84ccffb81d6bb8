// What has ended for good, so that neither an old disk nor an old machine can bring it back.
#pragma once

#include "host/sealed_file.h"

namespace pledger::host {

inline constexpr const char* kEndingsFile = "endings.sealed";

struct Endings {
  // A wallet's seed is sealed once, when it is added, so those bytes name it and its backups.
  struct Wallet {
    std::string label;
    Bytes sealed_seed;  // Empty if it could not be read.
    uint64_t removed_ms = 0;
    bool operator==(const Wallet&) const = default;
  };

  // When this host was rebuilt, or 0. That ended every host of its seed with an earlier time.
  uint64_t rebuilt_ms = 0;
  std::vector<Wallet> removed;

  bool has_label(const std::string& label) const;
  bool has_wallet(const Bytes& sealed_seed) const;
  // Whether a wallet whose seed could not be read may have made this label's backup of that time.
  bool has_unnamed_wallet(const std::string& label, uint64_t backup_ms) const;
};

// Thread-safe.
class SavedEndings {
 public:
  SavedEndings(const DataFolder& data, const notes::Seed& host_seed)
      : file_(data.root() / kEndingsFile, host_seed, data) {}

  Result<> load();
  std::shared_ptr<const Endings> get() const { return endings_.get(); }
  // Blocks until the change is durable. After an error nothing has changed.
  Result<> change(const std::function<void(Endings&)>& change);
  SealedFile& file() { return file_; }

 private:
  SealedFile file_;
  std::mutex changing_;
  Latest<Endings> endings_{Endings()};
};

}  // namespace pledger::host
