// All that the host keeps is encrypted under keys from its own seed, which is no member's.
#pragma once

#include <mutex>

#include "base/codec.h"
#include "base/files.h"
#include "base/latest.h"
#include "notes/keys.h"

namespace pledger::host {

crypto::Key key_for(std::string_view purpose, const notes::Seed& host_seed);
Bytes seal(const notes::Seed& host_seed, ByteView content);
// None if the bytes are damaged, or are another host's.
std::optional<Bytes> unseal(const notes::Seed& host_seed, ByteView sealed);

// None only if there is no such file. A failed read is an error.
Result<std::optional<Bytes>> read_if_there(const std::filesystem::path& file);

// A small file that the running host never reads again. Its backups come from memory, since the
// file may go bad meanwhile. `write` takes one caller at a time.
class SealedFile {
 public:
  SealedFile(std::filesystem::path file, const notes::Seed& host_seed)
      : file_(std::move(file)), host_seed_(host_seed) {}

  Result<std::optional<Bytes>> load();
  Result<> write(ByteView content);
  // As it was last read or written, and empty if there is no file. Thread-safe.
  std::shared_ptr<const Bytes> sealed() const { return sealed_.get(); }

 private:
  const std::filesystem::path file_;
  const notes::Seed host_seed_;
  Latest<Bytes> sealed_{Bytes()};
};

}  // namespace pledger::host
