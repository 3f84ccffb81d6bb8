#include "relay/haproxy.h"

#include <fmt/format.h>

#include <future>

#include "base/files.h"
#include "base/temp_dir.h"
#include "discovery/discovery.h"
#include "net/http_client.h"
#include "net/lookup.h"
#include "process/process.h"
#include "relay/following.h"
#include "relay/haproxy_text.h"

namespace pledger::relay {
namespace {

namespace fs = std::filesystem;

Result<> check_certificates(const Config& config) {
  const auto identity = net::read_identity(config.certificate);
  PLEDGER_TRY(identity);
  PLEDGER_TRY(net::check_current(identity->certificate_pem, config.certificate.string()));
  return read_text_file(config.member_authority).and_then([&](const std::string& pem) {
    return net::check_current(pem, config.member_authority.string());
  });
}

// One that does not answer passes: a relay may be set up before its validators.
Result<> check_validator(const net::Address& address, const ledger::ValidatorInfo& info) {
  const auto tls = net::Tls::make({.roots_pem = {info.authority_pem}, .any_host = true});
  PLEDGER_TRY(tls);
  const auto response = net::fetch(address, *tls, {.target = "/livez"}, std::chrono::seconds(2));
  if (response || response.error().code != "untrusted_certificate") return {};
  return fail(
      "wrong_validator",
      fmt::format("{} does not show a current certificate of {}: the charter is of another "
                  "ledger, `validators` is out of order, or the certificate has expired ({})",
                  to_string(address), info.name, response.error().message));
}

Result<> check_validators(const Config& config) {
  const auto known = load_validators(config);
  PLEDGER_TRY(known);
  const ledger::SharedSet set = discovery::ask_for_updates(*known, config.validators);
  std::vector<std::future<Result<>>> checks;
  checks.reserve(set->members().size());
  for (const size_t id : set->members()) {
    checks.push_back(std::async(std::launch::async, check_validator,
                                discovery::address_of(*set, config.validators, id),
                                set->ever()[id].info));
  }
  for (auto& one : checks) PLEDGER_TRY(one.get());
  return {};
}

Result<> write_authorities(const Config& config, const ledger::ValidatorSet& validators) {
  for (const size_t id : validators.members()) {
    PLEDGER_TRY(write_file(config.scratch / authority_file(id),
                           as_bytes(validators.ever()[id].info.authority_pem)));
  }
  return {};
}

// HAProxy would take only the first address of each name, which is IPv6 if there is one.
Config with_validators_looked_up(Config config) {
  for (net::Address& address : config.validators) address = net::prefer_ipv4(address);
  return config;
}

}  // namespace

Result<std::vector<std::string>> prepare(const Config& config) {
  const auto program = process::find_program("haproxy");
  PLEDGER_TRY(program);
  const auto validators = load_validators(config);
  PLEDGER_TRY(validators);
  PLEDGER_TRY(write_authorities(config, **validators));
  PLEDGER_TRY(check_certificates(config));
  const fs::path file = config.scratch / "haproxy.cfg";
  PLEDGER_TRY(write_file(
      file,
      as_bytes(haproxy_text(with_validators_looked_up(with_addresses_of(**validators, config)),
                            **validators))));
  // Without -dR, a second relay would share the port in silence. Without -C, it would need the
  // right to enter the current folder.
  return std::vector<std::string>{*program, "-db", "-dR", "-C", config.scratch, "-f", file};
}

Result<> check(Config config) {
  const TempDir scratch;
  config.scratch = scratch.path();
  auto command = prepare(config);
  PLEDGER_TRY(command);
  command->emplace_back("-c");
  PLEDGER_TRY(process::run_to_end(*command, scratch.path() / "log"));
  return check_validators(config);
}

Result<> run(const Config& config) {
  const auto command = prepare(config);
  PLEDGER_TRY(command);
  PLEDGER_TRY(load_validators(config).and_then(std::bind_front(keep_following, config)));
  return fail(process::become(*command));
}

}  // namespace pledger::relay
