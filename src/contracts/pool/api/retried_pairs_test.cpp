// A draw-and-pay that is tried again draws only if its cash is gone, and its first draw stands.
#include <fmt/format.h>

#include "contracts/pool/wallet/engine.h"
#include "service/testing/story.h"
#include "wallet/requests/book_tables.h"

namespace pledger::service {
namespace {

// The party has 1,000.00 of room and of line at alder, and no cash.
class RetriedPair : public Story {
 protected:
  RetriedPair() { commit(order("repay", "OPENING", "300")); }

  static json order(const std::string& operation, const std::string& ref,
                    const std::string& amount) {
    json whole{{"operation", operation}, {"ref", ref}, {"amount", amount}};
    if (operation != "draw" && operation != "repay") whole["counterparty"] = "alder";
    return whole;
  }
  void commit(const json& whole) { EXPECT_EQ(enter(whole).json()["status"], "committed"); }
  json finance(const std::string& amount, int wait_s = 30) {
    const json body{
        {"ref", "INV"}, {"amount", amount}, {"counterparty", "alder"}, {"try_again", true}};
    return call("enterer", fmt::format("POST /v1/draw-and-pay?wait={}", wait_s), body).json();
  }
  void have_returned(const std::string& amount) { send_back(finance(amount).at("pay")); }
  void send_back(const json& pay) {
    const std::string id = pay.at("payment").at("id");
    const std::string amount = pay.at("amount");
    ledger.commit(consortium::kAlder, {pool::Operation::return_payment, id,
                                       notes::parse_amount(amount).value(), consortium::kMill});
    loop.run_for(5s);
  }
  json state_of(const std::string& operation) {
    return get("/v1/requests?wait=30&ref=INV&operation=" + operation);
  }

  // Leaves the store as release 0.5 would have, where it chose that an open retry would only pay.
  void restart_from_release_0_5() {
    loop.run_for(60s);
    wallet::WriteBatch old;
    old.tables["wallet_format"][encode(uint8_t{0})] = encode(uint8_t{4});
    for (const char* table :
         {"standing_firsts.1", "returned_cash.2", "returned_cash_begun.2", "counted_draws.1"}) {
      for (const auto rows = storage->list(table, {}); const wallet::Row& row : rows.value())
        old.tables[table][row.key] = std::nullopt;
    }
    for (const auto rows = storage->list("pending", {}); const wallet::Row& row : rows.value()) {
      auto [saved, second] = decode<wallet::OpenRequest>(row.value).value();
      saved.state = std::exchange(second, std::nullopt).value();
      saved.round_of_first = 0;
      saved.repeats_second = true;
      old.tables["pending"][row.key] = encode(saved, second);
    }
    ASSERT_TRUE(storage->apply_and_sync(old));
    cut_power_and_restart();
    wait_until_ready();
  }
};

TEST_F(RetriedPair, ItsFirstDrawStaysCommittedWhileATryIsOpenAndAfterOneFails) {
  have_returned("300");
  const json receipt = state_of("draw").at("receipt");
  commit(order("repay", "OTHER", "300"));
  commit(order("draw", "MOST", "900"));
  const auto expect_it_to_stand = [&](const char* when) {
    json again = order("draw", "INV", "300");
    again["try_again"] = true;
    for (const json& view : {state_of("draw"), enter(again).json()}) {
      EXPECT_EQ(json({view["status"], view["receipt"], view["entered_by"]}),
                json({"committed", receipt, "enterer"}))
          << when;
    }
  };
  ASSERT_EQ(finance("300", 0)["status"], "pending");
  expect_it_to_stand("while the try is open");
  ASSERT_EQ(state_of("pay")["reason"]["code"], "no_room");
  expect_it_to_stand("on its receipt");
  ASSERT_EQ(finance("300")["pay"]["reason"]["code"], "no_room");
  loop.run_for(5s);
  expect_it_to_stand("after two tries");
  restart_from_release_0_5();
  expect_it_to_stand("after an upgrade");
}

TEST_F(RetriedPair, ADrawAndAPaymentInOneTransactionLeaveItsCashAlone) {
  have_returned("400");
  const json both{order("draw", "SMALL", "10"), order("pay", "ELSE", "10")};
  call("enterer", "POST /v1/requests/many?wait=30", {{"requests", both}});
  loop.run_for(5s);
  EXPECT_EQ(finance("400")["pay"]["status"], "committed");
  EXPECT_EQ(drawn(), "410.00");
}

TEST_F(RetriedPair, ItPaysWithItsDrawsCashAfterAMistypedPayment) {
  commit(order("draw", "INV", "50"));
  ASSERT_EQ(enter(order("pay", "INV", "500")).json()["status"], "refused");
  EXPECT_EQ(finance("50")["pay"]["status"], "committed");
  EXPECT_EQ(drawn(), "50.00");
}

TEST_F(RetriedPair, ItPaysWithItsDrawsCashAfterARejectionInALaterRound) {
  ASSERT_EQ(enter(order("pay", "INV", "50")).json()["status"], "refused");
  commit(order("draw", "INV", "50"));
  require_approval_above("10");
  for (const char* decision : {"reject", "reject", "approve"}) {
    ASSERT_EQ(finance("50")["status"], "awaiting_approval");
    ASSERT_EQ(decide("approver", decision, order("draw-and-pay", "INV", "50")).status, 200);
  }
  EXPECT_EQ(state_of("pay")["status"], "committed");
  EXPECT_EQ(drawn(), "50.00");
}

TEST_F(RetriedPair, ItPaysWithItsDrawsCashThoughAPlainPaymentCameBackBeforeThatDraw) {
  commit(order("draw", "OTHER", "100"));
  send_back(enter(order("pay", "INV", "100")).json());
  have_returned("50");
  EXPECT_EQ(finance("50")["pay"]["status"], "committed");
  EXPECT_EQ(drawn(), "150.00");
}

TEST_F(RetriedPair, ItDrawsAfreshBehindAnOpenRequestThatSpendsItsCash) {
  have_returned("400");
  ASSERT_EQ(call("enterer", "POST /v1/requests", order("repay", "OTHER", "400")).status, 202);
  const json answer = finance("400");
  EXPECT_EQ(answer["pay"]["status"], "committed");
  EXPECT_EQ(answer["draw"]["receipt"], answer["pay"]["receipt"]);
  EXPECT_EQ(drawn(), "400.00");
}

TEST_F(RetriedPair, ARepaymentJustBeforeItsNewDrawTakesNoneOfThatDrawsCash) {
  have_returned("400");
  require_approval_above("100");
  const json both{order("repay", "INV", "400"), order("draw-and-pay", "INV", "400")};
  enter(both[0]);
  finance("400");
  ASSERT_EQ(call("approver", "POST /v1/approvals/approve", {{"requests", both}}).status, 200);
  ASSERT_EQ(state_of("repay")["receipt"], state_of("pay")["receipt"]);
  have_returned("400");
  finance("400");
  ASSERT_EQ(decide("approver", "approve", both[1]).status, 200);
  EXPECT_EQ(state_of("pay")["status"], "committed");
  EXPECT_EQ(drawn(), "400.00");
}

TEST_F(RetriedPair, APlainPaymentIsWithdrawnIfItsClerksOpenDrawIsRefused) {
  commit(order("draw", "ALL", "1000"));
  ASSERT_EQ(call("enterer", "POST /v1/requests", order("draw", "INV", "100")).status, 202);
  EXPECT_EQ(enter(order("pay", "INV", "100")).json()["reason"]["code"], "withdrawn");
  loop.run_for(5s);
  EXPECT_EQ(state_of("draw")["status"], "refused");
  EXPECT_EQ(state_of("pay")["reason"]["code"], "withdrawn");
  EXPECT_FALSE(state_of("pay").contains("pair"));
}

TEST_F(RetriedPair, AnotherAmountDrawsNothingWhileTheCashIsThere) {
  have_returned("400");
  json reason = finance("500")["pay"]["reason"];
  EXPECT_EQ(reason["code"], "no_cash");
  EXPECT_THAT(reason.dump(), ::testing::HasSubstr("repay it"));
  for (const bool is_repeat : {false, true}) {
    json answer = finance("300");
    EXPECT_EQ(json({answer["pay"]["status"], answer["pay"]["repeat"], answer["draw"]["conflict"]}),
              json({"committed", is_repeat, false}));
  }
  EXPECT_EQ(drawn(), "400.00");
  EXPECT_EQ(finance("300")["pay"]["repeat"], true);
}

// TURN-5
TEST_F(RetriedPair, ARepeatOfACommittedRepaymentIsCommittedWhateverBecomesOfALaterTry) {
  have_returned("400");
  const json repayment = order("repay", "INV", "400");
  const json receipt = enter(repayment).json()["receipt"];
  have_returned("400");
  require_approval_above("10");
  json again = repayment;
  again["try_again"] = true;
  ASSERT_EQ(enter(again).json()["status"], "awaiting_approval");
  EXPECT_EQ(enter(repayment).json()["receipt"], receipt);
  ASSERT_EQ(decide("approver", "reject", repayment).status, 200);
  loop.run_for(3s);
  const json repeat = enter(repayment).json();
  EXPECT_EQ(json({repeat["status"], repeat["receipt"]}), json({"committed", receipt}));
}

TEST_F(RetriedPair, EachDrawThatComesBackCanBeRepaidOnceUnderItsReference) {
  commit(order("draw", "OTHER", "450"));
  json repayment = order("repay", "INV", "400");
  repayment["try_again"] = true;
  for (int round = 0; round < 3; ++round) {
    have_returned("400");
    EXPECT_EQ(state_of("repay").contains("may_repay_again"), round > 0);
    EXPECT_FALSE(state_of("repay").contains("undone"));
    for (const bool is_repeat : {false, true, true}) {
      json answer = enter(repayment).json();
      EXPECT_EQ(json({answer["status"], answer["repeat"]}), json({"committed", is_repeat}));
    }
    EXPECT_EQ(drawn(), "450.00");
  }
  EXPECT_EQ(finance("500")["pay"]["status"], "committed");
  loop.run_for(5s);
  EXPECT_EQ(enter(repayment).json()["repeat"], true) << "the bank has this draw's cash";
  EXPECT_EQ(drawn(), "950.00");
}

// A file has repaid the invoice's first draw, and a second draw has come back.
class RepaidInvoice : public RetriedPair {
 protected:
  RepaidInvoice() {
    have_returned("400");
    file = "/v1/imports/" + upload("INV,repay,400\n").json().at("id").get<std::string>();
    EXPECT_EQ(drawn(), "0.00");
    first = state_of("repay");
    have_returned("400");
  }

  json repay_again(const std::string& amount) {
    json repayment = order("repay", "INV", amount);
    repayment["try_again"] = true;
    return enter(repayment).json();
  }

  void expect_the_row_to_stand() {
    for (const bool restarts : {false, true}) {
      if (restarts) {
        loop.run_for(20s);
        cut_power_and_restart();
        wait_until_ready();
      }
      EXPECT_EQ(get(file)["committed"], 1);
      EXPECT_THAT(call("viewer", "GET " + file + "/result").text,
                  ::testing::HasSubstr(R"("committed")"));
      call("enterer", "POST " + file + "/retry?rows=refused,rejected,corrected");
    }
  }

  std::string file;
  json first;
};

TEST_F(RepaidInvoice, KeepsItsAnswerOnceAnotherAmountIsRepaid) {
  EXPECT_EQ(repay_again("150")["status"], "committed");
  expect_the_row_to_stand();
  json repeat = enter(order("repay", "INV", "400")).json();
  EXPECT_EQ(json({repeat["status"], repeat["repeat"], repeat["receipt"]}),
            json({"committed", true, first["receipt"]}));
  EXPECT_FALSE(repeat.contains("may_repay_again"));
  EXPECT_EQ(repay_again("400")["error"]["code"], "conflict") << "that try was not entered";
  EXPECT_EQ(enter(order("repay", "INV", "399")).code(), "conflict");
  EXPECT_EQ(drawn(), "250.00");
}

TEST_F(RepaidInvoice, IsNotRepaidByItsFileAgainOnceALaterTryIsRefused) {
  EXPECT_EQ(repay_again("900")["status"], "refused");
  expect_the_row_to_stand();
  EXPECT_EQ(drawn(), "400.00");
}

TEST_F(RepaidInvoice, ALookUpShowsEveryTry) {
  EXPECT_FALSE(first.contains("tries"));
  const auto tries = [&] {
    json all;
    const json shown = get("/v1/requests?operation=repay&ref=inv");
    for (const json& one : shown.at("tries"))
      all.push_back(json::array({one["try"], one["amount"], one["status"]}));
    EXPECT_EQ(shown["tries"][0]["receipt"], first["receipt"]);
    return all.dump();
  };
  EXPECT_EQ(repay_again("900")["status"], "refused");
  EXPECT_EQ(tries(), R"([[1,"400.00","committed"],[2,"900.00","refused"]])");
  EXPECT_EQ(repay_again("901")["status"], "refused");
  require_approval_above("100");
  EXPECT_EQ(repay_again("400")["status"], "awaiting_approval");
  for (const bool restarts : {false, true}) {
    if (restarts) {
      loop.run_for(20s);
      cut_power_and_restart();
      wait_until_ready();
    }
    EXPECT_EQ(tries(), R"([[1,"400.00","committed"],[2,"900.00","refused"],[3,"901.00","refused"],)"
                       R"([4,"400.00","awaiting_approval"]])");
  }
}

TEST_F(RepaidInvoice, IsNotRepaidByItsFileAgainOnceALaterTryIsRejected) {
  require_approval_above("100");
  EXPECT_EQ(repay_again("400")["status"], "awaiting_approval");
  expect_the_row_to_stand();
  EXPECT_EQ(decide("approver", "reject", order("repay", "INV", "400")).status, 200);
  expect_the_row_to_stand();
  EXPECT_EQ(drawn(), "400.00");
}

TEST_F(RepaidInvoice, HoldsUpNoFileWhileALaterTryAwaitsApproval) {
  require_approval_above("100");
  EXPECT_EQ(repay_again("400")["status"], "awaiting_approval");
  const json next = upload("INV,repay,400\nBELOW,repay,10\n").json();
  loop.run_for(20s);
  EXPECT_EQ(get("/v1/imports/" + next.at("id").get<std::string>())["committed"], 2);
}

TEST_F(RetriedPair, ARefusalThatRelease04ReadAsAWithdrawalIsShownAsARefusal) {
  commit(order("draw", "OTHER", "100"));
  const json refused = finance("1000").at("pay");
  ASSERT_EQ(refused["status"], "refused");
  loop.run_for(60s);
  const wallet::Operation pay = to_wallet(pool::Operation::pay);
  RequestState as_written = context().wallet.find(pay, "INV").value().value();
  as_written.outcome = wallet::Outcome::withdrawn;
  wallet::WriteBatch old;
  old.tables[std::string(wallet::kAnswersTable)][encode(pay, as_written.request.ref)] =
      encode_versioned(wallet::kAnswerVersion, as_written);
  ASSERT_TRUE(storage->apply_and_sync(old));
  cut_power_and_restart();
  wait_until_ready();
  for (const char* name : {"status", "reason"}) EXPECT_EQ(state_of("pay")[name], refused[name]);
}

TEST_F(RetriedPair, OneThatTheLastReleaseLeftOpenPaysWithItsCash) {
  have_returned("400");
  require_approval_above("100");
  ASSERT_EQ(finance("400")["status"], "awaiting_approval");
  restart_from_release_0_5();
  ASSERT_EQ(decide("approver", "approve", order("draw-and-pay", "INV", "400")).status, 200);
  EXPECT_EQ(state_of("pay")["status"], "committed");
  EXPECT_EQ(drawn(), "400.00");
}

TEST_F(RetriedPair, OneThatTheLastReleaseLeftOpenDrawsIfItsCashHasGone) {
  have_returned("400");
  require_approval_above("100");
  ASSERT_EQ(finance("400")["status"], "awaiting_approval");
  commit(order("repay", "OTHER", "100"));
  restart_from_release_0_5();
  ASSERT_EQ(decide("approver", "approve", order("draw-and-pay", "INV", "400")).status, 200);
  EXPECT_EQ(state_of("pay")["status"], "committed");
  EXPECT_EQ(drawn(), "700.00");
}

}  // namespace
}  // namespace pledger::service
