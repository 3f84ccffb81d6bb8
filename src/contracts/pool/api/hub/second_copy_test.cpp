// A second copy cancels nothing that the first copy's hub may have wired since it last knew.
#include "contracts/pool/api/hub/test_orders.h"
#include "testing/known_bug.h"

namespace pledger::service {
namespace {

class SecondCopy : public WireOrders {
 protected:
  void SetUp() override {
    WireOrders::SetUp();
    start_with_staff_as_a_copy(second);
  }
  // Gives the payment's id. The copy has refused its cancellation, and so has an order for it.
  std::string lend_and_be_refused() {
    std::string id = lend("A");
    alder.loop.run_for(2s);
    EXPECT_EQ(cancel_at(copy, id).code(), "conflict");
    return id;
  }
  void wire() {
    ASSERT_EQ(count_taken("F"), 1);
    alder.loop.run_for(2s);
  }
  // Its store loses the rows that release 0.7 did not write.
  void upgrade_the_copy() {
    wallet::Store& store = second.context().wallet.store();
    for (const char* table : {"marks_last_of_others.1", "marks_announcements.1"})
      store.erase(table, Bytes{0});
    store.when_durable([] {});
    alder.loop.run_for(1s);
    second.cut_power_and_restart();
    second.wait_until_ready();
  }

  TestService second{consortium::kAlder, alder};
  BankWallet copy{second};
};

TEST_F(SecondCopy, AFindingLapsesWhenTheHubTakesAFile) {
  ASSERT_EQ(copy.with_consent("PUT /v1/policy", {{"approval_above", "1000"}}).status, 200);
  const std::string id = lend_and_be_refused();
  ASSERT_EQ(copy.resolve(copy.get("wires/" + id), "not_wired").status, 200);
  ASSERT_EQ(cancel_at(copy, id).json()["status"], "awaiting_approval");
  wire();
  ASSERT_EQ(decide_on_all(copy, "approve"), 200);
  alder.loop.run_for(20s);
  EXPECT_EQ(copy.get("requests?operation=cancel&ref=" + id).at("status"), "rejected");
  EXPECT_EQ(copy.get("wires/" + id).at("status"), "unknown");
  EXPECT_EQ(bank.get("payments/" + id).at("status"), "accepted");
}

TEST_F(SecondCopy, SoDoesAConsentToAFinding) {
  const json theirs = copy.get("wires/" + lend_and_be_refused());
  const json finding{{"as", "not_wired"},
                     {"orders", {{{"id", theirs["id"]}, {"revision", theirs["revision"]}}}}};
  const auto resolve = [&] {
    return copy.call("administrator", "POST /v1/wires/resolve", finding).code();
  };
  ASSERT_EQ(resolve(), "needs_consent");
  const json asked = copy.call("approver", "GET /v1/consents").json()["changes"][0];
  ASSERT_EQ(copy.call("approver", "POST /v1/consents",
                      {{"administrator", asked["administrator"]}, {"change", asked["change"]}})
                .status,
            200);
  wire();
  EXPECT_EQ(resolve(), "needs_consent");
}

TEST_F(SecondCopy, MarksFromBeforeAnUpgradeCount) {
  const std::string id = lend("A");
  wire();
  upgrade_the_copy();
  EXPECT_EQ(cancel_at(copy, id).code(), "conflict");
}

// The hub could take its file while the cancellation is on its way.
TEST_F(SecondCopy, AnUpgradedOneHearsOfTheHubAgain) {
  alder.loop.run_for(5s);
  upgrade_the_copy();
  alder.loop.run_for(5s);
  ASSERT_EQ(count_taken("EMPTY"), 0);
  alder.loop.run_for(5s);
  lend_and_be_refused();
}

// Two people at a copy find that nothing was wired, and a clerk cancels. After `lead` the network
// holds up what the copy sends, and the copy stops. The hub then takes a file.
bool is_wired_and_cancelled(Duration lead) {
  HubDesk desk;
  const auto delay_by = [&](Duration delay) {
    for (auto& validator : desk.alder.network.validators) validator.extra_delay = delay;
  };
  desk.bank.switch_on();
  std::optional<TestService> second(std::in_place, consortium::kAlder, desk.alder);
  start_with_staff_as_a_copy(*second);
  BankWallet copy{*second};
  const std::string id = desk.lend("A");
  desk.alder.loop.run_for(2s);
  const json cancellation{{"operation", "cancel"}, {"ref", id}};
  EXPECT_EQ(copy.call("enterer", "POST /v1/requests", cancellation).code(), "conflict");
  EXPECT_EQ(copy.resolve(copy.get("wires/" + id), "not_wired").status, 200);
  copy.call("enterer", "POST /v1/requests?wait=0", cancellation);
  desk.alder.loop.run_for(lead);
  delay_by(5s);
  desk.alder.loop.run_for(1s);
  second.reset();
  delay_by(0s);
  const bool is_wired = desk.bank.take("F").json().value("count", 0) == 1;
  desk.alder.loop.run_for(30s);
  return is_wired && desk.bank.get("payments/" + id).at("status") == "returned";
}

TEST(OpenBugOfCopies, AFileAndACancellationThatCrossDoNotBothGo) {
  int crossings = 0;
  for (Duration lead = 0ms; lead <= 2s; lead += 200ms) crossings += is_wired_and_cancelled(lead);
  const testing::KnownBug mark("ORDER-10");
  EXPECT_EQ(crossings, 0);
}

}  // namespace
}  // namespace pledger::service
