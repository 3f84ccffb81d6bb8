// TURN-3: a payment that was withdrawn because its draw failed is tried again with that draw.
#include "service/testing/story.h"

namespace pledger::service::import_fallen_rows_test {
namespace {

// The party has 1,000.00 of room and of line at alder, and has drawn 300.00 of that as cash.
class FallenPayment : public Story {
 protected:
  void upload(const std::string& rows) {
    const Response begun =
        send(request_by("enterer", "POST /v1/imports", "ref,type,amount,to\n" + rows));
    file = "/v1/imports/" + begun.json().value("id", begun.text);
    loop.run_for(10s);
  }
  void freeze(bool is_frozen) {
    ledger.enact(consortium::SetFrozen{is_frozen});
    loop.run_for(5s);
  }
  void upload_in_a_freeze() {
    freeze(true);
    upload("A,draw,100,\nA,pay,100,alder\nB,draw,70,\nB,pay,70,alder\n");
    ASSERT_EQ(json({get(file)["refused"], get(file)["rejected"]}), json({2, 2}));
    freeze(false);
  }
  std::string retry(const std::string& kinds) {
    const Response reply = call("enterer", "POST " + file + "/retry?rows=" + kinds);
    loop.run_for(10s);
    return reply.code();
  }
  void decide(const std::string& verb, const json& request) {
    ASSERT_EQ(call("approver", "POST /v1/approvals/" + verb, {{"requests", {request}}}).code(), "");
    loop.run_for(10s);
  }
  json state_of(const std::string& operation) {
    return get("/v1/requests?ref=A&operation=" + operation);
  }

  const json payment{
      {"operation", "pay"}, {"ref", "A"}, {"amount", "100"}, {"counterparty", "alder"}};
  std::string file;
};

TEST_F(FallenPayment, GoesWithItsRefusedDraw) {
  upload_in_a_freeze();
  EXPECT_EQ(get(file + "/setbacks?rows=refused")["rows"].size(), 4U);
  EXPECT_EQ(get(file + "/setbacks?rows=refused&after=4")["rows"].size(), 1U);
  EXPECT_EQ(retry("refused"), "");
  EXPECT_EQ(get(file)["committed"], 4);
}

TEST_F(FallenPayment, NeverGoesWithoutIt) {
  upload_in_a_freeze();
  EXPECT_EQ(retry("rejected"), "no_change");
  EXPECT_EQ(get(file)["committed"], 0);
}

TEST_F(FallenPayment, FollowsADrawThatWasTriedAgainByItself) {
  upload_in_a_freeze();
  json again = draw("A", "100");
  again["try_again"] = true;
  ASSERT_EQ(enter(again).json()["status"], "committed");
  EXPECT_EQ(retry("refused"), "");
  EXPECT_EQ(get(file)["committed"], 4);
}

TEST_F(FallenPayment, OneThatAnApproverRejectedStaysRejectedAndIsNoPair) {
  call("administrator", "PUT /v1/policy", {{"approval_above", "50"}});
  upload("A,draw,100,\nA,pay,100,alder\n");
  freeze(true);
  decide("reject", payment);
  decide("approve", draw("A", "100"));
  freeze(false);
  ASSERT_EQ(json({state_of("draw")["status"], state_of("pay")["status"]}),
            json({"refused", "rejected"}));
  EXPECT_FALSE(state_of("draw").contains("pair"));
  EXPECT_FALSE(state_of("pay").contains("pair"));
  EXPECT_EQ(retry("refused"), "");
  EXPECT_EQ(state_of("draw")["status"], "awaiting_approval");
  EXPECT_EQ(state_of("pay")["status"], "rejected");
}

}  // namespace
}  // namespace pledger::service::import_fallen_rows_test
