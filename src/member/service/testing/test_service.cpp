#include "service/testing/test_service.h"

#include "plugins/plugins.h"
#include "wallet/sync/ledger_clock.h"

namespace pledger::service {
namespace {

using namespace std::chrono_literals;

class Recorder final : public Channel {
 public:
  explicit Recorder(std::shared_ptr<Response> response) : response_(std::move(response)) {}
  ~Recorder() override { response_->is_over = true; }

  void send(net::HttpReply reply) override {
    begin(reply.status, std::move(reply.headers));
    for (const net::SharedBytes& part : reply.body) write(part);
    end_stream(true);
  }
  void begin_stream(net::Headers headers) override { begin(200, std::move(headers)); }
  void write(net::SharedBytes chunk) override {
    response_->text += as_text(*chunk);
    if (response_->unread) response_->unread->push_back(std::move(chunk));
  }
  void end_stream(bool is_whole) override {
    (is_whole ? response_->is_whole : response_->is_over) = true;
  }
  bool is_open() const override { return response_.use_count() > 1; }

 private:
  void begin(unsigned status, net::Headers headers) {
    PLEDGER_CHECK(response_->status == 0);
    response_->status = status;
    response_->headers = std::move(headers);
  }

  std::shared_ptr<Response> response_;
};

}  // namespace

std::string Response::code() const { return status < 300 ? "" : json()["error"]["code"]; }

TestService::TestService(notes::MemberId member, consortium::TestGenesis genesis, size_t cores)
    : TestService(std::make_shared<World>(std::move(genesis)), member, cores) {
  wait_until_ready();
}

TestService::TestService(std::shared_ptr<World> world, notes::MemberId member, size_t cores)
    : world_(std::move(world)), member_(member), proving_(loop, loop, ledger.prover(), cores, 1s) {
  const std::map<std::string, std::vector<Role>> clerks = {
      {"viewer", {Role::view}},
      {"enterer", {Role::enter}},
      {"approver", {Role::approve}},
      {"administrator", {Role::administer}},
      {"both", {Role::enter, Role::approve}},
      {"almighty", {kAllRoles.begin(), kAllRoles.end()}},
      {"nobody", {}}};
  for (const auto& [name, roles] : clerks) {
    PLEDGER_CHECK(Staff::install(*storage, {name, roles, "", hash_token(name)}).has_value());
  }
  open();
  // A further store must be able to get its place before it has saved anything of the past.
  PLEDGER_CHECK(loop.run_until([&] { return service_->wallet().ready(); }, 60s));
}

std::shared_ptr<Response> TestService::begin(net::HttpRequest request) {
  auto response = std::make_shared<Response>();
  service_->handle(std::move(request), std::make_unique<Recorder>(response));
  return response;
}

Response TestService::send(net::HttpRequest request) {
  const auto response = begin(std::move(request));
  PLEDGER_CHECK(loop.run_until(
      [&] {
        const bool is_endless =
            net::find_header(response->headers, "Content-Type") == "text/event-stream";
        return response->is_whole || response->is_over || is_endless;
      },
      90s));
  return *response;
}

Response TestService::call(const std::string& clerk, std::string_view line,
                           const nlohmann::json& body) {
  return send(request_by(clerk, line, body.is_null() ? "" : body.dump()));
}

net::HttpRequest TestService::request_by(const std::string& clerk, std::string_view line,
                                         std::string_view body) {
  net::HttpRequest request{.method = std::string(line.substr(0, line.find(' '))),
                           .target = std::string(line.substr(line.find(' ') + 1)),
                           .headers = {{"Content-Type", "application/json"}},
                           .body = to_bytes(as_bytes(body))};
  if (!clerk.empty()) request.headers.emplace_back("Authorization", "Bearer " + clerk);
  return request;
}

void TestService::set_validators(wallet::FakeNetwork::Health health) {
  for (auto& validator : network.validators) validator.health = health;
}

void TestService::cut_power_and_restart() {
  service_.reset();
  storage = storage->after_power_cut();
  open();
}

void TestService::put_back(std::shared_ptr<wallet::MemoryStorage> backup) {
  service_.reset();
  storage = std::move(backup);
  const Clerk admin{kFirstAdministrator,
                    {kAllRoles.begin(), kAllRoles.end()},
                    "",
                    hash_token(kFirstAdministrator)};
  const Repair repair{.administrator = admin, .is_restore = true, .issued_at = ledgers_end()};
  PLEDGER_CHECK(Restore::reset_administrator(*storage, repair).has_value());
  open();
}

net::HttpRequest TestService::confirmation_of_restore(const std::string& token) {
  using nlohmann::json;
  const json clerks = call(token, "GET /v1/clerks").json()["clerks"];
  json stated{{"clerks", json::array()},
              {"approval_above", call(token, "GET /v1/policy").json()["approval_above"]}};
  for (const json& one : clerks) {
    stated["clerks"].push_back({{"name", one["name"]}, {"roles", one["roles"]}});
  }
  return request_by(token, "POST /v1/restore/confirm", stated.dump());
}

void TestService::wait_until_ready() {
  const auto is_ready = [this] {
    return service_->wallet().ready() && !service_->wallet().clock().is_worth_awaiting();
  };
  PLEDGER_CHECK(loop.run_until(is_ready, 60s));
}

void TestService::open() {
  const auto reopen = [this] {
    loop.post([this] {
      const bool had_caught_up = context().restore.has_caught_up();
      cut_power_and_restart();
      if (had_caught_up) context().restore.note_had_caught_up();
    });
  };
  service_ =
      Service::open({.seed = ledger.genesis().seeds.at(member_),
                     .charter = ledger.genesis().genesis.charter,
                     .validators = network.directory(),
                     .data = folder_.path() / "data",
                     .hashing = loop,
                     .workers = loop,
                     .restores = restores,
                     .max_pending = max_pending,
                     .feed = feed},
                    make_plugins(),
                    {loop, loop, loop, proving_, network, storage, {}, {}, nullptr, {}, reopen})
          .value();
  // Whatever issuer a test or a fuzzer names, no call leaves the process.
  const auto reach_nothing = [](const sign_on::Fetch&) -> Result<net::HttpResponse> {
    return fail("provider_failed", "there is no provider");
  };
  const auto run = [this](Task work) { loop.post(std::move(work)); };
  PLEDGER_CHECK(context().sign_on.use_link({reach_nothing, run}).has_value());
}

}  // namespace pledger::service
