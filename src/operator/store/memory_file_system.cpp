#include "store/memory_file_system.h"

#include <algorithm>
#include <limits>
#include <map>
#include <mutex>
#include <random>
#include <utility>

namespace pledger::store {
namespace {

constexpr uint64_t kSectorBytes = 512;
constexpr uint64_t kUnlimited = std::numeric_limits<uint64_t>::max();

// What an unsynced write replaced: `old` is shorter than `size` where it extended the file.
struct Overwritten {
  uint64_t offset = 0;
  uint64_t size = 0;
  Bytes old;
};

struct Inode {
  Bytes content;
  size_t synced_size = 0;
  std::vector<Overwritten> unsynced;
  bool has_bad_sector = false;
  bool refuses_writes = false;
  bool is_ruined = false;
  bool fails_reads = false;
  // Sectors that a failed sync left only in memory, by their offsets, with what the disk has. As on
  // ext4, no later write to one reaches the disk until the memory has been dropped.
  std::map<uint64_t, Bytes> forgotten;

  void write(uint64_t offset, ByteView bytes) {
    const auto from = content.begin() + std::min<size_t>(offset, content.size());
    const auto to = content.begin() + std::min<size_t>(offset + bytes.size(), content.size());
    unsynced.push_back({offset, bytes.size(), Bytes(from, to)});
    if (offset + bytes.size() > content.size()) content.resize(offset + bytes.size());
    std::ranges::copy(bytes, content.begin() + offset);
  }

  void sync() {
    unsynced.clear();
    synced_size = content.size();
  }

  void fail_sync(std::minstd_rand& random) {
    const Bytes in_memory = content;
    undo_unsynced(random() % 2 == 0 ? 2 : 4, random);
    for (uint64_t at = 0; at < content.size(); at += kSectorBytes) {
      const size_t size = std::min(kSectorBytes, content.size() - at);
      const ByteView on_disk = ByteView(content).subspan(at, size);
      if (!std::ranges::equal(on_disk, ByteView(in_memory).subspan(at, size))) {
        forgotten.try_emplace(at, to_bytes(on_disk)).first->second.resize(kSectorBytes);
      }
    }
    content = in_memory;
  }

  void drop_memory() {
    for (const auto& [offset, on_disk] : std::exchange(forgotten, {})) {
      std::copy_n(on_disk.begin(), std::min(kSectorBytes, content.size() - offset),
                  content.begin() + offset);
    }
  }

  void undo_unsynced(unsigned lost_quarters, std::minstd_rand& random) {
    for (; !unsynced.empty(); unsynced.pop_back()) undo(unsynced.back(), lost_quarters, random);
  }

  void cut_power(std::minstd_rand& random) {
    const unsigned lost_quarters = std::array{0, 1, 3, 4, 4}[random() % 5];
    undo_unsynced(lost_quarters, random);
    drop_memory();
    const size_t grown = content.size() - synced_size;
    if (lost_quarters == 4) content.resize(synced_size);
    if (lost_quarters == 3) content.resize(synced_size + random() % (grown + 1));
    sync();
  }

  void undo(Overwritten& write, unsigned lost_quarters, std::minstd_rand& random) {
    write.old.resize(write.size);
    for (uint64_t at = 0, count = 0; at < write.size; at += count) {
      count = std::min(kSectorBytes - (write.offset + at) % kSectorBytes, write.size - at);
      if (random() % 4 < lost_quarters) {
        std::copy_n(write.old.begin() + at, count, content.begin() + write.offset + at);
      }
    }
  }
};

using Names = std::map<std::string, std::shared_ptr<Inode>, std::less<>>;

struct Image {
  Names names;
  std::vector<Names> earlier_names;  // Before each change that is not yet synced.
  uint64_t capacity = kUnlimited;
  uint64_t changes_left = kUnlimited;
  std::optional<std::minstd_rand> failing_syncs;

  Image clone() const {
    Image copy = *this;
    std::map<const Inode*, std::shared_ptr<Inode>> clones;
    const auto detach = [&](Names& table) {
      for (auto& [name, inode] : table) {
        auto& clone = clones[inode.get()];
        if (!clone) clone = std::make_shared<Inode>(*inode);
        inode = clone;
      }
    };
    detach(copy.names);
    std::ranges::for_each(copy.earlier_names, detach);
    return copy;
  }

  uint64_t used_bytes() const {
    uint64_t total = 0;
    for (const auto& [name, inode] : names) total += inode->content.size();
    return total;
  }

  uint64_t free_bytes() const {
    return capacity == kUnlimited ? kUnlimited : capacity - std::min(capacity, used_bytes());
  }

  Result<> begin_change() {
    if (changes_left == 0) return fail(kIoError, "the disk has no power");
    --changes_left;
    return {};
  }

  Result<> sync(Inode& inode) {
    if (failing_syncs && !inode.unsynced.empty()) {
      inode.fail_sync(*failing_syncs);
      return fail(kDiskFull, "the volume under the disk is full");
    }
    inode.sync();
    return {};
  }

  Result<> settle(Inode& inode) {
    if (!inode.unsynced.empty()) PLEDGER_TRY(begin_change());
    std::ignore = sync(inode);
    inode.drop_memory();
    inode.sync();
    return {};
  }

  Result<> look_up(const std::string& name) const {
    const auto found = names.find(name);
    if (found == names.end() || !found->second->is_ruined) return {};
    return fail(kIoError, "the inode of " + name + " is damaged");
  }

  Result<> begin_change_of_names() {
    return begin_change().map([&] { earlier_names.push_back(names); });
  }
};

tl::unexpected<Error> missing(const std::string& name) {
  return fail(kNotFound, "there is no file " + name);
}

}  // namespace

struct MemoryFileSystem::Disk {
  std::mutex mutex;
  Image image;
  uint64_t boot = 0;
};

class MemoryFileSystem::Handle final : public File {
 public:
  Handle(std::shared_ptr<Disk> disk, std::shared_ptr<Inode> inode)
      : disk_(std::move(disk)), inode_(std::move(inode)), boot_(disk_->boot) {}

  Result<uint64_t> size() const override {
    const std::lock_guard lock(disk_->mutex);
    PLEDGER_TRY(require_open());
    return inode_->content.size();
  }

  Result<Bytes> read(uint64_t offset, size_t size) const override {
    const std::lock_guard lock(disk_->mutex);
    PLEDGER_TRY(require_open());
    if (offset + size > inode_->content.size()) return fail(kDamaged, "a file is cut short");
    if (inode_->fails_reads || (inode_->has_bad_sector && offset < kSectorBytes)) {
      return fail(kDamaged, "a bad sector");
    }
    return to_bytes(ByteView(inode_->content).subspan(offset, size));
  }

  Result<> write(uint64_t offset, ByteView bytes) override {
    const std::lock_guard lock(disk_->mutex);
    PLEDGER_TRY(require_open());
    PLEDGER_TRY(disk_->image.begin_change());
    if (inode_->refuses_writes || (inode_->has_bad_sector && offset < kSectorBytes)) {
      return fail(kIoError, "a bad sector");
    }
    const uint64_t size = inode_->content.size();
    const uint64_t limit = size + std::min(disk_->image.free_bytes(), kUnlimited - size);
    if (offset < limit) inode_->write(offset, bytes.first(std::min(bytes.size(), limit - offset)));
    if (offset + bytes.size() > limit) return fail(kDiskFull, "the disk is full");
    return {};
  }

  Result<> sync() override {
    const std::lock_guard lock(disk_->mutex);
    PLEDGER_TRY(require_open());
    PLEDGER_TRY(disk_->image.begin_change());
    return disk_->image.sync(*inode_);
  }

 private:
  Result<> require_open() const {
    if (boot_ == disk_->boot) return {};
    return fail(kIoError, "the file was opened before the disk restarted");
  }

  std::shared_ptr<Disk> disk_;
  std::shared_ptr<Inode> inode_;
  uint64_t boot_;
};

MemoryFileSystem::MemoryFileSystem() : disk_(std::make_shared<Disk>()) {}

MemoryFileSystem::MemoryFileSystem(const MemoryFileSystem& other) : MemoryFileSystem() {
  *this = other;
}

MemoryFileSystem& MemoryFileSystem::operator=(const MemoryFileSystem& other) {
  if (this == &other) return *this;
  const std::scoped_lock lock(disk_->mutex, other.disk_->mutex);
  disk_->image = other.disk_->image.clone();
  ++disk_->boot;
  return *this;
}

MemoryFileSystem::~MemoryFileSystem() = default;

Result<std::unique_ptr<File>> MemoryFileSystem::open(const std::string& name, Open mode) {
  const std::lock_guard lock(disk_->mutex);
  Image& image = disk_->image;
  PLEDGER_TRY(image.look_up(name));
  if (mode == Open::create) {
    PLEDGER_TRY(image.begin_change_of_names());
    image.names[name] = std::make_shared<Inode>();
  }
  const auto found = image.names.find(name);
  if (found == image.names.end()) return missing(name);
  if (mode == Open::update) PLEDGER_TRY(image.settle(*found->second));
  return std::make_unique<Handle>(disk_, found->second);
}

Result<std::vector<std::string>> MemoryFileSystem::list(std::string_view prefix) {
  const std::lock_guard lock(disk_->mutex);
  std::vector<std::string> names;
  for (const auto& [name, inode] : disk_->image.names) {
    if (name.starts_with(prefix)) names.push_back(name);
  }
  return names;
}

Result<> MemoryFileSystem::rename(const std::string& from, const std::string& to) {
  const std::lock_guard lock(disk_->mutex);
  Image& image = disk_->image;
  if (!image.names.contains(from)) return missing(from);
  PLEDGER_TRY(image.look_up(from));
  PLEDGER_TRY(image.begin_change_of_names());
  image.names[to] = image.names.extract(from).mapped();
  return {};
}

Result<> MemoryFileSystem::remove(const std::string& name) {
  const std::lock_guard lock(disk_->mutex);
  PLEDGER_TRY(disk_->image.look_up(name));
  return disk_->image.begin_change_of_names().map([&] { disk_->image.names.erase(name); });
}

Result<> MemoryFileSystem::sync_names() {
  const std::lock_guard lock(disk_->mutex);
  return disk_->image.begin_change().map([&] { disk_->image.earlier_names.clear(); });
}

Result<uint64_t> MemoryFileSystem::free_bytes() {
  const std::lock_guard lock(disk_->mutex);
  return disk_->image.free_bytes();
}

void MemoryFileSystem::run_fsck() {
  const std::lock_guard lock(disk_->mutex);
  std::erase_if(disk_->image.names, [](const auto& entry) { return entry.second->is_ruined; });
}

void MemoryFileSystem::cut_power(uint64_t seed) {
  const std::lock_guard lock(disk_->mutex);
  std::minstd_rand random(seed);
  random.discard(2);  // Its first values follow small seeds too closely.
  Image& image = disk_->image;
  const size_t kept = random() % (image.earlier_names.size() + 1);
  if (kept < image.earlier_names.size()) image.names = std::move(image.earlier_names[kept]);
  image.earlier_names.clear();
  for (const auto& [name, inode] : image.names) inode->cut_power(random);
  image.changes_left = kUnlimited;
  ++disk_->boot;
}

void MemoryFileSystem::fail_after(uint64_t changes) {
  const std::lock_guard lock(disk_->mutex);
  disk_->image.changes_left = changes;
}

void MemoryFileSystem::fail_syncs(std::optional<uint64_t> seed) {
  const std::lock_guard lock(disk_->mutex);
  disk_->image.failing_syncs.reset();
  if (seed) disk_->image.failing_syncs.emplace(*seed).discard(2);
}

void MemoryFileSystem::set_capacity(uint64_t bytes) {
  const std::lock_guard lock(disk_->mutex);
  disk_->image.capacity = bytes;
}

uint64_t MemoryFileSystem::used_bytes() const {
  const std::lock_guard lock(disk_->mutex);
  return disk_->image.used_bytes();
}

void MemoryFileSystem::fail_reads(std::optional<std::string> prefix) {
  const std::lock_guard lock(disk_->mutex);
  for (const auto& [name, inode] : disk_->image.names) {
    inode->fails_reads = prefix && name.starts_with(*prefix);
  }
}

void MemoryFileSystem::ruin_first_sector(const std::string& name) {
  const std::lock_guard lock(disk_->mutex);
  disk_->image.names.at(name)->has_bad_sector = true;
}

void MemoryFileSystem::ruin_inode(const std::string& name) {
  const std::lock_guard lock(disk_->mutex);
  disk_->image.names.at(name)->is_ruined = true;
}

void MemoryFileSystem::refuse_writes(const std::string& name) {
  const std::lock_guard lock(disk_->mutex);
  disk_->image.names.at(name)->refuses_writes = true;
}

bool MemoryFileSystem::damage(uint64_t seed, std::string_view prefix) {
  const std::lock_guard lock(disk_->mutex);
  std::vector<Bytes*> files;
  for (const auto& [name, inode] : disk_->image.names) {
    if (name.starts_with(prefix) && !inode->content.empty()) files.push_back(&inode->content);
  }
  if (files.empty()) return false;
  std::mt19937_64 random(seed);
  Bytes& victim = *files[random() % files.size()];
  const size_t at = random() % victim.size();
  victim[at] ^= 1 << (random() % 8);
  return true;
}

}  // namespace pledger::store
