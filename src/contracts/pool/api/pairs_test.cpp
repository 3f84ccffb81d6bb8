// A draw-and-pay through the API: its retries, its result, and how long it is said to wait.
#include <fmt/format.h>

#include <random>

#include "consortium/act_check.h"
#include "contracts/pool/wallet/engine.h"
#include "contracts/pool/wallet/upgrade/pairs_upgrade.h"
#include "service/testing/story.h"
#include "testing/seeds.h"

namespace pledger::service {
namespace {

// The line at alder is 1,000.00, and the party has 700.00 of room and 300.00 of cash.
class Paired : public Story {
 protected:
  static json pair(const std::string& ref, const std::string& amount) {
    return {{"ref", ref}, {"amount", amount}, {"counterparty", "alder"}};
  }
  static json half(const std::string& operation, json whole) {
    whole["operation"] = operation;
    if (operation == "draw") whole.erase("counterparty");
    return whole;
  }
  static json retry_of(json whole, const json& failed) {
    whole.update({{"try_again", true}, {"after_receipt", failed.at("receipt").at("position")}});
    return whole;
  }
  Response draw_and_pay(const json& whole, int wait_s = 30) {
    return call("enterer", fmt::format("POST /v1/draw-and-pay?wait={}", wait_s), whole);
  }
  json state_of(const std::string& operation, const std::string& ref) {
    return get("/v1/requests?operation=" + operation + "&ref=" + ref);
  }
  std::string import(const std::string& file) {
    const Response begun = send(request_by("enterer", "POST /v1/imports", file));
    loop.run_for(20s);
    return "/v1/imports/" + begun.json().at("id").get<std::string>();
  }
  double longest_wait_s() {
    const std::string text = call("viewer", "GET /metrics").text;
    const std::string name = "\npledger_wallet_oldest_request_seconds ";
    return std::stod(text.substr(text.find(name) + name.size()));
  }
};

TEST_F(Paired, EitherReceiptNamesTheAttemptThatIsTriedAgainOnce) {
  for (const std::string named : {"draw", "pay"}) {
    const json refused = draw_and_pay(pair(named, "800")).json();
    ASSERT_EQ(refused["pay"]["status"], "refused");
    json again = pair(named, "900");
    again.update({{"try_again", true}, {"after_receipt", refused[named]["receipt"]["position"]}});
    const json second = draw_and_pay(again).json();
    ASSERT_EQ(second.at("draw")["amount"], "900.00");
    ASSERT_EQ(second["pay"]["status"], "refused");
    EXPECT_EQ(draw_and_pay(again).json()["pay"]["receipt"], second["pay"]["receipt"]);
  }
}

TEST_F(Paired, ItCanBeTriedAgainAsSoonAsOneHalfHasFailed) {
  require_approval_above("100");
  for (const std::string first : {"draw", "pay"}) {
    SCOPED_TRACE(first);
    draw_and_pay(pair(first, "200"), 0);
    ASSERT_EQ(decide("approver", "reject", half(first, pair(first, "200"))).status, 200);
    const json failed = get(fmt::format("/v1/requests?wait=30&operation={0}&ref={0}", first));
    const Response second = draw_and_pay(retry_of(pair(first, "5"), failed));
    ASSERT_EQ(second.status, 200) << second.text;
    EXPECT_EQ(second.json()["pay"]["status"], "committed");
  }
  EXPECT_EQ(drawn(), "310.00");
}

// The clerk withdraws what the approver saw, and tries its reference again as something else.
TEST_F(Paired, AnApprovalCoversNoMoreAndNoLessThanWasShown) {
  require_approval_above("10");
  const auto enter_as = [&](const std::string& operation, json whole) {
    whole["try_again"] = true;
    return operation == "draw-and-pay" ? draw_and_pay(whole) : enter(half(operation, whole));
  };
  for (const auto& [seen, swapped] :
       {std::pair("draw", "draw-and-pay"), {"pay", "draw-and-pay"}, {"draw-and-pay", "pay"}}) {
    SCOPED_TRACE(seen);
    const json whole = pair(seen, "20");
    ASSERT_EQ(enter_as(seen, whole).status, 202);
    ASSERT_EQ(decide("enterer", "withdraw", half(seen, whole)).status, 200);
    ASSERT_EQ(enter_as(swapped, whole).status, 202);
    EXPECT_EQ(decide("approver", "approve", half(seen, whole)).code(), "not_awaiting_approval");
  }
  EXPECT_EQ(drawn(), "300.00");

  const json both{half("draw", pair("draw", "20")), half("pay", pair("draw", "20"))};
  EXPECT_EQ(call("approver", "POST /v1/approvals/approve", {{"requests", both}}).status, 200);
  EXPECT_EQ(drawn(), "320.00");
}

TEST_F(Paired, AFileOffersNoRowForApprovalThatIsHalfOfAPair) {
  require_approval_above("10");
  draw_and_pay(pair("A", "20"));
  const std::string file = import("ref,type,amount\nA,draw,20\nB,draw,30\n");
  const json rows = get(file + "/approvals").at("rows");
  ASSERT_EQ(rows.size(), 1);
  EXPECT_EQ(rows[0]["ref"], "B");
  EXPECT_EQ(get(file)["awaiting_from_others"], 1);
}

// Another copy of the party's wallet runs beside the service.
class PairedAtTwoCopies : public Paired {
 protected:
  // The other copy has no service to declare it, so this store is told as if it had read that.
  PairedAtTwoCopies() {
    EXPECT_TRUE(Provenance{.has_place = true}.save(*storage));
    cut_power_and_restart();
    wait_until_ready();
    start_other();
  }

  void start_other() {
    other_ =
        wallet::Wallet::open(
            ledger.genesis().seeds.at(consortium::kMill), network.directory(), pool::pool_alone(),
            {loop, loop, loop, proving_, network, others_storage_, {}, consortium::check_acts}, {})
            .value();
    EXPECT_TRUE(loop.run_until([&] { return other_->ready(); }, 60s));
  }
  // Each is F for 800.00, which is more than the party's room and more than its cash.
  void enter_at_other(const std::vector<pool::Operation>& operations) {
    const wallet::Request pay{to_wallet(pool::Operation::pay), "F", {80'000}, consortium::kAlder};
    wallet::Order order = wallet::order_of(pay, "ana");
    order.operation = to_wallet(operations.back());
    if (operations.back() != pool::Operation::pay) order.to.reset();
    order.try_again = true;
    order.is_pair = operations == kBoth;
    EXPECT_TRUE(other_->enter(order, {}));
  }
  void enter_single_at_other(const wallet::Request& request) {
    EXPECT_TRUE(other_->enter(wallet::order_of(request, "ana"), {}));
  }
  void fail_at_other(const std::vector<pool::Operation>& operations) {
    enter_at_other(operations);
    loop.run_for(10s);
  }
  void withdraw_a_payment_at_other() {
    const wallet::Request pay{to_wallet(pool::Operation::pay), "F", {80'000}, consortium::kAlder};
    wallet::Order order = wallet::order_of(pay, "ana");
    order.needs_approval = true;
    ASSERT_TRUE(other_->enter(order, {}));
    loop.run_for(1s);
    ASSERT_TRUE(other_->decline({&pay, 1}, wallet::Outcome::withdrawn, "ana"));
    loop.run_for(10s);
  }
  // As release 0.3 ends a half of F, at a copy that is gone.
  void end_under_release_0_3(pool::Operation operation, uint16_t round) {
    const bool is_draw = operation == pool::Operation::draw;
    const auto to = is_draw ? std::nullopt : std::optional(consortium::kAlder);
    const pool::Decision decision{{operation, "F", {80'000}, to, round},
                                  is_draw ? pool::Outcome::no_room : pool::Outcome::rejected};
    const pool::Plan plan{.anchor = ledger.anchor(), .decisions = {decision}};
    ASSERT_TRUE(ledger.submit(ledger.prove(consortium::kMill, plan).value()));
    loop.run_for(10s);
  }
  bool other_knows_a_pair() {
    const wallet::RequestState draw = other_->find(to_wallet(pool::Operation::draw), "F")->value();
    return other_->contract<pool::Engine>().pair_of(draw.request)->has_value() ||
           pool::failed_pair_of(*other_, draw)->has_value();
  }
  inline static const std::vector<pool::Operation> kBoth{pool::Operation::draw,
                                                         pool::Operation::pay};

 private:
  wallet::PooledProving proving_{loop, loop, ledger.prover(), wallet::Proving::kUnlimited, 1s};
  std::shared_ptr<wallet::MemoryStorage> others_storage_ =
      std::make_shared<wallet::MemoryStorage>();
  std::unique_ptr<wallet::Wallet> other_;
};

TEST_F(PairedAtTwoCopies, ARetryThatIsOverTheLineLeavesThePaymentsReferenceFree) {
  fail_at_other({pool::Operation::draw});
  const Response retry = draw_and_pay(retry_of(pair("F", "9000000"), state_of("draw", "F")));
  ASSERT_EQ(retry.code(), "over_line");
  const Response pay = call("enterer", "GET /v1/requests?operation=pay&ref=F");
  EXPECT_EQ(pay.status, 404);
}

// On the ledger, this is a pair whose payment was turned down while its draw's refusal was slow.
TEST_F(PairedAtTwoCopies, ThePaymentsReceiptServesThoughThePaymentEndedFirst) {
  withdraw_a_payment_at_other();
  fail_at_other({pool::Operation::draw});
  const json again = retry_of(pair("F", "50"), state_of("pay", "F"));
  const Response second = draw_and_pay(again);
  ASSERT_EQ(second.status, 200) << second.text;
  EXPECT_EQ(second.json()["pay"]["status"], "committed");
  EXPECT_EQ(draw_and_pay(again).json()["pay"]["receipt"], second.json()["pay"]["receipt"]);
}

TEST_F(PairedAtTwoCopies, ALateHalfFromAnEarlierReleaseEndsTheNextAttemptWhole) {
  end_under_release_0_3(pool::Operation::draw, 0);
  require_approval_above("10");
  ASSERT_EQ(draw_and_pay(retry_of(pair("F", "50"), state_of("draw", "F"))).status, 202);
  end_under_release_0_3(pool::Operation::pay, 0);
  EXPECT_EQ(state_of("draw", "F")["status"], "rejected");
  EXPECT_EQ(get("/v1/approvals").at("count"), 0);
  EXPECT_EQ(draw_and_pay(retry_of(pair("F", "5"), state_of("draw", "F"))).status, 200);
  EXPECT_EQ(drawn(), "305.00");
}

TEST_F(PairedAtTwoCopies, TheDrawsReceiptServesThoughTheHalvesHaveHadOtherRounds) {
  fail_at_other({pool::Operation::draw});
  fail_at_other(kBoth);
  const Response second = draw_and_pay(retry_of(pair("F", "50"), state_of("draw", "F")));
  ASSERT_EQ(second.status, 200) << second.text;
  EXPECT_EQ(second.json()["pay"]["status"], "committed");
}

TEST_F(PairedAtTwoCopies, ADrawThatAwaitsApprovalIsWithdrawnIfItsPaymentFailsElsewhere) {
  require_approval_above("10");
  draw_and_pay(pair("F", "500"), 0);
  fail_at_other({pool::Operation::pay});
  EXPECT_EQ(state_of("draw", "F")["status"], "rejected");
}

TEST_F(PairedAtTwoCopies, ADrawThatIsBeingProvedIsWithdrawnIfItsPaymentFailsElsewhere) {
  enter_at_other({pool::Operation::pay});
  loop.run_for(900ms);
  ASSERT_EQ(draw_and_pay(pair("F", "500"), 0).status, 202);
  EXPECT_EQ(drawn(), "300.00");
  EXPECT_EQ(state_of("draw", "F")["status"], "rejected");
}

// The first row may take all the room, so the pair waits for its approver.
TEST_F(PairedAtTwoCopies, ADrawThatWaitsInAFileIsWithdrawnIfItsPaymentFailsElsewhere) {
  require_approval_above("600");
  import("ref,type,amount,to\nfirst,draw,700,\nF,draw-and-pay,500,alder\n");
  ASSERT_EQ(state_of("draw", "F")["status"], "pending");
  fail_at_other({pool::Operation::pay});
  ASSERT_EQ(decide("approver", "reject", draw("first", "700")).status, 200);
  EXPECT_EQ(drawn(), "300.00");
  EXPECT_EQ(state_of("draw", "F")["status"], "rejected");
}

TEST_F(PairedAtTwoCopies, ARestartDoesNotForgetThatADrawHasLostItsPayment) {
  enter_at_other({pool::Operation::pay});
  loop.run_for(900ms);
  ASSERT_EQ(draw_and_pay(pair("F", "500"), 0).status, 202);
  ASSERT_EQ(get("/v1/requests?wait=5&operation=pay&ref=F")["status"], "refused");
  ASSERT_EQ(state_of("draw", "F")["status"], "pending");
  cut_power_and_restart();
  wait_until_ready();
  EXPECT_EQ(drawn(), "300.00");
  EXPECT_EQ(state_of("draw", "F")["status"], "rejected");
}

TEST_F(PairedAtTwoCopies, ADrawOnItsWayDoesNotCommitAloneIfItsPaymentFailsElsewhere) {
  enter_at_other({pool::Operation::pay});
  ASSERT_EQ(draw_and_pay(pair("F", "500"), 0).status, 202);
  const std::string total = drawn();
  const bool is_paid = state_of("pay", "F").at("status") == "committed";
  EXPECT_EQ(total, is_paid ? "800.00" : "300.00");
}

// The refusal of G is being proved when the wallet reads that only the draw is left of F.
// The cash is then 200.00, and 400.00 with that draw.
TEST_F(PairedAtTwoCopies, ADrawWhosePaymentWasMadeElsewhereStaysAheadOfItsClerksNextRequest) {
  enter_single_at_other({to_wallet(pool::Operation::pay), "F", {20'000}, consortium::kAlder});
  enter_single_at_other({to_wallet(pool::Operation::draw), "H", {10'000}});
  loop.run_for(400ms);
  ASSERT_EQ(draw_and_pay(pair("F", "200"), 0).status, 202);
  loop.run_for(500ms);
  EXPECT_EQ(enter(half("pay", pair("G", "350"))).json().at("status"), "committed");
  EXPECT_EQ(drawn(), "600.00");
}

// Whichever copy is first, and by however little.
class RacingAnotherCopy : public PairedAtTwoCopies, public ::testing::WithParamInterface<int> {};

TEST_P(RacingAnotherCopy, BothHalvesCommitOrNeitherDoes) {
  fail_at_other({pool::Operation::repay});
  const std::chrono::milliseconds lead(GetParam() * 100 - 1500);
  if (lead >= 0ms) enter_at_other({pool::Operation::pay});
  loop.run_for(std::max(lead, 0ms));
  draw_and_pay(pair("F", "500"), 0);
  loop.run_for(std::max(-lead, 0ms));
  if (lead < 0ms) enter_at_other({pool::Operation::pay});
  if (GetParam() % 3 == 0) {
    loop.run_for(1s);
    cut_power_and_restart();
    wait_until_ready();
  }
  const std::string total = drawn();
  EXPECT_EQ(total, state_of("pay", "F").at("status") == "committed" ? "800.00" : "300.00");
  EXPECT_EQ(get("/v1/requests/pending").at("requests"), json::array());
}
INSTANTIATE_TEST_SUITE_P(Leads, RacingAnotherCopy, ::testing::Range(0, 26));

TEST_F(PairedAtTwoCopies, AFailedPairIsOneThingAtTheCopyThatDidNotEnterIt) {
  fail_at_other(kBoth);
  const json whole{{"attempt", 0}, {"counterparty", "alder"}, {"drawn", false}};
  for (const char* operation : {"draw", "pay"}) EXPECT_EQ(state_of(operation, "F")["pair"], whole);
}

// Like a wallet that is rebuilt from the seed, the other copy has only the ledger to go by.
TEST_F(PairedAtTwoCopies, APairOfUnequalRoundsIsOneThing) {
  const json whole = pair("F", "800");
  const json alone = enter(half("draw", whole)).json();
  ASSERT_EQ(draw_and_pay(retry_of(whole, alone)).json()["pay"]["status"], "refused");
  loop.run_for(5s);
  EXPECT_TRUE(other_knows_a_pair());
}

TEST_F(PairedAtTwoCopies, ARejectionEndsBothHalvesAtOnceEvenAcrossARestart) {
  const json whole = pair("F", "800");
  const json alone = enter(half("draw", whole)).json();
  require_approval_above("10");
  ASSERT_EQ(draw_and_pay(retry_of(whole, alone), 0).status, 202);
  set_validators(wallet::FakeNetwork::Health::silent);
  ASSERT_EQ(decide("approver", "reject", half("pay", whole)).status, 202);
  cut_power_and_restart();
  set_validators(wallet::FakeNetwork::Health::up);
  wait_until_ready();
  loop.run_for(20s);
  EXPECT_EQ(state_of("pay", "F").at("receipt").at("position"),
            state_of("draw", "F").at("receipt").at("position"));
  EXPECT_TRUE(other_knows_a_pair());
}

TEST_F(PairedAtTwoCopies, APairOfUnequalRoundsThatAnEarlierReleaseEndedDrawFirstIsOneThing) {
  end_under_release_0_3(pool::Operation::draw, 0);
  end_under_release_0_3(pool::Operation::draw, 1);
  end_under_release_0_3(pool::Operation::pay, 0);
  EXPECT_TRUE(other_knows_a_pair());
}

TEST_F(PairedAtTwoCopies, ADrawThatFailedAloneAfterAnEarlierReleasesPairIsNoPair) {
  end_under_release_0_3(pool::Operation::draw, 0);
  end_under_release_0_3(pool::Operation::pay, 0);
  end_under_release_0_3(pool::Operation::draw, 1);
  EXPECT_FALSE(other_knows_a_pair());
}

TEST_F(Paired, ItIsOneItemInEveryListAndCount) {
  require_approval_above("10");
  const std::string text =
      "ref,type,amount,to\nA,draw-and-pay,20,alder\nB,draw-and-pay,800,alder\n";
  const json preview = send(request_by("enterer", "POST /v1/import-previews", text)).json();
  EXPECT_EQ(json({preview["new"], preview["need_approval"], preview["first_rows"].size()}),
            json({2, 2, 2}));
  const std::string file = import(text);
  EXPECT_EQ(json({get(file)["rows"], get(file)["awaiting_approval"],
                  get("/v1/balances")["awaiting_approval"]}),
            json({2, 2, 2}));
  const json page = get("/v1/approvals?limit=1");
  EXPECT_EQ(page.at("count"), 2);
  for (const json& item :
       {page.at("requests").at(0), get(file + "/approvals?limit=1").at("rows").at(0)}) {
    EXPECT_EQ(json({item["operation"], item["ref"], item["counterparty"]}),
              json({"draw-and-pay", "A", "alder"}));
  }

  ASSERT_EQ(decide("approver", "approve", half("draw-and-pay", pair("B", "800"))).status, 200);
  ASSERT_EQ(decide("approver", "reject", half("draw-and-pay", pair("A", "20"))).status, 200);
  EXPECT_EQ(drawn(), "300.00");
  EXPECT_EQ(json({get(file)["refused"], get(file)["rejected"], get(file)["awaiting_approval"]}),
            json({1, 1, 0}));
  const json refused = get("/v1/history?counterparty=alder&status=refused").at("entries").at(0);
  EXPECT_EQ(json({refused["ref"], refused["reason"]["code"]}), json({"B", "no_room"}));
}

TEST_F(Paired, OneThatWasReturnedAndRepaidIsNoLongerDrawnAndDrawsAfresh) {
  const std::string id = draw_and_pay(pair("A", "80")).json()["pay"]["payment"]["id"];
  ledger.commit(consortium::kAlder,
                {pool::Operation::return_payment, id, {8'000}, consortium::kMill});
  loop.run_for(5s);
  EXPECT_EQ(state_of("pay", "A")["pair"]["drawn"], true);
  enter({{"operation", "repay"}, {"ref", "A"}, {"amount", "80"}});
  EXPECT_EQ(state_of("pay", "A")["pair"]["drawn"], false);

  const json again = retry_of(pair("A", "80"), state_of("pay", "A"));
  for (const bool is_repeat : {false, true}) {
    EXPECT_EQ(draw_and_pay(again).json()["draw"]["repeat"], is_repeat);
    EXPECT_EQ(drawn(), "380.00");
  }
}

TEST(Paybacks, ARefusalNamesWhatIsLeftToPayBack) {
  TestService bank(consortium::kAlder);
  bank.ledger.commit(consortium::kMill, {pool::Operation::pay, "P", {500}, consortium::kAlder});
  bank.loop.run_for(2s);
  const json id = bank.call("viewer", "GET /v1/payments").json().at("payments").at(0).at("id");
  bank.call("enterer", "POST /v1/payments/accept?wait=30", {{"ids", json::array({id})}});
  const json payback{
      {"operation", "pay"}, {"ref", "W"}, {"amount", "5.01"}, {"counterparty", "mill"}};
  const json reason =
      bank.call("enterer", "POST /v1/requests?wait=30", payback).json().at("reason");
  EXPECT_EQ(reason.at("code"), "no_debt");
  EXPECT_THAT(std::string(reason.at("message")), ::testing::EndsWith("paid back is now 5.00."));
}

void lend_at_another_copy(TestService& bank) {
  using consortium::kAlder;
  using consortium::kMill;
  ASSERT_TRUE(Provenance{.has_place = true}.save(*bank.storage));  // As in PairedAtTwoCopies.
  bank.cut_power_and_restart();
  bank.wait_until_ready();
  bank.ledger.commit(kMill, {pool::Operation::pay, "P", {500}, kAlder});
  bank.loop.run_for(2s);
  const json id = bank.call("viewer", "GET /v1/payments").json().at("payments").at(0).at("id");
  bank.ledger.commit(kAlder, {pool::Operation::accept, id, {}, kMill});
}

TEST(Paybacks, AFilesWireIsARepeatThoughAnotherCopySplitItOtherwise) {
  TestService bank(consortium::kAlder);
  lend_at_another_copy(bank);
  const pool::Date today = pool::date_at(bank.loop.unix_time_ms(), {});
  const pool::Date yesterday = pool::date_at(bank.loop.unix_time_ms() - 86'400'000, {});
  // The other copy books `principal`, and 0.10 of interest.
  const auto expect = [&](const std::string& status, const std::string& row, int64_t principal,
                          pool::Date date) {
    SCOPED_TRACE(row);
    bank.loop.run_for(5s);
    const auto upload = [&](const std::string& query) {
      return bank.send(TestService::request_by("enterer", "POST /v1/imports" + query,
                                               "ref,type,amount,to,value date\n" + row + "\n"));
    };
    Response begun = upload("");
    if (begun.code() == "needs_confirmation") {  // Whether to book the date.
      begun = upload("?answers=1%3Dyes&confirm=" + std::string(begun.json()["error"]["confirm"]));
    }
    ASSERT_EQ(begun.status, 202) << begun.text;
    bank.ledger.commit(consortium::kAlder,
                       {pool::Operation::pay,
                        row.substr(0, row.find(',')),
                        {principal},
                        consortium::kMill,
                        0,
                        pack(pool::Details{.value_date = date, .interest = {10}})});
    const std::string show = "GET /v1/imports/" + std::string(begun.json().at("id"));
    for (int run = 0; run < 2; ++run) {
      bank.loop.run_for(10s);
      EXPECT_EQ(bank.call("viewer", show).json().at("committed"), status == "committed" ? 1 : 0);
      EXPECT_THAT(bank.call("viewer", show + "/result").text,
                  ::testing::HasSubstr('"' + status + '"'));
      bank.cut_power_and_restart();
    }
  };
  expect("committed", "SAME,pay-wired,0.50,mill,", 40, yesterday);
  expect("conflict", "MORE,pay-wired,0.61,mill,", 50, today);
  expect("conflict", "DATED,pay-wired,0.70,mill," + to_string(today), 60, yesterday);
  expect("conflict", "PRINCIPAL,pay,0.80,mill," + to_string(today), 70, today);
}

TEST(Paybacks, TheSameWireIsARepeatThoughAnotherCopySplitItOtherwise) {
  using consortium::kAlder;
  using consortium::kMill;
  TestService bank(kAlder);
  lend_at_another_copy(bank);
  for (const auto& [wired, status] : {std::pair("1.00", 200), {"1.01", 409}}) {
    bank.loop.run_for(5s);
    bank.ledger.commit(
        kAlder,
        {pool::Operation::pay, wired, {90}, kMill, 0, pack(pool::Details{.interest = {10}})});
    const Response answer = bank.call("enterer", "POST /v1/requests?wait=30",
                                      {{"operation", "pay"},
                                       {"ref", wired},
                                       {"counterparty", "mill"},
                                       {"details", {{"wired", wired}}}});
    EXPECT_EQ(answer.status, status) << answer.text;
    EXPECT_EQ(answer.json().value("repeat", false), status == 200);
  }
}

TEST_F(Paired, ARowWhoseBankWasCorrectedIsTriedAgain) {
  ASSERT_EQ(get(import("ref,type,amount,to\nA,draw-and-pay,20,birch\n")).at("refused"), 1);
  const std::string corrected = import("ref,type,amount,to\nA,draw-and-pay,20,alder\n");
  ASSERT_EQ(call("enterer", "POST " + corrected + "/retry?rows=corrected").status, 202);
  EXPECT_EQ(drawn(), "320.00");
  EXPECT_EQ(get(corrected).at("payments_awaiting"), 1);
}

TEST_F(Paired, AConflictHasTheRequestThatHoldsTheReference) {
  const auto holder_against = [&](const json& whole) {
    const Response refusal = draw_and_pay(whole);
    EXPECT_EQ(refusal.code(), "conflict");
    const json holder = refusal.json().at("error").at("request");
    return holder.at("operation").get<std::string>() + " " + holder.at("amount").get<std::string>();
  };
  draw_and_pay(pair("both", "30"));
  EXPECT_EQ(holder_against(pair("both", "20")), "draw 30.00");
  json elsewhere = pair("both", "30");
  elsewhere["counterparty"] = "birch";
  EXPECT_EQ(holder_against(elsewhere), "pay 30.00");
  enter(half("pay", pair("plain", "5")));
  EXPECT_EQ(holder_against(pair("plain", "5")), "pay 5.00");
}

TEST_F(Paired, ADrawAndAPaymentThatFailedApartAreNoPair) {
  const json whole = pair("F", "800");
  for (const char* operation : {"draw", "pay"}) {
    ASSERT_EQ(enter(half(operation, whole)).json()["status"], "refused");
  }
  for (const char* operation : {"draw", "pay"}) {
    EXPECT_FALSE(state_of(operation, "F").contains("pair"));
  }
}

// The party's older cash would cover every payment, and no clerk enters one by itself.
TEST_F(Paired, NoPaymentCommitsWithoutItsDrawWhateverIsDecidedOrTriedAgain) {
  require_approval_above("0");
  enter(draw("most", "690"));
  decide("approver", "approve", draw("most", "690"));
  std::mt19937 random(test_seed(1));
  std::map<bool, int> paid;
  for (int story = 0; story < 60; ++story) {
    const std::string ref = fmt::format("R{}", story);
    const json whole = pair(ref, story % 2 == 0 ? "11" : "0.01");  // The room is 10.00.
    const std::string file = story % 3 != 0
                                 ? ""
                                 : import(fmt::format("ref,type,amount,to\n{},draw-and-pay,"
                                                      "{},alder\n",
                                                      ref, std::string(whole["amount"])));
    draw_and_pay(whole, 0);
    for (int step = 0; step < 10; ++step) {
      const json either = half(random() % 3 == 0 ? "pay" : "draw", whole);
      json again = whole;
      again["try_again"] = true;
      switch (random() % 9) {
        case 0:
          decide("approver", "reject", either);
          break;
        case 1:
          decide("enterer", "withdraw", either);
          break;
        case 2:
          call("enterer", "POST /v1/requests", half("draw", again));
          break;
        case 3:
          draw_and_pay(again, 0);
          break;
        case 4:
          call("enterer", "POST " + file + "/retry?rows=refused,rejected");
          break;
        case 5:
          cut_power_and_restart();
          wait_until_ready();
          break;
        default:
          if (decide("approver", "approve", either).status != 200)
            decide("approver", "approve", half("draw-and-pay", whole));
      }
      loop.run_for(std::array{0ms, 600ms, 1100ms, 4000ms}.at(random() % 4));
    }
    decide("approver", "approve", half("draw-and-pay", whole));
    loop.run_for(10s);
    const bool is_paid = state_of("pay", ref)["status"] == "committed";
    ++paid[is_paid];
    EXPECT_TRUE(!is_paid || state_of("draw", ref)["status"] == "committed") << ref;
  }
  EXPECT_GT(paid[true], 0);
  EXPECT_GT(paid[false], 30);
  // Nothing waits but for an approver.
  const json awaiting = get("/v1/approvals?limit=200").at("requests");
  for (const json& request : awaiting) {
    const json whole = pair(request["ref"], request["amount"]);
    decide("approver", "approve", half(request["operation"], whole));
  }
  loop.run_for(30s);
  EXPECT_EQ(get("/v1/requests/pending").at("requests"), json::array());
}

TEST_F(Paired, APaymentThatWaitsForItsDrawsApproverIsNoSlowAnswer) {
  require_approval_above("10");
  const json whole = pair("a", "20");
  for (const char* operation : {"draw", "pay"}) enter(half(operation, whole));
  ASSERT_EQ(decide("approver", "approve", half("pay", whole)).status, 200);
  loop.run_for(60s);
  EXPECT_EQ(longest_wait_s(), 0);
  ASSERT_EQ(decide("approver", "approve", half("draw", whole)).status, 200);
  double longest_s = 0;
  for (int look = 0; look < 50; ++look, loop.run_for(100ms)) {
    longest_s = std::max(longest_s, longest_wait_s());
  }
  EXPECT_EQ(state_of("pay", "a")["status"], "committed");
  EXPECT_THAT(longest_s, ::testing::AllOf(::testing::Ge(1), ::testing::Lt(2)));
}

TEST_F(Paired, WithNoPlaceLeftToAwaitApprovalNeitherHalfIsEntered) {
  require_approval_above("10");
  max_pending = 1;
  cut_power_and_restart();
  wait_until_ready();
  ASSERT_EQ(enter(draw("first", "20")).status, 202);
  EXPECT_EQ(draw_and_pay(pair("a", "20")).code(), "too_many_pending");
  EXPECT_EQ(draw_and_pay(pair("needs-no-approval", "5")).json()["pay"]["status"], "committed");

  ASSERT_EQ(decide("approver", "approve", draw("first", "20")).status, 200);
  loop.run_for(20s);
  for (const std::string sent : {"again", "as a repeat, with no place left"}) {
    const json answer = draw_and_pay(pair("a", "20")).json();
    EXPECT_EQ(answer["draw"]["status"], "awaiting_approval") << sent;
    EXPECT_EQ(answer["status"], "awaiting_approval") << sent;
  }
}

TEST_F(Paired, NorWithNoPlaceLeftToBePending) {
  max_pending = 1;
  cut_power_and_restart();
  wait_until_ready();
  ASSERT_EQ(call("enterer", "POST /v1/requests", draw("first", "20")).status, 202);
  EXPECT_EQ(draw_and_pay(pair("a", "20")).code(), "too_many_pending");
  EXPECT_EQ(drawn(), "320.00");
  EXPECT_EQ(draw_and_pay(pair("a", "20")).json()["pay"]["status"], "committed");
}

TEST_F(Paired, ARestartDoesNotTieAPaymentToADrawThatHadBeenRefused) {
  ASSERT_EQ(enter(draw("most", "600")).json()["status"], "committed");
  loop.run_for(5s);
  for (auto& relay : network.relays) relay.feed_delay = 10s;  // The refusal's seal is not saved.
  ASSERT_EQ(enter(draw("a", "200")).json()["status"], "refused");
  ASSERT_EQ(call("enterer", "POST /v1/requests", half("pay", pair("a", "200"))).status, 202);
  for (auto& relay : network.relays) relay.feed_delay = {};
  cut_power_and_restart();
  wait_until_ready();
  loop.run_for(20s);
  EXPECT_EQ(state_of("pay", "a")["status"], "committed");
}

TEST_F(Paired, AFilesPaymentWaitsForAPendingDrawFromElsewhere) {
  require_approval_above("100");
  for (const std::string ref : {"single", "filed"}) {
    SCOPED_TRACE(ref);
    ref == "single" ? call("enterer", "POST /v1/requests", draw(ref, "120"))
                    : upload(ref + ",draw,120\n");
    import("ref,type,amount,to\n" + ref + ",pay,120,alder\n");
    ASSERT_EQ(decide("approver", "approve", half("pay", pair(ref, "120"))).status, 200);
    loop.run_for(20s);
    ASSERT_EQ(decide("approver", "reject", draw(ref, "120")).status, 200);
    loop.run_for(20s);
    const json status = state_of("pay", ref).at("status");
    EXPECT_EQ(status, "rejected");
  }
}

class TwoSinglePayments : public Paired {
 protected:
  // The line at birch has room for only one of them. A draw of the first one's amount goes before.
  json status_of_first_after_draw(const std::string& ref) {
    ledger.commit(consortium::kBirch, {pool::Operation::grant, "G", {10'000}, consortium::kMill});
    loop.run_for(5s);
    EXPECT_EQ(call("enterer", "POST /v1/requests", draw(ref, "70")).status, 202);
    for (const auto& [name, amount] : {std::pair{"a", "70"}, std::pair{"b", "60"}}) {
      const json order{
          {"operation", "pay"}, {"ref", name}, {"amount", amount}, {"counterparty", "birch"}};
      EXPECT_EQ(call("enterer", "POST /v1/requests", order).status, 202);
    }
    loop.run_for(20s);
    return state_of("pay", "a").at("payment").at("status");
  }
};

TEST_F(TwoSinglePayments, TakeTheLineInTheirOrder) {
  EXPECT_EQ(status_of_first_after_draw("other"), "awaiting");
}

TEST_F(TwoSinglePayments, TakeItInTheirOrderThoughTheFirstWaitsForItsDraw) {
  const json status = status_of_first_after_draw("a");
  EXPECT_EQ(status, "awaiting");
}

}  // namespace
}  // namespace pledger::service
