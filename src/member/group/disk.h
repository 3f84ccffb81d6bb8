// What a member keeps on its disk: the group's log, and the wallet's store as of a place in it.
// Everything here blocks.
#pragma once

#include <span>

#include "group/entries.h"
#include "store/order_log.h"
#include "store/wary_disk.h"

namespace pledger::group {

inline constexpr const char* kCopyToGive = "copy-to-give";
inline constexpr const char* kCopyTaken = "copy-taken";
// The code of a store that cannot be read, and stays in its place while the member goes on without.
inline constexpr const char* kStoreStaysClosed = "store_stays_closed";

// A real folder, or memory in tests and the simulator.
class Disk {
 public:
  virtual ~Disk() = default;

  // Holds the log and the two copies.
  virtual store::FileSystem& folder() = 0;
  // At first a log or a store that cannot be read gives kUnreadable. With no doubt, such a log is
  // set aside, and such a store gives kStoreStaysClosed.
  virtual void set_doubt(store::Doubt /*doubt*/) {}
  // Makes an empty store if there is none.
  virtual Result<std::shared_ptr<wallet::Storage>> open_store() = 0;
  // For a store that is closed for damage. Fails, and sets nothing aside, unless it reads whole.
  virtual Result<std::shared_ptr<wallet::Storage>> open_store_if_whole() = 0;
  // How large a copy of the store would be.
  virtual Result<uint64_t> store_bytes() = 0;
  // Writes kCopyToGive, encrypted, while `storage` is in use.
  virtual Result<> write_copy(wallet::Storage& storage) = 0;
  // Reads every page of kCopyTaken.
  virtual Result<> check_copy_taken() = 0;
  // Puts kCopyTaken in the place of the store, which is closed. If that file has gone, an earlier
  // call did so.
  virtual Result<> adopt_copy() = 0;
};

// The store's own record of how much of the log it holds. It is written with every step.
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
// the second done to each member's folder.
Result<> found_store(wallet::Storage& storage, const GroupId& group);
Result<> found_log(store::FileSystem& folder, const GroupId& group);

// For a member that goes on alone. It applies every whole batch in the log, since one that this
// member never saw commit may have committed all the same.
Result<Applied> apply_whole_log(store::FileSystem& folder, wallet::Storage& storage,
                                const GroupId& group, const crypto::Key& key);

}  // namespace pledger::group
