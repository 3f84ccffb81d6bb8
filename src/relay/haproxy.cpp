#include "relay/haproxy.h"

#include "base/files.h"
#include "base/temp_dir.h"
#include "net/identity.h"
#include "net/lookup.h"
#include "process/process.h"
#include "relay/haproxy_text.h"

namespace pledger::relay {
namespace {

namespace fs = std::filesystem;

Result<> write_authorities(const Config& config) {
  const auto charter = read_file(config.charter).and_then(ledger::decode_charter);
  PLEDGER_TRY(charter);
  PLEDGER_TRY(check_count(*charter, config.validators));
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
  PLEDGER_TRY(net::read_identity(config.certificate));
  PLEDGER_TRY(write_authorities(config));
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
  return process::run_to_end(*command, scratch.path() / "log");
}

Result<> run(const Config& config) {
  const auto command = prepare(config);
  PLEDGER_TRY(command);
  return fail(process::become(*command));
}

}  // namespace pledger::relay
