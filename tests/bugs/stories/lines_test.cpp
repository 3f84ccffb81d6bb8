// Open bugs of a borrower's wallets: two copies that race, and what a recovery leaves undone.
#include "recoveries/line.h"
#include "service/testing/second_copy.h"
#include "testing/known_bug.h"

namespace pledger::service::recoveries::open_bugs_of_lines {
namespace {

using consortium::kAlder;
using consortium::kMill;
using testing::KnownBug;

struct OpenBugOfCopies : ::testing::Test, Line {
  OpenBugOfCopies() {
    for (Party* each : {&mill, &copy}) {
      start_as_a_copy(*each);
      const Provenance met{.has_place = true, .succession = {.has_met_other_copy = true}};
      EXPECT_TRUE(met.save(*each->storage));
      each->cut_power_and_restart();
      each->wait_until_ready();
    }
    bank.network.commit_time = 400ms;
  }

  // Copies that spend the same note fail each other. So there are several notes, and the second
  // copy is busy with another draw, which takes the one that both would choose.
  ptrdiff_t commits_of_lookalikes(int number, Duration lag) {
    const std::string digits = std::to_string(number);
    for (const char* grant : {"A", "B", "C", "D", "E", "F"})
      bank.ledger.commit(kAlder, {pool::Operation::grant, grant + digits, {500}, kMill});
    loop.run_for(3s);
    const auto begin = [](Party& party, const std::string& ref, const char* amount) {
      const std::string order = draw(ref, amount).dump();
      return party.begin(Party::request_by("enterer", "POST /v1/requests?wait=60", order));
    };
    const auto first = begin(copy, "INV-" + digits, "1");
    loop.run_for(lag);
    const auto other = begin(mill, "OTHER-" + digits, "2");
    loop.run_for(50ms);
    const std::array answers{first, begin(mill, "INV " + digits, "1")};
    EXPECT_TRUE(loop.run_until([&] { return first->is_whole && answers[1]->is_whole; }, 50s));
    return std::ranges::count_if(answers, [](const auto& answer) {
      return answer->json().value("status", "") == "committed";
    });
  }

  Party copy{kMill, bank};
};

TEST_F(OpenBugOfCopies, OfTwoLookalikesThatAreEnteredAtOnceOnlyOneCommits) {
  ASSERT_EQ(mill.enter("draw", "FIRST", {{"amount", "0.5"}})["status"], "committed");
  ASSERT_EQ(copy.enter("draw", "SECOND", {{"amount", "0.5"}})["status"], "committed");
  ASSERT_EQ(commits_of_lookalikes(100, 2s), 1);
  std::vector<ptrdiff_t> commits;  // Which transaction is first decides, so there are a few races.
  for (int race = 1; race <= 4; ++race) commits.push_back(commits_of_lookalikes(100 + race, 10ms));
  const KnownBug mark("TURN-1");
  EXPECT_THAT(commits, ::testing::Not(::testing::Contains(2)));
}

struct RunOfCuts : Line {
  // Other copies make all this. The second cut comes while the first one's release is on its way,
  // so its own release is named after that one. Returns what the recovery has added to the limit.
  int64_t lose_two_releases(bool does_a_clerks_overtake) {
    for (Party* party : {&bank, &mill}) party->expect_other_copies();
    to_mill("grant", "G", "200");
    const ledger::SealNumber kept = now();
    const auto commit = [&](notes::MemberId from, pool::Operation operation, const std::string& ref,
                            int64_t cents) {
      bank.ledger.commit(from, {operation, ref, {cents}, from == kMill ? kAlder : kMill});
      return pool::CreditLine{.cut_since = {bank.ledgers_end() - 1, 0}}.ref_of_due_release();
    };
    const auto release_as_a_clerk = [&] { commit(kMill, pool::Operation::release, "UNUSED", 100); };
    const std::string first = commit(kAlder, pool::Operation::cut, "ONE", 2000);
    commit(kAlder, pool::Operation::cut, "TWO", 5000);
    const std::string second = commit(kMill, pool::Operation::release, first, 2000);
    if (does_a_clerks_overtake) release_as_a_clerk();
    commit(kMill, pool::Operation::release, second, 5000);
    if (!does_a_clerks_overtake) release_as_a_clerk();
    loop.run_for(90s);
    const notes::Amount before = bank.line().limit;
    recover(kept);
    for (Party* party : {&bank, &mill}) party->confirm();
    loop.run_for(200s);
    EXPECT_EQ(bank.line().cut, notes::Amount{});
    return bank.line().limit.cents - before.cents;
  }
};

TEST(OpenBugOfCuts, TheSecondReleaseOfARunKeepsItsAmountThoughAClerksHadOvertakenIt) {
  ASSERT_EQ(RunOfCuts().lose_two_releases(/*does_a_clerks_overtake=*/false), 0);
  const int64_t cents_added = RunOfCuts().lose_two_releases(/*does_a_clerks_overtake=*/true);
  const KnownBug mark("REPLAY-7");
  EXPECT_EQ(cents_added, 0);
}

struct OpenBugOfLocks : ::testing::Test, Line {};

TEST_F(OpenBugOfLocks, ANewKeysWalletLocksAgainWhenTheLockAndTheKeyAreLost) {
  const auto lock_at = [](Party& party) {
    return party.call("administrator", "POST /v1/governance/lock");
  };
  const auto is_locked = [&] { return bank.ledger.state()->registry().find(kMill)->locked; };
  const ledger::SealNumber kept = now();
  ASSERT_EQ(lock_at(mill).status, 200);
  Party renewed(bank.ledger.renew(kMill), bank);
  renewed.wait_until_ready();
  loop.run_for(5s);
  recover(kept);
  ASSERT_FALSE(is_locked());
  const Response answer = lock_at(renewed);
  const bool has_locked = is_locked();
  mill.cut_power_and_restart();
  mill.wait_until_ready();
  ASSERT_EQ(lock_at(mill).status, 200);
  ASSERT_TRUE(is_locked());
  const KnownBug mark("REPLAY-9");
  EXPECT_TRUE(has_locked) << answer.text;
}

}  // namespace
}  // namespace pledger::service::recoveries::open_bugs_of_lines
