// Many wallets follow a quiet ledger that turns busy at once. All times are virtual.
#include <gtest/gtest.h>

#include <deque>

#include "crypto/random.h"
#include "testing/seeded_random.h"
#include "testing/virtual_loop.h"
#include "wallet/sync/file_stream.h"

namespace pledger::wallet::surge {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kWallets = 320;
constexpr uint32_t kForCalls = 2;
constexpr uint32_t kForFeed = 16;
constexpr Duration kSealGap = 250ms;
constexpr Duration kQuietFor = 55s;
// The feed takes 70% of a relay's time, and a handshake as much as six replies.
constexpr Duration kTimeForSeal = kSealGap * 7 / 10 * kForFeed / kWallets;
constexpr Duration kTimeForHandshake = 6 * kTimeForSeal;
constexpr Duration kConnectionLasts = 30s;

Instant closing_of(ledger::SealNumber seal) {
  return Instant(kQuietFor) + int64_t(seal) * kSealGap;
}

struct World {
  // When that relay will have done this too. Cancelling takes nothing out of its queue.
  Instant queue_at(uint32_t relay, Duration work) {
    return free_at[relay] = std::max(free_at[relay], loop.now()) + work;
  }

  testing::VirtualLoop loop;
  std::array<Instant, kForCalls + kForFeed> free_at{};
  size_t handshakes = 0;
  size_t asked_of_relays_for_calls = 0;
  Duration worst_lag{};
};

class Reader final : public Transport {
 public:
  explicit Reader(World& world) : world_(world) {
    stream_.seek(1);
    keep_calling();
  }

  uint32_t routes() const override { return kForCalls; }
  uint32_t sources() const override { return kForCalls + kForFeed; }
  bool has_feed_relays() const override { return true; }
  void post(uint32_t, uint32_t, Bytes, Duration, Callback<Response>) override {}
  void ping(uint32_t, Duration, Callback<Response>) override {}
  void get_updates(uint32_t, uint64_t, Duration, Callback<Response>) override {}

  void get(uint32_t relay, const protocol::FeedRange& range, Duration,
           const net::SharedControl& control, Callback<Response> done) override {
    if (relay < kForCalls) ++world_.asked_of_relays_for_calls;
    const auto pending = std::make_shared<Callback<Response>>(std::move(done));
    control->on_cancel = [pending] { *pending = nullptr; };
    auto& [open_at, used_at] = connections_[relay];
    if (std::exchange(used_at, loop_.now()) < loop_.now() - kConnectionLasts) {
      open_at = world_.queue_at(relay, kTimeForHandshake);
      ++world_.handshakes;
    }
    const Instant arrives = std::max(open_at, loop_.now()) + 1ms;
    const Instant due = std::clamp<Instant>(closing_of(range.first), arrives, arrives + 1s);
    loop_.after(due - loop_.now(), [=, this] { answer(relay, range, pending); });
  }

  void note_lag() const {
    world_.worst_lag = std::max(world_.worst_lag, loop_.now() - closing_of(stream_.next()));
  }

 private:
  struct Connection {
    Instant open_at;
    Instant used_at = Instant::min();
  };

  void answer(uint32_t relay, const protocol::FeedRange& range,
              const std::shared_ptr<Callback<Response>>& pending) {
    if (!*pending) return;
    Response response{Response::kNotYet};
    for (auto seal = range.first;
         seal < range.first + range.count && closing_of(seal) <= loop_.now(); ++seal) {
      response.status = Response::kOk;
      protocol::append_feed_file(response.body, Bytes(1));
      if (!range.is_header_only) world_.queue_at(relay, kTimeForSeal);
    }
    loop_.after(world_.queue_at(relay, {}) - loop_.now() + 1ms, [pending, response] {
      if (*pending) std::exchange(*pending, nullptr)(response);
    });
  }

  void keep_calling() {
    if (loop_.now() > closing_of(0)) stream_.know((loop_.now() - closing_of(0)) / kSealGap);
    loop_.after(1ms * crypto::random_below(3000), [this] { keep_calling(); });
  }

  void take() {
    note_lag();
    while (stream_.take()) {
    }
  }

  World& world_;
  Loop& loop_ = world_.loop;
  std::map<uint32_t, Connection> connections_;
  FeedSources sources_{loop_, *this};
  // Detail files need no signature.
  FileStream stream_{loop_, sources_, ledger::Part::detail, FileStream::AtEnd::poll,
                     [this] { take(); }};
};

TEST(FeedSurge, NeitherALedgerThatTurnsBusyNorAStallStartsAStormOfHandshakes) {
  for (const uint64_t seed : {1, 2, 3}) {
    SCOPED_TRACE(seed);
    const testing::SeededRandom random{seed};
    World world;
    std::deque<Reader> readers;
    for (; readers.size() < kWallets; world.loop.run_for(30ms)) readers.emplace_back(world);
    world.loop.run_for(closing_of(0) - world.loop.now());
    const auto read_on = [&] {
      world.handshakes = world.asked_of_relays_for_calls = 0;
      world.worst_lag = {};
      world.loop.run_for(20s);
      for (const Reader& reader : readers) reader.note_lag();
    };
    read_on();
    EXPECT_LT(world.handshakes, kWallets);
    EXPECT_LT(world.worst_lag, 1500ms);
    EXPECT_EQ(world.asked_of_relays_for_calls, 0);

    // Every relay stalls for a second.
    for (uint32_t relay = 0; relay < world.free_at.size(); ++relay) world.queue_at(relay, 1s);
    read_on();
    EXPECT_LT(world.handshakes, 2 * kWallets);
    EXPECT_LT(world.worst_lag, 7s);
  }
}

}  // namespace
}  // namespace pledger::wallet::surge
