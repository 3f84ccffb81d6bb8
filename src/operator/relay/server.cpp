#include "relay/server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <future>

#include "base/cores.h"
#include "base/files.h"
#include "discovery/discovery.h"
#include "protocol/envelope.h"
#include "relay/https_upstream.h"
#include "relay/relay.h"

namespace pledger::relay {
namespace {

using namespace std::chrono_literals;

// Thousands of polls arrive between two seals, and none is in a hurry.
constexpr Duration kRestOfFeedLoop = 500us;
// Calls that come meanwhile share one waking, and those of one connection share a write.
constexpr Duration kRestOfCallLoop = 1ms;
// More would mostly wait for OpenSSL's locks.
constexpr uint32_t kMostHandshakeThreads = 4;

struct MembersTls {
  net::Tls tls;
  net::Expiries certificates;
  std::function<void()> begin_renewing;
};

Result<MembersTls> members_tls(const Config& config) {
  const auto identity = net::IdentityFile::follow(config.certificate);
  PLEDGER_TRY(identity);
  PLEDGER_TRY(net::check_current(identity->certificate_pem, config.certificate.string()));
  PLEDGER_TRY(net::check_can_serve(identity->certificate_pem, config.certificate.string()));
  const auto authority = read_text_file(config.member_authority);
  PLEDGER_TRY(authority);
  PLEDGER_TRY(net::check_current(*authority, config.member_authority.string()));
  identity->file->keep_serving();
  identity->file->keep_a_host();
  identity->file->keep_issuer(*authority);
  const auto tls = net::Tls::make({.identity = *identity, .roots_pem = {*authority}});
  PLEDGER_TRY(tls);
  return MembersTls{
      *tls,
      {{"server", net::Expiry(identity->file)}, {"office", net::expiry_of(*authority).value()}},
      [=] { identity->file->renew_by(net::at_the_office(*authority)); }};
}

Policy policy_of(const Config& config, const net::Expiries& certificates) {
  std::set<std::string> barred;
  for (const std::string& name : config.barred) barred.insert(net::visible_name(name));
  return {.limits = {config.calls_per_second, config.feed_mib_per_second, config.hosts,
                     config.members_in_a_host},
          .barred = std::move(barred),
          .feed_mbit = config.feed_mbit,
          .is_feed_only = config.feed_only,
          .configured_validators = config.validators.size(),
          .certificates = certificates};
}

Callback<net::HttpReply> sending_to(const net::Responder& responder) {
  return [responder](net::HttpReply reply) { responder.send(std::move(reply)); };
}

uint32_t threads_of(const Config& config) {
  return config.threads > 0 ? config.threads : usable_cores();
}

using SharedLoop = std::shared_ptr<net::EventLoop>;

// One loop has all connections to validators, which could otherwise sort members by the connection
// that their calls come on. That is a third of the work or less. The members' connections get
// loops of their own if there are cores for them, since handing a call over is not free.
std::vector<SharedLoop> loops_for_callers(const Config& config, const SharedLoop& call_loop) {
  std::vector<SharedLoop> loops(std::min(threads_of(config) / 3, 4U));
  for (SharedLoop& loop : loops)
    loop = std::make_shared<net::EventLoop>("callers", kRestOfCallLoop);
  return loops.empty() ? std::vector{call_loop} : loops;
}

std::optional<ledger::GovernorsHash> saved_governors(const Config& config) {
  const auto saved =
      decode<ledger::GovernorsHash>(read_file(config.scratch / kGovernorsFile).value_or(Bytes{}));
  return saved ? std::optional(*saved) : std::nullopt;
}

// What a restart goes on from. A set is kept only beside the banks of a certificate, which alone
// could vouch for a recovery that leaves the set out. For the feed's loop.
class Memory {
 public:
  explicit Memory(const Config& config)
      : folder_(config.scratch), governors_(saved_governors(config)) {}

  const std::optional<ledger::GovernorsHash>& governors() const { return governors_; }

  void keep_governors(const ledger::GovernorsHash& governors) {
    governors_ = governors;
    if (const Result<> written = write_file(folder_ / kGovernorsFile, encode(governors)); !written)
      spdlog::warn("a restart may now miss a recovery: {}", written.error().message);
    if (set_) keep_set(set_);
  }

  // If the file is not written, the validators say the same at the next start.
  void keep_set(const ledger::SharedSet& set) {
    set_ = set;
    if (governors_) std::ignore = discovery::save_set(*set, folder_ / kSetFile);
  }

 private:
  const std::filesystem::path folder_;
  std::optional<ledger::GovernorsHash> governors_;
  ledger::SharedSet set_;
};

class RunningServer final : public Server {
 public:
  RunningServer(const Config& config, const Policy& policy, const ledger::SharedSet& validators)
      : calls_(open_https_upstream(*call_loop_, config.validators, Trust::charter)),
        feed_(open_https_upstream(feed_loop_, config.validators, Trust::charter)),
        anyone_(open_https_upstream(feed_loop_, config.validators, Trust::anyone)) {
    const auto memory = std::make_shared<Memory>(config);
    const Ports ports{*call_loop_,
                      *calls_,
                      feed_loop_,
                      *feed_,
                      *anyone_,
                      std::bind_front(&Memory::keep_set, memory),
                      {memory->governors(), std::bind_front(&Memory::keep_governors, memory)}};
    // Both loops are held, so that neither runs a part before the others exist.
    call_loop_->call([&] { feed_loop_.call([&] { relay_.emplace(policy, ports, validators); }); });
  }

  ~RunningServer() override {
    operators_.reset();
    members_.reset();
    call_loop_->stop();
    feed_loop_.stop();
  }

  Result<> listen_to_members(const Config& config, const net::Tls& tls) {
    return net::HttpServer::open(
               {.thread_name = "readers",
                .listen = config.listen,
                .tls = tls,
                .threads = threads_of(config),
                .priority = net::Priority::lower,
                .handshake_threads = std::min(threads_of(config), kMostHandshakeThreads),
                .urgent_loops = loops_for_callers(config, call_loop_),
                .doorman = &relay_->doorman(),
                .max_body_bytes = protocol::kMaxEnvelopeBytes,
                .screen = std::bind_front(&Relay::screen, &*relay_),
                .max_connections = 250'000,
                .keep_alive_limit = 5min},  // Longer than a wallet keeps an idle connection.
               [this](net::HttpRequest request, const net::Responder& responder) {
                 relay_->handle(std::move(request),
                                {sending_to(responder), [responder] { return responder.is_open(); },
                                 responder.sender()});
               })
        .map([&](std::unique_ptr<net::HttpServer>&& server) { members_ = std::move(server); });
  }

  Result<> listen_to_operators(const Config& config) {
    return net::HttpServer::open(
               {.thread_name = "metrics",
                .listen = config.metrics_listen,
                .tls = net::Tls::none(),
                .max_connections = 256},
               [this](const net::HttpRequest& request, const net::Responder& responder) {
                 relay_->handle_operator(request, sending_to(responder));
               })
        .map([&](std::unique_ptr<net::HttpServer>&& server) { operators_ = std::move(server); });
  }

 private:
  const SharedLoop call_loop_ = std::make_shared<net::EventLoop>("calls", kRestOfCallLoop);
  net::EventLoop feed_loop_{"feed", kRestOfFeedLoop};
  const std::unique_ptr<Upstream> calls_;
  const std::unique_ptr<Upstream> feed_;
  const std::unique_ptr<Upstream> anyone_;
  std::optional<Relay> relay_;
  std::unique_ptr<net::HttpServer> members_;
  std::unique_ptr<net::HttpServer> operators_;
};

// One that does not answer passes: a relay may be set up before its validators.
Result<> check_validator(const net::Address& address, const ledger::ValidatorInfo& info) {
  const auto tls = discovery::trust_one(info);
  PLEDGER_TRY(tls);
  const auto response = net::fetch(address, *tls, {.target = protocol::kNewestSealPath}, 2s);
  if (response || response.error().code != "untrusted_certificate") return {};
  return fail(
      "wrong_validator",
      fmt::format("{} does not show a current certificate of {}: the charter is of another "
                  "ledger, `validators` is out of order, or the certificate has expired ({})",
                  to_string(address), info.name, response.error().message));
}

}  // namespace

Result<std::unique_ptr<Server>> Server::start(const Config& config) {
  const auto validators = load_validators(config);
  PLEDGER_TRY(validators);
  const auto tls = members_tls(config);
  PLEDGER_TRY(tls);
  auto server =
      std::make_unique<RunningServer>(config, policy_of(config, tls->certificates), *validators);
  PLEDGER_TRY(server->listen_to_members(config, tls->tls));
  PLEDGER_TRY(server->listen_to_operators(config));
  tls->begin_renewing();
  spdlog::info("the relay listens on {}", net::to_string(config.listen));
  return server;
}

Result<> check(const Config& config) {
  const auto known = load_validators(config);
  PLEDGER_TRY(known);
  PLEDGER_TRY(members_tls(config));
  const ledger::SharedSet set =
      discovery::ask_for_updates(*known, config.validators, {saved_governors(config)});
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

}  // namespace pledger::relay
