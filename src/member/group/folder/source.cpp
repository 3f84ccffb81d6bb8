#include "group/folder/source.h"

#include <fmt/format.h>
#include <algorithm>

#include "group/folder/member_disk.h"
#include "service/client/login.h"
#include "service/folder/seed_file.h"

namespace pledger::group {
namespace {

namespace fs = std::filesystem;

// In a new member's folder, if the certificate that clerks see is the company's own.
constexpr const char* kCompanyAuthorityFile = "admin-authority.pem";

}  // namespace

Result<Source> Source::open(const fs::path& config_file, const Kind& kind) {
  const fs::path file = fs::absolute(config_file);
  const auto config = kind.load_config(file);
  PLEDGER_TRY(config);
  return service::load_seed(*config).map([&](const notes::Seed& seed) {
    return Source{file, file.parent_path(), *config, seed, kind};
  });
}

Result<std::unique_ptr<Disk>> Source::open_disk() const {
  return open_member_disk(config.data, kind.stores(*this));
}

Result<bool> member_is_running(const Source& source) {
  const auto disk = source.open_disk();
  if (!disk && disk.error().code != "in_use") return fail(disk.error());
  return !disk;
}

fs::path data_of(const NewMember& member) { return member.folder / service::Config().data; }

Result<> copy_if_there(const fs::path& from, const fs::path& to, Access access) {
  std::error_code missing;
  if (!fs::is_regular_file(from, missing)) return {};
  return read_file(from).and_then(
      [&](const Bytes& content) { return write_file(to, content, access); });
}

Result<> remove_tree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (!error) return {};
  return fail("storage", fmt::format("cannot remove {}: {}", path.string(), error.message()));
}

Result<> check_is_free(const fs::path& folder) {
  std::error_code error;
  if (!fs::exists(folder, error) || fs::is_empty(folder, error)) return {};
  return fail("exists", folder.string() + " is not empty: choose another folder");
}

Result<> check_addresses(const Roster& roster, unsigned ports) {
  for (const Seat& seat : roster.seats) {
    const auto overlaps = [&](const Seat& other) {
      return &other != &seat && other.address.host == seat.address.host &&
             unsigned(other.address.port - seat.address.port) < ports;
    };
    if (seat.address.port == 0 || seat.peer(ports).port < seat.address.port ||
        std::ranges::any_of(roster.seats, overlaps)) {
      return fail("bad_address",
                  fmt::format("the member at {} needs that port and the next {}to itself",
                              to_string(seat.address), ports > kPortsOfMember ? "two " : ""));
    }
  }
  return {};
}

net::Identity fill_seat(Roster& roster, NodeId id, const net::Address& address) {
  net::Identity authority = net::make_authority(fmt::format("wallet group member {}", id));
  roster.seats[id].address = address;
  roster.seats[id].authority_pem = authority.certificate_pem;
  return authority;
}

Result<> write_login(const Source& source, const fs::path& to, const Member& member,
                     const NewCertificates& certificates) {
  std::error_code missing;
  const char* name = source.kind.login_file();
  if (!fs::exists(source.folder / name, missing)) return {};
  auto login = config::load<service::Login>(source.folder / name);
  PLEDGER_TRY(login);
  login->authority = service::kAuthorityFile;
  if (const auto company = service::company_authority(source.folder, source.config, name);
      company && *company != service::kAuthorityFile && !certificates) {
    login->authority = *company;
    if (to != source.folder) {  // It is for another machine.
      login->authority = kCompanyAuthorityFile;
      PLEDGER_TRY(copy_if_there(source.folder / *company, to / kCompanyAuthorityFile));
    }
  }
  const auto own = source.kind.address_for_clients(source, member.roster.seats[member.self]);
  PLEDGER_TRY(own);
  login->wallet = *own;
  login->others.clear();
  for (const Seat& seat : member.roster.seats) {
    const auto address = source.kind.address_for_clients(source, seat);
    PLEDGER_TRY(address);
    if (*address != *own && std::ranges::count(login->others, *address) == 0)
      login->others.push_back(*address);
  }
  return write_file(to / name, as_bytes(config::to_toml(*login)), Access::owner_only);
}

Result<> write_folder(const Source& source, const NewMember& target, const Member& member,
                      const NewCertificates& certificates) {
  service::Config config = source.config;
  config.data = service::Config().data;
  config.is_home = false;
  config.listen.port = target.address.port;
  if (!config.listen.is_wildcard()) config.listen.host = target.address.host;
  for (const config::Setting& setting : settings_of(config)) {
    auto* const* path = std::get_if<fs::path*>(&setting.value);
    if (path == nullptr || !(*path)->is_absolute()) continue;
    if (*path == &config.backups.folder) {  // It may be a mount that hangs.
      const fs::path within = (*path)->lexically_relative(fs::absolute(source.folder));
      if (!within.empty() && *within.begin() != "..") **path = within;
      continue;
    }
    std::error_code missing;
    fs::path inside = fs::relative(**path, source.folder, missing);  // It resolves links and `..`.
    if (inside.empty() || *inside.begin() == "..") {
      if (*path == &config.passphrase_file || !fs::is_regular_file(**path, missing)) continue;
      inside = fs::path(setting.key).replace_extension((*path)->extension());
    }
    PLEDGER_TRY(copy_if_there(**path, target.folder / inside));
    **path = inside;
  }
  for (const char* name : {service::kAuthorityFile, service::kAuthorityKeyFile}) {
    PLEDGER_TRY(copy_if_there(source.folder / name, target.folder / name));
  }
  if (certificates) PLEDGER_TRY(certificates->write(target.folder, config));
  PLEDGER_TRY(
      copy_if_there(source.config.data / service::kSeedFile, data_of(target) / service::kSeedFile));
  PLEDGER_TRY(MemberFile(data_of(target), source.seed).save(member));
  PLEDGER_TRY(write_login(source, target.folder, member, certificates));
  return source.kind.write_config(source, config, target.folder);
}

}  // namespace pledger::group
