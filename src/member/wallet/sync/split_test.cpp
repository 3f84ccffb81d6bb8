// A wallet in Hong Kong that still reaches every relay when Asia and Dubai are split from the rest.
// All times are virtual, and count from when the relays on its side say that they are cut off.
#include <gtest/gtest.h>

#include "testing/seeded_random.h"
#include "wallet/sync/file_stream.h"
#include "wallet/testing/view_from_home.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

class WalletInASplit {
 public:
  struct Longest {
    Duration call{};
    Duration seal{};
  };

  WalletInASplit(uint32_t seed, uint32_t relays)
      : random_(seed), network_(loop_, ledger_, 15, relays) {
    view_.place_validators({5, 3, 2, 2, 3});
    network_.commit_time = network_.confirm_time = 100ms;
    client_.observe([this](uint32_t, const protocol::Reply& reply) { stream_.know(reply.seal); });
    stream_.seek(1);
    play(5s);
  }

  // A seal closes four times a second, and a call begins with every second one.
  Longest play(Duration span) {
    longest_ = {};
    for (int step = 0; step < span / 250ms; ++step, loop_.run_for(250ms)) {
      ledger_.seal(true);
      closed_at_[ledger_.seals().size()] = loop_.now();
      if (step % 2 != 0) continue;
      client_.confirm([this, began = loop_.now()](const protocol::Reply&) {
        longest_.call = std::max(longest_.call, loop_.now() - began);
      });
    }
    if (const auto missing = closed_at_.find(stream_.next()); missing != closed_at_.end())
      longest_.seal = std::max(longest_.seal, loop_.now() - missing->second);
    longest_.call = std::max(longest_.call, client_.longest_wait());
    return longest_;
  }

  ViewFromHome& view() { return view_; }

 private:
  void take() {
    while (const auto file = stream_.take()) {
      if (closed_at_.contains(file->seal))
        longest_.seal = std::max(longest_.seal, loop_.now() - closed_at_[file->seal]);
    }
  }

  testing::SeededRandom random_;
  testing::VirtualLoop loop_;
  consortium::TestLedger ledger_;
  FakeNetwork network_;
  ViewFromHome view_{loop_, network_};
  Client client_{loop_, view_, network_.directory()};
  FileStream stream_{loop_,
                     client_.feed_sources(),
                     ledger::Part::scan,
                     FileStream::AtEnd::poll,
                     [this] { take(); },
                     &client_.seal_check()};
  std::map<ledger::SealNumber, Instant> closed_at_;
  Longest longest_;
};

TEST(Split, AWalletThatReachesBothSidesSoonMovesAndLaterComesHome) {
  for (uint32_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    WalletInASplit wallet(seed, 10 + seed % 2 * 5);
    wallet.view().split_off = {1, 2, 3};
    const auto moving = wallet.play(5s);
    EXPECT_LT(moving.call, 2500ms);
    EXPECT_LT(moving.seal, 3s);
    const auto moved = wallet.play(8s);
    EXPECT_LT(moved.call, 450ms);  // It is 196 or 212 ms to the other side, which are 95 apart.
    EXPECT_LT(moved.seal, 250ms);
    wallet.view().split_off.clear();
    wallet.play(12s);
    const auto back = wallet.play(3s);
    EXPECT_LT(back.call, 160ms);  // With two validators at home, Singapore's confirm too.
    EXPECT_EQ(ViewFromHome::region_of_relay(wallet.view().last_route), ViewFromHome::kHome);
    EXPECT_LT(back.seal, 150ms);
  }
}

// The relays at home need a second longer than the links do.
TEST(Split, AWalletWhoseRegionReturnsIsHomeWithinSeconds) {
  for (uint32_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    WalletInASplit wallet(seed, 15);
    ViewFromHome& view = wallet.view();
    view.split_off = {ViewFromHome::kHome};
    view.reaches_abroad = false;
    wallet.play(40s + seed * 750ms);
    view.reaches_abroad = true;
    wallet.play(1s);
    view.split_off.clear();
    wallet.play(12s);
    view.seals_from_abroad = 0;
    EXPECT_LT(wallet.play(3s).seal, 25ms);
    EXPECT_EQ(view.seals_from_abroad, 0);
    EXPECT_EQ(ViewFromHome::region_of_relay(view.last_route), ViewFromHome::kHome);
  }
}

}  // namespace
}  // namespace pledger::wallet
