// How far back a wallet can go when a recovery has lost both its newest seals and the old history.
#include "service/testing/story.h"
#include "testing/known_bug.h"
#include "testing/seeded_random.h"
#include "wallet/store/undo_log.h"
#include "wallet/sync/bookmark.h"

namespace pledger::service::undo_reach_test {
namespace {

// How far a wallet can go back depends on its waypoints, which each store draws at random.
struct Seeded {
  const testing::SeededRandom seeded{1};
};

class UndoReach : Seeded, public Story {
 protected:
  UndoReach() {
    EXPECT_EQ(enter(draw("OLD", "1")).json()["status"], "committed");
    gone_ = last_seal();
    add_waypoints();
    kept_ = last_seal();
    EXPECT_EQ(enter(draw("LOST", "1")).json()["status"], "committed");
    loop.run_for(5s);
  }

  ledger::SealNumber last_seal() {
    loop.run_for(1s);
    return ledger.anchor().seal;
  }

  void add_waypoints() {
    for (uint64_t each = 0; each <= 2 * wallet::Bookmark::kMostSealsBetweenWaypoints; ++each)
      ledger.seal(/*even_if_empty=*/true);
    loop.run_for(20s);
  }

  // The log drops only a few of its points with each batch.
  void read_on() {
    for (int round = 0; round < 5; ++round) add_waypoints();
  }

  std::string readiness_after_recovery() {
    for (auto& relay : network.relays) relay = {.refuses = true};
    loop.run_for(5s);
    network.recover(kept_);
    for (auto& relay : network.relays) {
      relay = {.tamper = [this](ledger::SealNumber seal, ledger::Part, Bytes& file) {
        if (seal <= gone_) file.clear();
      }};
    }
    loop.run_for(200s);
    std::string readiness = call("", "GET /readyz").text;
    EXPECT_THAT(readiness, ::testing::AnyOf("catching_up\n", "recovered\n"));
    return readiness;
  }

  void overwrite(uint64_t bytes) {
    constexpr uint64_t kValueBytes = 1 << 20;
    for (uint64_t written = 0; written <= bytes; written += kValueBytes) {
      context().wallet.store().put("ballast", Bytes{1}, Bytes(kValueBytes, written / kValueBytes));
      context().wallet.store().when_durable([] {});
      loop.run_for(100ms);
    }
  }

 private:
  ledger::SealNumber gone_ = 0;
  ledger::SealNumber kept_ = 0;
};

TEST_F(UndoReach, AWalletGoesBackOverHoursOfLostSealsAndManyWrites) {
  loop.set_clock_error(wallet::UndoLog::kOldest / 2);
  overwrite(wallet::UndoLog::kMostBytes / 8);
  read_on();
  EXPECT_EQ(readiness_after_recovery(), "recovered\n");
}

TEST_F(UndoReach, AWalletGoesBackOverMoreThanADayOfLostSeals) {
  loop.set_clock_error(wallet::UndoLog::kOldest + 1h);
  read_on();
  const std::string readiness = readiness_after_recovery();
  const testing::KnownBug bug("EPOCH-5");
  EXPECT_EQ(readiness, "recovered\n");
}

TEST_F(UndoReach, AWalletGoesBackOverMoreWritesThanItsLogHolds) {
  overwrite(wallet::UndoLog::kMostBytes + (2 << 20));
  read_on();
  const std::string readiness = readiness_after_recovery();
  const testing::KnownBug bug("EPOCH-5");
  EXPECT_EQ(readiness, "recovered\n");
}

}  // namespace
}  // namespace pledger::service::undo_reach_test
