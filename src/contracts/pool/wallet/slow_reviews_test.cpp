// A wallet whose reviews take long, as they do when hundreds of its proofs are held back.
#include "contracts/pool/rules/builder.h"
#include "contracts/pool/wallet/state_of.h"
#include "contracts/pool/wallet/test_party.h"

namespace pledger::pool::slow_reviews_test {
namespace {

// No task runs until the time that was spent has passed.
class BusyLoop final : public Loop {
 public:
  explicit BusyLoop(Loop& world) : world_(world) {}

  void spend(Duration time) { busy_until_ = now() + time; }

  Instant now() const override { return std::max(world_.now(), busy_until_); }
  uint64_t unix_time_ms() const override { return world_.unix_time_ms(); }
  void post(Task task) override { after({}, std::move(task)); }
  void after(Duration delay, Task task) override {
    world_.after(now() + delay - world_.now(), [this, task = std::move(task)]() mutable {
      world_.now() < busy_until_ ? post(std::move(task)) : task();
    });
  }

 private:
  Loop& world_;
  Instant busy_until_;
};

// It makes one empty draft.
class Dawdler final : public wallet::Contract {
 public:
  explicit Dawdler(BusyLoop& loop) : loop_(loop) {}

  const wallet::Vocabulary& vocabulary() const override { return vocabulary_; }
  Result<> open(wallet::Host& given) override {
    host = &given;
    return {};
  }
  Result<> check(const wallet::SealView&, const notes::Member&,
                 const wallet::Request&) const override {
    return {};
  }
  void on_entered(const wallet::RecordView&) override {}
  void on_settled(const wallet::RequestRecord&) override {}
  std::optional<wallet::Draft> next(const wallet::SealView& head) override {
    if (std::exchange(has_drafted_, true)) return std::nullopt;
    Plan plan;
    plan.anchor = head.anchor();
    plan.counters = notes::HintCounters{};
    const Unproved built = build(state_of(head), host->key(), plan).value();
    return wallet::Draft{
        .id = 1, .build = [built] { return wallet::Built{built.statement, built.witness}; }};
  }
  wallet::Review review(wallet::Draft::Id) override {
    loop_.spend(cost);
    spent += cost;
    return verdict;
  }
  void on_dropped(wallet::Draft::Id) override { is_dropped = true; }
  std::optional<std::vector<wallet::HistoryLine>> read(const wallet::SealView&,
                                                       const wallet::Finding&,
                                                       std::optional<wallet::Draft::Id>) override {
    return std::nullopt;
  }

  wallet::Host* host = nullptr;
  wallet::Review verdict = wallet::Review::wait;
  Duration cost = 1s;
  Duration spent{};
  bool is_dropped = false;

 private:
  BusyLoop& loop_;
  wallet::Vocabulary vocabulary_{"dawdler", contract()};
  bool has_drafted_ = false;
};

TEST(SlowReviews, LeaveMostOfTheTimeForReadingSealsAndNoneIsForgotten) {
  TestWorld world;
  BusyLoop loop(world.loop);
  wallet::Contracts contracts = pool_alone(true);
  auto owned = std::make_unique<Dawdler>(loop);
  Dawdler& dawdler = *owned;
  contracts.push_back(std::move(owned));
  const auto mill = Wallet::open(world.ledger.genesis().seeds.at(consortium::kMill),
                                 world.network.directory(), std::move(contracts),
                                 {loop,
                                  world.loop,
                                  world.loop,
                                  *world.proving,
                                  world.network,
                                  std::make_shared<MemoryStorage>(),
                                  {},
                                  consortium::check_acts},
                                 {})
                        .value();
  ASSERT_TRUE(world.loop.run_until([&] { return dawdler.spent > 0s; }, 60s));
  for (int seals = 0; seals < 120; ++seals, world.loop.run_for(250ms)) world.ledger.seal(true);
  EXPECT_LT(dawdler.spent, 10s);

  dawdler.cost = 60s;  // The machine stalls.
  dawdler.host->wake();
  ASSERT_TRUE(world.loop.run_until([&] { return dawdler.spent >= 60s; }, 5s));
  dawdler.verdict = wallet::Review::drop;
  dawdler.host->wake();
  EXPECT_TRUE(world.loop.run_until([&] { return dawdler.is_dropped; }, 65s));
}

}  // namespace
}  // namespace pledger::pool::slow_reviews_test
