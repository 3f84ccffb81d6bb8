#include "service/folder/folder.h"

#include <set>

#include "base/files.h"
#include "net/identity.h"
#include "service/clerks/password.h"
#include "service/clerks/restore.h"
#include "service/folder/seed_file.h"
#include "service/folder/store_file.h"

namespace pledger::service {
namespace {

namespace fs = std::filesystem;

constexpr size_t kFirstPasswordLength = 24;

Result<> make_administrator(const fs::path& folder, const Config& config, wallet::Storage& storage,
                            Repair repair) {
  const NewAdministrator administrator = NewAdministrator::of(config);
  repair.administrator = administrator.clerk;
  PLEDGER_TRY(Restore::reset_administrator(storage, repair));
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

net::Address local_address(const net::Address& listen) {
  return {listen.is_wildcard() ? "localhost" : listen.host, listen.port};
}

NewAdministrator NewAdministrator::of(const Config& config, bool has_password) {
  const Login login{.wallet = local_address(config.listen),
                    .authority = kAuthorityFile,
                    .token = random_token(),
                    .name = kFirstAdministrator,
                    .password = random_token().substr(0, has_password ? kFirstPasswordLength : 0)};
  return {{.name = login.name,
           .roles = {kFirstRoles.begin(), kFirstRoles.end()},
           .password_hash = has_password ? hash_password(login.password) : "",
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

std::optional<fs::path> company_authority(const fs::path& folder, const Config& config,
                                          const char* login_file) {
  if (!company_certificate(folder, config)) return std::nullopt;
  const auto login = config::load<Login>(folder / login_file);
  if (!login || !is_there(login->authority)) return std::nullopt;
  const fs::path within = login->authority.lexically_relative(fs::absolute(folder));
  return within.empty() || *within.begin() == ".." ? login->authority : within;
}

Result<Certificates> Certificates::make(const Config& config,
                                        const std::vector<std::string>& more_hosts) {
  std::set<std::string> hosts(more_hosts.begin(), more_hosts.end());
  hosts.insert({"localhost", local_address(config.listen).host});
  const std::vector<std::string> names(hosts.begin(), hosts.end());
  const auto authority = net::make_authority_for(kOwnCertificateName, names);
  PLEDGER_TRY(authority);
  const auto server = net::issue(*authority, {.name = kOwnCertificateName, .hosts = names});
  PLEDGER_TRY(server);
  return Certificates{*authority, *server};
}

Result<> Certificates::write(const fs::path& folder, const Config& config) const {
  PLEDGER_TRY(write_file(folder / kAuthorityFile, as_bytes(authority.certificate_pem)));
  PLEDGER_TRY(net::write_identity(folder / kAuthorityKeyFile, authority));
  return net::write_identity(folder / config.certificate, server);
}

Result<> make_passphrase_if_absent(const Config& config) {
  if (config.passphrase_file.empty()) return {};
  if (std::error_code unknown; fs::exists(config.passphrase_file, unknown) || unknown) return {};
  return write_file(config.passphrase_file, as_bytes(random_token()), Access::owner_only);
}

Result<> create_folder(const fs::path& folder, const NewWallet& wallet) {
  Config config = wallet.config;
  config.data = folder / config.data;
  if (!config.passphrase_file.empty()) config.passphrase_file = folder / config.passphrase_file;
  const fs::path draft = unfinished(folder / kConfigFile);
  const bool has_seed = is_there(config.data / kSeedFile);
  const auto taken =
      fail("exists", folder.string() + " already holds a wallet: choose another folder");
  if (is_there(folder / kConfigFile) || (has_seed && !is_there(draft))) return taken;
  const Result<notes::Seed> seed = has_seed ? load_seed(config) : wallet.seed;
  PLEDGER_TRY(seed);
  if (!wallet.is_seed_new && notes::export_seed(*seed) != notes::export_seed(wallet.seed))
    return taken;
  PLEDGER_TRY(make_passphrase_if_absent(config));
  const auto certificates = Certificates::make(wallet.config, wallet.hosts);
  PLEDGER_TRY(certificates);
  PLEDGER_TRY(write_file(draft, as_bytes(config::to_toml(wallet.config))));
  PLEDGER_TRY(certificates->write(folder, wallet.config));
  PLEDGER_TRY(save_seed(config, *seed));
  const auto storage = open_storage(config.data, *seed);
  PLEDGER_TRY(storage);
  PLEDGER_TRY(make_administrator(folder, config, **storage, wallet.occasion));
  return rename_durably(draft, folder / kConfigFile);
}

Result<> reset_administrator(const fs::path& config_file, Repair occasion) {
  const auto config = config::load<Config>(config_file);
  PLEDGER_TRY(config);
  const auto seed = open_seed(*config);
  PLEDGER_TRY(seed);
  const auto storage = open_storage(config->data, seed->seed);
  const auto has_clerks =
      storage.and_then([](const auto& opened) { return Staff::has_any(*opened); });
  PLEDGER_TRY(has_clerks);
  occasion.is_restore |= !*has_clerks;
  if (occasion.new_copy) PLEDGER_TRY(seal_afresh(*config, *seed));
  return make_administrator(fs::absolute(config_file).parent_path(), *config, **storage,
                            std::move(occasion));
}

Result<> renew_certificate(const fs::path& config_file) {
  const auto config = config::load<Config>(config_file);
  PLEDGER_TRY(config);
  return renew_certificate(config_file.parent_path(), *config);
}

Result<> renew_certificate(const fs::path& folder, const Config& config) {
  const auto authority = net::read_identity(folder / kAuthorityKeyFile);
  PLEDGER_TRY(authority);
  const auto old = net::read_identity(config.certificate);
  PLEDGER_TRY(old);
  const auto renewed = net::renew(*authority, *old);
  PLEDGER_TRY(renewed);
  return net::write_identity(config.certificate, *renewed);
}

}  // namespace pledger::service
