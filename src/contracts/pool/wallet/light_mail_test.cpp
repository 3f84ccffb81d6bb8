// What a light wallet's requests wait for while its mail is unread.
#include "contracts/pool/wallet/test_light.h"

namespace pledger::pool::light_mail_test {
namespace {

using consortium::kAlder;
using consortium::kMill;

struct LightMail : ::testing::Test, LightWorld {
  // These take it about 25 s to fetch.
  void fall_behind() {
    keep_granting(kMill, 12s);
    EXPECT_GT(waiting_rows(), 20U);
  }
  // The backlog only grows meanwhile.
  void flood_until_final(const SharedTold& told) {
    for (int second = 0; second < 200 && !told->final; ++second) keep_granting(kMill, 1s);
  }
  static Order pair(std::string ref, int64_t cents) {
    Order order = send(Operation::pay, std::move(ref), cents, kAlder);
    order.is_pair = true;
    return order;
  }
};

TEST_F(LightMail, ADrawHeedsACutThatIsStillUnread) {
  grant(kMill, 10'000);
  catch_up(mill);
  fall_behind();
  ledger.commit(kAlder, {Operation::cut, "CUT", {10'000}, kMill});
  loop.run_for(1s);
  EXPECT_EQ(mill.ask(draw("D", 75'000)).outcome(), Outcome::no_room);
}

TEST_F(LightMail, ADrawThatWaitsMakesNoCall) {
  fall_behind();
  loop.run_for(1s);
  const auto calls_in_ten_seconds = [&] {
    network.envelopes.clear();
    loop.run_for(10s);
    return network.envelopes.size();
  };
  const size_t usual = calls_in_ten_seconds();
  mill.enter(draw("D", 100));
  EXPECT_LE(calls_in_ten_seconds(), usual);
}

TEST_F(LightMail, UnderEndlessMailAPairWaitsOnlyForTheRowsBeforeIt) {
  grant(kMill, 1000);
  fall_behind();
  const int64_t rows = waiting_rows();
  const SharedTold told = mill.enter(pair("INV", 100));
  flood_until_final(told);
  EXPECT_EQ(told->outcome(), Outcome::committed);
  EXPECT_LT(told->wait / 1s, rows + 3);
  EXPECT_EQ(mill->counters().proofs_again, 0U);
}

TEST_F(LightMail, UnderEndlessMailARefusalIsProvedAtMostTwice) {
  fall_behind();
  const SharedTold told = mill.enter(draw("TOO MUCH", 1'000'000));
  flood_until_final(told);
  EXPECT_EQ(told->outcome(), Outcome::no_room);
  EXPECT_LE(mill->counters().proofs_again, 1U);
}

}  // namespace
}  // namespace pledger::pool::light_mail_test
