// Calls to a host's back office. An input is "METHOD TARGET\nBODY", and a form feed starts another
// call. The host has a member `mill`, and has invited `press`. Its relay speaks no TLS, so it has
// no ledger.
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <future>

#include "base/temp_dir.h"
#include "consortium/testing/test_ledger.h"
#include "crypto/random.h"
#include "host/back_office.h"
#include "net/http_server.h"
#include "plugins/plugins.h"
#include "service/api/error_statuses.h"
#include "service/testing/test_service.h"

namespace pledger::host {
namespace {

constexpr size_t kMaxCalls = 4;
#ifdef PLEDGER_LIBFUZZER
constexpr size_t kInputsForOneHost = 50;  // As in wallet_api_fuzzer.cpp.
#else
constexpr size_t kInputsForOneHost = 1;
#endif

// A call that is dropped without an answer breaks its promise, which throws.
struct Caller final : service::Channel {
  void send(net::HttpReply reply) override { answer.set_value(std::move(reply)); }
  void begin_stream(net::Headers) override { PLEDGER_CHECK(false); }
  void write(net::SharedBytes) override {}
  void end_stream(bool) override {}
  bool is_open() const override { return true; }

  std::promise<net::HttpReply> answer;
};

class TestHost {
 public:
  TestHost() {
    const service::Clerk admin{"admin",
                               {service::kAllRoles.begin(), service::kAllRoles.end()},
                               "",
                               service::hash_token("admin")};
    PLEDGER_CHECK(
        MemberFolder(premises_.config, premises_.materials.seed, "mill")
            .create(genesis().seeds.at(consortium::kMill), {.administrator = admin}, {}, {}) &&
        premises_.open() && roster_.load() && premises_.start());
    PLEDGER_CHECK(invitations_
                      .change([](Invitations::ByLabel& all) {
                        all["press"] = {"Press", "secret", UINT64_MAX};
                        return Result<>();
                      })
                      .has_value());
  }
  ~TestHost() {
    back_office_.reset();
    premises_.stop();
    premises_.host.reset();
  }

  void call(const net::HttpRequest& request) {
    auto caller = std::make_unique<Caller>();
    std::future<net::HttpReply> answer = caller->answer.get_future();
    if (operators_.route_of(request) != nullptr) {
      back_office_->handle("", request, std::move(caller));
    } else if (back_office_->takes("press", request) && !back_office_->screen("press", request)) {
      back_office_->handle("press", request, std::move(caller));
    } else {
      return;
    }
    const net::HttpReply reply = answer.get();
    PLEDGER_CHECK(reply.status != 500);
    const auto body = nlohmann::json::parse(as_text(*reply.body.at(0)));
    PLEDGER_CHECK(reply.status < 400 || service::error_statuses().contains(body["error"]["code"]));
  }

 private:
  static const consortium::TestGenesis& genesis() {
    static const consortium::TestGenesis kGenesis = consortium::TestLedger().genesis();
    return kGenesis;
  }

  static ledger::Charter charter() {
    ledger::Charter charter = genesis().genesis.charter;
    charter.validators.push_back({.envelope = crypto::exchange_key(crypto::random_key())});
    return charter;
  }

  Config config() const {
    Config config{.domain = "wallets.test", .threads = 1};
    config.common.data = folder_.path();
    config.common.provers = 1;
    return config;
  }

  const TempDir folder_;
  const std::unique_ptr<net::HttpServer> relay_ =
      net::HttpServer::open({.listen = {"127.0.0.1", 0}, .tls = net::Tls::none()},
                            [](const net::HttpRequest&, const net::Responder& responder) {
                              responder.send({.status = 503});
                            })
          .value();
  Premises premises_{config(),
                     {.seed = notes::random_seed(),
                      .charter = charter(),
                      .endpoints = {.relays = {{"127.0.0.1", relay_->port()}},
                                    .tls = net::Tls::make({}).value()}}};
  Invitations invitations_{premises_.data, premises_.materials.seed};
  Roster roster_{premises_, [](const Account::Ptr&) { return make_plugins(); }};
  const service::Router operators_{BackOffice::operators_routes()};
  BackupRound backups_{premises_, roster_, invitations_};
  std::optional<BackOffice> back_office_{std::in_place, premises_, roster_, invitations_, backups_};
};

}  // namespace
}  // namespace pledger::host

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  spdlog::set_level(spdlog::level::off);
  thread_local std::optional<host::TestHost> host;  // So it ends before any static that it uses.
  static size_t inputs = 0;
  if (inputs++ % host::kInputsForOneHost == 0) host.emplace();

  const std::vector<std::string> calls = absl::StrSplit(std::string(as_text({data, size})),
                                                        absl::MaxSplits('\f', host::kMaxCalls - 1));
  for (const std::string& call : calls) {
    const auto [line, body] =
        std::pair<std::string, std::string>(absl::StrSplit(call, absl::MaxSplits('\n', 1)));
    // That names a file for the host to read, which must not be any on this machine.
    if (document::parse_untrusted(body).contains("backup")) continue;
    host->call(service::TestService::request_by("admin", line, body));
  }
  return 0;
}
