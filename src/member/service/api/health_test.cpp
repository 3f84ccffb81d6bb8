#include "service/testing/story.h"

namespace pledger::service {
namespace {

using ::testing::HasSubstr;

class Readiness : public Story {
 protected:
  void expect_said(unsigned status, const std::string& word) {
    const Response ready = call("", "GET /readyz");
    EXPECT_EQ(ready.status, status);
    EXPECT_EQ(ready.text, word + "\n");
    EXPECT_THAT(call("nobody", "GET /metrics").text,
                HasSubstr(status == 200 ? "\npledger_wallet_ready 1" : "\npledger_wallet_ready 0"));
  }
};

TEST_F(Readiness, AnIdleWalletNoticesALostQuorumAndItsReturn) {
  expect_said(200, "ready");
  set_validators(Validator::unavailable);
  loop.run_for(2s);
  expect_said(503, "no_quorum");
  EXPECT_EQ(get("/v1/balances")["ledger_reachable"], false);
  set_validators(Validator::up);
  loop.run_for(20s);
  expect_said(200, "ready");
}

TEST_F(Readiness, AnIdleWalletNoticesThatNoRelayAnswers) {
  for (auto& relay : network.relays) relay.silent = true;
  loop.run_for(2s);
  EXPECT_EQ(call("", "GET /readyz").status, 503);
}

TEST_F(Readiness, AskingOftenCostsTheLedgerOneCallASecond) {
  loop.run_for(5s);
  const size_t before = network.envelopes.size();
  for (int asked = 0; asked < 500; ++asked) {
    begin(request_by("", "GET /readyz"));
    loop.run_for(10ms);
  }
  EXPECT_LT(network.envelopes.size() - before, 15);
}

TEST_F(Readiness, AWalletWhoseTransactionsAreNotTakenIsNotReady) {
  network.longest_queue = -1ms;
  begin(request_by("enterer", "POST /v1/requests", draw("a", "1").dump()));
  loop.run_for(30s);
  expect_said(503, "no_commits");
  network.longest_queue = 1s;
  loop.run_for(30s);
  expect_said(200, "ready");
}

// NET-5. The transaction has waited for long, but not for the validators.
TEST_F(Readiness, NobodyIsBlamedForTheTimeThatATransactionSpentInAnOutage) {
  network.longest_queue = -1ms;
  begin(request_by("enterer", "POST /v1/requests", draw("a", "1").dump()));
  loop.run_for(3s);
  for (auto& relay : network.relays) relay.silent = true;
  loop.run_for(30s);
  for (auto& relay : network.relays) relay.silent = false;
  network.longest_queue = 1s;
  network.commit_time = 2s;
  for (int look = 0; look < 100; ++look) {
    EXPECT_NE(call("", "GET /readyz").text, "no_commits\n");
    loop.run_for(100ms);
  }
  expect_said(200, "ready");
}

TEST_F(Readiness, AWalletWhoseFeedHasStoppedIsNotReady) {
  for (auto& relay : network.relays) relay.stuck_at = ledger.seals().size();
  ASSERT_EQ(enter(draw("a", "1")).status, 200);
  loop.run_for(45s);
  expect_said(503, "catching_up");
  for (auto& relay : network.relays) relay.stuck_at.reset();
  loop.run_for(10s);
  expect_said(200, "ready");
}

TEST_F(Readiness, AFloodedLightWalletNamesTheBankOnlyToItsClerks) {
  feed = wallet::FeedMode::light;
  cut_power_and_restart();
  loop.run_for(3s);
  EXPECT_EQ(get("/v1/session")["feed"], "light");
  // Fetching these takes about 65 s, which is well between the two looks.
  for (int count = 0; count < 120; ++count) {
    ledger.commit(consortium::kBirch,
                  {pool::Operation::grant, std::to_string(count), {1}, consortium::kMill});
  }
  const std::string bank = ledger.state()->registry().find(consortium::kBirch)->name;
  loop.run_for(45s);
  EXPECT_THAT(get("/v1/session")["behind"].dump(), HasSubstr("are from " + bank));
  expect_said(503, "catching_up");
  EXPECT_THAT(call("nobody", "GET /metrics").text, Not(HasSubstr(bank)));
  EXPECT_LE(enter(draw("a", "1")).status, 202);
  loop.run_for(45s);
  EXPECT_EQ(get("/v1/balances")["drawn"], "301.00");
  EXPECT_TRUE(get("/v1/session")["behind"].is_null());
  expect_said(200, "ready");
}

TEST_F(Readiness, AFloodedLightWalletLocksItselfWithoutWaitingForItsMail) {
  feed = wallet::FeedMode::light;
  cut_power_and_restart();
  loop.run_for(3s);
  for (int count = 0; count < 120; ++count) {
    ledger.commit(consortium::kBirch,
                  {pool::Operation::grant, std::to_string(count), {1}, consortium::kMill});
  }
  loop.run_for(5s);
  const auto lock = begin(request_by("administrator", "POST /v1/governance/lock"));
  loop.run_for(5s);
  EXPECT_EQ(lock->status, 200);
  EXPECT_TRUE(ledger.state()->registry().find(consortium::kMill)->locked);
  EXPECT_FALSE(get("/v1/session")["party"]["locked"]) << "its head should still be behind";
}

TEST_F(Readiness, AFloodedLightWalletsLockDoesNotWaitForAFalsePosition) {
  feed = wallet::FeedMode::light;
  cut_power_and_restart();
  loop.run_for(3s);
  for (int count = 0; count < 240; ++count) {
    ledger.commit(consortium::kBirch,
                  {pool::Operation::grant, std::to_string(count), {1}, consortium::kMill});
  }
  loop.run_for(5s);
  size_t lies = 0;
  for (auto& validator : network.validators) {
    validator.lie = [&](protocol::Reply& reply) {
      if (reply.answer == protocol::Answer::judged && lies++ == 0) reply.receipt.position += 1000;
    };
  }
  const auto lock = begin(request_by("administrator", "POST /v1/governance/lock"));
  loop.run_for(10s);
  EXPECT_GT(lies, 0U);
  EXPECT_EQ(lock->status, 200);
  EXPECT_FALSE(get("/v1/session")["party"]["locked"]) << "its head should still be behind";
}

TEST_F(Readiness, AWalletCountsRecordsAndNotPositionsAfterARecovery) {
  loop.run_for(1s);
  const ledger::Position records = ledgers_end();
  network.recover(ledger.anchor().seal);
  ledger.commit(consortium::kBirch, {pool::Operation::grant, "NEW", {1}, consortium::kMill});
  for (auto& relay : network.relays) relay.stuck_at = 1;
  cut_power_and_restart();
  loop.run_for(20s);
  EXPECT_THAT(context().health.lag().value_or(""),
              HasSubstr(" of " + std::to_string(records + 1) + " records read"));
}

TEST_F(Readiness, ValidatorsWithNoRoomAreCalledBusyThoughTheyAnswerOtherCalls) {
  set_validators(Validator::short_of_room);
  for (int asked = 0; asked < 20; ++asked) {
    loop.run_for(1100ms);
    call("viewer", "POST /v1/disclosure/statements", json::object());
    ASSERT_EQ(call("", "GET /readyz").text, "busy\n");
  }
}

class Metrics : public Story {
 protected:
  double value_of(const std::string& name) {
    const std::string text = call("nobody", "GET /metrics").text;
    const std::string start = "\npledger_wallet_" + name + " ";
    return std::stod(text.substr(text.find(start)).substr(start.size()));
  }
};

TEST_F(Metrics, AClerksWaitCountsFromItsApprovalAndEndsWithTheAnswer) {
  require_approval_above("10");
  ASSERT_EQ(enter(draw("large", "20")).status, 202);
  loop.run_for(100s);
  EXPECT_EQ(value_of("oldest_request_seconds"), 0);
  set_validators(Validator::unavailable);
  ASSERT_EQ(decide("approver", "approve", draw("large", "20")).status, 200);
  loop.run_for(23s);
  begin(request_by("enterer", "POST /v1/requests", draw("small", "1").dump()));
  loop.run_for(30s);
  EXPECT_NEAR(value_of("oldest_request_seconds"), 53, 1);
  set_validators(Validator::up);
  loop.run_for(30s);
  EXPECT_EQ(value_of("oldest_request_seconds"), 0);
}

TEST_F(Metrics, SplitAClerksWaitIntoItsStages) {
  const auto spent_in = [&](const std::string& stage) {
    return value_of("wait_seconds_sum{stage=\"" + stage + "\"}");
  };
  // The room is one note, and the second draw comes too late to share a proof with the first.
  begin(request_by("enterer", "POST /v1/requests", draw("first", "1").dump()));
  loop.run_for(700ms);
  begin(request_by("enterer", "POST /v1/requests", draw("second", "1").dump()));
  loop.run_for(10s);
  EXPECT_EQ(value_of(R"(wait_seconds_count{stage="all"})"), 2);
  EXPECT_EQ(value_of(R"(wait_seconds_bucket{stage="notes",le="0.01"})"), 1);
  EXPECT_GE(spent_in("notes"), 0.3);
  EXPECT_NEAR(spent_in("proof"), 2, 0.1);
  EXPECT_NEAR(spent_in("start") + spent_in("notes") + spent_in("proof") + spent_in("commit"),
              spent_in("all"), 1e-6);
}

TEST_F(Metrics, AFilesRowsAreNotAClerksWait) {
  set_validators(Validator::unavailable);
  upload("a,draw,1\n");
  loop.run_for(30s);
  ASSERT_EQ(value_of("pending_requests"), 1);
  EXPECT_EQ(value_of("oldest_request_seconds"), 0);
}

TEST_F(Metrics, ShowTheAgeOfAPaymentThatItsBankHasNotDecided) {
  EXPECT_EQ(value_of("oldest_payment_seconds"), 0);
  enter({{"operation", "pay"}, {"ref", "a"}, {"amount", "5"}, {"counterparty", "alder"}});
  loop.run_for(600s);
  EXPECT_NEAR(value_of("oldest_payment_seconds"), 600, 5);
}

using Line = std::pair<std::string, std::string>;
class TheFirstCallToMeetAFullDisk : public Story, public ::testing::WithParamInterface<Line> {};

TEST_P(TheFirstCallToMeetAFullDisk, IsAnsweredAsItsWaitEnds) {
  storage->set_full(true);
  const auto answer = begin(request_by("almighty", GetParam().first, GetParam().second));
  loop.run_for(GetParam().first.ends_with("wait=2") ? 2200ms : 200ms);
  ASSERT_NE(answer->status, 0);
  EXPECT_THAT(answer->code(), ::testing::AnyOf("no_answer", "storage"));
  storage->set_full(false);
  loop.run_for(20s);
  EXPECT_TRUE(answer->is_over);
}

INSTANTIATE_TEST_SUITE_P(Readiness, TheFirstCallToMeetAFullDisk,
                         ::testing::Values(Line{"POST /v1/requests?wait=2", draw("a", "1").dump()},
                                           Line{"POST /v1/requests", draw("a", "1").dump()},
                                           Line{"POST /v1/imports",
                                                "reference,operation,amount\na,draw,1\n"},
                                           Line{"DELETE /v1/clerks/nobody", ""}));

TEST_F(Readiness, ARequestThatWasSavedBeforeTheDiskFilledGetsItsOwnAnswer) {
  set_validators(Validator::unavailable);
  const auto answer =
      begin(request_by("enterer", "POST /v1/requests?wait=5", draw("a", "1").dump()));
  loop.run_for(2s);
  storage->set_full(true);
  begin(request_by("enterer", "POST /v1/requests", draw("b", "1").dump()));
  loop.run_for(4s);
  EXPECT_EQ(answer->status, 202);
}

TEST_F(Readiness, NoViewShowsWhatAFullDiskHasNotSaved) {
  EXPECT_EQ(enter(draw("saved", "1")).json()["status"], "committed");
  loop.run_for(5s);
  storage->set_full(true);
  begin(request_by("enterer", "POST /v1/requests?wait=9", draw("a", "1").dump()));
  begin(request_by("administrator", "PUT /v1/policy", R"({"approval_above": "5"})"));
  const std::array views{"/v1/requests?operation=draw&ref=a", "/v1/requests/pending", "/v1/policy",
                         "/v1/audit-trail"};
  std::vector<std::shared_ptr<Response>> before_the_failure;
  before_the_failure.reserve(views.size());
  for (const std::string view : views) {
    before_the_failure.push_back(begin(request_by("almighty", "GET " + view)));
  }
  loop.run_for(6s);
  for (const auto& response : before_the_failure) EXPECT_EQ(response->code(), "storage");
  for (const std::string view : views) {
    EXPECT_EQ(call("almighty", "GET " + view).code(), "storage") << view;
  }
  EXPECT_EQ(status_of_draw("saved"), "committed");
}

TEST_F(Readiness, ARowThatCannotBeReadIsNotShownAsADefault) {
  const Response file = send(request_by("enterer", "POST /v1/imports?bad_rows=leave_out",
                                        "reference,operation,amount\na,draw,1\nb,draw,much\n"));
  loop.run_for(20s);
  const std::string show = "GET /v1/imports/" + file.json().at("id").get<std::string>();
  ASSERT_EQ(call("viewer", show).json()["left_out"], 1);
  storage->damage_table("import_sources.1");
  EXPECT_EQ(call("viewer", show).code(), "storage");
  expect_said(503, "storage");
  EXPECT_EQ(enter(draw("b", "1")).code(), "storage");
  EXPECT_EQ(call("administrator", "GET /v1/backups").status, 200);
}

TEST_F(Readiness, AFullDiskIsNamedAndNoCallHangs) {
  storage->set_full(true);
  begin(request_by("enterer", "POST /v1/requests", draw("a", "1").dump()));
  EXPECT_EQ(call("viewer", "GET /v1/history").code(), "storage");
  EXPECT_EQ(call("viewer", "GET /v1/statement").code(), "storage");
  EXPECT_EQ(call("administrator", "DELETE /v1/clerks/nobody").code(), "storage");
  expect_said(503, "storage");
  storage->set_full(false);
  EXPECT_EQ(status_of_draw("a"), "committed");
  expect_said(200, "ready");
}

}  // namespace
}  // namespace pledger::service
