// A wallet whose nearest relays still reply, though their site is cut off from the majority.
#include <gtest/gtest.h>

#include "testing/seeded_random.h"
#include "wallet/link/client.h"
#include "wallet/testing/fake_network.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

class CutOffSite {
 public:
  CutOffSite(uint32_t seed, uint32_t near_relays, Duration distance)
      : random_(seed), near_relays_(near_relays), network_(loop_, ledger_, 9, 3 * near_relays) {
    for (uint32_t id = near_relays; id < network_.relays.size(); ++id)
      network_.relays[id].extra_delay = distance;
    for (int count = 0; count < 20; ++count) wait_for_answer();
  }

  void set_cut_off(bool is_cut_off, bool says_so) {
    for (uint32_t id = 0; id < near_relays_; ++id) {
      network_.relays[id].is_cut_off = is_cut_off;
      network_.relays[id].says_it_is_cut_off = says_so;
    }
  }

  // How long one call takes. A second's pause follows.
  Duration wait_for_answer() {
    const Instant began = loop_.now();
    bool is_answered = false;
    const auto call = client_.confirm([&](const protocol::Reply&) { is_answered = true; });
    loop_.run_until([&] { return is_answered; }, 60s);
    client_.cancel(call);
    const Duration wait = loop_.now() - began;
    loop_.run_for(1s);
    return wait;
  }

 private:
  testing::SeededRandom random_;
  uint32_t near_relays_;
  testing::VirtualLoop loop_;
  consortium::TestLedger ledger_;
  FakeNetwork network_;
  Client client_{loop_, network_, network_.directory()};
};

TEST(CutOffSite, AWalletMovesWithinSecondsAndComesBackAfterwards) {
  for (uint32_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    const Duration distance = seed % 2 == 0 ? 80ms : 0ms;
    CutOffSite site(seed, 2 + seed % 3 * 2, distance);
    site.set_cut_off(true, /*says_so=*/true);
    EXPECT_LT(site.wait_for_answer(), 4s);
    for (int count = 0; count < 30; ++count) ASSERT_LT(site.wait_for_answer(), 1500ms);

    site.set_cut_off(false, false);
    for (int count = 0; count < 150; ++count) site.wait_for_answer();
    EXPECT_LT(site.wait_for_answer(), 40ms);
  }
}

TEST(CutOffSite, AWalletAlsoLeavesRelaysThatPassTheirPings) {
  for (uint32_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    CutOffSite site(seed, 2 + seed % 3 * 2, seed % 2 == 0 ? 80ms : 0ms);
    site.set_cut_off(true, /*says_so=*/false);
    size_t slow = 0;
    for (int count = 0; count < 100; ++count) {
      const Duration wait = site.wait_for_answer();
      ASSERT_LT(wait, 10s);
      slow += wait > 1500ms ? 1 : 0;
    }
    EXPECT_LE(slow, 12);
  }
}

}  // namespace
}  // namespace pledger::wallet
