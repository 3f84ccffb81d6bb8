// One folder of files, as the store sees it. Every call blocks, and may come from any thread.
#pragma once

#include <filesystem>
#include <memory>

#include "base/bytes.h"
#include "base/result.h"

namespace pledger::store {

// The error codes of everything in store/ that callers tell apart.
inline constexpr const char* kDiskFull = "disk_full";  // Try again once there is space.
inline constexpr const char* kDamaged = "damaged";     // Stored bytes are wrong or missing.
inline constexpr const char* kNotFound = "not_found";
inline constexpr const char* kIoError = "io_error";

class File {
 public:
  virtual ~File() = default;
  virtual Result<uint64_t> size() const = 0;
  // kDamaged if the file ends first, or the disk cannot read that part.
  virtual Result<Bytes> read(uint64_t offset, size_t size) const = 0;
  // A hint that these bytes will soon be read. It starts to fetch them, and does not wait.
  virtual void read_ahead(uint64_t /*offset*/, size_t /*size*/) const {}
  // Until `sync`, a power cut may keep any part of it. So may a failure.
  virtual Result<> write(uint64_t offset, ByteView bytes) = 0;
  // The same, for many bytes that will not be read soon. They reach the disk a little at a time,
  // so that no sync of another file meets a backlog. Not while another call on this file runs.
  virtual Result<> write_bulk(uint64_t offset, std::span<const ByteView> portions) {
    for (const ByteView portion : portions) {
      PLEDGER_TRY(write(offset, portion));
      offset += portion.size();
    }
    return {};
  }
  // After a failure the bytes may be only in memory, where neither another sync nor writing them
  // again saves them. So give up this object, and use a new file or open this one for update.
  virtual Result<> sync() = 0;
};

enum class Open {
  read,    // kNotFound if there is no such file, as for `update`.
  update,  // The file shows only what is durable, as after a reboot. This costs a sync.
  create,  // A new empty file in place of any other. Hard links to the old one keep its bytes.
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;
  virtual Result<std::unique_ptr<File>> open(const std::string& name, Open mode) = 0;
  // Sorted.
  virtual Result<std::vector<std::string>> list(std::string_view prefix) = 0;
  // Replaces `to` atomically.
  virtual Result<> rename(const std::string& from, const std::string& to) = 0;
  // Succeeds if there is no such file.
  virtual Result<> remove(const std::string& name) = 0;
  // Makes every earlier creation, renaming and removal durable.
  virtual Result<> sync_names() = 0;
  virtual Result<uint64_t> free_bytes() = 0;
  // False once it has opened a file whose syncs it may be unable to read back from the disk.
  virtual bool checks_syncs() const { return true; }
  virtual bool is_view() const { return false; }  // Whether it refuses every change.
};

// Release 0.4 could move a folder's files into this one within it, to leave a damaged inode behind.
inline constexpr const char* kRenewedFolder = "renewed";
// Where a folder's files are. The next two look there.
Result<std::filesystem::path> files_of(const std::filesystem::path& folder);

// Makes the folder if need be, and locks it for as long as the result lives: a second caller gets
// `folder_in_use`. It refuses one in which a file of the store has a damaged inode, since such a
// file cannot even be removed.
Result<std::unique_ptr<FileSystem>> open_folder(const std::filesystem::path& folder);

// Takes no lock and refuses every change, so it may look at a running validator's folder.
Result<std::unique_ptr<FileSystem>> view_folder(const std::filesystem::path& folder);

}  // namespace pledger::store
