#include "service/testing/story.h"

namespace pledger::service {
namespace {

class Approval : public Story {
 protected:
  void SetUp() override { require_approval_above("100"); }

  Response with_consent(std::string_view line, const json& body = {}) {
    EXPECT_EQ(call("administrator", line, body).code(), "needs_consent") << line;
    const json asked = call("approver", "GET /v1/consents").json()["changes"].back();
    EXPECT_EQ(call("approver", "POST /v1/consents", asked).status, 200);
    return call("administrator", line, body);
  }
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

TEST_F(Approval, ADecisionTakesAnySpellingOfTheReference) {
  for (const char* ref : {"INV\u20137", "'007000", "INV\u20138", "INV\u20139"})
    enter(draw(ref, "200"));
  enter(draw("own", "200"), "both");
  EXPECT_EQ(decide("approver", "approve", draw("INV\u20137", "200")).status, 200);
  EXPECT_EQ(decide("approver", "reject", draw("'007000", "200")).status, 200);
  EXPECT_EQ(decide("enterer", "withdraw", draw("INV\u20138", "200")).status, 200);
  const json two{{"requests", {draw("own", "200"), draw("INV\u20139", "200")}}};
  EXPECT_EQ(call("both", "POST /v1/approvals/reject", two).status, 200);
  EXPECT_EQ(get("/v1/approvals")["count"], 0);
  EXPECT_EQ(drawn(), "500.00");
}

TEST_F(Approval, EnteringItAgainIsNoApproval) {
  enter(draw("a", "200"));
  ASSERT_EQ(with_consent("PUT /v1/policy", {{"approval_above", nullptr}}).status, 200);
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

TEST_F(Approval, ARepeatOfARejectedRequestIsRejectedAndOnlyTryingAgainEntersIt) {
  enter(draw("a", "200"));
  ASSERT_EQ(decide("approver", "reject", draw("a", "200")).status, 200);
  EXPECT_EQ(enter(draw("a", "200")).json()["status"], "rejected");
  upload("a,draw,200\n");
  EXPECT_EQ(drawn(), "300.00");
  EXPECT_EQ(get("/v1/approvals")["count"], 0);
  json again = draw("a", "200");
  again["try_again"] = true;
  EXPECT_EQ(enter(again).json()["status"], "awaiting_approval");
  decide("approver", "approve", draw("a", "200"));
  EXPECT_EQ(drawn(), "500.00");
}

TEST_F(Approval, RejectionsAndWithdrawalsAreInHistoryAndEventsAndOutlastARestore) {
  const auto stream = begin(request_by("viewer", "GET /v1/events"));
  const auto backup = storage->after_power_cut();
  for (const char* clerk : {"approver", "enterer"}) {
    enter(draw(clerk, "200"));
    decide(clerk, "reject", draw(clerk, "200"));
  }
  EXPECT_EQ(get("/v1/history?status=rejected")["entries"].size(), 2);
  loop.run_for(1s);
  EXPECT_THAT(stream->text, ::testing::HasSubstr("Withdrawn by enterer"));

  put_back(backup);
  wait_until_ready();
  EXPECT_EQ(enter(draw("approver", "200"), "admin").json()["reason"]["code"], "rejected");
  EXPECT_EQ(enter(draw("enterer", "200"), "admin").json()["reason"]["code"], "withdrawn");
}

TEST_F(Approval, ARejectionIsNotCalledFinalWhileTheLedgerIsOutOfReach) {
  enter(draw("a", "200"));
  set_validators(Validator::silent);
  EXPECT_EQ(decide("approver", "reject", draw("a", "200")).status, 202);
  EXPECT_EQ(get("/v1/requests?operation=draw&ref=a")["status"], "pending");
  set_validators(Validator::up);
  EXPECT_EQ(status_of_draw("a"), "rejected");
}

TEST_F(Approval, ARejectionAfterARestoreSaysSoIfTheEarlierApprovalWins) {
  enter(draw("a", "200"));
  const auto backup = storage->after_power_cut();
  for (auto& validator : network.validators) validator.extra_delay = 2s;
  decide("approver", "approve", draw("a", "200"));
  loop.run_for(1500ms);  // It has been proved and sent.
  for (auto& validator : network.validators) validator.extra_delay = {};
  put_back(backup);
  wait_until_ready();
  for (auto& validator : network.validators) validator.extra_delay = 2s;
  const auto confirmation = begin(confirmation_of_restore());
  loop.run_for(10ms);  // It is in force before its mark commits.
  ASSERT_EQ(call("admin", "GET /v1/approvals").json()["count"], 1);
  const Response rejection = decide("admin", "reject", draw("a", "200"));
  EXPECT_EQ(rejection.code(), "not_awaiting_approval");
  EXPECT_EQ(rejection.json()["error"]["request"]["status"], "committed");
  EXPECT_EQ(drawn(), "500.00");
}

TEST_F(Approval, ARejectionThatIsTooLateForOneAnswersForEach) {
  enter(draw("a", "200"));
  enter(draw("b", "200"));
  ledger.commit(consortium::kMill, {pool::Operation::draw, "A", {20'000}});  // Another copy's.
  const Response answer = call("approver", "POST /v1/approvals/reject",
                               {{"requests", {draw("a", "200"), draw("b", "200")}}});
  ASSERT_EQ(answer.status, 200);
  const json late = answer.json()["not_rejected"];
  ASSERT_EQ(late.size(), 1);
  EXPECT_EQ(late[0]["ref"], "A");
  EXPECT_EQ(late[0]["status"], "committed");
  EXPECT_EQ(status_of_draw("b"), "rejected");
}

TEST_F(Approval, ARejectionThatIsTooLateForHalfOfAPairIsNoError) {
  call("enterer", "POST /v1/draw-and-pay",
       {{"ref", "a"}, {"amount", "200"}, {"counterparty", "alder"}});
  ledger.commit(consortium::kMill, {pool::Operation::draw, "A", {20'000}});  // Another copy's.
  const Response answer = decide("approver", "reject", draw("a", "200"));
  loop.run_for(5s);
  EXPECT_EQ(get("/v1/requests?operation=pay&ref=a")["status"], "rejected");
  ASSERT_EQ(answer.status, 200) << answer.text;
  EXPECT_EQ(answer.json()["not_rejected"].at(0)["status"], "committed");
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

TEST_F(Approval, NoAdministratorGetsRoundItAlone) {
  const std::vector<std::pair<std::string, json>> ways = {
      {"PUT /v1/policy", {{"approval_above", nullptr}}},
      {"PUT /v1/policy", {{"approval_above", "100.01"}}},
      {"POST /v1/clerks", {{"name", "puppet"}, {"roles", {"approve"}}}},
      {"POST /v1/clerks", {{"name", "puppet"}, {"roles", {"enter"}}}},
      {"POST /v1/clerks", {{"name", "puppet"}, {"roles", {"administer"}}}},
      {"PATCH /v1/clerks/viewer", {{"roles", {"approve"}}}},
      {"PATCH /v1/clerks/approver", {{"password", "one that I know too"}}},
      {"POST /v1/clerks/enterer/token", {}}};
  for (const auto& [line, body] : ways) {
    ASSERT_EQ(call("almighty", line, body).code(), "needs_consent") << line;
    const json asked = call("almighty", "GET /v1/consents").json()["changes"].back();
    EXPECT_EQ(call("almighty", "POST /v1/consents", asked).code(), "own_request");
    EXPECT_EQ(call("almighty", line, body).code(), "needs_consent") << line;
  }
  EXPECT_EQ(call("almighty", "DELETE /v1/clerks/both").status, 200);
  EXPECT_EQ(call("almighty", "DELETE /v1/clerks/approver").code(), "needs_consent");
  EXPECT_EQ(call("almighty", "DELETE /v1/clerks/approver/token").code(), "needs_consent");
}

TEST_F(Approval, AConsentHoldsOnceAndForOneChange) {
  EXPECT_EQ(with_consent("POST /v1/clerks/enterer/token").status, 200);
  EXPECT_EQ(call("administrator", "POST /v1/clerks/enterer/token").code(), "needs_consent");
  call("approver", "POST /v1/consents",
       {{"administrator", "administrator"}, {"change", "give enterer a new token"}});
  EXPECT_EQ(call("administrator", "POST /v1/clerks/both/token").code(), "needs_consent");
  EXPECT_EQ(call("almighty", "POST /v1/clerks/enterer/token").code(), "needs_consent");
  EXPECT_EQ(call("administrator", "POST /v1/clerks/enterer/token").status, 200);
}

TEST_F(Approval, AQuestionItsConsentAndItsUseEachOutlastARestart) {
  const auto restart = [&] {
    loop.run_for(1s);
    cut_power_and_restart();
    wait_until_ready();
  };
  const char* change = "POST /v1/clerks/enterer/token";
  ASSERT_EQ(call("administrator", change).code(), "needs_consent");
  restart();
  const json asked = call("approver", "GET /v1/consents").json()["changes"].at(0);
  ASSERT_EQ(call("approver", "POST /v1/consents", asked).status, 200);
  restart();
  EXPECT_EQ(call("administrator", change).status, 200);
  restart();
  EXPECT_EQ(call("administrator", change).code(), "needs_consent");
}

TEST_F(Approval, DecliningTakesAConsentBackAndTellsTheAdministrator) {
  const char* change = "POST /v1/clerks/enterer/token";
  ASSERT_EQ(call("administrator", change).code(), "needs_consent");
  const json asked = call("approver", "GET /v1/consents").json()["changes"].at(0);
  ASSERT_EQ(call("both", "POST /v1/consents", asked).status, 200);
  ASSERT_EQ(call("approver", "POST /v1/consents/decline", asked).status, 200);
  EXPECT_EQ(call("both", "POST /v1/consents", asked).code(), "not_awaiting_approval");
  EXPECT_EQ(call("approver", "GET /v1/consents").json()["changes"], json::array());
  EXPECT_THAT(call("administrator", change).text, ::testing::HasSubstr("approver declined"));
  EXPECT_EQ(call("administrator", change).code(), "needs_consent");
}

TEST_F(Approval, TighteningAndViewingNeedNoConsent) {
  require_approval_above("50");
  EXPECT_EQ(call("administrator", "DELETE /v1/clerks/enterer").status, 200);
  EXPECT_EQ(call("administrator", "POST /v1/clerks/viewer/token").status, 200);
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
