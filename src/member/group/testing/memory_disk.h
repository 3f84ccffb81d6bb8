#pragma once

#include "group/disk.h"
#include "store/memory_file_system.h"
#include "wallet/store/memory_storage.h"

namespace pledger::group {

// A member's disk for tests and the simulator.
class MemoryDisk final : public Disk {
 public:
  using Storage = std::shared_ptr<wallet::MemoryStorage>;
  // A store in memory has no bytes, so a copy's file only names a place in this, which the members
  // of a group share.
  using Copies = std::vector<Storage>;
  // A disk as a power cut would leave it. The default is an empty one.
  struct Image {
    store::MemoryFileSystem folder;
    Storage storage = std::make_shared<wallet::MemoryStorage>();
    std::map<StoreId, Storage> sides{};
  };

  // As `form` leaves each member's, if the wallet's store was `founding`.
  MemoryDisk(Copies& copies, const GroupId& group, const wallet::MemoryStorage& founding);

  store::MemoryFileSystem& folder() override { return now_.folder; }
  Result<std::shared_ptr<wallet::Storage>> open_store() override;
  Result<std::shared_ptr<wallet::Storage>> open_store_if_whole() override;
  Result<uint64_t> store_bytes() override;
  Result<> write_copy(wallet::Storage& storage) override;
  Result<> check_copy_taken() override { return {}; }  // A copy here has no pages.
  Result<> adopt_copy() override;
  std::shared_ptr<StoreFiles> side_store(StoreId store, ByteView address) override;
  Result<> set_aside(StoreId store, ByteView address) override;
  Result<> set_aside_all_but(std::span<const SideRecord> records) override;

  wallet::MemoryStorage& storage() { return *now_.storage; }
  std::map<StoreId, Storage>& sides() { return now_.sides; }
  void let_damage_pass() { has_damage_passed_ = true; }  // It was only a read that failed.
  // Until the damage passes, or a copy comes.
  void keep_store_closed() {
    stays_closed_ = true;
    has_damage_passed_ = false;
  }
  // For side stores, until the damage passes.
  void fail_checks_with(Error error) { error_of_checks_ = std::move(error); }
  void fail_to_measure() { fails_to_measure_ = true; }
  Image image(uint64_t seed) const;
  void put_back(const Image& image);  // While the member is down.
  size_t copies_adopted() const { return copies_adopted_; }

 private:
  class Side;

  Result<> write_copy(StoreId store, wallet::MemoryStorage& storage);
  Result<> adopt_copy(StoreId store, Storage& storage);

  Copies& copies_;
  Image now_;
  size_t copies_adopted_ = 0;
  bool has_damage_passed_ = false;
  bool stays_closed_ = false;
  bool fails_to_measure_ = false;
  Error error_of_checks_ = wallet::damaged_store();
};

}  // namespace pledger::group
