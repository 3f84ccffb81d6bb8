#include "relay/haproxy.h"

#include <fmt/format.h>

#include <future>

#include "base/files.h"
#include "base/temp_dir.h"
#include "net/http_client.h"
#include "net/lookup.h"
#include "process/process.h"
#include "relay/addresses.h"
#include "relay/haproxy_text.h"

namespace pledger::relay {
namespace {

namespace fs = std::filesystem;

Result<ledger::Charter> read_charter(const Config& config) {
  auto charter = read_file(config.charter).and_then(ledger::decode_charter);
  PLEDGER_TRY(charter);
  PLEDGER_TRY(check_count(*charter, config.validators));
  return charter;
}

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
  const auto charter = read_charter(config);
  PLEDGER_TRY(charter);
  std::vector<std::future<Result<>>> checks;
  checks.reserve(config.validators.size());
  for (size_t id = 0; id < config.validators.size(); ++id) {
    checks.push_back(std::async(std::launch::async, check_validator, config.validators[id],
                                charter->validators[id]));
  }
  for (auto& one : checks) PLEDGER_TRY(one.get());
  return {};
}

Result<> write_authorities(const Config& config) {
  const auto charter = read_charter(config);
  PLEDGER_TRY(charter);
  for (size_t id = 0; id < charter->validators.size(); ++id) {
    PLEDGER_TRY(write_file(config.scratch / authority_file(id),
                           as_bytes(charter->validators[id].authority_pem)));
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
  PLEDGER_TRY(write_authorities(config));
  PLEDGER_TRY(check_certificates(config));
  const fs::path file = config.scratch / "haproxy.cfg";
  PLEDGER_TRY(write_file(file, as_bytes(haproxy_text(with_validators_looked_up(config)))));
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
  PLEDGER_TRY(keep_addresses_fresh(config));
  return fail(process::become(*command));
}

}  // namespace pledger::relay
