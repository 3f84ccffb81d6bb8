#include "consortium/api/period_ends.h"

#include "contracts/pool/wallet/test_viewer.h"

namespace pledger::wallet {
namespace {

class PeriodEndsTest : public ::testing::Test, protected FollowedWorld {
 protected:
  SharedSeal head() {
    return resume_view(ledger.id(), ledger.seals().back().header, {}, ledger.fields()).value();
  }
  void end_a_period() {
    const uint64_t time_ms = ledger.seals().back().header.unix_time_ms + 1000;
    ledger.enact(consortium::EndPeriod{time_ms});
    ledger.set_time(time_ms);
    add_strangers(1, 1);
  }
};

TEST_F(PeriodEndsTest, AnEndThatAnEarlierReleaseSkippedIsNotTakenForALaterSeal) {
  Store store(loop, loop, std::make_shared<MemoryStorage>());
  end_a_period();
  store.put("period_ends.missed", {},
            encode(ledger::namings_in(ledger.fields()).at(pool::contract()).act));

  PeriodEnds restarted;
  ASSERT_TRUE(restarted.attach(store));
  add_strangers(1, 1);
  restarted.on_seal(*head(), {});
  EXPECT_TRUE(restarted.all().empty());
  end_a_period();
  restarted.on_seal(*head(), {});
  EXPECT_TRUE(restarted.find(ledger.anchor().seal));
}

TEST_F(PeriodEndsTest, ALaterMemberKnowsEveryEarlierEndAndStillSkipsTheRest) {
  constexpr size_t kSealsBetween = 300;
  std::vector<ledger::SealNumber> named;
  for (const uint64_t day : {30, 60}) {
    add_strangers(kSealsBetween, 1);
    ledger.enact(consortium::EndPeriod{day == 30 ? day * consortium::kDayMs : 0});
    if (day == 30) {
      add_strangers(20, 1);
      ledger.set_time(day * consortium::kDayMs);
      ledger.seal(/*even_if_empty=*/true);
    }
    named.push_back(ledger.anchor().seal);
  }
  add_strangers(kSealsBetween, 1);
  const notes::SpendingKey key = notes::spending_key(notes::random_seed());
  ledger.enact(consortium::Admit{{consortium::enrolment_of("oak", notes::Role::bank, key)}});

  Store store(loop, loop, std::make_shared<MemoryStorage>());
  network.max_reply_bytes = 1;  // So that reading every seal is the slower way.
  Client client(loop, network, network.directory());
  PeriodEnds ends;
  ASSERT_TRUE(ends.attach(store));
  struct Counter final : Listener {
    bool made(const ledger::ScanRow&) const override { return false; }
    void on_seal(const SealView&, std::span<const Finding>) override { ++seals; }
    size_t seals = 0;
  } counter;
  const auto follower = Follower::open({loop, loop, client, store, consortium::check_acts},
                                       ledger.id(), notes::viewing_key(key), {&ends, &counter})
                            .value();
  follower->catch_up([] {});
  ASSERT_TRUE(loop.run_until([&] { return follower->self() != nullptr; }, std::chrono::minutes(1)));

  ASSERT_EQ(ends.all().size(), 2U);
  EXPECT_EQ(ends.all()[0].seal, named[0]);
  EXPECT_EQ(ends.all()[1].seal, named[1]);
  EXPECT_TRUE(ends.all()[1].too_soon);
  EXPECT_LT(counter.seals, kSealsBetween);
}

}  // namespace
}  // namespace pledger::wallet
