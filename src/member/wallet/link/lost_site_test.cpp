// Busy and quiet wallets in three sites, when some machines fall silent. All times are virtual.
#include <gtest/gtest.h>

#include "base/percentile.h"
#include "crypto/random.h"
#include "testing/seeded_random.h"
#include "wallet/link/client.h"
#include "wallet/testing/fake_network.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

constexpr std::array<uint32_t, 4> kSiteOfRelay{0, 1, 2, 2};
constexpr uint32_t kValidators = 39;
constexpr Duration kProofTime = 1s;
// The longest that a relay takes to find that a validator is silent.
constexpr Duration kRelayNoticesAfter = 600ms;

// The leader is in site 0, and site 2 has nine validators.
uint32_t site_of(uint32_t validator) { return validator / 15; }

// The network as a wallet in one site meets it. A loss also takes the replies that are on their
// way.
class SiteView final : public Transport {
 public:
  SiteView(Loop& loop, FakeNetwork& network, uint32_t site, Duration distance)
      : loop_(loop), network_(network), site_(site), distance_(distance) {}

  uint32_t routes() const override { return network_.routes(); }
  uint32_t sources() const override { return network_.sources(); }

  void post(uint32_t route, uint32_t validator, Bytes envelope, Duration timeout,
            Callback<Response> done) override {
    network_.relays[route].extra_delay = between(site_, kSiteOfRelay[route]);
    network_.validators[validator].extra_delay = between(kSiteOfRelay[route], site_of(validator));
    auto once = std::make_shared<Callback<Response>>(std::move(done));
    const auto reply = [once](Response response) {
      if (*once) std::exchange(*once, nullptr)(std::move(response));
    };
    out_.push_back({route, validator, reply});
    if (relays_have_noticed_) loop_.post([this] { fail_calls_to_the_silent(); });
    auto unless_lost = [=, this, deadline = loop_.now() + timeout](Response response) {
      const bool is_lost = network_.relays[route].silent ||
                           network_.validators[validator].health == FakeNetwork::Health::silent;
      if (!is_lost) return reply(std::move(response));
      loop_.after(deadline - loop_.now(), [reply] { reply({}); });
    };
    network_.post(route, validator, std::move(envelope), timeout, std::move(unless_lost));
  }

  void ping(uint32_t route, Duration timeout, Callback<Response> done) override {
    network_.relays[route].extra_delay = between(site_, kSiteOfRelay[route]);
    network_.ping(route, timeout, std::move(done));
  }

  void get(uint32_t source, const protocol::FeedRange& range, Duration timeout,
           const net::SharedControl& control, Callback<Response> done) override {
    network_.get(source, range, timeout, control, std::move(done));
  }

  void get_updates(uint32_t source, uint64_t first, Duration timeout,
                   Callback<Response> done) override {
    network_.get_updates(source, first, timeout, std::move(done));
  }

  // From now on, a working relay fails each call to a silent validator, those under way too.
  void fail_calls_to_the_silent() {
    relays_have_noticed_ = true;
    for (const auto& [route, validator, reply] : std::exchange(out_, {})) {
      if (network_.relays[route].silent ||
          network_.validators[validator].health != FakeNetwork::Health::silent) {
        continue;
      }
      loop_.after(between(site_, kSiteOfRelay[route]),
                  [reply] { reply({Response::kUnreachable}); });
    }
  }

 private:
  struct Call {
    uint32_t route;
    uint32_t validator;
    std::function<void(Response)> reply;  // Only the first counts.
  };

  Duration between(uint32_t from, uint32_t to) const { return from == to ? 0ms : distance_; }

  Loop& loop_;
  FakeNetwork& network_;
  uint32_t site_;
  Duration distance_;
  std::vector<Call> out_;
  bool relays_have_noticed_ = false;
};

class LostSiteTest : public ::testing::Test {
 protected:
  struct Member {
    Member(Loop& loop, SiteView& view, const FakeNetwork& network)
        : client(loop, view, network.directory()) {}

    Client client;
    bool is_confirming = false;
  };

  void start(Duration distance) {
    network.commit_time += distance;
    network.confirm_time = distance;
    for (uint32_t id = 15; id < kValidators; ++id) network.validators[id].extra_hold = distance;
    for (uint32_t site = 0; site < 3; ++site) {
      SiteView& view = views.emplace_back(loop, network, site, distance);
      add_members(view, 1, 16ms);
      add_members(view, 10, 333ms);
      add_members(view, 200, 10s);
    }
    loop.run_for(8s);
  }

  void add_members(SiteView& view, int count, Duration mean_gap) {
    for (int added = 0; added < count; ++added) {
      Member& member = members.emplace_back(loop, view, network);
      confirm(member);
      keep_entering(member, mean_gap);
    }
  }

  // As a wallet does: at most two a second.
  void confirm(Member& member) {
    if (std::exchange(member.is_confirming, true)) return;
    member.client.confirm(
        [&](const auto&) { loop.after(500ms, [&] { member.is_confirming = false; }); });
  }

  void keep_entering(Member& member, Duration mean_gap) {
    loop.after(Duration(crypto::random_below(2 * mean_gap.count())), [&, mean_gap] {
      confirm(member);
      loop.after(kProofTime, [&] {
        member.client.submit(
            draw, [&, sent = loop.now()](const auto&) { waits.push_back(loop.now() - sent); });
      });
      keep_entering(member, mean_gap);
    });
  }

  // Of the records that are answered in the next `span`, in order of length.
  std::vector<Duration> waits_in(Duration span) {
    waits.clear();
    loop.run_for(span);
    std::ranges::sort(waits);
    return waits;
  }

  double envelopes_for_each_call() const {
    double calls = 0;
    for (const Member& member : members) calls += static_cast<double>(member.client.counts().calls);
    return static_cast<double>(network.called.size()) / calls;
  }

  testing::SeededRandom random{1};
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  FakeNetwork network{loop, ledger, kValidators, kSiteOfRelay.size()};
  ledger::Transaction draw =
      ledger
          .prove(consortium::kMill,
                 ledger.plan(consortium::kMill, {{{pool::Operation::draw, "A", {5}}}}))
          .value();
  std::deque<SiteView> views;
  std::deque<Member> members;
  std::vector<Duration> waits;
};

TEST_F(LostSiteTest, ASiteThatFallsSilentWithItsTwoRelaysDelaysFewRecordsAndBriefly) {
  start(80ms);
  for (uint32_t id = 30; id < kValidators; ++id) {
    network.validators[id].health = FakeNetwork::Health::silent;
  }
  network.relays[2].silent = network.relays[3].silent = true;
  loop.after(kRelayNoticesAfter, [&] {
    for (SiteView& view : views) view.fail_calls_to_the_silent();
  });
  const std::vector<Duration> at_first = waits_in(5s);
  EXPECT_LE(percentile(at_first, 0.99), 1100ms);
  EXPECT_LE(at_first.back(), 2s);
  EXPECT_LE(percentile(waits_in(15s), 0.999), 350ms);  // By the longest way, a record takes 344 ms.
  EXPECT_LE(envelopes_for_each_call(), 1.25);
}

TEST_F(LostSiteTest, OneSilentRelayWithNoDistanceCostsLittle) {
  start(0ms);
  network.relays[0].silent = true;
  EXPECT_LE(waits_in(8s).back(), 200ms);
  EXPECT_LE(envelopes_for_each_call(), 1.05);
}

}  // namespace
}  // namespace pledger::wallet
