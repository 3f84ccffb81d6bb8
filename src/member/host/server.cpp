#include "host/server.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <atomic>

#include "base/attempt.h"
#include "host/back_office.h"
#include "host/monitor.h"
#include "host/reception.h"
#include "plugins/plugins.h"
#include "service/api/page_files.h"
#include "service/listener.h"
#include "service/runtime.h"

namespace pledger::host {
namespace {

using Clock = std::chrono::steady_clock;

const Error kNoWalletHere{"not_found", "no wallet has this address"};

class RunningHost {
 public:
  RunningHost(const Config& config, service::Materials materials)
      : premises_(config, std::move(materials)) {}

  ~RunningHost() {
    monitor_.reset();
    clerks_.reset();
    back_office_.reset();
    backups_.stop();
    premises_.stop();
    premises_.host.reset();
  }

  Result<> start() {
    PLEDGER_TRY(premises_.open());
    PLEDGER_TRY(invitations_.load());
    PLEDGER_TRY(roster_.load());
    PLEDGER_TRY(premises_.start());
    backups_.start();
    net::HttpServerOptions options = service::options_for_clerks(
        premises_.config.common.listen, premises_.materials.server_tls, router_,
        [this](const net::HttpRequest& head) {
          auto refusal = attempt_to_get([&] { return screen(head); });
          return refusal ? std::move(*refusal)
                         : service::guarded(service::error_reply(refusal.error()));
        });
    options.threads = 1 + premises_.threads / 2;
    options.max_connections = ::sysconf(_SC_OPEN_MAX) * 3 / 4;
    options.max_incoming_bytes *= 4;
    options.body_limit = [this](const net::HttpRequest& head) {
      return label_in(head) == "" ? back_office_->body_limit_of("", head)
                                  : router_.body_limit_of(head);
    };
    auto clerks = service::listen(std::move(options), [this](auto request, auto channel) {
      // A call that is dropped gets `no_answer`.
      (void)attempt([&] { handle(std::move(request), std::move(channel)); });
    });
    PLEDGER_TRY(clerks);
    clerks_ = std::move(*clerks);
    return net::HttpServer::open(
               {.thread_name = "metrics",
                .listen = premises_.config.metrics_listen,
                .tls = net::Tls::none(),
                .max_connections = 256},
               [this](const net::HttpRequest& request, const net::Responder& responder) {
                 responder.send(answer_monitor(premises_, roster_, backups_, request.target));
               })
        .map([this](std::unique_ptr<net::HttpServer> server) { monitor_ = std::move(server); });
  }

  std::optional<Error> failure() { return premises_.status().failure; }
  Clock::time_point last_call_at() const { return last_call_at_; }

 private:
  service::Plugins plugins_for(const Account::Ptr& account) {
    service::Plugins plugins = make_plugins_with([this] { return premises_.chronicle(); });
    plugins.add(make_joining_plugin(invitations_, account));
    return plugins;
  }

  // Empty for the domain itself, and none for a name outside it.
  std::optional<std::string> label_in(const net::HttpRequest& head) const {
    const std::string_view given = net::find_header(head.headers, "Host").value_or("");
    const std::string name = absl::AsciiStrToLower(std::string(given.substr(0, given.find(':'))));
    if (name == premises_.config.domain) return "";
    std::string label = name.substr(0, name.find('.'));
    if (!check_label(label) || name != label + "." + premises_.config.domain) return std::nullopt;
    return label;
  }

  static std::optional<net::HttpReply> page_for(const net::HttpRequest& head) {
    return head.method == "GET" ? service::page_at(head.path()) : std::nullopt;
  }

  std::optional<net::HttpReply> screen(const net::HttpRequest& head) {
    const auto refusal = [](const Result<>& admitted) -> std::optional<net::HttpReply> {
      if (admitted) return std::nullopt;
      return service::guarded(service::error_reply(admitted.error()));
    };
    const std::optional<std::string> label = label_in(head);
    if (!label) return refusal(fail(kNoWalletHere));
    if (back_office_->takes(*label, head)) return back_office_->screen(*label, head);
    if (page_for(head)) return std::nullopt;
    if (router_.route_of(head) == nullptr) return service::guarded(router_.reply_to_unknown(head));
    if (const Result<> knows = backups_.check_knows_endings(); !knows) return refusal(knows);
    const Account::Ptr account = roster_.find(*label);
    if (!account && roster_.is_unreadable(*label)) return refusal(fail(kStoreDoesNotOpen));
    return refusal(account ? reception_.screen(*account, head) : fail(kNoWalletHere));
  }

  void handle(net::HttpRequest request, std::unique_ptr<service::Channel> channel) {
    last_call_at_ = Clock::now();
    const std::string label = label_in(request).value();
    if (back_office_->takes(label, request))
      return back_office_->handle(label, std::move(request), std::move(channel));
    if (auto page = page_for(request)) return channel->send(service::guarded(std::move(*page)));
    const Account::Ptr account = roster_.find(label);
    if (!account) return service::Call({}, std::move(channel)).send_error(kNoWalletHere);
    reception_.handle(account, std::move(request), std::move(channel));
  }

  std::atomic<Clock::time_point> last_call_at_;
  Premises premises_;
  Invitations invitations_{premises_.config, premises_.materials.seed};
  Roster roster_{premises_, std::bind_front(&RunningHost::plugins_for, this)};
  const service::Router router_{plugins_for(nullptr)};
  Reception reception_{premises_, router_};
  BackupRound backups_{premises_, roster_, invitations_};
  std::optional<BackOffice> back_office_{std::in_place, premises_, roster_, invitations_, backups_};
  std::unique_ptr<net::HttpServer> clerks_;
  std::unique_ptr<net::HttpServer> monitor_;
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
  std::optional<RunningHost> host_;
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
  auto host = std::make_unique<MendingHost>(config, std::move(*materials));
  PLEDGER_TRY(host->start());
  return host;
}

}  // namespace pledger::host
