// The nearest relay that keeps HAProxy, for comparison: `fanout_bench --program haproxy_relay`.
// HAProxy ends TLS, limits members and passes calls on. This process reads each seal once, and
// serves HAProxy the feed over plain HTTP. HAProxy's part does not follow a change of validators.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/files.h"
#include "haproxy_text.h"
#include "process/process.h"
#include "relay/https_upstream.h"
#include "relay/relay.h"

namespace pledger::relay::haproxy {
namespace {

using namespace std::chrono_literals;

Result<> run_haproxy(const Config& config, const ledger::ValidatorSet& validators,
                     uint16_t fanout_port) {
  const auto program = process::find_program("haproxy");
  PLEDGER_TRY(program);
  for (const size_t id : validators.members()) {
    PLEDGER_TRY(write_file(config.scratch / authority_file(id),
                           as_bytes(validators.ever()[id].info.authority_pem)));
  }
  const std::filesystem::path file = config.scratch / "haproxy.cfg";
  const std::filesystem::path log = config.scratch / "haproxy.log";
  PLEDGER_TRY(write_file(file, as_bytes(haproxy_text(config, validators, fanout_port))));
  const auto child = process::Process::spawn({*program, "-db", "-dR", "-f", file}, log,
                                             process::Tie::dies_with_us);
  PLEDGER_TRY(child);
  while (child->is_alive()) std::this_thread::sleep_for(1s);
  return fail("ended", process::end_of_log(log));
}

Result<> run(const Config& config) {
  const auto validators = load_validators(config);
  PLEDGER_TRY(validators);
  net::EventLoop loop("feed", 500us);
  const auto upstream = open_https_upstream(loop, config.validators, Trust::charter);
  std::optional<Relay> relay;
  loop.call([&] {
    relay.emplace(Policy{.limits = {config.calls_per_second, config.feed_mib_per_second},
                         .feed_mbit = config.feed_mbit,
                         .is_feed_only = true},
                  Ports{loop, *upstream, loop, *upstream, *upstream, [](const auto&) {}},
                  *validators);
  });
  const auto server = net::HttpServer::open(
      {.listen = {"127.0.0.1", 0},
       .tls = net::Tls::none(),
       .threads = config.threads,
       .screen = std::bind_front(&Relay::screen, &*relay),
       .max_connections = 250'000},
      [&](net::HttpRequest request, const net::Responder& responder) {
        request.client_name = net::find_header(request.headers, "member").value_or("");
        relay->handle(std::move(request),
                      {[responder](net::HttpReply reply) { responder.send(std::move(reply)); },
                       [responder] { return responder.is_open(); }});
      });
  const Result<> outcome = server.and_then(
      [&](const auto& opened) { return run_haproxy(config, **validators, opened->port()); });
  loop.stop();
  return outcome;
}

}  // namespace
}  // namespace pledger::relay::haproxy

int main(int argc, char** argv) {
  using namespace pledger;
  std::filesystem::path file;
  CLI::App app("HAProxy in front of a fan-out process");
  app.add_subcommand("relay")->add_subcommand("run")->add_option("--config", file)->required();
  CLI11_PARSE(app, argc, argv);
  const Result<> result = config::load<relay::Config>(file).and_then(relay::haproxy::run);
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
