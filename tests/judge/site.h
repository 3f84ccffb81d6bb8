// One copy of the party's real wallet service, with a disk and a link of its own.
#pragma once

#include "judge/world.h"
#include "service/testing/test_service.h"

namespace pledger::reference {

inline constexpr const char* kBoss = "boss";  // Approves and administers, and enters nothing.

class Site final : private wallet::Transport, private Workers {
 public:
  Site(World& world, size_t copy);

  bool is_ready() const { return service_ && service_->wallet().ready(); }
  // Runs the world until the wallet is ready, and then until it has answered.
  service::Response call(const std::string& clerk, std::string_view line,
                         const std::string& body = "");
  // The same, but only until what the call asked for is on the disk. False if it is refused.
  bool send_and_leave(const std::string& clerk, std::string_view line, const std::string& body);

  ledger::Position read();  // The wallet has read all below it.
  void cut_power(Duration span);
  void take_image() { image_ = storage_->after_power_cut(); }
  void put_back(Duration span);
  void jam(Duration span) { jammed_until_ = world_.loop.now() + span; }
  void blind(Duration span) { blind_until_ = world_.loop.now() + span; }

 private:
  using Done = Callback<wallet::Response>;

  std::shared_ptr<service::Response> begin(const std::string& clerk, std::string_view line,
                                           const std::string& body);
  void start();
  void watch_reading();

  void run(Task work) override;  // On the disk.
  uint32_t routes() const override { return world_.network.routes(); }
  uint32_t sources() const override { return world_.network.sources(); }
  void post(uint32_t route, uint32_t validator, Bytes envelope, Duration timeout,
            Done done) override;
  void get(uint32_t source, const protocol::FeedRange& range, Duration timeout,
           const net::SharedControl& control, Done done) override;
  void ping(uint32_t route, Duration timeout, Done done) override {
    world_.network.ping(route, timeout, std::move(done));
  }
  void get_updates(uint32_t source, uint64_t first, Duration timeout, Done done) override {
    world_.network.get_updates(source, first, timeout, std::move(done));
  }

  World& world_;
  size_t copy_;
  Instant jammed_until_;
  Instant blind_until_;
  ledger::Position heeded_ = 0;
  TempDir folder_;
  std::shared_ptr<wallet::MemoryStorage> storage_ = std::make_shared<wallet::MemoryStorage>();
  std::shared_ptr<wallet::MemoryStorage> image_;
  wallet::PooledProving proving_;
  std::unique_ptr<service::Service> service_;
};

}  // namespace pledger::reference
