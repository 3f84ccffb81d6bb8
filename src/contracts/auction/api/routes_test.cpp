// Auctions over the API, under the rule on approvals.
#include "contracts/auction/rules/lot.h"
#include "service/testing/story.h"

namespace pledger::service {
namespace {

class AuctionApi : public Story {
 protected:
  AuctionApi() {
    ledger.enact(consortium::Deploy{auction::kRelation});
    require_approval_above("100");
  }

  Response sell(const std::string& face_value, bool try_again = false) {
    return call("enterer", "POST /v1/auctions",
                {{"invoice", "inv-9"},
                 {"face_value", face_value},
                 {"max_bids", 3},
                 {"try_again", try_again}});
  }
  // As the approver's screen restates it.
  json awaiting() {
    json request = get("/v1/approvals")["requests"].at(0);
    return {{"operation", request["operation"]},
            {"ref", request["ref"]},
            {"amount", request["amount"]},
            {"details", request["details"]}};
  }
};

class LostAuction : public Story {};

TEST_F(LostAuction, ARequestForALostContractIsListedAsDroppedBeforeTheConfirmation) {
  wait_until_ready();
  loop.run_for(1s);
  const ledger::SealNumber kept = ledger.anchor().seal;
  ledger.enact(consortium::Deploy{auction::kRelation});
  loop.run_for(5s);
  const json sale{{"invoice", "inv-9"}, {"face_value", "8"}, {"max_bids", 3}};
  ASSERT_EQ(call("enterer", "POST /v1/auctions", sale).json()["face_value"], "8.00");
  loop.run_for(5s);
  network.recover(kept);
  loop.run_for(30s);
  json recovery = get("/v1/recovery");
  EXPECT_EQ(recovery["lost"].back()["kind"], "dropped") << recovery;
  call("administrator", "POST /v1/recovery/confirm", {{"last", recovery["last"]}});
  loop.set_clock_error(24h);
  loop.run_for(30s);
  EXPECT_EQ(call("", "GET /readyz").text, "ready\n");
  ledger.enact(consortium::Deploy{auction::kRelation});
  loop.run_for(5s);
  EXPECT_EQ(call("enterer", "POST /v1/auctions", sale).json()["face_value"], "8.00");
}

TEST_F(AuctionApi, ALargeSaleWaitsForASecondClerkAcrossARestartAndIsThenAnEvent) {
  EXPECT_EQ(sell("800").json()["status"], "awaiting_approval");
  loop.run_for(5s);
  EXPECT_TRUE(auction::all_listings(ledger.fields()).empty());
  cut_power_and_restart();
  wait_until_ready();

  json other_cap = awaiting();
  other_cap["details"]["max_bids"] = 4;
  EXPECT_EQ(decide("approver", "approve", other_cap).code(), "not_awaiting_approval");
  EXPECT_EQ(decide("approver", "approve", awaiting()).status, 200);
  EXPECT_EQ(sell("800").json()["max_bids"], 3);
  const json entry = get("/v1/history?operation=list")["entries"].at(0);
  EXPECT_EQ(entry["approved_by"], "approver");
  const auto later = begin(request_by("viewer", "GET /v1/events"));
  loop.run_for(1s);
  EXPECT_THAT(later->text, ::testing::HasSubstr(R"("operation":"list")"));
}

TEST_F(AuctionApi, AFalsePositionForASaleDoesNotHangItsCall) {
  for (auto& validator : network.validators) {
    validator.lie = [](protocol::Reply& reply) {
      if (reply.answer == protocol::Answer::judged) reply.receipt.position += 1000;
    };
  }
  const auto sale = begin(request_by("enterer", "POST /v1/auctions?wait=5",
                                     R"({"invoice": "inv-9", "face_value": "8", "max_bids": 3})"));
  loop.run_for(20s);
  ASSERT_TRUE(sale->is_whole);
  EXPECT_EQ(sale->code(), "catching_up");
  EXPECT_EQ(sell("8").json()["face_value"], "8.00");
  EXPECT_EQ(auction::all_listings(ledger.fields()).size(), 1U);
}

TEST_F(AuctionApi, ARejectedSaleStaysRejectedUntilItIsTriedAgain) {
  sell("800");
  decide("approver", "reject", awaiting());
  EXPECT_EQ(sell("800").code(), "rejected");
  EXPECT_EQ(get("/v1/approvals")["count"], 0);
  EXPECT_EQ(sell("80", true).json()["face_value"], "80.00");
  EXPECT_EQ(sell("81").code(), "conflict");
}

TEST_F(AuctionApi, AWalletWhoseKeyWasReplacedDoesNotSayWhoWon) {
  const std::string id = sell("80").json()["id"];
  ledger.renew(consortium::kMill);
  EXPECT_EQ(call("viewer", "GET /v1/auctions").code(), "locked");
  EXPECT_EQ(call("viewer", "GET /v1/auctions/" + id).code(), "locked");
}

}  // namespace
}  // namespace pledger::service
