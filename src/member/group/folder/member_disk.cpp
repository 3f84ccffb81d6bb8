#include "group/folder/member_disk.h"

#include <spdlog/spdlog.h>

#include "base/file_errors.h"
#include "base/files.h"
#include "service/clerks/provenance.h"
#include "service/folder/store_file.h"
#include "store/file_system.h"
#include "wallet/store/leftover_log.h"
#include "wallet/upgrade/old_rows.h"

namespace pledger::group {
namespace {

namespace fs = std::filesystem;

Result<std::unique_ptr<store::FileSystem>> lock_log_folder(const fs::path& data) {
  auto folder = store::open_folder(data / kLogFolder);
  if (!folder && folder.error().code == "folder_in_use") {
    return fail("in_use", "this member of the group is running: stop it first");
  }
  return folder;
}

// It takes a name that is free, and leaves an empty store where it is.
Result<> set_aside_damaged(const fs::path& store) {
  std::error_code error;
  if (fs::file_size(store, error) == 0 || error == std::errc::no_such_file_or_directory) return {};
  fs::path aside = fs::path(store).concat(".damaged");
  for (int count = 2; fs::exists(aside, error); ++count) {
    aside = fmt::format("{}.damaged-{}", store.string(), count);
  }
  if (error) return fail("storage", "cannot look for " + aside.string() + ": " + error.message());
  spdlog::error("{} is damaged. It is set aside as {}, and a copy will take its place",
                store.string(), aside.filename().string());
  // The store goes first, since without its log it might pass for a whole one.
  PLEDGER_TRY(rename_durably(store, aside));
  if (!fs::exists(wallet::log_of(store), error)) return {};
  return rename_durably(wallet::log_of(store), wallet::log_of(aside));
}

// `Base` is Disk for the main store, and StoreFiles for any other.
template <class Base>
class FilesOnDisk : public Base {
 public:
  FilesOnDisk(fs::path data, StoreId store, StoreFile file)
      : doubts_store_(store == kMainStore),
        data_(std::move(data)),
        store_(store),
        file_(std::move(file)) {}

  // A member whose store is too damaged to open goes on as if it had none, and so takes a copy.
  // One that merely fails to read may be the last sound one, whatever the others seem to have.
  Result<std::shared_ptr<wallet::Storage>> open_store() override {
    auto storage = open_existing_store();
    if (!storage && is_damage(storage.error())) {
      PLEDGER_TRY(set_aside_damaged(file_.path));
      storage = open_existing_store();
    }
    if (storage || storage.error().message != wallet::unreadable_store().message) return storage;
    const std::string name = file_.path.lexically_relative(data_);
    if (doubts_store_) {
      return fail(store::kUnreadable,
                  name + " cannot be read, and is kept until others can replace it");
    }
    spdlog::error("{} cannot be read. It stays closed until it can, or a copy has come", name);
    stays_closed_ = true;
    return fail(kStoreStaysClosed, name + " cannot be read");
  }

  Result<std::shared_ptr<wallet::Storage>> open_store_if_whole() override {
    PLEDGER_TRY(file_.check(file_.path));
    auto storage = open_existing_store();
    if (storage) stays_closed_ = false;
    return storage;
  }

  Result<uint64_t> store_bytes() override {
    std::error_code error;
    const uint64_t size = fs::file_size(file_.path, error);
    if (error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory)
      return 0;
    if (error) return fail("storage", "cannot measure the store: " + error.message());
    return size;
  }

  Result<> write_copy(wallet::Storage& storage) override {
    return in_log_folder(copy_to_give(store_)).and_then([&](const fs::path& copy) {
      return storage.back_up(copy);
    });
  }

  Result<> check_copy_taken() override {
    return in_log_folder(copy_taken(store_)).and_then(file_.check);
  }

  // A crash may undo the renaming. The store is then behind the log, and takes another copy.
  Result<> adopt_copy() override {
    const auto copy = in_log_folder(copy_taken(store_));
    PLEDGER_TRY(copy);
    const fs::path& store = file_.path;
    std::error_code error;
    if (fs::exists(*copy, error)) {
      if (stays_closed_) PLEDGER_TRY(set_aside_damaged(store));
      stays_closed_ = false;
      PLEDGER_TRY(make_folders(fs::absolute(store).parent_path()));
      fs::remove(wallet::log_of(store), error);
      if (!error) fs::remove(wallet::mark_of(store), error);
      if (!error) fs::rename(*copy, store, error);
    }
    if (error) return fail("storage", "cannot replace " + store.string() + ": " + error.message());
    return {};
  }

 protected:
  const fs::path& data() const { return data_; }

  bool doubts_store_;

 private:
  Result<fs::path> in_log_folder(const std::string& name) const {
    return store::files_of(data_ / kLogFolder).map([&](const fs::path& files) {
      return files / name;
    });
  }

  // Starting reads this row. Any other damage is dealt with when the running member meets it.
  Result<std::shared_ptr<wallet::Storage>> open_existing_store() {
    auto storage = file_.open();
    if (storage) PLEDGER_TRY(Applied::load(**storage, {}));
    return storage;
  }

  const fs::path data_;
  const StoreId store_;
  const StoreFile file_;
  bool stays_closed_ = false;  // Nobody knows what the store holds, so a copy does not erase it.
};

class MemberDisk final : public FilesOnDisk<Disk> {
 public:
  MemberDisk(fs::path data, StoreLayout stores, std::unique_ptr<store::FileSystem> folder)
      : FilesOnDisk(std::move(data), kMainStore, stores.main),
        stores_(std::move(stores)),
        folder_(std::move(folder)) {}

  store::FileSystem& folder() override { return wary_folder_; }

  void set_doubt(store::Doubt doubt) override {
    wary_folder_.set_doubt(doubt);
    doubts_store_ = doubt != store::Doubt::none;
  }

  std::shared_ptr<StoreFiles> side_store(StoreId store, ByteView address) override {
    return std::make_shared<FilesOnDisk<StoreFiles>>(data(), store, stores_.side(address));
  }
  Result<> set_aside(StoreId, ByteView address) override { return stores_.set_aside(address); }
  Result<> set_aside_all_but(std::span<const SideRecord> records) override {
    return stores_.set_aside_all_but ? stores_.set_aside_all_but(records) : Result<>();
  }

 private:
  const StoreLayout stores_;
  std::unique_ptr<store::FileSystem> folder_;
  store::WaryDisk wary_folder_{*folder_};
};

Result<std::shared_ptr<wallet::Storage>> open_wallets_store(const fs::path& data,
                                                            const notes::Seed& seed) {
  auto storage = service::open_store_file(data, seed);
  PLEDGER_TRY(storage);
  const auto provenance = service::Provenance::load(**storage);
  PLEDGER_TRY(provenance);
  // A backup bears a mark that the other members' stores lack, so a copy must replace it.
  if (provenance->stage == service::Provenance::Stage::put_back) {
    PLEDGER_TRY(Applied::erase(**storage));
  }
  // Also after a copy, since its giver may run a release that left those rows as they were.
  PLEDGER_TRY(wallet::rewrite_old_rows(**storage));
  return storage;
}

}  // namespace

StoreLayout stores_of_wallet(const fs::path& data, const notes::Seed& seed) {
  return {{data / service::kStoreFile, std::bind_front(open_wallets_store, data, seed),
           [seed](const fs::path& file) { return service::check_store_copy(file, seed); }}};
}

Result<std::unique_ptr<Disk>> open_member_disk(const fs::path& data, StoreLayout stores) {
  auto folder = lock_log_folder(data);
  PLEDGER_TRY(folder);
  const fs::path store = stores.main.path;
  // Such a file cannot be set aside, so no copy could take the store's place.
  for (const fs::path& file : {store, wallet::log_of(store), wallet::mark_of(store)}) {
    if (has_damaged_inode(file)) PLEDGER_TRY(check_inode(file));
  }
  return std::make_unique<MemberDisk>(data, std::move(stores), std::move(*folder));
}

}  // namespace pledger::group
