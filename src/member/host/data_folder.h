#pragma once

#include <filesystem>
#include <memory>

#include "base/files.h"

namespace pledger::host {

class Register;

// None only if there is no such file. A failed read is an error.
Result<std::optional<Bytes>> read_if_there(const std::filesystem::path& file);

// The small files under a host's data folder, by their whole paths. In a group they are rows of the
// register, and none of them is on the disk. Thread-safe.
class DataFolder {
 public:
  explicit DataFolder(std::filesystem::path root = {}, std::shared_ptr<Register> of_group = nullptr)
      : root_(std::move(root)), register_(std::move(of_group)) {}

  const std::filesystem::path& root() const { return root_; }
  Register* of_group() const { return register_.get(); }         // Null on one machine.
  std::string name_of(const std::filesystem::path& file) const;  // In the register.

  Result<std::vector<std::string>> labels() const;
  Result<std::optional<Bytes>> read(const std::filesystem::path& file) const;
  // Blocks until it is durable.
  Result<> write(const std::filesystem::path& file, ByteView content) const;
  // For a file whose loss costs only work. In a group it does not wait.
  Result<> note(const std::filesystem::path& file, ByteView content) const;

  // Empty files, which are not synced. A group has each before any later write to a store.
  void set(const std::filesystem::path& flag) const;
  void clear(const std::filesystem::path& flag) const;
  bool is_set(const std::filesystem::path& flag) const;  // Or may be.

 private:
  std::filesystem::path root_;
  std::shared_ptr<Register> register_;
};

}  // namespace pledger::host
