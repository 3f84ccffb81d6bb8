#pragma once

#include "base/files.h"
#include "base/temp_dir.h"
#include "net/detail/socket.h"
#include "net/http_client.h"
#include "net/http_server.h"
#include "net/ports.h"
#include "process/process.h"
#include "relay/haproxy.h"
#include "testing/eventually.h"

namespace pledger::relay {

// The real HAProxy in front of stand-ins for validators, for tests and benchmarks.
class TestRig {
 public:
  using Handler = std::function<void(uint32_t id, const net::HttpRequest&, const net::Responder&)>;

  TestRig(uint32_t count, Handler handler)
      : handler_(std::move(handler)), ports_(net::ReservedPorts::reserve(2 + count).value()) {
    const net::Address first{"127.0.0.1", ports_.first()};
    config.listen = first;
    config.metrics_listen = first.plus(1);
    validators.resize(count);
    ledger::Charter charter{.name = "test", .verifiers = 1};
    for (uint32_t id = 0; id < count; ++id) {
      const net::Identity& authority = authorities.emplace_back(net::make_authority("validator"));
      ledger::ValidatorInfo& info = charter.validators.emplace_back();
      info.name = info.operator_name = std::to_string(id);
      info.signer.bytes[0] = info.envelope.bytes[0] = static_cast<uint8_t>(id);
      info.authority_pem = authority.certificate_pem;
      config.validators.push_back(first.plus(2 + id));
      serve(id, authority);
    }
    PLEDGER_CHECK(
        write_file(config.charter, ledger::encode_charter(charter)) &&
        write_file(config.member_authority, as_bytes(office.certificate_pem)) &&
        net::write_identity(config.certificate, net::issue(office, {.name = "relay"}).value()));
  }

  ~TestRig() {
    if (haproxy) haproxy->kill();
    paused_loop_.stop();
  }

  void serve(uint32_t id, const net::Identity& authority) {
    const auto tls = net::Tls::make({net::issue(authority, {.name = "v", .hosts = {}}).value()});
    validators[id].reset();
    validators[id] = net::HttpServer::open({.listen = config.validators[id], .tls = tls.value()},
                                           std::bind_front(handler_, id))
                         .value();
  }

  // From now on it accepts connections and says nothing, as a paused process does.
  void pause(uint32_t id) {
    validators[id].reset();
    paused_loop_.call([&] {
      const auto hold = [this](Descriptor socket) { held_.push_back(std::move(socket)); };
      paused_.push_back(net::Listener::open(paused_loop_, config.validators[id], hold).value());
    });
  }

  // Returns once it answers.
  Result<> start() {
    haproxy =
        process::Process::spawn(prepare(config).value(), log, process::Tie::dies_with_us).value();
    const net::Tls tls = member("office");
    const bool settled = testing::eventually([&] {
      return !haproxy->is_alive() || net::fetch(config.listen, tls, {.target = "/livez"});
    });
    if (settled && haproxy->is_alive()) return {};
    return fail("not_ready", process::end_of_log(log));
  }

  net::Tls member(const std::string& name) const { return members_->issue(name).value(); }

 private:
  Handler handler_;
  net::ReservedPorts ports_;
  TempDir temp_;
  net::EventLoop paused_loop_{"paused"};
  std::vector<net::Listener> paused_;
  std::vector<Descriptor> held_;

 public:
  // A name that would break a configuration that did not quote it.
  const std::filesystem::path folder = temp_.path() / "a '$b\" #é";
  const std::filesystem::path log = temp_.path() / "log";
  const net::Identity office = net::make_authority("office");
  Config config{.certificate = folder / "relay.pem",
                .member_authority = folder / "members.pem",
                .charter = folder / "charter",
                .scratch = folder / "scratch",
                .threads = 2};
  std::vector<std::unique_ptr<net::HttpServer>> validators;
  std::vector<net::Identity> authorities;
  std::optional<process::Process> haproxy;

 private:
  const std::shared_ptr<net::ClientIssuer> members_ = net::ClientIssuer::make(office).value();
};

}  // namespace pledger::relay
