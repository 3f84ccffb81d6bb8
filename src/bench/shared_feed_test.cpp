#include "bench/shared_feed.h"

#include "contracts/pool/wallet/test_viewer.h"

namespace pledger::bench {
namespace {

using consortium::kMill;
using consortium::kPress;

struct SharedFeedTest : ::testing::Test, wallet::FollowedWorld {
  KnownFiller copied_filler(ledger::SealNumber last) const {
    return {.last = last, .make = [this](ledger::SealNumber seal) {
              return wallet::FetchedSeal{.scan = ledger.seals().at(seal - 1).scan};
            }};
  }
};

TEST_F(SharedFeedTest, ItStopsIfTheFillerThatItMadeIsNotTheLedgers) {
  add_strangers(10, 2);
  KnownFiller other_leaf = copied_filler(11);
  other_leaf.make = [make = other_leaf.make](ledger::SealNumber number) {
    wallet::FetchedSeal seal = make(number);
    if (number == 3) seal.scan.rows[0].leaf.bytes[0] ^= 1;
    return seal;
  };
  const KnownFiller too_long{.last = 20, .make = [](auto) { return wallet::FetchedSeal{}; }};
  for (const KnownFiller& filler : {other_leaf, too_long}) {
    wallet::Client client(loop, network, network.directory());
    SharedFeed feed(loop, loop, network, client, filler);
    const auto mill = open(kMill, nullptr, feed.subscribe(loop));
    feed.start();
    EXPECT_FALSE(catches_up(*mill));
    EXPECT_EQ(mill->follower->failure().value().code, "other_filler");
  }
}

TEST_F(SharedFeedTest, WalletsShareAFeedThatSkipsFillerAndLaterOpenAlone) {
  add_strangers(40, 9);
  trade(2);
  wallet::Client client(loop, network, network.directory());
  auto feed = std::make_unique<SharedFeed>(loop, loop, network, client, copied_filler(41));
  auto mill = open(kMill, nullptr, feed->subscribe(loop));
  auto press = open(kPress, nullptr, feed->subscribe(loop));
  feed->start();
  expect_complete(*mill, kMill);
  expect_complete(*press, kPress);
  EXPECT_EQ(press->seals_seen, ledger.anchor().seal - 39);
  EXPECT_EQ(*details_fetched().upper_bound(1), 42U);

  const auto storage = mill->storage;
  mill.reset();
  press.reset();
  feed.reset();
  expect_complete(*open(kMill, storage), kMill);
  trade(1);
  expect_complete(*open(kMill, storage), kMill);
  expect_complete(*open(kMill, storage), kMill);
}

}  // namespace
}  // namespace pledger::bench
