// All that the host keeps is encrypted under keys from its own seed, which is no member's.
#pragma once

#include <atomic>
#include <mutex>

#include "base/codec.h"
#include "base/latest.h"
#include "host/data_folder.h"
#include "notes/keys.h"

namespace pledger::host {

crypto::Key key_for(std::string_view purpose, const notes::Seed& host_seed);
Bytes seal(const notes::Seed& host_seed, ByteView content);
// None if the bytes are damaged, or are another host's.
std::optional<Bytes> unseal(const notes::Seed& host_seed, ByteView sealed);

// A small file that the running host never reads again. Its backups come from memory, since the
// file may go bad meanwhile. Thread-safe.
//
// A *witness* in the machine's memory says what the file last held. It outlasts the process, and no
// image of the disk has it. So a host that is only restarted knows that the file is not an old one.
// In a group, the members' word to each other takes its place.
class SealedFile {
 public:
  SealedFile(std::filesystem::path file, const notes::Seed& host_seed,
             DataFolder data = DataFolder())
      : file_(std::move(file)), host_seed_(host_seed), data_(std::move(data)) {}

  Result<std::optional<Bytes>> load();
  Result<> write(ByteView content);
  // Whether the witness has it as it was loaded, or `vouch` has been called since.
  bool is_known_to_be_latest() const { return is_latest_; }
  void vouch();
  // As it was last read or written, and empty if there is no file.
  std::shared_ptr<const Bytes> sealed() const { return sealed_.get(); }

 private:
  std::string digest_with(ByteView content) const;
  std::filesystem::path witness() const;
  void tell_witness();

  const std::filesystem::path file_;
  const notes::Seed host_seed_;
  const DataFolder data_;
  std::mutex writing_;
  Latest<Bytes> sealed_{Bytes()};
  std::atomic<bool> is_latest_ = false;
};

}  // namespace pledger::host
