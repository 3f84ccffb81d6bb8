// A wire is split as if it were booked alone, at its place in the ledger's order.
#include <fmt/format.h>

#include "contracts/pool/api/test_loan_desk.h"
#include "contracts/pool/wallet/codes.h"
#include "testing/known_bug.h"

namespace pledger::service::wires_test {
namespace {

using consortium::kAlder;
using consortium::kMill;
using enum pool::Operation;

// The mill's line has a fee of 1%, and its rate comes to 0.1% a day.
class Wires : public ::testing::Test, public TestService {
 protected:
  explicit Wires(std::optional<notes::MemberId> beside = {},
                 ledger::Format format = ledger::kCurrentFormat)
      : TestService(kAlder, consortium::TestLedger(format).genesis()) {
    put_to_work(*this);
    if (beside) put_to_work(neighbour.emplace(*beside, *this));
    set_terms("T", {});
  }

  // Another copy acts too.
  static void put_to_work(TestService& copy) {
    EXPECT_TRUE(Provenance{.has_place = true}.save(*copy.storage));
    copy.cut_power_and_restart();
    copy.wait_until_ready();
  }

  void set_terms(const std::string& ref, pool::UtcOffset offset) {
    const pool::LineTerms agreed{
        .rate = {360'000}, .late_margin = {360'000}, .fee = {10'000}, .offset = offset};
    ledger.commit(kAlder, {terms, ref, {}, kMill, 0, pack(pool::Details{.terms = agreed})});
  }
  pool::Date day(int later) const { return pool::date_at(loop.unix_time_ms(), {}) + later; }
  json on(int later) const { return {{"value_date", to_string(day(later))}}; }

  // Each payment is of 100.00.
  std::string ask_for(const std::string& ref, std::optional<pool::Date> due = {},
                      uint16_t round = 0) {
    ledger.commit(kMill, {pay, ref, {10'000}, kAlder, round, pack(pool::Details{.due = due})});
    loop.run_for(2s);
    return call("viewer", "GET /v1/payments").json().at("payments").at(0).at("id");
  }
  std::string lend(const std::string& ref, int days_ago, std::optional<pool::Date> due = {}) {
    std::string id = ask_for(ref, due);
    ledger.commit(kAlder,
                  {accept, id, {}, kMill, 0, pack(pool::Details{.value_date = day(-days_ago)})});
    loop.run_for(2s);
    return id;
  }

  // Once the wallet has sent something, the hint of a transaction by `lend` may clash with that.
  std::string lend_through_the_wallet(const std::string& ref) {
    std::string id = ask_for(ref);
    const json body{{"ids", json::array({id})}};
    EXPECT_EQ(call("enterer", "POST /v1/payments/accept?wait=30", body).status, 200);
    return id;
  }

  static json wire(const std::string& ref, const std::string& wired,
                   json details = json::object()) {
    details["wired"] = wired;
    return {{"operation", "pay"}, {"ref", ref}, {"counterparty", "mill"}, {"details", details}};
  }
  Response enter(const json& order) { return call("enterer", "POST /v1/requests?wait=30", order); }
  json hand_in(const json& order, const std::string& clerk = "enterer") {
    const Response answer = call(clerk, "POST /v1/requests?wait=0", order);
    EXPECT_EQ(answer.status, 202) << answer.text;
    return answer.json();
  }
  std::string upload(const std::string& rows, const std::string& more_headings = "",
                     int status = 202) {
    const std::string file = "ref,type,amount,to" + more_headings + "\n" + rows;
    Response answer = send(request_by("enterer", "POST /v1/imports", file));
    if (!more_headings.empty() && answer.status == 422) {
      const json error = answer.json().at("error");
      std::string target = "POST /v1/imports?confirm=" + error.value("confirm", "") + "&answers=";
      for (size_t number = 0; const json& question : error.at("questions")) {
        target += number > 0 ? "," : "";
        target += fmt::format("{}%3D{}", ++number, question.at("choices").at(0).get<std::string>());
      }
      answer = send(request_by("enterer", target, file));
    }
    EXPECT_EQ(answer.status, status) << answer.text;
    return "/v1/imports/" + answer.json().value("id", "");
  }
  void hold_above(const std::string& amount) {
    ASSERT_EQ(call("administrator", "PUT /v1/policy", {{"approval_above", amount}}).status, 200);
  }
  void decide(const std::string& verb, const json& view) {
    json restated;
    for (const char* name : {"operation", "ref", "amount", "counterparty", "details"}) {
      if (view.contains(name)) restated[name] = view[name];
    }
    const Response answer =
        call("approver", "POST /v1/approvals/" + verb, {{"requests", json::array({restated})}});
    ASSERT_LT(answer.status, 300) << answer.text;
  }

  // Once the wallet is at rest: its fee, interest and principal, or why it has none.
  std::string split_of(const std::string& ref) {
    loop.run_for(15s);
    const json view = call("viewer", "GET /v1/requests?operation=pay&ref=" + ref).json();
    if (view.value("status", "") != "committed")
      return view.value("/reason/code"_json_pointer, view.dump());
    return fmt::format("{} {} {}", view.value("/details/fees"_json_pointer, "0.00"),
                       view.value("/details/interest"_json_pointer, "0.00"),
                       view.value("amount", ""));
  }
  json loan(const std::string& id) {
    loop.run_for(5s);
    return call("viewer", "GET /v1/loans/" + id).json();
  }

  std::optional<TestService> neighbour;  // It has read the ledger from its start.
};

TEST_F(Wires, OneIsCheckedAfterTheAcceptancesThatWereEnteredBeforeIt) {
  lend("NEW", 1);
  hand_in({{"operation", "accept"}, {"ref", ask_for("OLD")}, {"details", on(-20)}});
  const std::array wires{wire("DATED", "30", on(-10)), wire("NAMED", "30", {{"invoice", "old"}})};
  for (const json& one : wires) hand_in(one);
  EXPECT_EQ(enter(wire("TOO-EARLY", "30", on(-21))).code(), "bad_request");
  for (const json& one : wires) EXPECT_EQ(enter(one).json()["status"], "committed");
}

TEST_F(Wires, ARowMayNameAnInvoiceThatAReversalAboveItOpensAgain) {
  for (const char* invoice : {"INV-1", "INV-2"}) lend(invoice, 0);
  enter(service::draw("CASH", "500"));
  for (const std::string number : {"1", "2"})
    ASSERT_EQ(enter(wire("W-" + number, "101", {{"invoice", "INV-" + number}})).status, 200);
  loop.run_for(5s);
  const auto correct = [&](const std::string& invoice) {
    const std::string file =
        "reference,type,amount,to,invoice\nW-2,reverse-payback,100,mill,\nW-3,pay-wired,11,mill," +
        invoice + "\n";
    const std::string code =
        send(request_by("enterer", "POST /v1/imports", file)).json().at("error").at("confirm");
    return send(request_by("enterer", "POST /v1/imports?answers=1%3Dyes&confirm=" + code, file));
  };
  EXPECT_THAT(correct("INV-1").text, ::testing::HasSubstr("owes nothing"));
  const Response taken = correct("INV-2");
  ASSERT_EQ(taken.status, 202) << taken.text;
  json booked = call("viewer", "GET /v1/requests?wait=30&operation=pay&ref=W-3").json();
  EXPECT_EQ(json({booked["status"], booked["amount"]}), json({"committed", "10.00"}));
}

TEST_F(Wires, ARefusedRowTakesNothingFromTheRowsBelowIt) {
  lend("A", 20);
  const std::string file =
      upload("W1,pay-wired,500.00,mill\nW2,pay-wired,2.00,mill\nW3,pay-wired,101.00,mill\n");
  EXPECT_EQ(split_of("W1"), "no_debt");
  EXPECT_EQ(split_of("W2"), "1.00 1.00 0.00");
  EXPECT_EQ(split_of("W3"), "0.00 1.00 100.00");
  const std::string result = call("viewer", "GET " + file + "/result").text;
  EXPECT_THAT(result, ::testing::ContainsRegex("pay-wired.*W3.*101.00.*committed.*1.00.*100.00"));
}

TEST_F(Wires, OneThatAwaitsApprovalTakesNothingUntilItsTurn) {
  lend("A", 20);
  hold_above("10.00");
  const json slip = hand_in(wire("SLIP", "20.00"));
  const json large = hand_in(wire("LARGE", "30.00"));
  enter(wire("SMALL", "2.00"));
  decide("reject", slip);
  decide("approve", large);
  EXPECT_EQ(split_of("SMALL"), "1.00 1.00 0.00");
  EXPECT_EQ(split_of("LARGE"), "0.00 1.00 29.00");
}

TEST_F(Wires, ARowThatIsTriedAgainIsSplitAfresh) {
  const std::string file = upload("W,pay-wired,5.00,mill\n");
  ASSERT_EQ(split_of("W"), "no_debt");
  lend("A", 20);
  ASSERT_EQ(call("enterer", "POST " + file + "/retry", json::object()).status, 202);
  EXPECT_EQ(split_of("W"), "1.00 2.00 2.00");
}

TEST_F(Wires, ARowIsSplitByTheLoansThatTheRowsAboveItLeave) {
  lend("A", 20);
  enter(wire("SLIP", "15.00"));
  upload("SLIP,reverse-payback,12.00,mill\n" + ask_for("B") +
         ",accept,100.00,mill\nW,pay-wired,154.00,mill\n");
  EXPECT_EQ(split_of("W"), "2.00 2.00 150.00");
}

TEST_F(Wires, ColleaguesWiresAndAcceptancesCountInTheLedgersOrder) {
  const std::string old = lend("A", 20);
  const std::string sooner = ask_for("SOONER", day(5));
  hand_in(wire("W1", "2.00"));
  hand_in(wire("W2", "11.00"), "both");
  hand_in({{"operation", "accept"}, {"ref", sooner}}, "almighty");
  hand_in(wire("W3", "6.00"));
  EXPECT_EQ(split_of("W2"), "0.00 1.00 10.00");
  EXPECT_EQ(split_of("W3"), "1.00 0.00 5.00");
  EXPECT_EQ(loan(old)["owed"], "90.00");
  EXPECT_EQ(loan(sooner)["owed"], "95.00");
}

TEST_F(Wires, OneThatAnotherCopyOvertakesIsSplitAgain) {
  lend("A", 20);
  hand_in(wire("W", "10.00"));
  ledger.commit(kAlder, {pay, "THEIRS", {}, kMill, 0, pack(pool::Details{.fees = {100}})});
  EXPECT_EQ(split_of("W"), "0.00 2.00 8.00");
}

TEST_F(Wires, APowerCutAtAnyMomentLeavesAWireItsSplitAndItsClerk) {
  const std::string id = lend("A", 200);
  for (Duration pause = 0ms; pause < 2s; pause += 100ms) {
    const json order = wire("W" + std::to_string(pause.count()), "2.00");
    hand_in(order);
    loop.run_for(pause);
    cut_power_and_restart();
    wait_until_ready();
    const json answer = enter(order).json();
    EXPECT_EQ(answer.value("status", ""), "committed") << answer;
    EXPECT_EQ(answer["entered_by"], "enterer");
  }
  EXPECT_EQ(loan(id)["outstanding"], "81.00");
}

TEST_F(Wires, ARespeltReferenceIsALookalikeBeforeTheSplitAndAfterIt) {
  lend("A", 20);
  hand_in(wire("WIRE-88", "10.00"));
  EXPECT_EQ(enter(wire("WIRE 88", "10.00")).code(), "lookalike");
  EXPECT_EQ(enter(wire("WIRE.88", "10.00", on(0))).code(), "lookalike");
  ASSERT_EQ(split_of("WIRE-88"), "1.00 2.00 7.00");
  EXPECT_EQ(enter(wire("WIRE88", "10.00")).code(), "lookalike");
  EXPECT_EQ(enter(wire("WIRE/88", "10.01")).status, 200);
}

TEST_F(Wires, OneThatCameToNothingStaysAWireAtEveryCopy) {
  const std::string id = lend("A", 20);
  TestService other(kAlder, *this);
  start_as_a_copy(other);
  const json order = wire("W", "500.00", {{"loan", id}});
  EXPECT_EQ(enter(order).json()["details"], order["details"]);
  ASSERT_EQ(split_of("W"), "no_debt");
  for (TestService* copy : {static_cast<TestService*>(this), &other}) {
    EXPECT_EQ(copy->call("viewer", "GET /v1/requests?operation=pay&ref=W").json()["details"],
              order["details"]);
  }
}

TEST_F(Wires, OneIsNoRepeatOfAPaybackOfPrincipal) {
  lend("A", 20);
  json principal{
      {"operation", "pay"}, {"ref", "W-1"}, {"amount", "9.00"}, {"counterparty", "mill"}};
  enter(principal);
  EXPECT_EQ(enter(wire("W-1", "9.00")).code(), "conflict");
  EXPECT_EQ(enter(wire("W 1", "9.00")).code(), "lookalike");
  principal.update({{"ref", "DATED"}, {"details", on(-1)}});
  ASSERT_EQ(enter(principal).status, 200);
  EXPECT_EQ(enter(wire("DATED", "9.00", on(-1))).status, 409);
}

class WiresAtTwoCopies : public Wires {
 protected:
  WiresAtTwoCopies() : Wires(kAlder) {}
};

TEST_F(WiresAtTwoCopies, EachKnowsADatedPaybackOfPrincipalFromAWireThatPaidNoCharge) {
  lend("A", 20);
  enter(wire("CHARGES", "3.00"));
  hand_in(wire("WIRED", "8.00", on(-1)));
  hand_in({{"operation", "pay"},
           {"ref", "STATED"},
           {"amount", "9.00"},
           {"counterparty", "mill"},
           {"details", on(-1)}});
  EXPECT_EQ(enter(wire("STATED", "9.00", on(-1))).code(), "conflict");
  ASSERT_EQ(split_of("WIRED"), "0.00 0.00 8.00");
  for (TestService* copy : {&*neighbour, static_cast<TestService*>(this)}) {
    copy->cut_power_and_restart();
    copy->wait_until_ready();
    const auto send_again = [&](const json& order) {
      return copy->call("enterer", "POST /v1/requests?wait=30", order);
    };
    EXPECT_EQ(send_again(wire("STATED", "9.00", on(-1))).code(), "conflict");
    EXPECT_EQ(send_again(wire("WIRED", "8.00", on(-1))).json()["repeat"], true);
  }
}

TEST_F(WiresAtTwoCopies, OneThatTookTheReferenceOfAHeldPaybackOfPrincipalIsRepeatedAtBoth) {
  lend("A", 20);
  hold_above("5");
  hand_in({{"operation", "pay"},
           {"ref", "W"},
           {"amount", "9.00"},
           {"counterparty", "mill"},
           {"details", on(-1)}});
  const json order = wire("W", "9.00", on(-1));
  ASSERT_EQ(neighbour->call("enterer", "POST /v1/requests?wait=30", order).status, 200);
  ASSERT_EQ(split_of("W"), "1.00 1.90 6.10");
  const Response answer = enter(order);
  EXPECT_EQ(answer.status, 200) << answer.text;
}

TEST_F(WiresAtTwoCopies, OneIsNoRepeatOfAPaybackOfPrincipalThatWasRefusedAtTheOther) {
  lend("A", 20);
  enter({{"operation", "pay"},
         {"ref", "STATED"},
         {"amount", "500.00"},
         {"counterparty", "mill"},
         {"details", on(-1)}});
  ASSERT_EQ(split_of("STATED"), "no_debt");
  const json order = wire("STATED", "500.00", on(-1));
  EXPECT_EQ(enter(order).code(), "conflict");
  const Response answer = neighbour->call("enterer", "POST /v1/requests?wait=30", order);
  EXPECT_EQ(answer.status, 409);
}

TEST_F(WiresAtTwoCopies, NorIsOneThatWasAlreadyWaitingWhenTheOtherBookedThePayback) {
  lend("A", 20);
  hold_above("5");
  const std::string file = upload("W,pay-wired,9,mill," + to_string(day(-1)) + "\n", ",value date");
  loop.run_for(5s);
  const json principal{{"operation", "pay"},
                       {"ref", "W"},
                       {"amount", "9.00"},
                       {"counterparty", "mill"},
                       {"details", on(-1)}};
  ASSERT_EQ(neighbour->call("enterer", "POST /v1/requests?wait=30", principal).status, 200);
  ASSERT_EQ(split_of("W"), "0.00 0.00 9.00");
  const json committed = call("viewer", "GET " + file).json().at("committed");
  EXPECT_EQ(committed, 0);
}

TEST_F(WiresAtTwoCopies, AWaitingOneGetsAConflictWhetherThePaybackCommitsOrIsRefused) {
  lend("A", 20);
  hold_above("5");
  for (const std::string amount : {"9.00", "500.00"}) {
    const json order = wire("W" + amount, amount, on(-1));
    const std::string file = upload(
        fmt::format("F{0},pay-wired,{0},mill,{1}\n", amount, to_string(day(-1))), ",value date");
    hand_in(order);
    for (const std::string ref : {"W", "F"}) {
      const json principal{{"operation", "pay"},
                           {"ref", ref + amount},
                           {"amount", amount},
                           {"counterparty", "mill"},
                           {"details", on(-1)}};
      ASSERT_EQ(neighbour->call("enterer", "POST /v1/requests?wait=30", principal).status, 200);
    }
    loop.run_for(15s);
    EXPECT_EQ(call("viewer", "GET " + file).json().at("conflicts"), 1) << amount;
    EXPECT_EQ(enter(order).code(), "conflict") << amount;
  }
}

class WiresBesideAnOldCopy : public Wires {
 protected:
  WiresBesideAnOldCopy() : Wires(kAlder, ledger::Format::v3) {}
};

TEST_F(WiresBesideAnOldCopy, OneThatWasWaitingIsNoRepeatOfItsPaybackOfPrincipal) {
  lend("A", 20);
  hold_above("5");
  const std::string file = upload("W,pay-wired,9,mill," + to_string(day(-1)) + "\n", ",value date");
  loop.run_for(5s);
  // As the API of release 0.6 enters it, with no sign that it is no wire.
  const wallet::Request principal{
      pool::to_wallet(pay), "W", {900}, kMill, 0, pack(pool::Details{.value_date = day(-1)})};
  ASSERT_TRUE(neighbour->context().wallet.enter(wallet::order_of(principal, "enterer"), {}));
  loop.run_for(10s);
  ASSERT_EQ(split_of("W"), "0.00 0.00 9.00");
  const json progress = call("viewer", "GET " + file).json();
  EXPECT_EQ(progress.at("committed"), 0);
  EXPECT_EQ(progress.at("conflicts"), 1);
}

TEST_F(Wires, APaybackForAnInvoiceThatIsSettledByItsTurnPaysNoOtherLoan) {
  const std::string settled = lend("INV", 0);
  const std::string other = lend("OTHER", 0);
  const json invoice{{"invoice", "INV"}};
  const json principal{{"operation", "pay"},
                       {"ref", "PRINCIPAL"},
                       {"amount", "10.00"},
                       {"counterparty", "mill"},
                       {"details", invoice}};
  const std::array late{wire("SECOND", "10.00", invoice), principal};
  hand_in(wire("FIRST", "101.00", invoice));
  for (json order : late) {
    hand_in(order);
    order["details"].erase("invoice");
    order["details"]["loan"] = settled;
    EXPECT_EQ(hand_in(order)["repeat"], true);
  }
  hand_in(wire("BY-ID", "5.00", {{"loan", settled}}));
  cut_power_and_restart();
  wait_until_ready();
  EXPECT_EQ(split_of("FIRST"), "1.00 0.00 100.00");
  for (const json& order : late) {
    EXPECT_EQ(split_of(order["ref"]), "no_debt");
    EXPECT_EQ(enter(order).json()["repeat"], true);
  }
  EXPECT_EQ(split_of("BY-ID"), "1.00 0.00 4.00");
  EXPECT_EQ(loan(other)["owed"], "96.00");
}

TEST_F(Wires, OneForAnInvoiceCommitsIfTheOneThatWouldHaveSettledItIsRejected) {
  lend("INV", 0);
  hold_above("50");
  const std::string rows = "W1,pay-wired,101,mill,INV\nW2,pay,10,mill,INV\n";
  const std::string file = upload(rows, ",invoice");
  loop.run_for(5s);
  decide("reject", call("viewer", "GET /v1/requests?operation=pay&ref=W1").json());
  EXPECT_EQ(split_of("W2"), "0.00 0.00 10.00");
  EXPECT_EQ(upload(rows, ",invoice", /*status=*/200), file);
}

TEST_F(Wires, OneThatIsBookedLatePassesOverTheLoansThatCameAfterItsDay) {
  const std::string old = lend("A", 20);
  const std::string newer = lend("B", 0, day(5));
  enter(wire("W", "12.00", on(-10)));
  enter({{"operation", "pay"},
         {"ref", "P"},
         {"amount", "30.00"},
         {"counterparty", "mill"},
         {"details", on(-10)}});
  enter(wire("BEYOND", "60.01", on(-10)));
  EXPECT_EQ(split_of("W"), "1.00 1.00 10.00");
  EXPECT_EQ(split_of("BEYOND"), "no_debt");
  EXPECT_EQ(loan(old)["owed"], "60.60");
  EXPECT_EQ(loan(newer)["owed"], "101.00");
  EXPECT_EQ(enter(wire("W", "12.00", on(-10))).json()["repeat"], true);
}

TEST_F(Wires, ALateOneNeedNotPassALoanThatTheWireBeforeItSettles) {
  lend("A", 20);
  lend("B", 20);
  lend("NEW", 0, day(5));
  hand_in(wire("W1", "101.00"));
  hand_in(wire("LATE", "110.00", on(-10)));
  EXPECT_EQ(split_of("LATE"), "2.00 2.00 106.00");
}

TEST_F(Wires, ALateOnePassesANewerLoanOnItsWayToTwoOlderOnes) {
  const std::string first = lend("A", 20);
  const std::string second = lend("B", 20);
  const std::string newer = lend("NEW", 0, day(5));
  enter(wire("LATE", "110.00", on(-10)));
  EXPECT_EQ(split_of("LATE"), "2.00 2.00 106.00");
  EXPECT_EQ(loan(first)["owed"], "0.00");
  EXPECT_EQ(loan(second)["owed"], "94.94");
  EXPECT_EQ(loan(newer)["owed"], "101.00");
  EXPECT_EQ(enter(wire("LATE", "110.00", on(-10))).json()["repeat"], true);
}

TEST_F(Wires, TheFeeThatALatePaybackStatesPassesANewerLoanToo) {
  lend("FIRST", 20, day(5));
  const std::string newer = lend("NEWER", 0, day(10));
  const std::string last = lend("LAST", 20, day(15));
  json details = on(-10);
  details["fees"] = "1.40";
  enter({{"operation", "pay"},
         {"ref", "LATE"},
         {"amount", "100.00"},
         {"counterparty", "mill"},
         {"details", details}});
  EXPECT_EQ(loan(newer)["fee_paid"], "0.00");
  EXPECT_EQ(loan(last)["fee_paid"], "0.40");
}

// Release 0.6 asked for a greeting first, which a bank that was upgraded last had missed.
TEST_F(Wires, ALateOnePassesALoanOfABorrowerThatHasNeverGreetedItsBank) {
  const pool::LedgerRequest payment{pay,    "NEW", {10'000},
                                    kAlder, 0,     pack(pool::Details{.due = day(5)})};
  lend("A", 20);
  lend("B", 20);
  pool::Plan plan = ledger.plan(kMill, {{payment}});
  plan.counters = {.own = 100, .peer = 7};
  const auto built = build(ledger.state(), ledger.key(kMill), plan, ledger::Salt{});
  ASSERT_TRUE(ledger.submit(prove(ledger.prover(), *ledger.state(), built.value()).value()));
  ledger.seal();
  loop.run_for(2s);
  enter({{"operation", "accept"},
         {"ref", call("viewer", "GET /v1/payments").json().at("payments").at(0).at("id")}});
  enter(wire("LATE", "110.00", on(-10)));
  EXPECT_EQ(split_of("LATE"), "2.00 2.00 106.00");
}

TEST_F(Wires, OneLoanCanBeWiredBehindALaterWireOfItsInterest) {
  lend("NEW", 0, day(5));
  const std::string first = lend("A", 20);
  lend("B", 20);
  enter(wire("INTEREST", "2.50", {{"loan", first}}));
  enter(wire("LATE", "50.00", on(-10)));
  EXPECT_EQ(split_of("LATE"), "0.00 0.50 49.50");
  EXPECT_EQ(loan(first)["outstanding"], "50.50");
}

TEST_F(Wires, OneThatAnotherCopysAcceptanceOvertakesPaysThatLoan) {
  lend("A", 20);
  TestService copy(kAlder, *this);
  start_as_a_copy(copy);
  const std::string sooner = ask_for("SOONER", day(5));
  loop.run_for(15s);
  network.commit_time = 900ms;
  const json acceptance{{"operation", "accept"}, {"ref", sooner}};
  ASSERT_EQ(copy.call("enterer", "POST /v1/requests?wait=0", acceptance).status, 202);
  loop.run_for(100ms);
  // Under one anchor the copies may draw the same hint, and the acceptance then defeats the wire.
  ledger.commit(kMill, {pool::Operation::draw, "NEXT ANCHOR", {1}});
  loop.run_for(100ms);
  hand_in(wire("W", "10.00"));
  EXPECT_EQ(split_of("W"), "1.00 0.00 9.00");
  EXPECT_EQ(loan(sooner)["owed"], "91.00");
}

TEST_F(Wires, OneThatIsReversedCanBeBookedAgainBehindALaterOne) {
  const std::string id = lend("A", 20);
  enter(wire("SLIP", "42.00", on(-10)));
  enter(wire("LAST", "60.60"));
  ASSERT_EQ(loan(id)["owed"], "0.00");
  enter({{"operation", "reverse"}, {"ref", "SLIP"}});
  lend_through_the_wallet("CASH");  // It stands in for the refund.
  enter(wire("RIGHT", "42.00", on(-10)));
  EXPECT_EQ(split_of("RIGHT"), "1.00 1.00 40.00");
  EXPECT_EQ(loan(id)["owed"], "0.00");
}

TEST_F(Wires, WhatLoansOweSettlesThemWhateverTheirTimeZones) {
  set_terms("WEST", {-12 * 60});
  const std::string first = lend("A", 20);
  const std::string second = lend("B", 20);
  set_terms("EAST", {14 * 60});
  const std::string third = lend("C", 20);
  const auto owed = [&](const std::string& id) {
    return notes::parse_amount(std::string(loan(id)["owed"])).value();
  };
  enter(wire("ONE", to_string(owed(first))));
  EXPECT_EQ(loan(first)["owed"], "0.00");
  enter(wire("TWO", to_string(owed(second) + owed(third))));
  EXPECT_EQ(loan(second)["owed"], "0.00");
  EXPECT_EQ(loan(third)["owed"], "0.00");
}

TEST_F(Wires, TheFeeOfACancelledLoanCountsAgainstWhatIsOwed) {
  const std::string real = lend("A", 0);
  const std::string mistake = lend("B", 0, day(5));
  enter(wire("W1", "1.00", {{"loan", real}}));
  enter(wire("W2", "5.00"));
  enter({{"operation", "cancel"}, {"ref", mistake}});
  EXPECT_EQ(loan(real)["owed"], "95.00");
  EXPECT_EQ(loan(real)["beyond_terms"], "1.00");
}

// So it ends as it does if the wire needs no approval, and is booked again by the cancellation.
TEST_F(Wires, AHeldOneWhoseLoanIsCancelledMeanwhileGoesToTheEarliestDueDate) {
  const std::string sooner = lend("SOONER", 0, day(5));
  const std::string mistake = lend("INV", 0);
  hold_above("10.00");
  const json held = hand_in(wire("W", "21.00", {{"invoice", "INV"}}));
  decide("approve", hand_in({{"operation", "cancel"}, {"ref", mistake}}));
  loop.run_for(5s);
  const std::string again = ask_for("INV", {}, /*round=*/1);
  decide("approve", hand_in({{"operation", "accept"}, {"ref", again}}));
  decide("approve", held);
  EXPECT_EQ(split_of("W"), "1.00 0.00 20.00");
  EXPECT_EQ(loan(sooner)["owed"], "80.00");
  EXPECT_EQ(loan(again)["owed"], "101.00");
}

// Another copy stops the line while the acceptance is on its way.
class LateAcceptance : public Wires {
 protected:
  explicit LateAcceptance(ledger::Format format = ledger::kCurrentFormat) : Wires({}, format) {}

  void accept_late(const std::string& id, notes::MemberId borrower, const json& next = {}) {
    loop.run_for(15s);
    hand_in({{"operation", "accept"}, {"ref", id}});
    if (!next.is_null()) hand_in(next);
    loop.run_for(900ms);  // Its proof is nearly done.
    for (auto& validator : network.validators) validator.extra_delay = 100ms;
    network.called.clear();
    ASSERT_TRUE(loop.run_until([&] { return !network.called.empty(); }, 1s));
    // Under one anchor the two may draw the same hint, and the stop then defeats the acceptance.
    ledger.commit(kMill, {pool::Operation::draw, "NEXT ANCHOR", {1}});
    ledger.commit(kAlder, {stop, "STOP", {}, borrower});
    loop.run_for(30s);
    json answer = call("enterer", "GET /v1/requests?operation=accept&ref=" + id).json();
    ASSERT_EQ(answer["status"], "committed");
    EXPECT_EQ(answer["wire"]["by"], "nobody");
  }
  json status_of(const std::string& id) {
    loop.run_for(30s);
    return call("viewer", "GET /v1/payments/" + id).json()["status"];
  }
};

TEST_F(LateAcceptance, OneWhoseCashIsSpentAtOnceIsCancelledWhenThereIsCashAgain) {
  const std::string id = ask_for("A");
  ledger.commit(consortium::kBirch, {grant, "G", {10'000}, kAlder});
  accept_late(id, kMill,
              {{"operation", "pay"}, {"ref", "ON"}, {"amount", "100"}, {"counterparty", "birch"}});
  ASSERT_EQ(status_of(id), "accepted");
  enter(service::draw("CASH", "100"));
  EXPECT_EQ(status_of(id), "returned");
}

struct LateAcceptanceOnFormat3 : LateAcceptance {
  LateAcceptanceOnFormat3() : LateAcceptance(ledger::Format::v3) {}
};

TEST_F(LateAcceptanceOnFormat3, ItsCancellationMovesNoPaybackToAComingLoan) {
  lend("OUT", 10, day(90));
  const std::string coming = lend("COMING", -6, day(36));
  const std::string id = ask_for("LATE", day(5));
  accept_late(id, kMill,
              {{"operation", "pay"}, {"ref", "BACK"}, {"amount", "50"}, {"counterparty", "mill"}});
  ASSERT_EQ(status_of(id), "returned");
  const json left = loan(coming)["outstanding"];
  const testing::KnownBug mark("BOOK-35");
  EXPECT_EQ(left, "100.00");
}

TEST_F(LateAcceptance, OneBetweenBanksIsCancelledAndLeavesNoLoan) {
  using consortium::kBirch;
  ledger.commit(kAlder, {grant, "G", {10'000}, kBirch});
  ledger.commit(kBirch, {pool::Operation::draw, "A", {10'000}});
  ledger.commit(kBirch, {pay, "A", {10'000}, kAlder});
  loop.run_for(2s);
  const std::string id = call("viewer", "GET /v1/payments").json().at("payments").at(0).at("id");
  accept_late(id, kBirch);
  EXPECT_EQ(status_of(id), "returned");
  EXPECT_EQ(call("viewer", "GET /v1/ageing").json()["totals"]["outstanding"], "0.00");
}

// Its first loan has 50.00 outstanding, and a credit of 1.00.
class WiresAfterACredit : public Wires {
 protected:
  explicit WiresAfterACredit(ledger::Format format = ledger::kCurrentFormat) : Wires({}, format) {
    enter(wire("TODAY", "3.00"));
    enter(wire("LATE", "50.00", on(-20)));
    EXPECT_EQ(loan(first)["owed"], "49.00");
  }

  static json all_of_a_new_loan(json details) {
    details["fees"] = "1.00";
    return {{"operation", "pay"},
            {"ref", "NEXT"},
            {"amount", "100.00"},
            {"counterparty", "mill"},
            {"details", details}};
  }

  json outstanding_at_rest() {
    loop.run_for(30s);
    return call("viewer", "GET /v1/ageing").json()["totals"]["outstanding"];
  }

  const std::string first = lend("A", 20);
};

TEST_F(WiresAfterACredit, WhatTheLoanOwesSettlesIt) {
  enter(wire("REST", "49.00"));
  EXPECT_EQ(outstanding_at_rest(), "0.00");
  EXPECT_EQ(loan(first)["status"], "repaid");
  EXPECT_EQ(loan(first)["beyond_terms"], "0.00");
  json statement = call("viewer", "GET /v1/lines/statement?member=mill").json();
  EXPECT_EQ(statement["paid"], statement["charged"]);
  EXPECT_EQ(statement["closing"]["paid_out"], "0.00");
  EXPECT_EQ(statement["entries"].back()["entry"], "credit");
  const std::string journal = call("viewer", "GET /v1/journal").text;
  EXPECT_THAT(journal, ::testing::HasSubstr(R"(#1","interest receivable","1.00","")"));
  EXPECT_THAT(journal, ::testing::Not(::testing::HasSubstr(R"(#1","bank")")));
}

TEST_F(WiresAfterACredit, WhatTheNextLoanOwesSettlesIt) {
  const std::string next = lend_through_the_wallet("B");
  upload("REST,pay-wired,49.00,mill\nNEXT,pay-wired,101.00,mill\n");
  EXPECT_EQ(outstanding_at_rest(), "0.00");
  EXPECT_EQ(loan(next)["owed"], "0.00");
}

TEST_F(WiresAfterACredit, WhatTheNextTwoLoansOweSettlesThem) {
  lend_through_the_wallet("B");
  const std::string last = lend_through_the_wallet("C");
  upload("REST,pay-wired,49.00,mill\nBOTH,pay-wired,202.00,mill\n");
  ASSERT_EQ(split_of("BOTH"), "2.00 0.00 200.00");
  EXPECT_EQ(loan(last)["owed"], "0.00");
  EXPECT_EQ(outstanding_at_rest(), "0.00");
}

TEST_F(WiresAfterACredit, ALittleMoreThanThreeLoansOweSettlesThemAndIsShown) {
  lend_through_the_wallet("B");
  lend_through_the_wallet("C");
  enter(wire("ALL", "251.40"));
  EXPECT_EQ(outstanding_at_rest(), "0.00");
  EXPECT_EQ(loan(first)["beyond_terms"], "0.40");
}

TEST_F(WiresAfterACredit, OneThatACorrectionTakesAwayIsOwedAsPrincipalAgain) {
  enter(wire("REST", "49.00"));
  ASSERT_EQ(outstanding_at_rest(), "0.00");
  enter({{"operation", "reverse"}, {"ref", "TODAY"}});
  EXPECT_EQ(outstanding_at_rest(), "1.00");
  EXPECT_EQ(loan(first)["interest_paid"], "0.00");
  EXPECT_EQ(loan(first)["owed"], "3.00");
}

// A wire that a recovery has lost comes back in this form too.
TEST_F(WiresAfterACredit, ADatedPaybackOfPrincipalPassesALoanThatOwesNothing) {
  const std::string next = ask_for("B");
  enter({{"operation", "accept"}, {"ref", next}, {"details", on(-1)}});
  hand_in(wire("REST", "49.00"));
  hand_in(all_of_a_new_loan(on(-1)));
  EXPECT_EQ(outstanding_at_rest(), "0.00");
  EXPECT_EQ(loan(next)["owed"], "0.00");
}

TEST_F(WiresAfterACredit, WhatALatePaybackHasLeftOverGoesToNoNewerLoan) {
  const std::string newer = ask_for("NEW", day(5));
  hand_in(wire("REST", "49.00"));
  hand_in({{"operation", "accept"}, {"ref", newer}});
  hand_in({{"operation", "pay"},
           {"ref", "MORE"},
           {"amount", "1.00"},
           {"counterparty", "mill"},
           {"details", on(-1)}});
  ASSERT_EQ(split_of("MORE"), "0.00 0.00 1.00");
  EXPECT_EQ(loan(newer)["outstanding"], "100.00");
}

TEST_F(WiresAfterACredit, AnUndatedPaybackOfPrincipalPassesALoanThatOwesNothing) {
  const std::string next = lend_through_the_wallet("B");
  hand_in(wire("REST", "49.00"));
  hand_in(all_of_a_new_loan(json::object()));
  ASSERT_EQ(split_of("NEXT"), "1.00 0.00 100.00");
  EXPECT_EQ(loan(next)["owed"], "0.00");
}

// From format 4 such a payback needs no day.
class WiresAfterACreditInFormat3 : public WiresAfterACredit {
 protected:
  WiresAfterACreditInFormat3() : WiresAfterACredit(ledger::Format::v3) {}
};

TEST_F(WiresAfterACreditInFormat3, OneIsNoRepeatOfAPaybackOfPrincipalThatHasJustBeenGivenItsDay) {
  lend_through_the_wallet("B");
  hand_in(wire("REST", "49.00"));
  const json paid =
      enter({{"operation", "pay"}, {"ref", "NEXT"}, {"amount", "9.00"}, {"counterparty", "mill"}})
          .json();
  ASSERT_TRUE(paid.contains("/details/value_date"_json_pointer)) << paid;
  EXPECT_EQ(enter(wire("NEXT", "9.00")).code(), "conflict");
}

TEST_F(WiresAfterACredit, NoClerkCanSpendOneThatSettlesNothing) {
  const json answer = enter({{"operation", "pay"},
                             {"ref", "INTEREST CREDIT " + first + " #1"},
                             {"amount", "50.00"},
                             {"counterparty", "mill"},
                             {"details", {{"loan", first}}}})
                          .json();
  EXPECT_EQ(answer.value("/reason/code"_json_pointer, ""), "no_debt") << answer;
}

TEST_F(Wires, OneThatSettledALoanWithACreditCanBeReversedAndBookedAgainAtOnce) {
  const std::string id = lend("A", 60);
  lend("B", 0);
  enter({{"operation", "draw"}, {"ref", "CASH"}, {"amount", "50.00"}});
  enter(wire("CHARGES", "5.00", on(-20)));
  enter(wire("LATE", "90.00", on(-60)));
  enter(wire("REST", "6.60"));
  loop.run_for(30s);
  ASSERT_EQ(loan(id)["status"], "repaid");
  enter({{"operation", "reverse"}, {"ref", "REST"}});
  ASSERT_EQ(enter(wire("AGAIN", "6.60")).json()["status"], "committed");
  loop.run_for(30s);
  EXPECT_EQ(loan(id)["owed"], "0.00");
}

TEST_F(Wires, ACreditThatACorrectionMakesLargerIsBookedOnceMore) {
  const std::string id = lend("A", 0);
  enter(service::draw("CASH", "500"));
  const json payback{
      {"operation", "pay"}, {"ref", "SMALL"}, {"counterparty", "mill"}, {"amount", "1.00"}};
  enter(payback);
  json overpaid = payback;
  overpaid.update({{"ref", "LARGE"}, {"amount", "97.00"}, {"details", {{"fees", "10.00"}}}});
  enter(overpaid);
  loop.run_for(30s);
  ASSERT_EQ(split_of("FEE%20CREDIT%20" + id + "%20%231"), "0.00 0.00 2.00");
  enter({{"operation", "reverse"}, {"ref", "SMALL"}});
  loop.run_for(30s);
  EXPECT_EQ(split_of("FEE%20CREDIT%20" + id + "%20%232"), "0.00 0.00 3.00");
  EXPECT_EQ(call("viewer", "GET /v1/history?search=CREDIT").json()["entries"].size(), 3U);
  EXPECT_EQ(loan(id)["status"], "repaid");
}

TEST_F(Wires, ARowThatDrawsAndPaysAnExporterIsRefusedAndTheOthersGoOn) {
  const std::string id = lend("A", 0);
  upload("W-1,draw-and-pay,60,mill\nW-2,pay-wired,11,mill\n");
  EXPECT_EQ(split_of("W-1"), "no_room");
  EXPECT_EQ(split_of("W-2"), "1.00 0.00 10.00");
  EXPECT_EQ(loan(id)["outstanding"], "90.00");
  EXPECT_EQ(call("viewer", "GET /v1/balances").json()["drawn"], "0.00");
}

TEST_F(Wires, LateMarginThatIsForgivenCountsAgainstWhatIsOwed) {
  const std::string id = lend("A", 20, day(-10));
  enter(wire("W1", "4.00"));
  enter({{"operation", "extend"},
         {"ref", "E"},
         {"counterparty", "mill"},
         {"details", {{"loan", id}, {"due", to_string(day(30))}}}});
  ASSERT_EQ(loan(id)["owed"], "99.00");
  enter(wire("W2", "99.00"));
  loop.run_for(5s);
  EXPECT_EQ(call("viewer", "GET /v1/loans?on=" + to_string(day(300))).json()["loans"][0]["owed"],
            "0.00");

  lend_through_the_wallet("CASH");  // It stands in for the refund.
  enter({{"operation", "reverse"}, {"ref", "W1"}});
  enter(wire("AGAIN", "4.00"));
  loop.run_for(30s);
  EXPECT_EQ(loan(id)["status"], "repaid");
  EXPECT_EQ(loan(id)["beyond_terms"], "0.00");
}

TEST_F(Wires, InterestThatComesAfterThePrincipalIsInTheStatementsTotal) {
  lend("A", 0);
  enter(wire("W1", "101.00"));
  enter({{"operation", "pay"},
         {"ref", "W2"},
         {"amount", "0"},
         {"counterparty", "mill"},
         {"details", {{"interest", "7.00"}}}});
  loop.run_for(5s);
  json statement = call("viewer", "GET /v1/lines/statement?member=mill").json();
  EXPECT_EQ(statement["paid"], (json{{"interest", "7.00"}, {"fees", "1.00"}}));
  EXPECT_EQ(statement["unallotted"], (json{{"interest", "7.00"}, {"fees", "0.00"}}));
}

}  // namespace
}  // namespace pledger::service::wires_test
