#include "service/testing/story.h"

namespace pledger::service {
namespace {

void confirm_restore(TestService& bank) {
  json stated{{"clerks", json::array()}, {"approval_above", nullptr}};
  const json clerks = bank.call("admin", "GET /v1/clerks").json().at("clerks");
  for (const json& one : clerks) {
    stated["clerks"].push_back({{"name", one["name"]}, {"roles", one["roles"]}});
  }
  ASSERT_EQ(bank.call("admin", "POST /v1/restore/confirm", stated).code(), "");
}

// The page lists what a clerk wires from the history, whose entries have the times of their seals.
TEST(Wiring, ANamesakeIsNotToldToWireWhatCommitsAfterItsClerkWasRemoved) {
  using consortium::kAlder;
  TestService bank(kAlder);
  const auto hire = [&] {
    bank.call("administrator", "POST /v1/clerks", {{"name", "ann"}, {"roles", {"enter"}}});
    return bank.call("administrator", "POST /v1/clerks/ann/token").json().at("token");
  };
  for (const char* ref : {"OLD", "OWN"}) {
    bank.ledger.commit(consortium::kMill, {pool::Operation::pay, ref, {5}, kAlder});
  }
  bank.loop.run_for(2s);
  std::map<std::string, json> ids;
  const json payments = bank.call("viewer", "GET /v1/payments").json().at("payments");
  for (const json& payment : payments) ids[payment["ref"]] = json::array({payment["id"]});

  const std::string leaver = hire();
  ASSERT_EQ(bank.call(leaver, "POST /v1/payments/accept", {{"ids", ids["OLD"]}}).status, 202);
  ASSERT_EQ(bank.call("viewer", "GET /v1/history?operation=accept").json().at("entries").size(),
            0U);
  ASSERT_EQ(bank.call("administrator", "DELETE /v1/clerks/ann").code(), "");
  const std::string namesake = hire();
  bank.call(namesake, "POST /v1/payments/accept?wait=30", {{"ids", ids["OWN"]}});
  bank.loop.run_for(5s);

  const json history = bank.call(namesake, "GET /v1/history?operation=accept").json();
  std::map<std::string, std::string> wirers;
  for (const json& entry : history.at("entries")) {
    wirers[entry["payment"]["ref"]] = history["for_you"].at(entry["sequence"].dump())["wire"]["by"];
  }
  EXPECT_EQ(wirers, (std::map<std::string, std::string>{{"OLD", "another"}, {"OWN", "you"}}));
}

// A file keeps only some thousands of unanswered rows, and enters the others later.
TEST(Wiring, NobodyIsToldToWireALateRowOfARemovedClerksFile) {
  TestService bank(consortium::kAlder);
  const auto hire = [&]() -> std::string {
    bank.call("administrator", "POST /v1/clerks", {{"name", "ann"}, {"roles", {"enter"}}});
    return bank.call("administrator", "POST /v1/clerks/ann/token").json().at("token");
  };
  bank.ledger.commit(consortium::kMill, {pool::Operation::pay, "P", {5}, consortium::kAlder});
  bank.loop.run_for(2s);
  const json payment = bank.call("viewer", "GET /v1/payments").json().at("payments").at(0);
  const std::string id = payment.at("id");
  std::string sheet = "reference,operation,amount,counterparty\n";
  for (int row = 0; row < 7000; ++row) sheet += "D-" + std::to_string(row) + ",draw,0.01,\n";
  sheet += id + ",accept,0.05," + std::string(payment.at("from")) + "\n";
  const std::string show = "GET /v1/requests?operation=accept&ref=" + id;

  bank.set_validators(wallet::FakeNetwork::Health::silent);
  ASSERT_EQ(bank.send(TestService::request_by(hire(), "POST /v1/imports", sheet)).code(), "");
  ASSERT_EQ(bank.call("administrator", "DELETE /v1/clerks/ann").code(), "");
  bank.loop.run_for(1s);
  ASSERT_EQ(bank.call("viewer", show).json().at("status"), "pending");
  bank.set_validators(wallet::FakeNetwork::Health::up);
  bank.loop.run_for(120s);

  for (const std::string& clerk : {hire(), std::string("viewer")}) {
    const json wire = bank.call(clerk, show).json().at("wire");
    EXPECT_EQ(wire["by"], "another");
    EXPECT_NE(std::string(wire["message"]).find("administrator"), std::string::npos) << wire;
  }
}

TEST(Wiring, ANamesakeIsNotToldToWireAfterAnImageFromBeforeTheRemovalIsPutBack) {
  TestService bank(consortium::kAlder);
  const auto hire = [&]() -> std::string {
    bank.call("administrator", "POST /v1/clerks", {{"name", "ann"}, {"roles", {"enter"}}});
    return bank.call("administrator", "POST /v1/clerks/ann/token").json().at("token");
  };
  bank.ledger.commit(consortium::kMill, {pool::Operation::pay, "P", {5}, consortium::kAlder});
  bank.loop.run_for(2s);
  const std::string id = bank.call("viewer", "GET /v1/payments").json()["payments"].at(0)["id"];
  const auto wirer_shown_to = [&](const std::string& clerk) -> json {
    return bank.call(clerk, "GET /v1/requests?operation=accept&ref=" + id).json().at("wire")["by"];
  };
  bank.call(hire(), "POST /v1/payments/accept?wait=30", {{"ids", json::array({id})}});
  bank.loop.run_for(5s);
  const auto image = bank.storage->after_power_cut();
  ASSERT_EQ(bank.call("administrator", "DELETE /v1/clerks/ann").code(), "");
  ASSERT_EQ(wirer_shown_to(hire()), "another");

  bank.put_back(image);
  bank.wait_until_ready();
  // The list has an ann, as it should, so the administrator only gives her a new token.
  confirm_restore(bank);
  const std::string namesake = bank.call("admin", "POST /v1/clerks/ann/token").json().at("token");
  bank.ledger.commit(consortium::kMill, {pool::Operation::pay, "OWN", {5}, consortium::kAlder});
  bank.loop.run_for(2s);
  const json own = bank.call(namesake, "GET /v1/payments?status=awaiting").json()["payments"].at(0);
  bank.call(namesake, "POST /v1/payments/accept?wait=30", {{"ids", json::array({own["id"]})}});
  for (int run = 0; run < 2; ++run) {
    bank.loop.run_for(5s);
    EXPECT_EQ(wirer_shown_to(namesake), "unknown");
    const json history = bank.call(namesake, "GET /v1/history?operation=accept").json();
    std::map<std::string, std::string> wirers;
    for (const json& entry : history.at("entries")) {
      wirers[entry["payment"]["ref"]] =
          history["for_you"].at(entry["sequence"].dump())["wire"]["by"];
    }
    EXPECT_EQ(wirers, (std::map<std::string, std::string>{{"P", "unknown"}, {"OWN", "you"}}));
    bank.cut_power_and_restart();
    bank.wait_until_ready();
  }
}

// Each payment is accepted by a call, or by a file.
class WiringByAWrongClock : public ::testing::TestWithParam<bool> {
 protected:
  std::string hire() {
    bank.call("administrator", "POST /v1/clerks", {{"name", "ann"}, {"roles", {"enter"}}});
    return bank.call("administrator", "POST /v1/clerks/ann/token").json().at("token");
  }
  void fire() { ASSERT_EQ(bank.call("administrator", "DELETE /v1/clerks/ann").code(), ""); }
  void restart() {
    bank.loop.run_for(5s);
    bank.cut_power_and_restart();
    bank.wait_until_ready();
  }
  // Gives the id of a new payment, which the clerk has accepted.
  std::string accepted_by(const std::string& clerk, const std::string& ref) {
    bank.ledger.commit(consortium::kMill, {pool::Operation::pay, ref, {5}, consortium::kAlder});
    bank.loop.run_for(2s);
    const json payment = bank.call(clerk, "GET /v1/payments?status=awaiting").json()["payments"][0];
    std::string id = payment.at("id");
    if (GetParam()) {
      const std::string sheet = "reference,operation,amount,counterparty\n" + id + ",accept,0.05," +
                                std::string(payment.at("from")) + "\n";
      bank.send(TestService::request_by(clerk, "POST /v1/imports", sheet));
    } else {
      bank.call(clerk, "POST /v1/payments/accept?wait=30", {{"ids", json::array({id})}});
    }
    bank.loop.run_for(5s);
    return id;
  }
  json wirer_of(const std::string& id, const std::string& asker) {
    return bank.call(asker, "GET /v1/requests?operation=accept&ref=" + id).json().at("wire")["by"];
  }

  TestService bank{consortium::kAlder};
};

TEST_P(WiringByAWrongClock, ANamesakeDoesNotWireWhatWasAcceptedWhileItWasAhead) {
  const std::string leaver = hire();
  bank.loop.set_clock_error(48h);
  const std::string old = accepted_by(leaver, "OLD");
  ASSERT_EQ(wirer_of(old, leaver), "you");
  bank.loop.set_clock_error({});
  restart();
  fire();
  const std::string namesake = hire();
  EXPECT_EQ(wirer_of(old, namesake), "another");
  restart();
  EXPECT_EQ(wirer_of(old, namesake), "another");
  EXPECT_EQ(wirer_of(accepted_by(namesake, "OWN"), namesake), "you");
}

TEST_P(WiringByAWrongClock, AClerkWiresThoughARestoreWasConfirmedWhileItWasAhead) {
  hire();
  const auto image = bank.storage->after_power_cut();
  fire();
  bank.put_back(image);
  bank.wait_until_ready();
  bank.loop.set_clock_error(48h);
  confirm_restore(bank);
  bank.loop.set_clock_error({});
  const std::string clerk = bank.call("admin", "POST /v1/clerks/ann/token").json().at("token");
  EXPECT_EQ(wirer_of(accepted_by(clerk, "OWN"), clerk), "you");
}

INSTANTIATE_TEST_SUITE_P(InAFile, WiringByAWrongClock, ::testing::Bool());

// A clerk called ann is removed, and another gets her name, while a call of hers is open.
class RemovedDuringACall : public ::testing::Test {
 protected:
  void SetUp() override {
    bank.ledger.commit(consortium::kMill, {pool::Operation::pay, "P", {5}, consortium::kAlder});
    bank.loop.run_for(2s);
    const json payment = bank.call("viewer", "GET /v1/payments").json().at("payments").at(0);
    id = payment.at("id");
    acceptance_row = id + ",accept,0.05," + std::string(payment.at("from")) + "\n";
    leaver = hire();
  }
  std::string hire() {
    bank.call("administrator", "POST /v1/clerks", {{"name", "ann"}, {"roles", {"enter"}}});
    return bank.call("administrator", "POST /v1/clerks/ann/token").json().at("token");
  }
  // The removal is in force at once, before the loop has run.
  void fire() { bank.begin(TestService::request_by("administrator", "DELETE /v1/clerks/ann")); }
  void expect_refusal_after_removal(std::string_view line, std::string_view body) {
    const auto open = bank.begin(TestService::request_by(leaver, line, body));
    ASSERT_EQ(open->status, 0U) << open->text;
    fire();
    bank.loop.run_for(10s);
    EXPECT_EQ(open->status, 401U) << open->text;
  }
  json accept_as_namesake(const std::string& namesake) {
    const json body{{"ids", json::array({id})}};
    return bank.call(namesake, "POST /v1/payments/accept?wait=30", body).json()["requests"].at(0);
  }
  void expect_payment_left_to_namesake() {
    const json acceptance = accept_as_namesake(hire());
    EXPECT_EQ(acceptance["repeat"], false);
    EXPECT_EQ(acceptance["wire"]["by"], "you");
  }

  const std::string headings = "reference,operation,amount,counterparty\n";
  TestService bank{consortium::kAlder};
  std::string id;
  std::string acceptance_row;
  std::string leaver;
};

TEST_F(RemovedDuringACall, AnAcceptanceThatWaitedForTheLedgerIsNotEntered) {
  // The wallet has not read as far as this receipt, so it catches up first.
  const json body{{"ids", json::array({id})}, {"try_again", true}, {"after_receipt", 1'000'000}};
  expect_refusal_after_removal("POST /v1/payments/accept?wait=30", body.dump());
  expect_payment_left_to_namesake();
}

TEST_F(RemovedDuringACall, AFileThatWasBeingReadIsNotEntered) {
  expect_refusal_after_removal("POST /v1/imports", headings + acceptance_row);
  expect_payment_left_to_namesake();
}

TEST_F(RemovedDuringACall, RowsThatWereBeingChosenAreNotTriedAgain) {
  std::string sheet = headings;
  for (int row = 0; row < 600; ++row) sheet += "R-" + std::to_string(row) + ",repay,1.00,\n";
  const std::string file =
      bank.send(TestService::request_by(leaver, "POST /v1/imports", sheet)).json().at("id");
  bank.loop.run_for(30s);
  expect_refusal_after_removal("POST /v1/imports/" + file + "/retry", "");
  EXPECT_EQ(bank.call("viewer", "GET /v1/imports").json().at("imports").size(), 1U);
}

TEST_F(RemovedDuringACall, NorAreRowsThatWaitedForAWorker) {
  const std::string sheet = std::string(headings) + "R-1,repay,1.00,\n";
  const std::string file =
      bank.send(TestService::request_by(leaver, "POST /v1/imports", sheet)).json().at("id");
  bank.loop.run_for(30s);
  expect_refusal_after_removal("POST /v1/imports/" + file + "/retry", "");
  EXPECT_EQ(bank.call("viewer", "GET /v1/imports").json().at("imports").size(), 1U);
}

TEST_F(RemovedDuringACall, ASlowDownloadDoesNotShowHerNamesakesAcceptanceAsHers) {
  std::string sheet = headings;
  for (int row = 0; row < 9000; ++row) {
    sheet += "A-REFERENCE-THAT-IS-LONG-" + std::to_string(row) + ",draw,0.01,\n";
  }
  bank.call("administrator", "PUT /v1/policy", {{"approval_above", "0.01"}});
  const std::string file =
      bank.send(TestService::request_by("enterer", "POST /v1/imports", sheet + acceptance_row))
          .json()
          .at("id");
  bank.call("enterer", "POST /v1/approvals/withdraw",
            {{"requests", json::array({{{"operation", "accept"}, {"ref", id}}})}});
  bank.call("administrator", "PUT /v1/policy", {{"approval_above", nullptr}});
  bank.call("approver", "POST /v1/consents",
            bank.call("approver", "GET /v1/consents").json().at("changes").at(0));
  ASSERT_EQ(bank.call("administrator", "PUT /v1/policy", {{"approval_above", nullptr}}).code(), "");
  bank.loop.run_for(120s);
  const auto download =
      bank.begin(TestService::request_by(leaver, "GET /v1/imports/" + file + "/result"));
  download->unread.emplace();
  bank.loop.run_for(5s);
  ASSERT_EQ(download->status, 200U);
  ASSERT_FALSE(download->is_over);
  fire();
  const std::string namesake = hire();
  bank.call(namesake, "POST /v1/payments/accept",
            {{"ids", json::array({id})}, {"try_again", true}});
  bank.loop.run_for(10s);
  ASSERT_EQ(accept_as_namesake(namesake)["wire"]["by"], "you");

  download->unread.reset();
  bank.loop.run_for(5s);
  ASSERT_TRUE(download->is_over);
  EXPECT_FALSE(download->is_whole);
  EXPECT_EQ(download->text.find(id), std::string::npos);
}

}  // namespace
}  // namespace pledger::service
