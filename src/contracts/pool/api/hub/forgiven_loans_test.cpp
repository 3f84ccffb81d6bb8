// The hub does not pay out unasked a loan that the bank has closed by forgiving some of it.
#include "contracts/pool/api/hub/test_orders.h"

namespace pledger::service {
namespace {

class ForgivenLoans : public WireOrders {
 protected:
  void book(const std::string& ref, const json& details) {
    const json request{
        {"operation", "pay"}, {"ref", ref}, {"counterparty", "mill"}, {"details", details}};
    const Response reply = bank.call("enterer", "POST /v1/requests?wait=30", request);
    ASSERT_EQ(reply.json()["status"], "committed") << reply.text;
    alder.loop.run_for(5s);
  }
  void expect_to_wait_until_it_is_sent(const std::string& id) {
    ASSERT_EQ(count_taken("F"), 0);
    ASSERT_EQ(status_of_order(id), "rejected");
    EXPECT_THAT(order(id)["message"], ::testing::HasSubstr("waiver"));
    ASSERT_EQ(bank.resolve(order(id), "send").status, 200);
    EXPECT_EQ(count_taken("G"), 1);
  }
};

TEST_F(ForgivenLoans, OneThatIsWaivedInFullWaitsUntilItIsSent) {
  const std::string id = lend("A");
  book("W", {{"invoice", "A"}, {"waived", "100"}});
  expect_to_wait_until_it_is_sent(id);
}

TEST_F(ForgivenLoans, SoDoesOneWhoseRestIsRepaid) {
  const std::string id = lend("A");
  book("W", {{"invoice", "A"}, {"waived", "99"}});
  book("P", {{"invoice", "A"}, {"wired", "1"}});
  expect_to_wait_until_it_is_sent(id);
}

}  // namespace
}  // namespace pledger::service
