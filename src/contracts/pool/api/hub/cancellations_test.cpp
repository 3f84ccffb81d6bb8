// No loan is cancelled while its money may have left, by whichever way the cancellation comes.
#include "contracts/pool/api/hub/test_orders.h"

namespace pledger::service {
namespace {

class Cancellations : public WireOrders {
 protected:
  void require_approvals() {
    ASSERT_EQ(bank.with_consent("PUT /v1/policy", {{"approval_above", "1000"}}).status, 200);
  }
  void debit(const std::string& id) { read(iso20022::statement(debit_of(order(id), "B-" + id))); }
  void expect_withdrawn(const std::string& id) {
    alder.loop.run_for(20s);
    const json view = bank.get("requests?operation=cancel&ref=" + id);
    EXPECT_EQ(view.at("status"), "rejected");
    EXPECT_THAT(view.at("reason").dump(), ::testing::HasSubstr("has been wired"));
    EXPECT_EQ(bank.get("payments/" + id).at("status"), "accepted");
  }
  // The borrower tries its returned payment again, and the bank accepts that.
  std::string lend_again(const std::string& ref, const std::string& amount) {
    alder.loop.run_for(10s);
    const json pair{
        {"ref", ref}, {"amount", amount}, {"counterparty", "alder"}, {"try_again", true}};
    const json answer = mill.call("enterer", "POST /v1/draw-and-pay?wait=30", pair).json();
    alder.loop.run_for(2s);
    std::string id = answer.at("pay").at("payment").at("id");
    EXPECT_EQ(accept(id).at("status"), "committed");
    return id;
  }
};

TEST_F(Cancellations, AnApprovalThatComesAfterTheDebitCancelsNothing) {
  require_approvals();
  const std::string id = lend("A");
  bank.take("F");
  report_on(id, said("RJCT", "AM04"));
  ASSERT_EQ(cancel(id).json()["status"], "awaiting_approval");
  debit(id);
  ASSERT_EQ(decide_on_all(bank, "approve"), 200);
  expect_withdrawn(id);
}

TEST_F(Cancellations, NewsThatComesWhileItIsBeingProvedStopsIt) {
  const std::string id = lend("A");
  bank.take("F");
  report_on(id, said("RJCT", "AM04"));
  const json rejected = order(id);
  bank.call("enterer", "POST /v1/requests", {{"operation", "cancel"}, {"ref", id}});
  ASSERT_EQ(bank.resolve(rejected, "wired").status, 200);
  expect_withdrawn(id);
}

TEST_F(Cancellations, AFilesRetryIsCheckedToo) {
  require_approvals();
  const std::string id = lend("A");
  const std::string file = upload_cancellation(bank, id, "100").json().at("id");
  ASSERT_EQ(decide_on_all(bank, "reject"), 200);
  alder.loop.run_for(10s);
  ASSERT_EQ(count_taken("F"), 1);
  ASSERT_LT(bank.call("enterer", "POST /v1/imports/" + file + "/retry?rows=rejected").status, 300);
  ASSERT_EQ(decide_on_all(bank, "approve"), 200);
  expect_withdrawn(id);
}

TEST_F(Cancellations, ARestoredWalletRefusesOneBeforeAnybodyHasListedItsOrders) {
  const BankWallet::Image backup = bank.image();
  const std::string id = lend("A");
  ASSERT_EQ(count_taken("F"), 1);
  bank.restore(backup);
  EXPECT_EQ(cancel(id).code(), "conflict");
  ASSERT_EQ(bank.resolve(order(id), "not_wired").status, 200);
  EXPECT_EQ(cancel(id).json()["status"], "committed");
}

TEST_F(Cancellations, OneThatABackupHeldIsWithdrawnAfterTheRestore) {
  require_approvals();
  const std::string id = lend("A");
  ASSERT_EQ(cancel(id).json()["status"], "awaiting_approval");
  bank.restore(bank.image());
  ASSERT_EQ(decide_on_all(bank, "approve"), 200);
  expect_withdrawn(id);
}

TEST_F(Cancellations, APaymentsNewIdAfterARecoveryIsNoWayRound) {
  const ledger::SealNumber kept = alder.ledger.anchor().seal;
  lend("A");
  ASSERT_EQ(count_taken("F"), 1);
  recover_ledger(alder, kept);
  alder.loop.run_for(30s);
  confirm_recovery(mill);
  confirm_recovery(alder);
  alder.loop.run_for(60s);
  EXPECT_EQ(cancel(bank.get("payments?status=accepted")["payments"].at(0)["id"]).code(),
            "conflict");
}

TEST_F(Cancellations, OneThatARecoveryHasLostCommitsAgain) {
  const std::string id = lend("A");
  ASSERT_EQ(status_of_order(id), "ready");
  alder.loop.run_for(2s);
  const ledger::SealNumber kept = alder.ledger.anchor().seal;
  ASSERT_EQ(cancel(id).json()["status"], "committed");
  recover_ledger(alder, kept);
  alder.loop.run_for(30s);
  confirm_recovery(mill);
  confirm_recovery(alder);
  alder.loop.run_for(60s);
  EXPECT_EQ(bank.get("requests?operation=cancel&ref=" + id).at("status"), "committed");
  EXPECT_EQ(count_taken("F"), 0);
}

TEST_F(Cancellations, AnotherCopyWaitsForTwoPeoplesWord) {
  TestService second(consortium::kAlder, alder);
  start_with_staff_as_a_copy(second);
  BankWallet copy{second};
  const std::string id = lend("A");
  ASSERT_EQ(count_taken("F"), 1);
  alder.loop.run_for(2s);

  EXPECT_EQ(cancel_at(copy, id).code(), "conflict");
  const json theirs = copy.get("wires/" + id);
  ASSERT_EQ(theirs.at("status"), "unknown");
  EXPECT_EQ(copy.resolve(theirs, "send").code(), "conflict");
  const json named{{"id", theirs["id"]}, {"revision", theirs["revision"]}};
  const json finding{{"as", "not_wired"}, {"orders", {named}}};
  EXPECT_EQ(copy.call("administrator", "POST /v1/wires/resolve", finding).code(), "needs_consent");
  EXPECT_EQ(cancel_at(copy, id).code(), "conflict");
  ASSERT_EQ(copy.resolve(theirs, "not_wired").status, 200);
  ASSERT_EQ(cancel_at(copy, id).json()["status"], "committed");
  EXPECT_EQ(copy.get("wires/" + id).at("status"), "cancelled");

  // They were wrong, and the hub's own store knows better.
  EXPECT_EQ(status_of_order(lend_again("A", "90")), "unknown");
  EXPECT_EQ(bank.take("F").code(), "undone");
  EXPECT_EQ(count_taken("G"), 0);
}

TEST_F(Cancellations, ALateDebitKeepsTheBorrowersRetryBack) {
  const std::string id = lend("A");
  bank.take("F");
  report_on(id, said("RJCT", "AM04"));
  ASSERT_EQ(cancel(id).json()["status"], "committed");
  const std::string retry = lend_again("A", "100");
  ASSERT_EQ(status_of_order(retry), "ready");
  debit(id);
  EXPECT_EQ(order(id)["attention"]["code"], "called_off");
  EXPECT_EQ(status_of_order(retry), "unknown");
  EXPECT_EQ(bank.resolve(order(id), "send").code(), "conflict");
  ASSERT_EQ(bank.resolve(order(id), "not_wired").status, 200);
  EXPECT_EQ(status_of_order(id), "cancelled");
}

// The hub could take its file while the cancellation is on its way.
TEST(CancellationsAtACopy, NeedTwoPeopleBeforeAnyFileOnlyIfThereIsAHub) {
  for (const bool has_a_hub : {false, true}) {
    HubDesk desk;
    if (has_a_hub) desk.bank.switch_on();
    TestService copy(consortium::kAlder, desk.alder);
    start_with_staff_as_a_copy(copy);
    const json cancellation{{"operation", "cancel"}, {"ref", desk.lend("A")}};
    desk.alder.loop.run_for(2s);
    EXPECT_EQ(copy.call("enterer", "POST /v1/requests", cancellation).code(),
              has_a_hub ? "conflict" : "");
  }
}

TEST(CancellationsWithNoHub, ABackupFromBeforeTheHubKnowsThatItCannotTell) {
  HubDesk desk;
  const BankWallet::Image backup = desk.bank.image();
  desk.bank.switch_on();
  const std::string id = desk.lend("A");
  desk.bank.take("F");
  desk.bank.restore(backup);
  const json cancellation{{"operation", "cancel"}, {"ref", id}};
  EXPECT_EQ(desk.bank.call("enterer", "POST /v1/requests", cancellation).code(), "conflict");
}

}  // namespace
}  // namespace pledger::service
