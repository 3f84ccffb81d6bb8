// A recovery loses a member's admission, its reinstatement or its lock.
#include "recoveries/history_with_acts.h"

namespace pledger::service::recoveries {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class LostAdmission : public ::testing::Test, public GovernedLine {
 protected:
  LostAdmission() {
    bank.ledger.add_seed(seed);
    admit();
    loom.emplace(notes::MemberId(bank.ledger.genesis().seeds.size() - 1), bank);
  }
  void admit() {
    enact(consortium::Admit{
        {consortium::enrolment_of("loom", notes::Role::exporter, notes::spending_key(seed))}});
  }
  void grant(const char* ref) {
    const json order{{"counterparty", "loom"}, {"amount", "10"}};
    ASSERT_EQ(bank.enter("grant", ref, order)["status"], "committed");
  }
  void lose_a_draw_and_confirm() {
    grant("LINE");
    ASSERT_EQ(loom->enter("draw", "INV", {{"amount", "4"}})["status"], "committed");
    recover(kept);
    bank.confirm();
    loom->confirm();
    loop.run_for(30s);
  }
  json the_draw() { return loom->get("/v1/requests?operation=draw&ref=INV"); }

  const notes::Seed seed = notes::random_seed();
  const ledger::SealNumber kept = now();
  std::optional<Party> loom;
};

// REPLAY-4
TEST_F(LostAdmission, ALostDrawWaitsUntilTheMemberIsAdmittedAgain) {
  lose_a_draw_and_confirm();
  loom->cut_power_and_restart();
  EXPECT_THAT(the_draw().value("waits", ""), HasSubstr("gave this member its key"));
  admit();
  grant("LINE-AGAIN");
  loop.run_for(30s);
  EXPECT_EQ(the_draw()["status"], "committed");
}

TEST_F(LostAdmission, IfThatNeverComesTheDrawIsListed) {
  lose_a_draw_and_confirm();
  end_patience();
  EXPECT_THAT(dropped_at(*loom), ElementsAre("draw INV"));
}

TEST_F(LostAdmission, ARequestThatWasOpenWaitsToo) {
  loom->wait_until_ready();
  loom->set_validators(Validator::refusing);
  loom->call("enterer", "POST /v1/requests?wait=0", draw("INV", "4"));
  loop.run_for(3s);
  recover(kept);
  loom->set_validators(Validator::up);
  loop.run_for(30s);
  EXPECT_THAT(the_draw().value("waits", ""), HasSubstr("gave this member its key"));
  admit();
  loop.run_for(30s);
  EXPECT_EQ(the_draw()["reason"]["code"], "no_room");
}

// Whatever a clerk or a program looks at meanwhile.
TEST_F(LostAdmission, EveryReadIsAnswered) {
  lose_a_draw_and_confirm();
  for (const Route& route : loom->routes()) {
    if (route.method != "GET" || route.path.find('{') != std::string::npos) continue;
    const auto answer = loom->begin(Party::request_by("almighty", "GET " + route.path));
    loop.run_for(3s);
    EXPECT_NE(answer->status, 500) << route.path;
  }
  EXPECT_EQ(the_draw()["status"], "pending");
}

class LostReinstatement : public ::testing::Test, public GovernedLine {};

// REPLAY-1
TEST_F(LostReinstatement, APledgeWaitsForIt) {
  enact(consortium::Deploy{"pledge/2"});
  enact(consortium::SetSuspended{"mill", true});
  const ledger::SealNumber kept = now();
  enact(consortium::SetSuspended{"mill", false});
  const json order{{"amount", "4"}, {"counterparty", "alder"}};
  ASSERT_EQ(mill.enter("pledge", "INV", order)["status"], "committed");
  recover(kept);
  mill.confirm();
  loop.run_for(30s);
  const auto pledge = [&] { return mill.get("/v1/requests?operation=pledge&ref=INV"); };
  EXPECT_THAT(pledge().value("waits", ""), HasSubstr("suspended"));
  enact(consortium::SetSuspended{"mill", false});
  loop.run_for(30s);
  EXPECT_EQ(pledge()["status"], "committed");
}

// REPLAY-6
TEST_F(Replaying, ALightWalletListsALostLockThoughItsMailWasWaiting) {
  mill.feed = wallet::FeedMode::light;
  mill.cut_power_and_restart();
  loop.run_for(3s);
  const ledger::SealNumber kept = now();
  for (int count = 0; count < 120; ++count) {
    bank.ledger.commit(consortium::kBirch,
                       {pool::Operation::grant, std::to_string(count), {1}, consortium::kMill});
  }
  loop.run_for(5s);
  ASSERT_EQ(mill.call("administrator", "POST /v1/governance/lock").status, 200);
  ASSERT_FALSE(mill.get("/v1/session")["party"]["locked"]) << "its head should still be behind";
  mill.cut_power_and_restart();
  recover(kept);
  const json lost = mill.get("/v1/recovery")["lost"];
  EXPECT_EQ(std::ranges::count(lost, "lock", [](const json& loss) { return loss["kind"]; }), 1);
}

// REPLAY-10
TEST_F(Replaying, ALockBlamesALostActOnlyIfTheLedgerLacksTheWalletsKey) {
  const auto lock_at = [](Party& party) {
    return party.call("administrator", "POST /v1/governance/lock").text;
  };
  const ledger::SealNumber kept = now();
  ASSERT_THAT(lock_at(mill), HasSubstr("locked"));
  Party renewed(bank.ledger.renew(consortium::kMill), bank);
  renewed.wait_until_ready();
  loop.run_for(5s);
  EXPECT_THAT(lock_at(mill), HasSubstr("a new key in place of this one"));
  recover(kept);
  EXPECT_THAT(lock_at(renewed), HasSubstr("lacks the act"));
}

}  // namespace
}  // namespace pledger::service::recoveries
