#include <spdlog/spdlog.h>

#include <algorithm>

#include "crypto/random.h"
#include "group/copies.h"
#include "store/checked_file.h"

namespace pledger::group {
namespace {

constexpr Duration kKeepUnwanted = std::chrono::seconds(10);  // Twice a taker's turn with a giver.
constexpr Duration kAfterFailedCopy = std::chrono::seconds(10);
// Besides a copy, the disk must have room for the log and the store to grow while it is given.
constexpr uint64_t kSpareBytes = 16 << 20;
constexpr const char* kStoreHasNoFile = "store_has_no_file";

Result<> check_room(StoreFiles& files, store::FileSystem& folder) {
  const Result<uint64_t> size = files.store_bytes();
  if (size.value_or(0) == 0)
    return fail(kStoreHasNoFile, size ? "its file is missing or empty" : size.error().message);
  const Result<uint64_t> free = folder.free_bytes();
  PLEDGER_TRY(free);
  const uint64_t needed = *size + *size / 8 + kSpareBytes;
  if (*free >= needed) return {};
  return fail(store::kDiskFull,
              fmt::format("that takes {} MiB of free disk space, and there are {}", needed >> 20,
                          *free >> 20));
}

// A copy that was cut short leaves a draft, whose name starts with the copy's.
bool remove_copies(store::FileSystem& folder, const std::string& prefix) {
  const auto names = folder.list(prefix);
  if (!names) return false;
  for (const std::string& name : *names) (void)folder.remove(name);
  return true;
}

Result<uint64_t> write_copy(StoreFiles& files, store::FileSystem& folder, const std::string& name,
                            wallet::Storage& storage) {
  remove_copies(folder, name);
  PLEDGER_TRY(check_room(files, folder));
  const Result<> written = files.write_copy(storage);
  if (!written) remove_copies(folder, name);
  PLEDGER_TRY(written);
  return folder.open(name, store::Open::read).and_then([](const auto& file) {
    return file->size();
  });
}

}  // namespace

std::shared_ptr<StoreFiles> CopyPorts::files_of(StoreId store) const {
  if (store != kMainStore) return applier.sides().files_of(store);
  return {std::shared_ptr<void>(), &disk};
}

// An earlier run may have been killed while it gave or took a copy.
CopyGiver::CopyGiver(CopyPorts ports)
    : ports_(std::move(ports)), alarm_(ports_.loop, [this] { forget_unwanted(); }) {
  store::FileSystem& folder = ports_.disk.folder();
  ports_.thread.run([&folder] { remove_copies(folder, kCopyToGive); });
  if (ports_.side_threads != nullptr) remove_copies(folder, kSideCopies);
}

bool CopyGiver::is_giving() const {
  const auto gift = gifts_.find(kMainStore);
  return gift != gifts_.end() && (gift->second.is_busy || gift->second.copy);
}

bool CopyGiver::has_the_only_store() const {
  const auto is_recent = [this](const auto& ask) {
    return ports_.loop.now() < ask.second + kKeepUnwanted;
  };
  const auto gift = gifts_.find(kMainStore);
  return gift != gifts_.end() &&
         std::ranges::count_if(gift->second.asked_at, is_recent) == kMembers - 1;
}

void CopyGiver::on_wanted(NodeId taker, const CopyWanted& wanted) {
  const StoreId store = wanted.store;
  if (!ports_.files_of(store)) return;
  Gift& gift = gifts_[store];
  gift.wanted_at = gift.asked_at[taker] = ports_.loop.now();
  alarm_.ring_by(gift.wanted_at + kKeepUnwanted);
  if (gift.copy && gift.copy->reaches >= wanted.needed) return send_part(taker, gift, wanted);
  if (const auto refusal = ports_.applier.sides().refusal_of(store))
    return ports_.send(taker, CopyNotice{store, *refusal});
  if (!gift.is_busy && gift.wanted_at >= gift.paused_until) make_if_able(store, wanted.needed);
  if (!gift.is_busy || store == kMainStore) return;
  gift.unanswered[taker] = wanted;
  ports_.send(taker, CopyNotice{store, CopyNotice::Kind::being_made});
}

void CopyGiver::make_if_able(StoreId store, order::Index needed) {
  Applier& applier = ports_.applier;
  if (store == kMainStore) {
    if (applier.applied().index >= needed && !applier.is_adopting() && !applier.is_damaged())
      make(store, applier.applied().index, applier.storage());
    return;
  }
  const order::Index reaches = applier.sides().last_entry_of(store);
  if (reaches < needed) return;
  gifts_.at(store).is_busy = true;
  applier.sides().lend(store, lifetime_.guard([=, this](auto storage) {
    gifts_.at(store).is_busy = false;
    if (storage && ports_.files_of(store)) make(store, reaches, std::move(*storage));
  }));
}

void CopyGiver::make(StoreId store, order::Index reaches,
                     std::shared_ptr<wallet::Storage> storage) {
  Gift& gift = gifts_.at(store);
  gift.is_busy = true;
  gift.copy.reset();
  offload(
      ports_.threads_for(store), ports_.loop,
      [files = ports_.files_of(store), &folder = ports_.disk.folder(), store,
       storage = std::move(storage)] {
        return write_copy(*files, folder, copy_to_give(store), *storage);
      },
      lifetime_.guard([this, &gift, store, reaches](Result<uint64_t> size) {
        gift.is_busy = false;
        gift.wanted_at = ports_.loop.now();
        alarm_.ring_by(gift.wanted_at + kKeepUnwanted);
        if (!size) {
          gift.paused_until = gift.wanted_at + kAfterFailedCopy;
          if (size.error().code == kStoreHasNoFile)
            ports_.applier.sides().doubt(store, size.error());
          return spdlog::error("cannot copy the store for another member: {}",
                               size.error().message);
        }
        gift.copy = {
            .copy = crypto::random<uint64_t>(), .reaches = reaches, .size = *size, .store = store};
        for (const auto& [taker, wanted] : std::exchange(gift.unanswered, {}))
          on_wanted(taker, wanted);
      }));
}

void CopyGiver::send_part(NodeId taker, const Gift& gift, const CopyWanted& wanted) {
  CopyPart part = *gift.copy;
  if (wanted.copy == part.copy && wanted.offset < part.size) part.offset = wanted.offset;
  const uint64_t bytes = std::min<uint64_t>(part.size - part.offset, wanted.most_bytes);
  offload(
      ports_.threads_for(part.store), ports_.loop,
      [&folder = ports_.disk.folder(), name = copy_to_give(part.store), offset = part.offset,
       bytes] { return store::read_range(folder, name, offset, bytes); },
      lifetime_.guard([this, taker, part](Result<Bytes> read) mutable {
        // The file may have been made anew meanwhile.
        const auto now = gifts_.find(part.store);
        if (now == gifts_.end() || !now->second.copy || now->second.copy->copy != part.copy) return;
        if (!read) return now->second.copy.reset();
        part.bytes = std::move(*read);
        ports_.send(taker, std::move(part));
      }));
}

void CopyGiver::on_taken(NodeId taker, StoreId store) {
  const auto gift = gifts_.find(store);
  if (gift == gifts_.end()) return;
  gift->second.asked_at.erase(taker);
  if (gift->second.asked_at.empty() && !gift->second.is_busy) forget(store);
}

void CopyGiver::forget_unwanted() {
  for (const auto& [store, gift] : gifts_) {
    const Instant due = gift.wanted_at + kKeepUnwanted;
    if (ports_.loop.now() < due) {
      alarm_.ring_by(due);
    } else if (!gift.is_busy) {
      forget(store);
    }
  }
}

void CopyGiver::forget(StoreId store) {
  Gift& gift = gifts_.at(store) = {.is_busy = true};
  offload(
      ports_.threads_for(store), ports_.loop,
      [&folder = ports_.disk.folder(), store] {
        return remove_copies(folder, copy_to_give(store));
      },
      lifetime_.guard([this, &gift, store](bool) {
        gift.is_busy = false;
        if (gift.asked_at.empty()) gifts_.erase(store);
      }));
}

}  // namespace pledger::group
