#include "service/folder/folder.h"

#include <set>

#include "base/files.h"
#include "net/identity.h"
#include "service/clerks/audit_trail.h"
#include "service/clerks/password.h"
#include "service/clerks/provenance.h"
#include "service/clerks/staff.h"
#include "service/folder/seed_file.h"
#include "service/folder/store_file.h"
#include "wallet/marks.h"

namespace pledger::service {
namespace {

namespace fs = std::filesystem;

constexpr size_t kFirstPasswordLength = 24;

enum class AfterRestore { no, yes, if_store_is_empty };

// An address to connect to, for a wallet that may listen on all of them.
net::Address local_address(const net::Address& listen) {
  return {listen.is_wildcard() ? "localhost" : listen.host, listen.port};
}

Result<> make_administrator(const fs::path& folder, const Config& config, const notes::Seed& seed,
                            AfterRestore after_restore) {
  const NewAdministrator administrator = NewAdministrator::of(config);
  const auto storage = open_storage(config.data, seed);
  PLEDGER_TRY(storage);
  auto provenance = Provenance::load(**storage);
  const auto has_clerks = Staff::has_any(**storage);
  PLEDGER_TRY(provenance);
  PLEDGER_TRY(has_clerks);
  if (after_restore == AfterRestore::yes ||
      (after_restore == AfterRestore::if_store_is_empty && !*has_clerks)) {
    provenance->note_put_back();
  }
  // A new wallet has no earlier credentials, and confirming a restore makes a mark of its own.
  if (*has_clerks && provenance->stage == Provenance::Stage::current) {
    PLEDGER_TRY(wallet::Marks::want(**storage));
  }
  PLEDGER_TRY(AuditTrail::add(**storage, AuditTrail::kResetAdministrator));
  PLEDGER_TRY(Staff::install(**storage, administrator.clerk));
  provenance->has_new_administrator = true;
  ++provenance->generation;
  PLEDGER_TRY(provenance->save(**storage));
  // Last, since a store that had a new id and did not know of its restore could miss that.
  if (!*has_clerks || provenance->stage == Provenance::Stage::put_back) {
    PLEDGER_TRY(wallet::Marks::name_new_store(**storage));
  }
  return administrator.write_login(folder, config);
}

bool is_there(const fs::path& path) {
  std::error_code ignored;
  return fs::exists(path, ignored);
}

// The wallet's certificate, unless the wallet's own authority issued it.
std::optional<std::string> company_certificate(const fs::path& folder, const Config& config) {
  const auto certificate = read_text_file(folder / config.certificate);
  if (!certificate) return std::nullopt;
  const auto authority = read_text_file(folder / kAuthorityFile);
  if (authority && net::check_issuer(*certificate, *authority, "")) return std::nullopt;
  return *certificate;
}

}  // namespace

NewAdministrator NewAdministrator::of(const Config& config) {
  const Login login{.wallet = local_address(config.listen),
                    .authority = kAuthorityFile,
                    .token = random_token(),
                    .name = kFirstAdministrator,
                    .password = random_token().substr(0, kFirstPasswordLength)};
  return {{.name = login.name,
           .roles = {kAllRoles.begin(), kAllRoles.end()},
           .password_hash = hash_password(login.password),
           .token = hash_token(login.token)},
          login};
}

Result<> NewAdministrator::write_login(const fs::path& folder, const Config& config) const {
  Login written = login;
  written.authority = company_authority(folder, config).value_or(login.authority);
  const auto certificate = company_certificate(folder, config);
  if (certificate && !net::names_host(*certificate, login.wallet.host)) {
    const auto old = config::load<Login>(folder / kAdminLoginFile);
    if (old) written.wallet = old->wallet;
  }
  return write_file(folder / kAdminLoginFile, as_bytes(config::to_toml(written)),
                    Access::owner_only);
}

std::optional<fs::path> company_authority(const fs::path& folder, const Config& config) {
  if (!company_certificate(folder, config)) return std::nullopt;
  const auto login = config::load<Login>(folder / kAdminLoginFile);
  if (!login || !is_there(login->authority)) return std::nullopt;
  const fs::path within = login->authority.lexically_relative(fs::absolute(folder));
  return within.empty() || *within.begin() == ".." ? login->authority : within;
}

Result<Certificates> Certificates::make(const Config& config,
                                        const std::vector<std::string>& more_hosts) {
  std::set<std::string> hosts(more_hosts.begin(), more_hosts.end());
  hosts.insert({"localhost", local_address(config.listen).host});
  const std::vector<std::string> names(hosts.begin(), hosts.end());
  const auto authority = net::make_authority_for("pledger wallet", names);
  PLEDGER_TRY(authority);
  const auto server = net::issue(*authority, {.name = "pledger wallet", .hosts = names});
  PLEDGER_TRY(server);
  return Certificates{*authority, *server};
}

Result<> Certificates::write(const fs::path& folder, const Config& config) const {
  PLEDGER_TRY(write_file(folder / kAuthorityFile, as_bytes(authority.certificate_pem)));
  PLEDGER_TRY(net::write_identity(folder / kAuthorityKeyFile, authority));
  return net::write_identity(folder / config.certificate, server);
}

Result<> create_folder(const fs::path& folder, const NewWallet& wallet) {
  Config config = wallet.config;
  config.data = folder / config.data;
  config.passphrase_file = folder / config.passphrase_file;
  if (is_there(folder / kConfigFile) || is_there(config.data / kSeedFile)) {
    return fail("exists", folder.string() + " already holds a wallet: choose another folder");
  }
  if (!is_there(config.passphrase_file)) {
    PLEDGER_TRY(write_file(config.passphrase_file, as_bytes(random_token()), Access::owner_only));
  }
  const auto certificates = Certificates::make(wallet.config, wallet.hosts);
  PLEDGER_TRY(certificates);
  PLEDGER_TRY(certificates->write(folder, wallet.config));
  PLEDGER_TRY(save_seed(config, wallet.seed));
  PLEDGER_TRY(make_administrator(folder, config, wallet.seed,
                                 wallet.is_restore ? AfterRestore::yes : AfterRestore::no));
  return write_file(folder / kConfigFile, as_bytes(config::to_toml(wallet.config)));
}

Result<> reset_administrator(const fs::path& config_file, bool is_restore) {
  const auto config = config::load<Config>(config_file);
  PLEDGER_TRY(config);
  const auto seed = load_seed(*config);
  PLEDGER_TRY(seed);
  return make_administrator(fs::absolute(config_file).parent_path(), *config, *seed,
                            is_restore ? AfterRestore::yes : AfterRestore::if_store_is_empty);
}

Result<> renew_certificate(const fs::path& config_file) {
  const auto config = config::load<Config>(config_file);
  PLEDGER_TRY(config);
  const auto authority = net::read_identity(config_file.parent_path() / kAuthorityKeyFile);
  PLEDGER_TRY(authority);
  const auto old = net::read_identity(config->certificate);
  PLEDGER_TRY(old);
  const auto renewed = net::renew(*authority, *old);
  PLEDGER_TRY(renewed);
  return net::write_identity(config->certificate, *renewed);
}

}  // namespace pledger::service
