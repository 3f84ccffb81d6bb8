#include "wallet/store/file_layer.h"

#include <fmt/format.h>

#include <mutex>

namespace pledger::wallet::sql {
namespace {

// SQLite allocates this, with room for the file of the layer below right after it.
struct LayeredFile {
  sqlite3_file base;
  FileLayer* layer;
  FileLayer::File file;
};

LayeredFile& layered(sqlite3_file* file) { return *reinterpret_cast<LayeredFile*>(file); }

template <auto Method, class... Arguments>
int pass_down(sqlite3_file* file, Arguments... arguments) {
  sqlite3_file* below = layered(file).file.below;
  return (below->pMethods->*Method)(below, arguments...);
}

constexpr sqlite3_io_methods kLayeredMethods{
    .iVersion = 1,
    .xClose = pass_down<&sqlite3_io_methods::xClose>,
    .xRead =
        [](sqlite3_file* file, void* out, int size, sqlite3_int64 offset) {
          const std::span bytes(static_cast<uint8_t*>(out), size);
          return layered(file).layer->read(layered(file).file, bytes, offset);
        },
    .xWrite =
        [](sqlite3_file* file, const void* content, int size, sqlite3_int64 offset) {
          const ByteView bytes(static_cast<const uint8_t*>(content), size);
          return layered(file).layer->write(layered(file).file, bytes, offset);
        },
    .xTruncate =
        [](sqlite3_file* file, sqlite3_int64 size) {
          return layered(file).layer->truncate(layered(file).file, size);
        },
    .xSync = [](sqlite3_file* file,
                int flags) { return layered(file).layer->sync(layered(file).file, flags); },
    .xFileSize = pass_down<&sqlite3_io_methods::xFileSize>,
    .xLock = pass_down<&sqlite3_io_methods::xLock>,
    .xUnlock = pass_down<&sqlite3_io_methods::xUnlock>,
    .xCheckReservedLock = pass_down<&sqlite3_io_methods::xCheckReservedLock>,
    .xFileControl = pass_down<&sqlite3_io_methods::xFileControl>,
    .xSectorSize = pass_down<&sqlite3_io_methods::xSectorSize>,
    .xDeviceCharacteristics = pass_down<&sqlite3_io_methods::xDeviceCharacteristics>};

}  // namespace

sqlite3_vfs* default_layer() {
  configure_library();
  return sqlite3_vfs_find(nullptr);
}

// Counting memory takes one lock for the whole process on every allocation. And each store would
// begin by taking room for 100 pages.
void configure_library() {
  static std::once_flag configured;
  std::call_once(configured, [] {
    sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0);
    sqlite3_config(SQLITE_CONFIG_PAGECACHE, nullptr, 0, 0);
  });
}

// Of the system's own layer, only the opening of a file looks at the layer that it is called for.
FileLayer::FileLayer(sqlite3_vfs* below)
    : below_(below), name_(fmt::format("layer-{}", fmt::ptr(this))), vfs_(*below_) {
  vfs_.szOsFile += sizeof(LayeredFile);
  vfs_.zName = name();
  vfs_.pAppData = this;
  vfs_.xOpen = open;
  sqlite3_vfs_register(&vfs_, /*makeDflt=*/0);
}

FileLayer::~FileLayer() { unlist(); }

FileLayer::File FileLayer::beneath(sqlite3_file* file) { return layered(file).file; }

int FileLayer::open(sqlite3_vfs* vfs, const char* path, sqlite3_file* file, int flags, int* given) {
  auto* layer = static_cast<FileLayer*>(vfs->pAppData);
  auto* below = reinterpret_cast<sqlite3_file*>(&layered(file) + 1);
  below->pMethods = nullptr;
  const int status = layer->below_->xOpen(layer->below_, path, below, flags, given);
  const Kind kind = (flags & SQLITE_OPEN_MAIN_DB) != 0 ? Kind::main
                    : (flags & SQLITE_OPEN_WAL) != 0   ? Kind::log
                                                       : Kind::other;
  layered(file) = {{below->pMethods != nullptr ? &kLayeredMethods : nullptr}, layer, {below, kind}};
  return status;
}

int FileLayer::read(File file, std::span<uint8_t> out, int64_t offset) {
  return file.below->pMethods->xRead(file.below, out.data(), static_cast<int>(out.size()), offset);
}

int FileLayer::write(File file, ByteView content, int64_t offset) {
  return file.below->pMethods->xWrite(file.below, content.data(), static_cast<int>(content.size()),
                                      offset);
}

int FileLayer::truncate(File file, int64_t size) {
  return file.below->pMethods->xTruncate(file.below, size);
}

int FileLayer::sync(File file, int flags) { return file.below->pMethods->xSync(file.below, flags); }

}  // namespace pledger::wallet::sql
