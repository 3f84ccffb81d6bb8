#include "cluster/host_folders.h"

#include <fmt/format.h>

#include "base/parallel.h"
#include "crypto/random.h"
#include "host/folder.h"
#include "host/in_group.h"
#include "service/folder/folder.h"
#include "service/folder/seed_file.h"
#include "service/folder/store_file.h"

namespace pledger::cluster {
namespace {

constexpr size_t kMostWithPasswords = 100;  // Hashing one is most of the work.
constexpr unsigned kMembersMadeAtOnce = 64;

// Rows that nothing reads, each about as large as what an answered request leaves behind. They make
// the file as large, and its tree as deep, as those of a store that has had so many requests.
Result<> add_ballast(const host::MemberFolder& folder, const notes::Seed& seed, uint32_t kib) {
  constexpr size_t kRowBytes = 400;
  wallet::WriteBatch batch;
  for (size_t bytes = 0; bytes < size_t{kib} << 10; bytes += kRowBytes)
    batch.tables["lab.ballast.1"][encode(crypto::random<uint64_t>())] = Bytes(kRowBytes);
  if (batch.empty()) return {};
  return service::open_storage(folder.data(), seed,
                               {.is_one_of_many = true, .was_closed_cleanly = true})
      .and_then([&](const auto& storage) { return storage->apply_and_sync(batch); });
}

Result<> copy_stores(const std::filesystem::path& from, const std::filesystem::path& to) {
  namespace fs = std::filesystem;
  const auto labels = host::labels_in(from);
  PLEDGER_TRY(labels);
  std::vector<fs::path> stores{host::kMailFile};
  for (const std::string& label : *labels)
    stores.push_back(fs::path(host::kMembersFolder) / label / "data" / service::kStoreFile);
  std::atomic<bool> has_failed = false;
  for_each_index(stores.size(), kMembersMadeAtOnce, [&](size_t index) {
    std::error_code error;
    fs::create_directories((to / stores[index]).parent_path(), error);
    if (!fs::copy_file(from / stores[index], to / stores[index], error)) has_failed = true;
  });
  return has_failed ? fail("io", "cannot copy the stores to " + to.string()) : Result<>();
}

Result<> add_member(const Layout& layout, const host::Config& config, const notes::Seed& host_seed,
                    const std::string& name, size_t id, const notes::Seed& seed, uint32_t kib) {
  const Addresses& addresses = layout.addresses();
  const std::string label = host::check_label(name) ? name : fmt::format("member-{}", id);
  auto [clerk, login] = service::NewAdministrator::of(
      config.common, addresses.hosted_names.size() <= kMostWithPasswords);
  const host::MemberFolder folder(config, host_seed, label);
  PLEDGER_TRY(folder.create(seed, {.administrator = clerk, .issued_at = 0}, {}, {}));
  PLEDGER_TRY(add_ballast(folder, seed, kib));
  for (const net::Address& machine : addresses.hosts)
    login.others.push_back({label + "." + kHostDomain, machine.port});
  login.wallet = login.others.front();
  login.others.erase(login.others.begin());
  login.authority =
      "../.." / std::filesystem::path(layout.name_of({Kind::host, 0})) / service::kAuthorityFile;
  return write_file(layout.wallet_folder(name) / service::kAdminLoginFile,
                    as_bytes(config::to_toml(login)), Access::owner_only);
}

}  // namespace

Result<> make_host(const Layout& layout, const Plan& plan, service::Config common,
                   std::span<const notes::Seed> seeds) {
  const std::vector<net::Address>& machines = layout.addresses().hosts;
  const std::filesystem::path folder = layout.folder_of({Kind::host, 0});
  const host::Config config{.common = common,
                            .domain = kHostDomain,
                            .metrics_listen = {common.listen.host, machines[0].plus(1).port},
                            .threads = plan.host_threads};
  host::Config placed = config;
  placed.common.data = folder / config.common.data;
  placed.common.passphrase_file = folder / config.common.passphrase_file;
  const notes::Seed host_seed = notes::random_seed();
  PLEDGER_TRY(service::make_passphrase_if_absent(placed.common));
  PLEDGER_TRY(service::save_seed(placed.common, host_seed));
  PLEDGER_TRY(host::create_folder(folder, config, /*from_backups=*/false));
  PLEDGER_TRY(host::SavedEndings(host::DataFolder(placed.common.data), host_seed)
                  .change([](host::Endings&) {}));

  std::vector<Result<>> added(seeds.size());
  for_each_index(seeds.size(), kMembersMadeAtOnce, [&](size_t id) {
    const std::string& name = plan.consortium.members[id].name;
    if (layout.is_hosted(name))
      added[id] = add_member(layout, placed, host_seed, name, id, seeds[id], plan.hosted_store_kib);
  });
  for (const Result<>& result : added) PLEDGER_TRY(result);
  if (machines.size() == 1) return {};
  const auto machine = [&](uint32_t id) {
    return group::NewMember{machines[id], layout.folder_of({Kind::host, id})};
  };
  PLEDGER_TRY(group::form(layout.config_of({Kind::host, 0}),
                          {machines[0], {machine(1), machine(2)}}, host::hosts()));
  for (uint32_t id = 1; plan.hands_out_stores && id < machines.size(); ++id)
    PLEDGER_TRY(copy_stores(placed.common.data, machine(id).folder / config.common.data));
  return {};
}

}  // namespace pledger::cluster
