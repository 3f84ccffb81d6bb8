#include "service/materials.h"

#include <fmt/format.h>

#include "base/files.h"
#include "discovery/discovery.h"
#include "net/certifying.h"
#include "provers/pinning.h"
#include "service/folder/folder.h"
#include "service/folder/seed_file.h"
#include "service/folder/store_file.h"

namespace pledger::service {
namespace {

Result<net::Tls> read_client_tls(const Config& config, const ledger::Charter& charter) {
  if (config.relays.empty()) {
    if (config.validators.size() < charter.validators.size()) {
      return fail("bad_config", fmt::format("set `relays`, or all {} of the charter's `validators`",
                                            charter.validators.size()));
    }
    return discovery::trust_members(*ledger::ValidatorSet::of_founders(charter));
  }
  if (config.relay_authority.empty()) return fail("bad_config", "`relays` needs `relay_authority`");
  const auto authority = read_text_file(config.relay_authority);
  PLEDGER_TRY(authority);
  net::TlsOptions options{.roots_pem = {*authority}};
  if (!config.relay_certificate.empty()) {
    const auto identity = net::IdentityFile::follow(config.relay_certificate);
    PLEDGER_TRY(identity);
    identity->file->keep_issuer(*authority);
    options.identity = *identity;
  }
  return net::Tls::make(options);
}

Result<net::Expiries> read_expiries(const Config& config, const net::Tls& server,
                                    const net::Tls& client) {
  net::Expiries expiries{{"server", net::Expiry(server.file())}};
  if (client.file()) expiries.emplace("member", client.file());
  if (config.relays.empty()) return expiries;
  const auto office = read_text_file(config.relay_authority).and_then(net::expiry_of);
  PLEDGER_TRY(office);
  expiries.emplace("office", *office);
  return expiries;
}

Result<net::Tls> read_provers_tls(const Config& config) {
  if (config.remote_provers.empty()) return {};
  if (config.prover_key.empty() || config.prover_certificates.empty()) {
    return fail("bad_config", "`remote_provers` needs `prover_key` and `prover_certificates`");
  }
  return provers::read_pinned_tls(config.prover_key, config.prover_certificates);
}

Result<wallet::FeedMode> read_feed_mode(const Config& config) {
  if (config.feed == "full") return wallet::FeedMode::full;
  if (config.feed != "light") return fail("bad_config", R"(`feed` is "full" or "light")");
  if (config.relays.empty()) {
    return fail("bad_config",
                "a light wallet needs `relays`, or validators would see whose rows it fetches");
  }
  return wallet::FeedMode::light;
}

}  // namespace

Result<wallet::Endpoints> read_endpoints(const Config& config, const ledger::Charter& charter) {
  return read_client_tls(config, charter).map([&](const net::Tls& tls) {
    return wallet::Endpoints{config.relays, config.validators, tls, config.feed_relays,
                             config.feed == "light"};
  });
}

void begin_renewing(const Config& config, const Materials& materials) {
  if (const auto& member = materials.endpoints.tls.file())
    member->renew_by(net::at_the_office(read_text_file(config.relay_authority).value_or("")));
  // The company's own certificate is not the wallet's to renew.
  const auto own = net::read_identity(config.certificate.parent_path() / kAuthorityKeyFile);
  if (own &&
      net::check_issuer(read_text_file(config.certificate).value_or(""), own->certificate_pem, ""))
    materials.server_tls.file()->renew_by(std::bind_front(net::prolong, *own));
}

Result<Materials> read_materials(const Config& config) {
  auto materials = read_materials_but_store(config);
  if (materials) PLEDGER_TRY(check_store_is_there(config.data));
  return materials;
}

Result<Materials> read_materials_but_store(const Config& config,
                                           const std::vector<std::string>& hosts) {
  const auto charter = read_file(config.charter).and_then(ledger::decode_charter);
  PLEDGER_TRY(charter);
  const auto endpoints = read_endpoints(config, *charter);
  PLEDGER_TRY(endpoints);
  const auto feed = read_feed_mode(config);
  PLEDGER_TRY(feed);
  const auto server_tls =
      net::IdentityFile::follow(config.certificate).and_then([&](const auto& identity) {
        identity.file->keep_serving();
        // The company's certificate may have other names than the one that the wallet made.
        identity.file->keep_a_host(kOwnCertificateName);
        for (const std::string& host : hosts) identity.file->keep_host(host);
        return net::Tls::make({.identity = identity});
      });
  PLEDGER_TRY(server_tls);
  const auto expiries = read_expiries(config, *server_tls, endpoints->tls);
  PLEDGER_TRY(expiries);
  const auto provers_tls = read_provers_tls(config);
  PLEDGER_TRY(provers_tls);
  const auto seed = open_seed(config);
  PLEDGER_TRY(seed);
  return Materials{seed->seed, *charter,     *server_tls, *endpoints,
                   *expiries,  *provers_tls, *feed,       seed->sealed};
}

}  // namespace pledger::service
