#pragma once

#include <spdlog/sinks/basic_file_sink.h>
#include <spdlog/spdlog.h>

#include "base/files.h"
#include "base/temp_dir.h"
#include "net/detail/socket.h"
#include "net/http_client.h"
#include "net/http_server.h"
#include "net/ports.h"
#include "relay/server.h"
#include "relay/test_validators.h"
#include "testing/eventually.h"

namespace pledger::relay {

// A real relay in this process, in front of stand-ins for validators, for tests and benchmarks.
class TestRig {
 public:
  // It gets the calls, and the requests for evidence.
  using Handler = std::function<void(uint32_t id, const net::HttpRequest&, const net::Responder&)>;

  TestRig(uint32_t count, Handler handler)
      : feed(count),
        handler_(std::move(handler)),
        ports_(net::ReservedPorts::reserve(2 + count).value()) {
    const net::Address first{"127.0.0.1", ports_.first()};
    config.listen = first;
    config.metrics_listen = first.plus(1);
    validators.resize(count);
    for (uint32_t id = 0; id < count; ++id) {
      const net::Identity& authority = authorities.emplace_back(net::make_authority("validator"));
      feed.charter.validators[id].authority_pem = authority.certificate_pem;
      config.validators.push_back(first.plus(2 + id));
      serve(id, authority);
    }
    PLEDGER_CHECK(
        write_file(config.charter, ledger::encode_charter(feed.charter)) &&
        write_file(config.member_authority, as_bytes(office.certificate_pem)) &&
        net::write_identity(config.certificate, net::issue(office, {.name = "relay"}).value()));
  }

  ~TestRig() {
    relay.reset();
    validators.clear();
    spdlog::set_default_logger(usual_logger_);
    paused_loop_.stop();
  }

  void serve(uint32_t id, const net::Identity& authority) {
    const auto tls = net::Tls::make({net::issue(authority, {.name = "v", .hosts = {}}).value()});
    validators[id].reset();
    const auto handle = [this, id](const net::HttpRequest& request,
                                   const net::Responder& responder) {
      if (id == unready) return responder.send({503});
      const auto reply = feed.answer(id, request.path());
      reply && !request.path().ends_with("evidence") ? responder.send(*reply)
                                                     : handler_(id, request, responder);
    };
    validators[id] =
        net::HttpServer::open({.listen = config.validators[id], .tls = tls.value(), .threads = 3},
                              handle)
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

  // Returns once it is ready.
  Result<> start() {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(
        "", std::make_shared<spdlog::sinks::basic_file_sink_mt>(log_file_.string())));
    spdlog::flush_on(spdlog::level::info);
    auto started = Server::start(config);
    PLEDGER_TRY(started);
    relay = std::move(*started);
    const net::Tls tls = member("office");
    const bool is_ready = testing::eventually([&] {
      const auto response = net::fetch(config.listen, tls, {.target = "/readyz"});
      return response && response->status == 200;
    });
    return is_ready ? Result<>() : fail("not_ready", log());
  }

  std::string log() const { return read_text_file(log_file_).value(); }

  net::Tls member(const std::string& name) const { return members_->issue(name).value(); }

  TestValidators feed;
  std::atomic<uint32_t> unready = UINT32_MAX;  // That validator is in no quorum.

 private:
  Handler handler_;
  net::ReservedPorts ports_;
  TempDir temp_;
  const std::filesystem::path log_file_ = temp_.path() / "log";
  const std::shared_ptr<spdlog::logger> usual_logger_ = spdlog::default_logger();
  net::EventLoop paused_loop_{"paused"};
  std::vector<net::Listener> paused_;
  std::vector<Descriptor> held_;

 public:
  const std::filesystem::path folder = temp_.path() / "relay";
  const net::Identity office = net::make_authority("office");
  Config config{.certificate = folder / "relay.pem",
                .member_authority = folder / "members.pem",
                .charter = folder / "charter",
                .scratch = folder / "scratch",
                .threads = 2};
  std::vector<std::unique_ptr<net::HttpServer>> validators;
  std::vector<net::Identity> authorities;
  std::unique_ptr<Server> relay;

 private:
  const std::shared_ptr<net::ClientIssuer> members_ = net::ClientIssuer::make(office).value();
};

}  // namespace pledger::relay
