#include "group/testing/memory_disk.h"

#include "base/check.h"
#include "store/checked_file.h"

namespace pledger::group {
namespace {

constexpr size_t kPadding = 600 << 10;  // So that a copy goes in more than one part.

struct CopyFile {
  uint64_t place = 0;
  Bytes padding;
};

}  // namespace

MemoryDisk::MemoryDisk(Copies& copies, const GroupId& group, const wallet::MemoryStorage& founding)
    : copies_(copies), now_{{}, founding.after_power_cut()} {
  PLEDGER_CHECK(found_store(*now_.storage, group) && found_log(now_.folder, group));
}

// The pointer has a count of its own, since a member waits until it is the only holder.
Result<std::shared_ptr<wallet::Storage>> MemoryDisk::open_store() {
  if (stays_closed_) return fail(kStoreStaysClosed, "the store cannot be read");
  PLEDGER_TRY(now_.storage->sync());
  return std::shared_ptr<wallet::Storage>(now_.storage.get(), [kept = now_.storage](auto*) {});
}

Result<std::shared_ptr<wallet::Storage>> MemoryDisk::open_store_if_whole() {
  if (!has_damage_passed_) return fail(wallet::damaged_store());
  PLEDGER_TRY(now_.storage->sync());
  now_.storage = now_.storage->after_power_cut();
  stays_closed_ = false;
  return open_store();
}

Result<uint64_t> MemoryDisk::store_bytes() { return kPadding; }

Result<> MemoryDisk::write_copy(wallet::Storage& storage) {
  PLEDGER_TRY(storage.sync());
  copies_.push_back(now_.storage->after_power_cut());
  return store::replace_whole(now_.folder, kCopyToGive,
                              encode(CopyFile{copies_.size() - 1, Bytes(kPadding)}));
}

Result<> MemoryDisk::adopt_copy() {
  const auto file = store::read_whole(now_.folder, kCopyTaken);
  if (!file) return {};
  now_.storage = copies_.at(decode<CopyFile>(*file).value().place)->after_power_cut();
  ++copies_adopted_;
  stays_closed_ = false;
  return now_.folder.remove(kCopyTaken);
}

MemoryDisk::Image MemoryDisk::image(uint64_t seed) const {
  Image image{now_.folder, now_.storage->after_power_cut()};
  image.folder.cut_power(seed);
  return image;
}

void MemoryDisk::put_back(const Image& image) {
  now_ = {image.folder, image.storage->after_power_cut()};
}

}  // namespace pledger::group
