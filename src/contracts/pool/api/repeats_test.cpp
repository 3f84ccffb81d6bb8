// A repeat gets the answer of what it repeats, and has a place in its own clerk's order.
#include <fmt/format.h>

#include "contracts/pool/api/plugin.h"
#include "service/testing/story.h"

namespace pledger::service::repeats_test {
namespace {

// The party has 1,000.00 of room, and no debt.
class Repeats : public Story {
 protected:
  Repeats() { enter(repay("OPENING", "300")); }

  static json repay(const std::string& ref, const std::string& amount) {
    return {{"operation", "repay"}, {"ref", ref}, {"amount", amount}};
  }
  static std::string small_draws(int count) {
    std::string rows;
    for (int row = 0; row < count; ++row) rows += fmt::format("R-{},draw,0.01\n", 10'000 + row);
    return rows;
  }
  void restart() {
    cut_power_and_restart();
    wait_until_ready();
  }
  json status_of_repayment() { return get("/v1/requests?wait=30&operation=repay&ref=R")["status"]; }
};

TEST_F(Repeats, ALaterRequestWaitsForTheRowThatItsClerkRepeated) {
  require_approval_above("600");
  ASSERT_EQ(upload("HELD,draw,700\nINV,draw,500\n", "both").status, 202);
  for (int again = 0; again < 2; ++again)
    ASSERT_EQ(call("enterer", "POST /v1/requests", draw("INV", "500")).status, 202);
  restart();
  EXPECT_EQ(enter(repay("R", "500")).json()["status"], "pending");
  EXPECT_EQ(enter(repay("OTHERS", "500"), "almighty").json()["status"], "refused");
  ASSERT_LT(decide("approver", "reject", draw("HELD", "700")).status, 300);
  EXPECT_EQ(status_of_repayment(), "committed");
  EXPECT_EQ(drawn(), "0.00");
  EXPECT_THAT(storage->list("clerks_seats.1", {}).value(), ::testing::IsEmpty());
}

TEST_F(Repeats, OneThatAwaitsApprovalHoldsNothingUp) {
  require_approval_above("600");
  ASSERT_EQ(upload("HELD,draw,700\n", "both").status, 202);
  ASSERT_EQ(enter(draw("HELD", "700")).json()["status"], "awaiting_approval");
  EXPECT_EQ(enter(draw("OWN", "500")).json()["status"], "committed");
}

TEST_F(Repeats, ClerksWhoRepeatEachOthersRequestsAllGetAnswers) {
  ASSERT_EQ(upload(small_draws(500) + "R-20000,draw,900\n", "almighty").status, 202);
  for (int turn = 0; turn < 100; ++turn) {
    const std::string ref = turn == 0 ? "R-20000" : fmt::format("T-{}", turn);
    for (const json& order : {draw(ref, "900"), repay(turn == 99 ? "R" : ref, "900")}) {
      for (const int clerk : {turn, turn + 1})
        ASSERT_LT(call(clerk % 2 == 0 ? "enterer" : "both", "POST /v1/requests", order).status,
                  300);
    }
  }
  ASSERT_TRUE(loop.run_until([&] { return context().wallet.pending().empty(); }, 600s));
  EXPECT_EQ(context().wallet.counters().refused, 0U);
  EXPECT_EQ(drawn(), "5.00");
}

TEST_F(Repeats, NoLineSaysThatNothingWasEnteredIfAnEarlierTryMayHave) {
  const json orders{draw("A", "5"), draw("A", "6")};
  net::HttpRequest request =
      request_by("enterer", "POST /v1/requests/many?wait=30", json{{"requests", orders}}.dump());
  request.headers.emplace_back("Pledger-Call-In-Doubt", "1");
  const auto response = begin(std::move(request));
  ASSERT_TRUE(loop.run_until([&] { return response->is_whole; }, 60s));
  EXPECT_THAT(response->text, ::testing::HasSubstr(R"("index":0,"status":200)"));
  EXPECT_THAT(response->text, ::testing::HasSubstr(R"("index":1,"status":500)"));
}

TEST_F(Repeats, AnUploadThatWasCutOffWhileItsRowsWereEnteredIsNoRepeat) {
  net::HttpRequest request =
      request_by("enterer", "POST /v1/imports", "ref,operation,amount\n" + small_draws(3'000));
  request.headers.emplace_back(kCallHeader, "1");
  const auto first = begin(request);
  ASSERT_TRUE(loop.run_until([&] { return !imports_of(context()).being_entered().empty(); }, 60s));
  bool is_saved = false;
  context().wallet.store().when_durable([&] { is_saved = true; });
  ASSERT_TRUE(loop.run_until([&] { return is_saved; }, 60s));
  ASSERT_EQ(first->status, 0);
  restart();
  EXPECT_EQ(send(request).json()["repeat"], false);
}

}  // namespace
}  // namespace pledger::service::repeats_test
