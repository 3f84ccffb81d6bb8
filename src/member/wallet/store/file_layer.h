// A layer between SQLite and its files: what SQLite calls a VFS.
#pragma once

#include <sqlite3.h>

#include <string>

#include "base/bytes.h"

namespace pledger::wallet::sql {

// Call this before any other use of SQLite.
void configure_library();
sqlite3_vfs* default_layer();

// Passes every call on to the layer below, unless a subclass steps
// in. Results are SQLite's codes. It offers no shared memory, so a write-ahead log needs the
// exclusive locking mode. It must outlive the connections that use it.
class FileLayer {
 public:
  enum class Kind { main, log, other };
  struct File {
    sqlite3_file* below;
    Kind kind;
  };

  explicit FileLayer(sqlite3_vfs* below = default_layer());
  FileLayer(const FileLayer&) = delete;
  FileLayer& operator=(const FileLayer&) = delete;
  virtual ~FileLayer();

  const char* name() const { return name_.c_str(); }
  sqlite3_vfs* vfs() { return &vfs_; }
  // No more connections can be opened by its name. SQLite walks its list of names under one lock,
  // so thousands of open stores would slow every opening.
  void unlist() { sqlite3_vfs_unregister(&vfs_); }
  // What lies beneath a file that was opened through a layer.
  static File beneath(sqlite3_file* file);

  virtual int read(File file, std::span<uint8_t> out, int64_t offset);
  virtual int write(File file, ByteView content, int64_t offset);
  virtual int truncate(File file, int64_t size);
  virtual int sync(File file, int flags);

 private:
  static int open(sqlite3_vfs* vfs, const char* path, sqlite3_file* file, int flags, int* given);

  sqlite3_vfs* below_;
  std::string name_;
  sqlite3_vfs vfs_;
};

}  // namespace pledger::wallet::sql
