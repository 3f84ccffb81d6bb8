#include "host/register_rows.h"

#include <set>

#include "host/folder.h"
#include "service/folder/store_file.h"
#include "wallet/store/leftover_log.h"

namespace pledger::host {
namespace {

namespace fs = std::filesystem;

group::StoreFile own_store(const fs::path& file, const crypto::Key& key) {
  return {file, [=] { return wallet::open_database(file, key); },
          [=](const fs::path& copy) { return wallet::check_database(copy, key); }};
}

// No sign of lost writes is recorded, since the register shows those, and a copy mends them.
group::StoreFile members_store(const fs::path& file, const Bytes& sealed_seed,
                               const notes::Seed& host_seed) {
  const auto seed = [=] { return MemberSeed::open(sealed_seed, host_seed).value().value().seed; };
  return {file,
          [=] {
            return make_folders(fs::absolute(file).parent_path()).and_then([&] {
              return service::open_store_file(file.parent_path(), seed(), {},
                                              {.is_one_of_many = true});
            });
          },
          [=](const fs::path& copy) { return service::check_store_copy(copy, seed()); }};
}

Result<> set_aside_all_but(const fs::path& data, std::span<const group::SideRecord> records) {
  std::set<fs::path> kept;
  for (const group::SideRecord& record : records) {
    const fs::path file = decode<StoreAddress>(record.address).value().file;
    kept.insert(file.parent_path().parent_path().filename());
  }
  std::vector<fs::path> ended;
  std::error_code error;
  for (fs::directory_iterator entry(data / kMembersFolder, error);
       !error && entry != fs::directory_iterator(); entry.increment(error)) {
    const fs::path name = entry->path().filename();
    if (!kept.contains(name) && name.native().find(".until-") == std::string::npos)
      ended.push_back(entry->path());
  }
  for (const fs::path& folder : ended) PLEDGER_TRY(set_folder_aside(folder));
  return {};
}

}  // namespace

Result<RegisterRows> RegisterRows::load(wallet::Storage& storage) {
  auto files = storage.list(kFiles, {});
  const auto stores = storage.list(kStores, {});
  PLEDGER_TRY(files);
  PLEDGER_TRY(stores);
  RegisterRows rows;
  for (auto& [name, content] : *files)
    rows.files.emplace_hint(rows.files.end(), as_text(name), std::move(content));
  for (const auto& [label, value] : *stores) {
    const auto placement = decode<Placement>(value);
    PLEDGER_TRY(placement);
    rows.stores.emplace_hint(rows.stores.end(), as_text(label), *placement);
  }
  return rows;
}

wallet::WriteBatch RegisterRows::to_batch() const {
  wallet::WriteBatch batch;
  for (const auto& [name, content] : files)
    batch.tables[kFiles][to_bytes(as_bytes(name))] = content;
  for (const auto& [label, placement] : stores)
    batch.tables[kStores][to_bytes(as_bytes(label))] = encode(placement);
  return batch;
}

group::StoreLayout stores_of_host(const fs::path& data, const notes::Seed& host_seed) {
  const auto side = [=](ByteView address) {
    const auto [file, sealed_seed] = decode<StoreAddress>(address).value();
    return sealed_seed.empty() ? own_store(data / file, key_for("mail", host_seed))
                               : members_store(data / file, sealed_seed, host_seed);
  };
  const auto set_aside = [=](ByteView address) {
    const auto [file, sealed_seed] = decode<StoreAddress>(address).value();
    return sealed_seed.empty() ? remove_store(data / file)
                               : set_folder_aside((data / file).parent_path().parent_path());
  };
  return {own_store(data / kRegisterFile, key_for("register", host_seed)), side, set_aside,
          std::bind_front(set_aside_all_but, data)};
}

}  // namespace pledger::host
