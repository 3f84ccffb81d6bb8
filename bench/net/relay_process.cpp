#include "relay_process.h"

#include <fmt/ranges.h>

#include "../meters.h"
#include "base/files.h"
#include "net/http_client.h"
#include "testing/eventually.h"

namespace pledger::net_bench {

// It sets only what every release knows.
Result<RelayProcess> RelayProcess::start(const std::filesystem::path& program, uint32_t threads,
                                         const StandInFeed& feed, const net::Identity& office,
                                         const std::filesystem::path& folder) {
  auto ports = net::ReservedPorts::reserve(2).value();
  const net::Address listen{"127.0.0.1", ports.first()};
  std::vector<std::string> validators;
  for (const net::Address& address : feed.addresses()) validators.push_back(to_string(address));
  const std::string settings = fmt::format(
      "listen = '{}'\nmetrics_listen = '{}'\ncertificate = 'relay.pem'\n"
      "member_authority = 'members.pem'\ncharter = 'charter'\nvalidators = {}\nthreads = {}\n",
      to_string(listen), to_string(listen.plus(1)), validators, threads);
  PLEDGER_TRY(write_file(folder / "relay.toml", as_bytes(settings)));
  PLEDGER_TRY(write_file(folder / "charter", ledger::encode_charter(feed.charter())));
  PLEDGER_TRY(write_file(folder / "members.pem", as_bytes(office.certificate_pem)));
  PLEDGER_TRY(net::write_identity(folder / "relay.pem", net::issue(office, {"relay"}).value()));
  const auto relay = process::Process::spawn(
      {absolute(program), "relay", "run", "--config", folder / "relay.toml"}, folder / "log",
      process::Tie::dies_with_us);
  PLEDGER_TRY(relay);
  const net::Tls tls = net::ClientIssuer::make(office).value()->issue("office").value();
  const bool is_ready = testing::eventually([&] {
    const auto response = net::fetch(listen, tls, {.target = "/readyz"});
    return !relay->is_alive() || (response && response->status == 200);
  });
  if (!is_ready || !relay->is_alive())
    return fail("not_ready", process::end_of_log(folder / "log"));
  return RelayProcess{std::move(ports), listen, *relay};
}

double RelayProcess::cpu_seconds() const {
  clockid_t clock{};
  PLEDGER_CHECK(clock_getcpuclockid(process.id(), &clock) == 0);
  return seconds_of(clock);
}

}  // namespace pledger::net_bench
