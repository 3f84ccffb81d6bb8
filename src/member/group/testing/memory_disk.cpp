#include "group/testing/memory_disk.h"

#include <algorithm>

#include "base/check.h"
#include "store/checked_file.h"

namespace pledger::group {
namespace {

constexpr size_t kPadding = 600 << 10;  // So that a copy goes in more than one part.

struct CopyFile {
  uint64_t place = 0;
  Bytes padding;
};

// The pointer has a count of its own, since a member waits until it is the only holder.
std::shared_ptr<wallet::Storage> lent(const MemoryDisk::Storage& storage) {
  return {storage.get(), [storage](auto*) {}};
}

MemoryDisk::Image after_power_cut(MemoryDisk::Image image) {
  image.storage = image.storage->after_power_cut();
  for (auto& [store, storage] : image.sides) storage = storage->after_power_cut();
  return image;
}

}  // namespace

MemoryDisk::MemoryDisk(Copies& copies, const GroupId& group, const wallet::MemoryStorage& founding)
    : copies_(copies), now_{{}, founding.after_power_cut()} {
  PLEDGER_CHECK(found_store(*now_.storage, group) && found_log(now_.folder, group));
}

Result<std::shared_ptr<wallet::Storage>> MemoryDisk::open_store() {
  if (stays_closed_) return fail(kStoreStaysClosed, "the store cannot be read");
  PLEDGER_TRY(now_.storage->sync());
  return lent(now_.storage);
}

Result<std::shared_ptr<wallet::Storage>> MemoryDisk::open_store_if_whole() {
  if (!has_damage_passed_) return fail(wallet::damaged_store());
  PLEDGER_TRY(now_.storage->sync());
  now_.storage = now_.storage->after_power_cut();
  stays_closed_ = false;
  return open_store();
}

Result<uint64_t> MemoryDisk::store_bytes() { return kPadding; }

Result<> MemoryDisk::write_copy(wallet::Storage&) { return write_copy(kMainStore, *now_.storage); }

Result<> MemoryDisk::write_copy(StoreId store, wallet::MemoryStorage& storage) {
  PLEDGER_TRY(storage.sync());
  copies_.push_back(storage.after_power_cut());
  return store::replace_whole(now_.folder, copy_to_give(store),
                              encode(CopyFile{copies_.size() - 1, Bytes(kPadding)}));
}

Result<> MemoryDisk::adopt_copy() { return adopt_copy(kMainStore, now_.storage); }

Result<> MemoryDisk::adopt_copy(StoreId store, Storage& storage) {
  const auto file = store::read_whole(now_.folder, copy_taken(store));
  if (!file) return {};
  storage = copies_.at(decode<CopyFile>(*file).value().place)->after_power_cut();
  ++copies_adopted_;
  if (store == kMainStore) stays_closed_ = false;
  return now_.folder.remove(copy_taken(store));
}

class MemoryDisk::Side final : public StoreFiles {
 public:
  Side(MemoryDisk& disk, StoreId store) : disk_(disk), store_(store) {}

  Result<std::shared_ptr<wallet::Storage>> open_store() override {
    Storage& storage = disk_.now_.sides[store_];
    if (!storage) storage = std::make_shared<wallet::MemoryStorage>();
    PLEDGER_TRY(storage->sync());
    return lent(storage);
  }
  Result<std::shared_ptr<wallet::Storage>> open_store_if_whole() override {
    if (!disk_.has_damage_passed_) return fail(disk_.error_of_checks_);
    Storage& storage = disk_.now_.sides.at(store_);
    return lent(storage = storage->after_power_cut());
  }
  Result<uint64_t> store_bytes() override {
    if (disk_.fails_to_measure_ && !disk_.has_damage_passed_) return fail("storage", "I/O error");
    return disk_.now_.sides.contains(store_) ? kPadding : 0;
  }
  Result<> write_copy(wallet::Storage&) override {
    return disk_.write_copy(store_, *disk_.now_.sides.at(store_));
  }
  Result<> check_copy_taken() override { return {}; }
  Result<> adopt_copy() override { return disk_.adopt_copy(store_, disk_.now_.sides[store_]); }

 private:
  MemoryDisk& disk_;
  const StoreId store_;
};

std::shared_ptr<StoreFiles> MemoryDisk::side_store(StoreId store, ByteView) {
  return std::make_shared<Side>(*this, store);
}

Result<> MemoryDisk::set_aside(StoreId store, ByteView) {
  now_.sides.erase(store);
  return {};
}

Result<> MemoryDisk::set_aside_all_but(std::span<const SideRecord> records) {
  std::erase_if(now_.sides, [&](const auto& side) {
    return std::ranges::count(records, side.first, &SideRecord::store) == 0;
  });
  return {};
}

MemoryDisk::Image MemoryDisk::image(uint64_t seed) const {
  Image image = after_power_cut(now_);
  image.folder.cut_power(seed);
  return image;
}

void MemoryDisk::put_back(const Image& image) { now_ = after_power_cut(image); }

}  // namespace pledger::group
