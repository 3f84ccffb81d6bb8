// What a host's group keeps in its main store, the *register*: the small files that a host on one
// machine has in its data folder, and which side store is whose.
#pragma once

#include "group/folder/member_disk.h"

namespace pledger::host {

inline constexpr const char* kRegisterFile = "register.db";
// Among the register's files, so that a member can check its charter before it leads.
inline constexpr const char* kLedgerFile = "ledger";
inline constexpr const char* kOwnerOfMail = "";  // It is no label.

// A restore gives a member another store, and so another file.
struct Placement {
  group::StoreId store = 0;
  std::string file;  // Within the data folder.
};

// How each member of the group finds and unlocks a side store.
struct StoreAddress {
  std::string file;
  Bytes sealed_seed;  // Empty for the mail.
};

struct RegisterRows {
  static constexpr const char* kFiles = "host.files.1";
  static constexpr const char* kStores = "host.stores.1";

  std::map<std::string, Bytes> files;       // By path within the data folder.
  std::map<std::string, Placement> stores;  // By label.

  static Result<RegisterRows> load(wallet::Storage& storage);
  wallet::WriteBatch to_batch() const;
};

group::StoreLayout stores_of_host(const std::filesystem::path& data, const notes::Seed& host_seed);

}  // namespace pledger::host
