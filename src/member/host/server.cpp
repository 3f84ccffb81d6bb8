#include "host/server.h"

#include <atomic>

#include "host/in_group.h"
#include "host/running_host.h"
#include "service/folder/store_file.h"
#include "service/runtime.h"

namespace pledger::host {
namespace {

using Clock = std::chrono::steady_clock;

// A host on one machine, with its sockets.
class ListeningHost {
 public:
  ListeningHost(const Config& config, service::Materials materials)
      : front_(config), host_(config, std::move(materials), front_) {}

  Result<> start() {
    PLEDGER_TRY(host_.start());
    const Premises& premises = host_.premises();
    auto clerks = service::listen(front_.options(premises.materials.server_tls,
                                                 std::bind_front(&RunningHost::screen, &host_)),
                                  [this](auto request, auto channel) {
                                    last_call_at_ = Clock::now();
                                    host_.handle(std::move(request), std::move(channel));
                                  });
    PLEDGER_TRY(clerks);
    clerks_ = std::move(*clerks);
    return net::HttpServer::open(
               {.thread_name = "metrics",
                .listen = premises.config.metrics_listen,
                .tls = net::Tls::none(),
                .max_connections = 256},
               [this](const net::HttpRequest& request, const net::Responder& responder) {
                 responder.send(host_.answer_monitor(request.target));
               })
        .map([this](std::unique_ptr<net::HttpServer> server) { monitor_ = std::move(server); });
  }

  std::optional<Error> failure() { return host_.premises().status().failure; }
  Clock::time_point last_call_at() const { return last_call_at_; }

 private:
  std::atomic<Clock::time_point> last_call_at_;
  const Front front_;
  RunningHost host_;
  std::unique_ptr<net::HttpServer> clerks_;
  std::unique_ptr<net::HttpServer> monitor_;
};

// In a group a copy mends mail.db, so there is nothing to tend.
struct GroupMember final : Server {
  explicit GroupMember(std::unique_ptr<service::Server> member) : member(std::move(member)) {}
  Result<> tend() override { return {}; }

  const std::unique_ptr<service::Server> member;
};

// Every wallet's reading hangs on mail.db, so all of them start again with it.
class MendingHost final : public Server {
 public:
  MendingHost(Config config, service::Materials materials)
      : config_(std::move(config)), materials_(std::move(materials)) {}

  Result<> start() {
    const Result<> started = host_.emplace(config_, materials_).start();
    return !started && is_of_mail(started.error()) ? mend() : started;
  }

  Result<> tend() override {
    const std::optional<Error> failure = host_.value().failure();
    const Clock::time_point now = Clock::now();
    if (!failure || !is_of_mail(*failure) || now < next_mending_) return {};
    if (!faulty_since_) faulty_since_ = now;
    const bool is_lull = now - std::max(*faulty_since_, host_->last_call_at()) >= kLull;
    if (!is_lull && now - *faulty_since_ < kPatienceForLull) return {};
    faulty_since_.reset();
    next_mending_ = now + kBetweenMendings;
    return mend();
  }

 private:
  // Mending cuts open calls off. Most have had their `catching_up` after this long.
  static constexpr std::chrono::milliseconds kLull{1500};
  static constexpr std::chrono::seconds kPatienceForLull{10};
  static constexpr std::chrono::minutes kBetweenMendings{1};

  static bool is_of_mail(const Error& error) { return error.message == fault_of_mail().message; }

  Result<> mend() {
    host_.reset();
    PLEDGER_TRY(replace_damaged_mail(config_, materials_.seed));
    return host_.emplace(config_, materials_).start();
  }

  const Config config_;
  const service::Materials materials_;
  std::optional<ListeningHost> host_;
  std::optional<Clock::time_point> faulty_since_;
  Clock::time_point next_mending_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::start(const Config& config) {
  PLEDGER_TRY(check_settings(config));
  auto materials = service::read_materials_but_store(
      config.common, {config.domain, "any-member." + config.domain});
  PLEDGER_TRY(materials);
  service::begin_process(config.common, *materials);
  if (service::is_in_group(config.common.data)) {
    return start_in_group(config, std::move(*materials))
        .map([](auto member) -> std::unique_ptr<Server> {
          return std::make_unique<GroupMember>(std::move(member));
        });
  }
  if (group::is_leaving(config.common.data))
    return fail("leaving", "`pledger host group go-alone` was interrupted: run it again");
  if (!service::check_is_alone(config.common.data)) {
    return fail("in_group",
                "this host is a member of a group, and has lost its data. Replace it with `pledger "
                "host group replace`. Only if all three have, use `pledger host rebuild`");
  }
  auto host = std::make_unique<MendingHost>(config, std::move(*materials));
  PLEDGER_TRY(host->start());
  return host;
}

}  // namespace pledger::host
