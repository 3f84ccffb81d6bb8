// Many wallets read from relays whose links are nearly full. All times are virtual.
#include <gtest/gtest.h>

#include <deque>

#include "crypto/random.h"
#include "testing/seeded_random.h"
#include "testing/virtual_loop.h"
#include "wallet/sync/file_stream.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kWallets = 360;
constexpr uint32_t kRelays = 9;  // In three sites, with all wallets in the first.
constexpr Duration kSealGap = 250ms;
constexpr Duration kBetweenSites = 40ms;
constexpr Duration kUntilRelaysHaveIt = 160ms;
constexpr Duration kToServeAll = 170ms;

Duration random_up_to(Duration most) { return Duration(crypto::random_below(most.count())); }
Instant closing_of(ledger::SealNumber seal) { return Instant() + int64_t(seal) * kSealGap; }

// A reply that has joined a link's queue crosses it even if its request is cancelled.
class Relays final : public Transport {
 public:
  // `load` is the share of all links that the feed needs.
  Relays(Loop& loop, double load)
      : loop_(loop),
        time_for_seal_(std::chrono::round<Duration>(load * kSealGap * kRelays / kWallets)) {}

  uint32_t routes() const override { return kRelays; }
  uint32_t sources() const override { return kRelays; }
  void post(uint32_t, uint32_t, Bytes, Duration, Callback<Response>) override {}
  void ping(uint32_t, Duration, Callback<Response>) override {}
  void get_updates(uint32_t, uint64_t, Duration, Callback<Response>) override {}

  void get(uint32_t source, const protocol::FeedRange& range, Duration,
           const net::SharedControl& control, Callback<Response> done) override {
    const auto pending = std::make_shared<Callback<Response>>(std::move(done));
    control->on_cancel = [=, this] {
      loop_.after(way_to(source), [pending] { *pending = nullptr; });
    };
    const Instant arrives = loop_.now() + way_to(source);
    const Instant published = publishing_of(range.first);
    const Duration wait_for_turn = range.is_header_only ? 0s : random_up_to(kToServeAll);
    const Instant turn = arrives < published ? published + wait_for_turn : arrives;
    loop_.after(turn - loop_.now(), [=, this] { send(source, range, pending); });
  }

  bool is_site_lost = false;
  ledger::SealNumber stutters_from = UINT64_MAX;  // Then a third of the seals come with the next.
  uint64_t seals_sent = 0;

 private:
  static Duration way_to(uint32_t source) { return source % 3 == 0 ? 1ms : kBetweenSites; }

  Instant publishing_of(ledger::SealNumber seal) const {
    return closing_of(seal >= stutters_from && seal % 3 == 0 ? seal + 1 : seal) +
           kUntilRelaysHaveIt;
  }

  void send(uint32_t source, const protocol::FeedRange& range,
            const std::shared_ptr<Callback<Response>>& pending) {
    if (!*pending || (is_site_lost && source % 3 == 1)) return;
    Bytes body;
    Instant& free_at = free_at_[source];
    free_at = std::max(free_at, loop_.now());
    const ledger::SealNumber end = range.first + (range.is_header_only ? 0 : range.count);
    for (auto seal = range.first; seal < end && publishing_of(seal) <= loop_.now(); ++seal) {
      protocol::append_feed_file(body, Bytes(1));
      free_at += time_for_seal_;
      ++seals_sent;
    }
    loop_.after(free_at - loop_.now() + way_to(source), [pending, body = std::move(body)] {
      if (*pending) std::exchange(*pending, nullptr)({Response::kOk, body});
    });
  }

  Loop& loop_;
  const Duration time_for_seal_;
  std::array<Instant, kRelays> free_at_{};
};

class Crowd {
 public:
  explicit Crowd(double load) : relays_(loop_, load) {
    // A tenth of the wallets are busy, and so hear of each seal from a validator at once.
    for (uint32_t id = 0; id < kWallets; ++id) readers_.emplace_back(*this, id % 10 ? 3s : 200ms);
    read_for(10s);
  }

  void set_site_lost(bool is_lost) { relays_.is_site_lost = is_lost; }

  void start_stuttering() { relays_.stutters_from = loop_.now().time_since_epoch() / kSealGap + 8; }

  struct Reading {
    Duration worst_lag{};
    double sent_for_each_needed = 0;
  };
  Reading read_for(Duration span) {
    worst_lag_ = {};
    relays_.seals_sent = seals_taken_ = 0;
    loop_.run_for(span);
    for (const Reader& reader : readers_) note_lag(reader.stream.next());
    return {worst_lag_, 1.0 * relays_.seals_sent / seals_taken_};
  }

 private:
  struct Reader {
    Reader(Crowd& crowd, Duration longest_between_calls)
        : crowd(crowd), longest_between_calls(longest_between_calls) {
      stream.seek(1);
      keep_calling();
    }
    void take() {
      for (; const auto file = stream.take(); ++crowd.seals_taken_) crowd.note_lag(file->seal);
    }
    void keep_calling() {
      stream.know(crowd.loop_.now().time_since_epoch() / kSealGap);
      crowd.loop_.after(random_up_to(longest_between_calls), [this] { keep_calling(); });
    }

    Crowd& crowd;
    Duration longest_between_calls;
    FeedSources sources{crowd.loop_, crowd.relays_};
    // Detail files need no signature.
    FileStream stream{crowd.loop_, sources, ledger::Part::detail, FileStream::AtEnd::poll,
                      [this] { take(); }};
  };

  void note_lag(ledger::SealNumber seal) {
    worst_lag_ = std::max(worst_lag_, loop_.now() - closing_of(seal));
  }

  testing::VirtualLoop loop_;
  Relays relays_;
  std::deque<Reader> readers_;
  Duration worst_lag_{};
  uint64_t seals_taken_ = 0;
};

// Once the site is lost, the feed needs nine tenths of the links that are left.
TEST(FeedCrowd, LosingASiteStartsNoFloodOfSecondRequests) {
  for (const uint64_t seed : {11, 12, 13, 14}) {
    SCOPED_TRACE(seed);
    const testing::SeededRandom random{seed};
    Crowd crowd(0.6);
    EXPECT_LT(crowd.read_for(5s).sent_for_each_needed, 1.03);

    crowd.set_site_lost(true);
    const Crowd::Reading meanwhile = crowd.read_for(20s);
    EXPECT_LT(meanwhile.sent_for_each_needed, 1.04);
    EXPECT_LT(meanwhile.worst_lag, 5s);

    crowd.set_site_lost(false);
    crowd.read_for(5s);
    EXPECT_LT(crowd.read_for(5s).worst_lag, 750ms);
  }
}

TEST(FeedCrowd, SealsThatAreLateAtEveryRelayAreStillSentOnce) {
  const testing::SeededRandom random{15};
  Crowd crowd(0.5);
  crowd.start_stuttering();
  const Crowd::Reading reading = crowd.read_for(20s);
  EXPECT_LT(reading.sent_for_each_needed, 1.06);
  EXPECT_LT(reading.worst_lag, 1s);
}

}  // namespace
}  // namespace pledger::wallet
