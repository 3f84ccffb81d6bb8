#include "service/api/story_test.h"

namespace pledger::service {
namespace {

class Approval : public Story {
 protected:
  void SetUp() override { require_approval_above("100"); }
};

TEST_F(Approval, OnlyAnAmountAboveTheThresholdWaitsAndOnlyForAnotherClerk) {
  EXPECT_EQ(enter(draw("at", "100"), "both").json()["status"], "committed");
  EXPECT_EQ(enter(draw("above", "100.01"), "both").json()["status"], "awaiting_approval");
  EXPECT_EQ(decide("both", "approve", draw("above", "100.01")).code(), "own_request");
  EXPECT_EQ(drawn(), "400.00");

  EXPECT_EQ(decide("approver", "approve", draw("above", "100.01")).status, 200);
  EXPECT_EQ(drawn(), "500.01");
  const json entry = get("/v1/history")["entries"][0];
  EXPECT_EQ(entry["entered_by"], "both");
  EXPECT_EQ(entry["approved_by"], "approver");
}

TEST_F(Approval, ItBindsTheContentThatTheApproverSaw) {
  enter(draw("a", "200"));
  EXPECT_EQ(enter(draw("a", "5")).code(), "conflict");
  ASSERT_EQ(decide("enterer", "reject", draw("a", "200")).status, 200);
  enter(draw("a", "600"));
  EXPECT_EQ(decide("approver", "approve", draw("a", "200")).code(), "not_awaiting_approval");
  EXPECT_EQ(drawn(), "300.00");
}

TEST_F(Approval, EnteringItAgainIsNoApproval) {
  enter(draw("a", "200"));
  require_approval_above(nullptr);
  EXPECT_EQ(enter(draw("a", "200"), "both").json()["status"], "awaiting_approval");
  upload("a,draw,200\n", "both");
  EXPECT_EQ(drawn(), "300.00");
}

TEST_F(Approval, TryingAgainNeedsItAfresh) {
  enter({{"operation", "draw"}, {"ref", "a"}, {"amount", "900"}});
  decide("approver", "approve", draw("a", "900"));
  ASSERT_EQ(status_of_draw("a"), "refused");
  json again = draw("a", "500");
  again["try_again"] = true;
  EXPECT_EQ(enter(again).json()["status"], "awaiting_approval");
  EXPECT_EQ(drawn(), "300.00");
  decide("approver", "approve", draw("a", "500"));
  EXPECT_EQ(drawn(), "800.00");
}

TEST_F(Approval, AnImportsLargeRowsWaitToo) {
  const std::string id = upload("small,draw,1\nlarge,draw,200\n").json()["id"];
  EXPECT_EQ(drawn(), "301.00");
  EXPECT_EQ(get("/v1/imports/" + id)["awaiting_approval"], 1);
  decide("approver", "approve", draw("large", "200"));
  EXPECT_EQ(drawn(), "501.00");
  EXPECT_EQ(get("/v1/imports/" + id)["committed"], 2);
}

TEST_F(Approval, ARejectionReachesWhoeverWaitsAndNeedsTheRoleOrOwnership) {
  enter(draw("a", "200"), "both");
  const auto waiting = begin(request_by("viewer", "GET /v1/requests?operation=draw&ref=a&wait=9"));
  EXPECT_EQ(decide("enterer", "reject", draw("a", "200")).code(), "forbidden");
  decide("approver", "reject", draw("a", "200"));
  EXPECT_EQ(waiting->json()["reason"]["message"], "Rejected by approver.");
  EXPECT_EQ(decide("approver", "approve", draw("a", "200")).code(), "not_awaiting_approval");
  EXPECT_EQ(status_of_draw("a"), "rejected");
}

TEST_F(Approval, SeveralAreApprovedAllOrNone) {
  enter(draw("a", "110"));
  enter(draw("b", "120"));
  const auto approve = [&](const char* second_amount) {
    return call("approver", "POST /v1/approvals/approve",
                {{"requests", {draw("a", "110"), draw("a", "110"), draw("b", second_amount)}}});
  };
  EXPECT_EQ(approve("121").code(), "not_awaiting_approval");
  EXPECT_EQ(drawn(), "300.00");
  EXPECT_EQ(approve("120").status, 200);
  EXPECT_EQ(drawn(), "530.00");
}

TEST_F(Approval, TheRuleAndWhatWaitsSurviveAPowerCut) {
  enter(draw("a", "200"));
  cut_power_and_restart();
  wait_until_ready();
  EXPECT_EQ(enter(draw("b", "200")).json()["status"], "awaiting_approval");
  decide("approver", "approve", draw("a", "200"));
  cut_power_and_restart();
  EXPECT_EQ(drawn(), "500.00");
  EXPECT_EQ(get("/v1/approvals")["count"], 1);
}

TEST_F(Approval, ATryAgainGoesOnWaitingThoughARestartReadsItsRefusalAgain) {
  enter(draw("a", "800"));
  decide("approver", "approve", draw("a", "800"));
  ASSERT_EQ(status_of_draw("a"), "refused");
  json again = draw("a", "200");
  again["try_again"] = true;
  ASSERT_EQ(enter(again).json()["status"], "awaiting_approval");
  cut_power_and_restart();
  EXPECT_EQ(drawn(), "300.00");
  EXPECT_EQ(decide("approver", "approve", draw("a", "200")).status, 200);
  EXPECT_EQ(drawn(), "500.00");
}

}  // namespace
}  // namespace pledger::service
