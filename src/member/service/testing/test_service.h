// For tests and fuzzers: one party's service on virtual time, in front of a ledger in memory.
#pragma once

#include "base/temp_dir.h"
#include "service/api/service.h"
#include "wallet/store/memory_storage.h"
#include "wallet/testing/fake_network.h"

namespace pledger::service {

// What has come back for one call so far.
struct Response {
  unsigned status = 0;
  net::Headers headers;
  std::string text;
  bool is_over = false;  // The service has let go of the call, or broken its reply off.
  bool is_whole = false;
  // Set it for a client that stops reading. It holds each chunk, as a full socket would.
  std::optional<std::vector<net::SharedBytes>> unread;

  nlohmann::json json() const { return nlohmann::json::parse(text); }
  // The error's code, or "" for a success.
  std::string code() const;
};

// Its clerks are named after their one role (viewer, enterer, approver, administrator), with `both`
// to enter and approve, `almighty` and `nobody`. Each has its name as its token, and no password.
class TestService {
  struct World {
    testing::VirtualLoop loop;
    consortium::TestLedger ledger;
    wallet::FakeNetwork network{loop, ledger};

    explicit World(consortium::TestGenesis genesis) : ledger(std::move(genesis)) {}
  };
  std::shared_ptr<World> world_;

 public:
  explicit TestService(notes::MemberId member = consortium::kMill)
      : TestService(member, consortium::TestLedger().genesis()) {}
  TestService(notes::MemberId member, consortium::TestGenesis genesis,
              size_t cores = wallet::Proving::kUnlimited);
  // One more wallet on the other's ledger and loop.
  TestService(notes::MemberId member, const TestService& other)
      : TestService(other.world_, member, wallet::Proving::kUnlimited) {}

  // Returns at once.
  std::shared_ptr<Response> begin(net::HttpRequest request);
  // These run the loop until there is an answer. `line` is like "GET /v1/balances".
  Response send(net::HttpRequest request);
  Response call(const std::string& clerk, std::string_view line, const nlohmann::json& body = {});
  static net::HttpRequest request_by(const std::string& clerk, std::string_view line,
                                     std::string_view body = "");

  const Routes& routes() const { return service_->router().routes(); }
  Context& context() { return service_->context(); }
  void set_validators(wallet::FakeNetwork::Health health);
  // It is not ready yet when this returns.
  void cut_power_and_restart();
  // The same on an older store, after `reset-admin --restored`. The token of `admin` is its name.
  void put_back(std::shared_ptr<wallet::MemoryStorage> backup);
  net::HttpRequest confirmation_of_restore(const std::string& token = kFirstAdministrator);
  void wait_until_ready();
  ledger::Position ledgers_end() const { return ledger.seals().back().header.end; }
  pool::Balances on_ledger() const { return ledger.restore(member_).balances; }

  testing::VirtualLoop& loop = world_->loop;
  consortium::TestLedger& ledger = world_->ledger;
  wallet::FakeNetwork& network = world_->network;
  std::shared_ptr<wallet::MemoryStorage> storage = std::make_shared<wallet::MemoryStorage>();
  // As in Setup, from the next start on.
  std::vector<Repair> restores;
  size_t max_pending = wallet::Options{}.max_pending;
  wallet::FeedMode feed = wallet::FeedMode::full;

 private:
  TestService(std::shared_ptr<World> world, notes::MemberId member, size_t cores);
  void open();

  notes::MemberId member_;
  TempDir folder_;  // The data lies one level down, since a wallet keeps files beside that.
  wallet::PooledProving proving_;
  std::unique_ptr<Service> service_;
};

}  // namespace pledger::service
