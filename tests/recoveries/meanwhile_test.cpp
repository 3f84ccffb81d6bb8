// What a clerk is told while lost requests wait to come back.
#include "recoveries/line.h"

namespace pledger::service::recoveries {
namespace {

// BOOK-60
TEST_F(Replaying, ARepeatThatNamesALostLoanOrALostMistakeIsNeverTurnedAway) {
  set_terms({.rate = {100'000}});
  const ledger::SealNumber kept = now();
  lend("INV", "4", 10, 0);
  const json id = bank.payments("accepted").at(0).at("id");
  const auto order = [](const char* operation, const char* ref, const json& details) {
    return json{
        {"operation", operation}, {"ref", ref}, {"counterparty", "mill"}, {"details", details}};
  };
  const std::vector<json> orders{
      order("pay", "BY-INVOICE", {{"wired", "1"}, {"invoice", "INV"}}),
      order("pay", "BY-ID", {{"wired", "1"}, {"loan", id}}),
      {{"operation", "reverse"}, {"ref", "BY-ID"}},
      order("extend", "LATER", {{"due", in_days(20)}, {"invoice", "INV"}}),
      order("reprice", "RATE",
            {{"new_rate", "5"}, {"value_date", days_ago(0)}, {"invoice", "INV"}}),
      order("write-off", "OFF", {{"invoice", "INV"}}),
      {{"operation", "write-back"}, {"ref", "OFF"}}};
  for (const json& one : orders) ASSERT_EQ(bank.post("/v1/requests", one)["status"], "committed");
  const auto repeat_all = [&] {
    size_t committed = 0;
    for (const json& one : orders) {
      const Response answer = bank.call("enterer", "POST /v1/requests?wait=0", one);
      EXPECT_TRUE(answer.status < 300 || answer.status == 503) << one << answer.text;
      committed += size_t(answer.status == 200 && answer.json()["status"] == "committed");
    }
    return committed;
  };

  recover(kept);
  bank.wait_until_ready();
  EXPECT_EQ(repeat_all(), 0);
  const json other = order("pay", "BY-INVOICE", {{"wired", "1"}, {"invoice", "OTHER"}});
  EXPECT_GE(bank.call("enterer", "POST /v1/requests?wait=0", other).status, 400);
  bank.confirm();
  mill.confirm();
  for (int looks = 0; repeat_all() < orders.size(); ++looks) {
    ASSERT_TRUE(looks < 300 && !HasFailure());
    loop.run_for(200ms);
  }
}

// BOOK-60
TEST_F(Replaying, ARepeatThatWaitsWhileItsLoanGetsANewIdIsNoConflict) {
  const ledger::SealNumber kept = now();
  lend("INV", "4", 10, 0);
  const json details{{"wired", "1"}, {"invoice", "INV"}};
  wire("WIRE", details);
  recover(kept);
  bank.confirm();
  mill.confirm();
  EXPECT_EQ(wire("WIRE", details)["status"], "committed");
}

// BOOK-61
TEST_F(Replaying, ADrawAndPayThatHadNoAnswerDoesNotWaitForALostPayback) {
  lend("OLD", "4", 10, 0);
  wire("UNSPENT", {{"wired", "1"}});
  const ledger::SealNumber kept = now();
  wire("LOST", {{"wired", "1"}});
  loop.run_for(5s);
  for (auto& relay : bank.network.relays) relay = {.refuses = true};
  EXPECT_EQ(draw_and_pay("NEW")["pay"]["status"], "pending");
  recover(kept);
  mill.confirm();
  EXPECT_EQ(draw_and_pay("NEW")["pay"]["status"], "committed");
}

}  // namespace
}  // namespace pledger::service::recoveries
