// A wallet that restarts while the ledger is stopped.
#include "service/testing/story.h"

namespace pledger::service {
namespace {

class Outage : public Story {
 protected:
  void stop_ledger(bool is_stopped = true) {
    for (auto& relay : network.relays) relay.refuses = is_stopped;
  }
  void restart() {
    cut_power_and_restart();
    loop.run_for(4s);
  }
  Response ask_after(const std::string& ref) {
    return call("viewer", "GET /v1/requests?operation=draw&ref=" + ref);
  }
};

TEST_F(Outage, ARestartedWalletKeepsWhatItTookAndTakesNoMoreUntilItHasCaughtUp) {
  ASSERT_EQ(enter(draw("BEFORE", "10")).status, 200);
  loop.run_for(1s);
  stop_ledger();
  ASSERT_EQ(enter(draw("DURING", "20")).status, 202);
  restart();
  EXPECT_EQ(enter(draw("AFTER", "1")).code(), "catching_up");
  EXPECT_EQ(upload("ROW,draw,4\n").code(), "catching_up");
  EXPECT_THAT(ask_after("DURING").text, ::testing::HasSubstr("the ledger is out of reach"));
  EXPECT_EQ(call("", "GET /readyz").status, 503);
  stop_ledger(false);
  EXPECT_EQ(drawn(), "330.00");
  EXPECT_EQ(enter(draw("AFTER", "1")).status, 200);
}

TEST_F(Outage, ARunningWalletShowsWhatItLastKnewAsThatAndNothingElse) {
  ASSERT_EQ(enter(draw("BEFORE", "10")).status, 200);
  loop.run_for(2s);
  const json history = get("/v1/history")["entries"];
  const ledger::SealHeader last = ledger.seals().back().header;
  stop_ledger();
  loop.run_for(10s);

  const json known = get("/v1/history/last-known");
  EXPECT_EQ(known["as_of"], (json{{"seal", last.number}, {"time", time_text(last.unix_time_ms)}}));
  EXPECT_EQ(known["entries"], history);
  EXPECT_EQ(known["entries"][0]["balances"]["drawn"], "310.00");
  EXPECT_FALSE(known.contains("for_you"));
}

TEST_F(Outage, NoRouteOfAnImageShowsARequestToAnEndedToken) {
  require_approval_above("50");
  ASSERT_EQ(enter(draw("SECRET-DONE", "10")).status, 200);
  ASSERT_EQ(enter(draw("SECRET-HELD", "100")).status, 202);
  loop.run_for(5s);
  stop_ledger();
  loop.run_for(5s);
  ASSERT_EQ(enter(draw("SECRET-OPEN", "1")).status, 202);
  const std::string file = upload("SECRET-ROW,draw,4\n").json().at("id");
  const auto image = storage->after_power_cut();
  stop_ledger(false);
  loop.run_for(10s);
  ASSERT_EQ(call("administrator", "DELETE /v1/clerks/almighty").status, 200);

  stop_ledger();
  storage = image;
  restart();
  std::vector<std::string> targets{"/v1/requests?operation=draw&ref=SECRET-DONE",
                                   "/v1/imports/" + file + "/result"};
  for (const Route& route : routes()) targets.push_back(route.path);
  for (const std::string& target : targets) {
    const auto reply = begin(request_by("almighty", "GET " + target));
    loop.run_for(1s);
    EXPECT_THAT(reply->text, Not(::testing::HasSubstr("SECRET"))) << target;
  }
  EXPECT_EQ(enter(draw("SECRET-DONE", "1"), "almighty").code(), "catching_up");
}

TEST_F(Outage, NoAnswerIsTakenBackWheneverTheLedgerAndTheWalletStop) {
  int told = 0;
  for (Duration moment = 0ms; moment < 2500ms; moment += 50ms) {
    SCOPED_TRACE(moment.count());
    const std::string ref = std::to_string(moment.count());
    stop_ledger();
    const auto answer =
        begin(request_by("enterer", "POST /v1/requests?wait=60", draw(ref, "1").dump()));
    loop.run_for(moment % 100ms == 0ms ? 5s : 0s);
    stop_ledger(false);
    loop.run_until([&] { return answer->status != 0; }, moment);
    stop_ledger();
    loop.run_for(moment % 150ms == 0ms ? 5s : 0s);
    const bool was_told = answer->status == 200;
    restart();

    if (was_told) {
      ++told;
      EXPECT_NE(ask_after(ref).json()["status"], "pending");
      const json balances = get("/v1/balances");
      EXPECT_TRUE(balances.contains("error") || balances["drawn"] == to_string(on_ledger().drawn));
    }
    stop_ledger(false);
    loop.run_for(10s);
  }
  EXPECT_GT(told, 10);
}

// The image lacks a draw and the removal of the clerk `both`, and cannot know that yet.
class OldImageInAnOutage : public Outage {
 protected:
  void SetUp() override {
    loop.run_for(2s);
    outdate_and_start(storage->after_power_cut());
  }
  void outdate_and_start(std::shared_ptr<wallet::MemoryStorage> image) {
    ASSERT_EQ(enter(draw("FORGOTTEN", "10")).status, 200);
    ASSERT_EQ(call("administrator", "DELETE /v1/clerks/both").status, 200);
    stop_ledger();
    storage = std::move(image);
    restart();
  }
};

// Under release 0.5 such an image took requests. Here a wallet that is cut off takes them, and its
// store is then written as that release left it.
class OldImageWithEarlyEntries : public OldImageInAnOutage {
 protected:
  void SetUp() override {
    ASSERT_EQ(call("administrator", "DELETE /v1/clerks/nobody").status, 200);
    loop.run_for(2s);
    live_ = storage->after_power_cut();
    stop_ledger();
    loop.run_for(5s);
  }
  void upgrade() {
    struct Row {
      wallet::RequestRecord::Saved first;
      std::optional<RequestState> second;
    };
    const auto image = storage->after_power_cut();
    wallet::WriteBatch batch{.tables = {{"outage.early", {{Bytes(), encode(wallet::Ticket{})}}}}};
    const auto rows = image->list("pending", {}).value();
    for (const wallet::Row& row : rows) {
      Row unsent = decode<Row>(row.value).value();
      unsent.first.admission.reset();
      batch.tables["pending"][row.key] = encode(unsent);
    }
    ASSERT_TRUE(image->apply_and_sync(batch));
    storage = live_;
    cut_power_and_restart();
    stop_ledger(false);
    wait_until_ready();
    outdate_and_start(image);
  }
  void let_the_administrator_in() {
    upgrade();
    stop_ledger(false);
    EXPECT_EQ(drawn(), "310.00");
    put_back(storage->after_power_cut());
    EXPECT_EQ(drawn(), "310.00");
  }
  json shown(const std::string& target) { return call("admin", "GET " + target).json(); }
  json shown_draw(const std::string& ref) {
    return shown("/v1/requests?operation=draw&ref=" + ref);
  }

 private:
  std::shared_ptr<wallet::MemoryStorage> live_;
};

TEST_F(OldImageWithEarlyEntries, WhatItTookWaitsForTheConfirmationAndIsThenCarriedOut) {
  EXPECT_EQ(enter(draw("FORGOTTEN", "10")).status, 202);
  EXPECT_EQ(enter(draw("SOUND", "100")).status, 202);
  EXPECT_EQ(upload("FIRST,draw,4\nSECOND,repay,2\n").status, 202);
  restart();
  let_the_administrator_in();
  EXPECT_EQ(shown_draw("SOUND")["status"], "pending");
  EXPECT_EQ(shown("/v1/restore/requests")["count"], 3);

  ASSERT_EQ(send(confirmation_of_restore()).status, 200);
  EXPECT_EQ(drawn(), "412.00");
  EXPECT_EQ(shown("/v1/restore/requests")["count"], 0);
}

TEST_F(OldImageWithEarlyEntries, TheConfirmedClerksAndPolicyDecideWhichEntriesStand) {
  EXPECT_EQ(enter(draw("REMOVED", "1"), "both").status, 202);
  EXPECT_EQ(enter(draw("LARGE", "100")).status, 202);
  EXPECT_EQ(enter(draw("SOUND", "20")).status, 202);
  let_the_administrator_in();
  ASSERT_EQ(call("admin", "DELETE /v1/clerks/both").status, 200);
  ASSERT_EQ(call("admin", "PUT /v1/policy", {{"approval_above", "50"}}).status, 200);
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);

  EXPECT_EQ(drawn(), "330.00");
  for (const char* ref : {"REMOVED", "LARGE"}) {
    EXPECT_EQ(shown_draw(ref)["reason"]["code"], "withdrawn");
    EXPECT_THAT(shown_draw(ref)["reason"].dump(), ::testing::HasSubstr("admin"));
  }
}

TEST_F(OldImageWithEarlyEntries, TheAdministratorCanWithdrawAllThatItTook) {
  EXPECT_EQ(enter(draw("BY-A-STOLEN-TOKEN", "100")).status, 202);
  let_the_administrator_in();
  json stated = json::parse(confirmation_of_restore().body);
  stated["withdraw_requests"] = true;
  ASSERT_EQ(call("admin", "POST /v1/restore/confirm", stated).status, 200);
  restart();
  EXPECT_EQ(drawn(), "310.00");
  EXPECT_EQ(shown_draw("BY-A-STOLEN-TOKEN")["reason"]["code"], "withdrawn");
}

TEST_F(OldImageInAnOutage, ItsCredentialsCanTakeAccessAwayAndGiveNone) {
  const json password = {{"password", "chosen on the image"}};
  ASSERT_EQ(call("almighty", "PUT /v1/policy", {{"approval_above", "50"}}).status, 202);
  for (const auto& [line, body] : std::vector<std::pair<std::string, json>>{
           {"PATCH /v1/clerks/viewer", password},
           {"PATCH /v1/clerks/nobody", {{"roles", {"view"}}}},
           {"POST /v1/clerks/viewer/token", {}},
           {"POST /v1/clerks", {{"name", "heir"}, {"roles", {"view"}}}},
           {"PUT /v1/session/password",
            {{"password", "old"}, {"new_password", "chosen on the image"}}},
           {"PUT /v1/policy", {{"approval_above", "51"}}}}) {
    EXPECT_EQ(call("almighty", line, body).code(), "catching_up") << line;
  }
  EXPECT_EQ(call("almighty", "PATCH /v1/clerks/both", {{"roles", {"view"}}}).status, 202);
  EXPECT_EQ(call("almighty", "DELETE /v1/clerks/enterer/token").status, 202);
  EXPECT_EQ(call("almighty", "DELETE /v1/clerks/viewer").status, 202);
}

// A group or a host gives `admin` new credentials with no restart.
TEST_F(OldImageInAnOutage, ARemovedApproversConsentEndsWithHerToken) {
  ASSERT_EQ(call("almighty", "PUT /v1/policy", {{"approval_above", "50"}}).status, 202);
  const std::string change = "stop requiring approvals";
  ASSERT_FALSE(context().consents.require("admin", change));
  ASSERT_EQ(
      call("both", "POST /v1/consents", {{"administrator", "admin"}, {"change", change}}).status,
      200);
  stop_ledger(false);
  wait_until_ready();
  const Clerk admin{"admin", {Role::administer}, "", hash_token("admin")};
  ASSERT_TRUE(context().restore.reset_administrator({.administrator = admin}));
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);
  ASSERT_EQ(call("admin", "POST /v1/clerks/approver/token").status, 200);
  EXPECT_EQ(call("admin", "PUT /v1/policy", {{"approval_above", nullptr}}).code(), "needs_consent");
}

TEST_F(OldImageInAnOutage, ItShowsARemovedClerkNoHistory) {
  EXPECT_EQ(call("both", "GET /v1/history/last-known").code(), "catching_up");
}

TEST_F(OldImageInAnOutage, ACallThatWaitsWhileItCatchesUpShowsARemovedClerkNothing) {
  const json guess{
      {"ref", "FORGOTTEN"}, {"amount", "1"}, {"counterparty", "alder"}, {"try_again", true}};
  std::vector<std::shared_ptr<Response>> replies;
  for (stop_ledger(false); !context().wallet.ready() && replies.size() < 20'000;
       loop.run_for(2ms)) {
    replies.push_back(begin(request_by("both", "GET /v1/statement", "")));
    replies.push_back(begin(request_by("both", "POST /v1/draw-and-pay", guess.dump())));
  }
  loop.run_for(20s);
  std::set<unsigned> statuses;
  for (const auto& reply : replies) statuses.insert(reply->status);
  EXPECT_THAT(statuses, ::testing::IsSubsetOf({401, 429, 503}));
  EXPECT_EQ(call("both", "GET /v1/statement").code(), "not_signed_in");
}

TEST_F(OldImageWithEarlyEntries, TheConfirmationAlsoDecidesOnWhatAwaitsApproval) {
  ASSERT_EQ(call("administrator", "PUT /v1/policy", {{"approval_above", "50"}}).status, 202);
  EXPECT_EQ(enter(draw("REMOVED", "100"), "both").status, 202);
  EXPECT_EQ(enter(draw("SOUND", "200")).status, 202);
  let_the_administrator_in();
  EXPECT_EQ(shown("/v1/restore/requests")["count"], 2);
  ASSERT_EQ(call("admin", "DELETE /v1/clerks/both").status, 200);
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);

  EXPECT_EQ(decide("admin", "approve", draw("REMOVED", "100")).code(), "not_awaiting_approval");
  EXPECT_EQ(decide("admin", "approve", draw("SOUND", "200")).code(), "");
  EXPECT_EQ(drawn(), "510.00");
  EXPECT_EQ(shown_draw("REMOVED")["reason"]["code"], "withdrawn");
}

TEST_F(OldImageWithEarlyEntries, ANamesakeDoesNotVouchForARemovedClerksEntry) {
  EXPECT_EQ(enter(draw("REMOVED", "1"), "both").status, 202);
  let_the_administrator_in();
  ASSERT_EQ(call("admin", "DELETE /v1/clerks/both").status, 200);
  ASSERT_EQ(call("admin", "POST /v1/clerks", {{"name", "both"}, {"roles", {"enter"}}}).status, 201);
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);
  EXPECT_EQ(drawn(), "310.00");
}

TEST_F(OldImageWithEarlyEntries, ALookalikeOfWhatItHadForgottenIsWithdrawn) {
  EXPECT_EQ(enter(draw("FOR GOTTEN", "10")).status, 202);
  EXPECT_EQ(enter(draw("NEW-1", "1")).status, 202);
  json meant = draw("NEW 1", "1");
  meant["different"] = true;
  EXPECT_EQ(enter(meant).status, 202);
  let_the_administrator_in();
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);
  EXPECT_EQ(drawn(), "312.00");
  EXPECT_EQ(shown_draw("FOR%20GOTTEN")["reason"]["code"], "withdrawn");
}

TEST_F(OldImageWithEarlyEntries, SoIsAPairWhosePaymentAloneHasALookalike) {
  ledger.commit(consortium::kMill, {pool::Operation::pay, "INV-7", {100}, consortium::kAlder});
  const json pair{{"ref", "INV 7"}, {"amount", "1"}, {"counterparty", "alder"}};
  EXPECT_EQ(call("enterer", "POST /v1/draw-and-pay", pair).status, 202);
  let_the_administrator_in();
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);
  EXPECT_EQ(drawn(), "310.00");
  EXPECT_EQ(shown("/v1/requests?operation=pay&ref=INV%207")["reason"]["code"], "withdrawn");
}

// The image has saved a file of the removed clerk, and has entered only some of it.
class OldImageWithAFile : public OldImageWithEarlyEntries {
 protected:
  void SetUp() override {
    OldImageWithEarlyEntries::SetUp();
    std::string file = "reference,operation,amount\n";
    for (int row = 0; row < kRows; ++row) file += "R-" + std::to_string(row) + ",draw,0.01\n";
    const auto reply = begin(request_by("both", "POST /v1/imports?name=long.csv", file));
    const auto is_saved = [&] { return !storage->list("imports.2", {})->empty(); };
    ASSERT_TRUE(loop.run_until(is_saved, 10s));
    upgrade();
    put_back(storage->after_power_cut());
    stop_ledger(false);
    wait_until_ready();
    ASSERT_LT(shown("/v1/restore/requests")["count"], kRows);
  }
  void expect_all_to_be_withdrawn() {
    restart();
    loop.run_for(2min);
    EXPECT_EQ(drawn(), "310.00");
    EXPECT_EQ(shown("/v1/imports")["imports"][0]["rejected"], kRows);
  }

  static constexpr int kRows = 7'000;
};

TEST_F(OldImageWithAFile, TheRestIsListedAndIsWithdrawnWithItsClerk) {
  EXPECT_EQ(shown("/v1/restore/requests")["files"],
            json::array({{{"name", "long.csv"}, {"entered_by", "both"}}}));
  ASSERT_EQ(call("admin", "DELETE /v1/clerks/both").status, 200);
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);
  expect_all_to_be_withdrawn();
}

TEST_F(OldImageWithAFile, WithdrawingAllTakesTheRestToo) {
  json stated = json::parse(confirmation_of_restore().body);
  stated["withdraw_requests"] = true;
  ASSERT_EQ(call("admin", "POST /v1/restore/confirm", stated).status, 200);
  expect_all_to_be_withdrawn();
}

TEST_F(OldImageWithAFile, ALaterRowThatLooksLikeAForgottenRequestIsTurnedAway) {
  ledger.commit(consortium::kMill, {pool::Operation::draw, "R 6998", {1}});
  EXPECT_EQ(drawn(), "310.01");
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);
  loop.run_for(2min);
  EXPECT_EQ(drawn(), "380.00");
  EXPECT_EQ(shown_draw("R-6999")["status"], "committed");
}

TEST_F(Outage, AStoreThatKnowsOfItsRestoreStaysClosed) {
  stop_ledger();
  put_back(storage->after_power_cut());
  loop.run_for(10s);
  EXPECT_EQ(call("admin", "GET /v1/balances").code(), "catching_up");
}

}  // namespace
}  // namespace pledger::service
