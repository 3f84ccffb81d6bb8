// What one person cannot do alone at a bank, and what a clerk's removal takes with it.
#include "contracts/pool/api/hub/test_hub.h"

namespace pledger::service {
namespace {

class Guards : public HubStory {
 protected:
  // A new clerk takes the name, and gets the same roles.
  void replace(const std::string& name, const json& roles) {
    ASSERT_EQ(bank.with_consent("DELETE /v1/clerks/" + name).status, 200);
    ASSERT_EQ(bank.with_consent("POST /v1/clerks", {{"name", name}, {"roles", roles}}).status, 201);
    bank.tokens[name] = bank.with_consent("POST /v1/clerks/" + name + "/token").json().at("token");
  }
  static json account_at(const char* routing) {
    const json account{{"holder", "Mill Ltd"}, {"number", "12345678"}, {"routing", routing}};
    return {{"changes", {{{"member", "mill"}, {"accounts", {account}}}}}};
  }
  json propose(const json& change) {
    return bank.call("enterer", "POST /v1/accounts/propose", change)
        .json()["borrowers"][0]["proposal"];
  }
  json status_of(const json& request) {
    return bank.call("enterer", "POST /v1/requests", request).json()["status"];
  }
  void require_approval_above(const std::string& amount) {
    ASSERT_EQ(bank.with_consent("PUT /v1/policy", {{"approval_above", amount}}).status, 200);
  }
};

TEST_F(Guards, TheHubsGuardOutlastsHubOff) {
  lend("INV-7");
  ASSERT_EQ(bank.with_consent("DELETE /v1/hub").status, 200);
  const json helper{{"name", "temp"}, {"roles", {"approve"}}};
  EXPECT_EQ(bank.call("administrator", "POST /v1/clerks", helper).code(), "needs_consent");
  EXPECT_EQ(bank.call("administrator", "POST /v1/clerks/approver/token").code(), "needs_consent");
}

TEST_F(Guards, AConsentToSendAgainShowsEveryOrderAndTheirSum) {
  std::vector<std::string> ids;
  for (const char* amount : {"1", "2", "3", "4", "5", "150.25"})
    ids.push_back(lend(std::string("INV-") + amount, amount));
  ASSERT_EQ(bank.take("MONDAY").status, 200);
  read(iso20022::statement(debit_of(order(ids.back()), "B1")));
  json sending{{"as", "send"}};
  for (const std::string& id : ids) {
    ASSERT_EQ(bank.resolve(order(id), "not_wired").status, 200);
  }
  for (const std::string& id : ids)
    sending["orders"].push_back({{"id", order(id)["id"]}, {"revision", order(id)["revision"]}});
  ASSERT_EQ(bank.call("administrator", "POST /v1/wires/resolve", sending).code(), "needs_consent");
  const std::string shown =
      bank.call("approver", "GET /v1/consents").json()["changes"][0]["change"];
  for (const std::string& id : ids) EXPECT_THAT(shown, ::testing::HasSubstr(order(id)["id"]));
  EXPECT_THAT(shown, ::testing::HasSubstr("165.25 in all"));
  EXPECT_THAT(shown, ::testing::HasSubstr("(150.25 to mill, now rejected, though a statement"));
}

TEST_F(Guards, AProposalThatItsNumbersDoNotNameHasARevision) {
  EXPECT_FALSE(propose(account_at("021000021")).contains("revision"));
  const json second = propose(account_at("026009593")).at("revision");
  ASSERT_TRUE(propose(mills_accounts()).is_null());  // That withdraws it.
  alder.cut_power_and_restart();
  alder.wait_until_ready();
  EXPECT_NE(propose(account_at("021000021")).at("revision"), second);
}

TEST_F(Guards, AProposalLapsesWithItsClerk) {
  propose(account_at("021000021"));
  replace("enterer", {"enter"});
  EXPECT_EQ(bank.call("approver", "POST /v1/accounts/approve", account_at("021000021")).code(),
            "not_awaiting_approval");
  propose(account_at("021000021"));
  replace("viewer", {"view"});
  EXPECT_EQ(bank.call("approver", "POST /v1/accounts/approve", account_at("021000021")).status,
            200);
}

TEST_F(Guards, ANamesakeGetsNoFileOfTheRemovedClerk) {
  lend("INV-7");
  ASSERT_EQ(bank.take("1").json()["count"], 1);
  replace("hub", {"settle"});
  EXPECT_EQ(bank.take("1").code(), "conflict");
  lend("INV-8");
  alder.loop.set_clock_error(-1min);
  for (int tries = 0; tries < 2; ++tries) EXPECT_EQ(bank.take("2").json()["count"], 1);
}

TEST_F(Guards, ANamesakeNeitherWithdrawsNorApprovesAHeldRequest) {
  require_approval_above("10");
  const json held{{"requests", {draw("HELD", "20")}}};
  ASSERT_EQ(status_of(draw("HELD", "20")), "awaiting_approval");
  replace("enterer", {"enter", "approve"});
  EXPECT_EQ(bank.call("enterer", "POST /v1/approvals/withdraw", held).code(), "forbidden");
  EXPECT_EQ(bank.call("enterer", "POST /v1/approvals/approve", held).code(), "own_request");
}

TEST_F(Guards, EveryWriteOffNeedsASecondClerk) {
  lend("INV-7");
  require_approval_above("1000");
  EXPECT_EQ(
      status_of(
          {{"operation", "write-off"}, {"ref", "OFF"}, {"amount", "5"}, {"counterparty", "mill"}}),
      "awaiting_approval");
}

class Resuming : public Guards {
 protected:
  // Each grant and the line's limit are within the approval amount, and their sum is not.
  void SetUp() override {
    const json stop{{"operation", "stop"}, {"ref", "STOP"}, {"counterparty", "mill"}};
    ASSERT_EQ(bank.call("enterer", "POST /v1/requests?wait=30", stop).json()["status"],
              "committed");
    alder.loop.run_for(5s);
    require_approval_above(bank.get("lines")["lines"].at(0).at("limit"));
  }
};

TEST_F(Resuming, ItCountsWithAnOpenGrant) {
  ASSERT_EQ(
      status_of({{"operation", "grant"}, {"ref", "G"}, {"amount", "1"}, {"counterparty", "mill"}}),
      "pending");
  EXPECT_EQ(status_of({{"operation", "resume"}, {"ref", "GO"}, {"counterparty", "mill"}}),
            "awaiting_approval");
}

TEST_F(Resuming, ItCountsWithAGrantInARowAbove) {
  const Response taken = alder.send(TestService::request_by(
      "enterer", "POST /v1/imports",
      "reference,operation,amount,counterparty\nG,grant,1,mill\nGO,resume,,mill\n"));
  ASSERT_EQ(taken.status, 202) << taken.text;
  alder.loop.run_for(10s);
  EXPECT_EQ(bank.get("requests?operation=resume&ref=GO")["status"], "awaiting_approval");
}

TEST_F(Resuming, AloneItGoesByTheLimit) {
  EXPECT_EQ(status_of({{"operation", "resume"}, {"ref", "GO"}, {"counterparty", "mill"}}),
            "pending");
}

}  // namespace
}  // namespace pledger::service
