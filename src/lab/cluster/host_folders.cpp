#include "cluster/host_folders.h"

#include <fmt/format.h>

#include "base/parallel.h"
#include "host/folder.h"
#include "host/in_group.h"
#include "service/folder/folder.h"
#include "service/folder/seed_file.h"

namespace pledger::cluster {
namespace {

constexpr size_t kMostWithPasswords = 100;  // Hashing one is most of the work.
constexpr unsigned kMembersMadeAtOnce = 64;

Result<> add_member(const Layout& layout, const host::Config& config, const notes::Seed& host_seed,
                    const std::string& name, size_t id, const notes::Seed& seed) {
  const Addresses& addresses = layout.addresses();
  const std::string label = host::check_label(name) ? name : fmt::format("member-{}", id);
  auto [clerk, login] = service::NewAdministrator::of(
      config.common, addresses.hosted_names.size() <= kMostWithPasswords);
  PLEDGER_TRY(host::MemberFolder(config, host_seed, label)
                  .create(seed, {.administrator = clerk, .issued_at = 0}, {}, {}));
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
      added[id] = add_member(layout, placed, host_seed, name, id, seeds[id]);
  });
  for (const Result<>& result : added) PLEDGER_TRY(result);
  if (machines.size() == 1) return {};
  const auto machine = [&](uint32_t id) {
    return group::NewMember{machines[id], layout.folder_of({Kind::host, id})};
  };
  return group::form(layout.config_of({Kind::host, 0}), {machines[0], {machine(1), machine(2)}},
                     host::hosts());
}

}  // namespace pledger::cluster
