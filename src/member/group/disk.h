// What a member keeps on its disk: the group's log, and each store as of a place in it.
// Everything here blocks.
#pragma once

#include <span>

#include "group/entries.h"
#include "store/order_log.h"
#include "store/wary_disk.h"

namespace pledger::group {

inline constexpr const char* kCopyToGive = "copy-to-give";
inline constexpr const char* kCopyTaken = "copy-taken";
inline constexpr const char* kSideCopies = "side-copy-";  // The start of all their names.
// The code of a store that cannot be read, and stays in its place while the member goes on without.
inline constexpr const char* kStoreStaysClosed = "store_stays_closed";

// What the main store records of a side store.
struct SideRecord {
  StoreId store = 0;
  Bytes address;
  order::Index last = kFounding.index;  // The last entry that changed it.
};

// The names of a store's two copies, in the folder of the log.
std::string copy_to_give(StoreId store);
std::string copy_taken(StoreId store);

// One store's files.
class StoreFiles {
 public:
  virtual ~StoreFiles() = default;

  // Makes an empty store if there is none.
  virtual Result<std::shared_ptr<wallet::Storage>> open_store() = 0;
  // For a store that is closed for damage. Fails, and sets nothing aside, unless it reads whole.
  virtual Result<std::shared_ptr<wallet::Storage>> open_store_if_whole() = 0;
  // How large a copy of the store would be, or 0 if it is missing. A failure shows nothing.
  virtual Result<uint64_t> store_bytes() = 0;
  // Writes the copy to give, encrypted, while `storage` is in use.
  virtual Result<> write_copy(wallet::Storage& storage) = 0;
  // Reads every page of the copy taken.
  virtual Result<> check_copy_taken() = 0;
  // Puts that copy in the place of the store, which is closed. If its file has gone, an earlier
  // call did so.
  virtual Result<> adopt_copy() = 0;
};

// A real folder, or memory in tests and the simulator. Its own files are the main store's.
class Disk : public StoreFiles {
 public:
  // Holds the log and the copies.
  virtual store::FileSystem& folder() = 0;
  // At first a log or a store that cannot be read gives kUnreadable. With no doubt, such a log is
  // set aside, and such a store gives kStoreStaysClosed.
  virtual void set_doubt(store::Doubt /*doubt*/) {}
  // This one does not block.
  virtual std::shared_ptr<StoreFiles> side_store(StoreId store, ByteView address) = 0;
  // For a side store that has ended, and is closed. It may have been set aside already.
  virtual Result<> set_aside(StoreId store, ByteView address) = 0;
  // The same for those that ended while this member was away, of which it may have no record.
  virtual Result<> set_aside_all_but(std::span<const SideRecord> records) = 0;
};

// Whether the error shows that a store's bytes are wrong, which a failed read or write does not.
bool is_damage(const Error& error);
// Whether a write that has just failed may have done so for want of room.
bool lacks_room(store::FileSystem& folder);

Result<std::vector<SideRecord>> load_side_records(wallet::Storage& main);

// A store's own record of how much of the log it holds. It is written with every step.
struct Applied {
  GroupId group;
  order::Point point;
  uint64_t unix_time_ms = 0;  // When the leader made the last of those writes.
  order::Roll roll;

  // A store that is empty, or is not this group's, has reached nothing.
  static Result<Applied> load(wallet::Storage& storage, const GroupId& group);
  static Result<Applied> load_any(wallet::Storage& storage);
  // Makes the store count as an empty one.
  static Result<> erase(wallet::Storage& storage);

  // Applies the steps that follow this one, all or none, and does not sync.
  Result<Applied> advance(wallet::Storage& storage, const crypto::Key& key,
                          std::span<const Step> steps) const;
};

Result<store::OrderLog> open_log(store::FileSystem& folder, const GroupId& group,
                                 uint64_t segment_bytes, order::Saved& saved);

// Opens the log and the store, and closes them again.
bool is_unreadable(Disk& disk, const GroupId& group);

// A new group needs the first done to one store, a copy of that store for each other member, and
// the second done to each member's folder. Each side store needs the first too, and the other
// members fetch their own copies of those.
Result<> found_store(wallet::Storage& storage, const GroupId& group,
                     std::span<const SideRecord> sides = {});
Result<> found_log(store::FileSystem& folder, const GroupId& group);

// For a member that goes on alone. It applies every whole batch in the log, since one that this
// member never saw commit may have committed all the same. A side store that is damaged, is
// behind the log or cannot be written stays behind. A full disk fails the whole, since another try
// with room loses nothing.
Result<Applied> apply_whole_log(Disk& disk, wallet::Storage& storage, const GroupId& group,
                                const crypto::Key& key);

}  // namespace pledger::group
