// Credits, waivers, write-offs that name a loan, new rates and openings. Each loan is of 100.00,
// and costs 0.10 a day.
#include <gmock/gmock.h>

#include "contracts/pool/api/test_loan_desk.h"

namespace pledger::service::servicing_test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Pair;

struct Servicing : ::testing::Test, LoanDesk {
  json sum(const char* name, const std::string& amount, json details = json::object()) {
    details[name] = amount;
    return order("pay", "", std::move(details));
  }
  static json reversal_of(const json& request) {
    return {{"operation", "reverse"}, {"ref", request.at("ref")}};
  }
  std::string refusal(const json& request) {
    const json answer = enter(request).json();
    return answer.contains("error") ? answer["error"]["message"] : answer["reason"]["message"];
  }
  // As both sides have it, but for write-offs.
  json loan(const std::string& id) {
    json lent = get("loans/" + id);
    json told = lent;
    json borrowed = mill.call("viewer", "GET /v1/loans/" + id).json();
    for (const char* own : {"member", "status", "written_off"}) {
      told.erase(own);
      borrowed.erase(own);
    }
    EXPECT_EQ(told, borrowed);
    return lent;
  }
  std::string credit() {
    const std::string held = get("lines")["lines"][0].value("credit", "0.00");
    const json borrowed = mill.call("viewer", "GET /v1/lines").json()["borrowed"];
    const auto line = std::ranges::find(borrowed, "alder", [](auto& one) { return one["member"]; });
    EXPECT_EQ(line->value("credit", "0.00"), held);
    return held;
  }
  // Debits less credits, of the journal's rows with this reference.
  std::map<std::string, std::string> booked(const json& ref) {
    std::map<std::string, notes::Amount> sums;
    for (CsvRow row : table("journal")) {
      const auto cents = [&](auto side) {
        return notes::parse_amount(row[side]).value_or(Amount{});
      };
      if (ref == row["reference"].c_str()) sums[row["account"]] += cents("debit") - cents("credit");
    }
    std::map<std::string, std::string> texts;
    for (const auto& [account, balance] : sums) {
      if (balance != Amount{}) texts[account] = to_string(balance);
    }
    return texts;
  }
  // The wallet asks whether three of its columns mean what their headings say.
  json upload(const std::string& file) {
    const auto send = [&](const std::string& query) {
      return bank.send(TestService::request_by("enterer", "POST /v1/imports" + query, file)).json();
    };
    const std::string code = send("").at("error").value("confirm", "");
    const json begun = send("?answers=1%3Dyes,2%3Dyes,3%3Dyes&confirm=" + code);
    EXPECT_TRUE(begun.contains("id")) << begun;
    bank.loop.run_for(20s);
    return begun;
  }
  using Amount = notes::Amount;
};

TEST_F(Servicing, AWireThatIsOneCentTooLargeLeavesACredit) {
  const std::string id = lend(-10, 20);
  EXPECT_THAT(refusal(wire("101.01")), HasSubstr("is now 101.00"));
  const json held = wire("101.01", {{"hold_surplus", true}});
  const json answer = commit(held);
  EXPECT_EQ(answer["amount"], "100.00");
  EXPECT_EQ(answer["details"]["surplus"], "0.01");
  EXPECT_EQ(loan(id)["owed"], "0.00");
  EXPECT_EQ(credit(), "0.01");
  EXPECT_THAT(
      booked(held["ref"]),
      ElementsAre(Pair("bank", "101.01"), Pair("credits held", "-0.01"),
                  Pair("interest receivable", "-1.00"), Pair("loans receivable", "-100.00")));
  EXPECT_EQ(commit(held)["receipt"], answer["receipt"]);

  EXPECT_THAT(refusal(sum("wired_back", "0.02")), HasSubstr("credit, which is now 0.01"));
  const json back = sum("wired_back", "0.01");
  commit(back);
  EXPECT_EQ(credit(), "0.00");
  EXPECT_THAT(booked(back["ref"]),
              ElementsAre(Pair("bank", "-0.01"), Pair("credits held", "0.01")));
}

TEST_F(Servicing, ACreditPaysALaterLoanAndIsUndoneInTheOppositeOrder) {
  const json early = wire("30", {{"hold_surplus", true}});
  EXPECT_EQ(commit(early)["details"]["value_date"], day(0));
  const std::string id = lend(-10, 20);
  const json applied = sum("from_credit", "21");
  commit(applied);
  EXPECT_EQ(loan(id)["outstanding"], "80.00");
  EXPECT_EQ(credit(), "9.00");
  EXPECT_THAT(booked(applied["ref"]),
              ElementsAre(Pair("credits held", "21.00"), Pair("interest receivable", "-1.00"),
                          Pair("loans receivable", "-20.00")));

  EXPECT_THAT(refusal(reversal_of(early)), HasSubstr("reverse that first"));
  commit(reversal_of(applied));
  EXPECT_EQ(credit(), "30.00");
  json again = reversal_of(early);
  again["try_again"] = true;
  commit(again);
  EXPECT_EQ(credit(), "0.00");
  EXPECT_EQ(loan(id)["outstanding"], "100.00");
  EXPECT_THAT(booked(early["ref"]), ElementsAre());
}

TEST_F(Servicing, OneWirePaysTheInvoicesThatItNamesInTheirOrder) {
  const std::vector ids{lend(-10, 1), lend(-10, 2), lend(-10, 3), lend(-10, 4)};
  const json invoices{loan(ids[2])["ref"], loan(ids[1])["ref"]};
  const json first = wire("150", {{"invoices", invoices}});
  EXPECT_EQ(commit(first)["details"]["loans"], json({ids[2], ids[1]}));
  EXPECT_EQ(commit(first)["status"], "committed");
  EXPECT_EQ(loan(ids[2])["owed"], "0.00");
  EXPECT_EQ(loan(ids[1])["owed"], "52.00");

  commit(wire("160", {{"loans", {ids[1], ids[3]}}, {"hold_surplus", true}}));
  EXPECT_EQ(loan(ids[0])["owed"], "101.00");
  EXPECT_EQ(credit(), "7.00");

  commit(reversal_of(first));
  EXPECT_EQ(loan(ids[2])["owed"], "101.00");
  EXPECT_EQ(loan(ids[0])["owed"], "101.00");
  EXPECT_THAT(refusal(wire("5", {{"loans", {ids[0], ids[0]}}})), HasSubstr("twice"));
  EXPECT_THAT(refusal(wire("5", {{"invoices", {invoices[0], "NONE"}}})), HasSubstr(": NONE"));
}

TEST_F(Servicing, AWaiverStaysOnItsLoanAndDebitsNoBankAccount) {
  commit(order("terms", "", {{"rate", "36"}, {"fee", "2"}}));
  const std::string other = lend(-10, 1);
  const std::string id = lend(-10, 20);
  EXPECT_THAT(refusal(sum("waived_interest", "1.01", {{"loan", id}})), HasSubstr("is now 1.00"));
  EXPECT_THAT(refusal(sum("waived", "1")), HasSubstr("names its"));
  const json interest = sum("waived_interest", "0.60", {{"loan", id}});
  commit(interest);
  EXPECT_THAT(booked(interest["ref"]),
              ElementsAre(Pair("interest receivable", "-0.60"), Pair("interest waived", "0.60")));
  commit(sum("waived_fees", "2", {{"loan", id}}));
  commit(wire("100.37", {{"loan", id}}));
  EXPECT_THAT(refusal(sum("waived", "0.04", {{"loan", id}})), HasSubstr("is now 0.03"));
  const json residue = sum("waived", "0.03", {{"loan", id}});
  commit(residue);
  EXPECT_THAT(booked(residue["ref"]),
              ElementsAre(Pair("loans receivable", "-0.03"), Pair("principal waived", "0.03")));

  const json shown = loan(id);
  for (const auto& [name, amount] : std::map<std::string, std::string>{{"status", "repaid"},
                                                                       {"owed", "0.00"},
                                                                       {"repaid", "99.97"},
                                                                       {"principal_waived", "0.03"},
                                                                       {"interest_paid", "0.40"},
                                                                       {"interest_waived", "0.60"},
                                                                       {"fee_waived", "2.00"}}) {
    EXPECT_EQ(shown[name], amount) << name;
  }
  EXPECT_EQ(loan(other)["owed"], "103.00");
  const json statement = get("lines/statement?member=mill");
  EXPECT_EQ(statement["paid"], json({{"interest", "0.40"}, {"fees", "0.00"}}));
  EXPECT_EQ(statement["waived"], json({{"interest", "0.60"}, {"fees", "2.00"}}));
}

TEST_F(Servicing, AWireIsRefusedIfTheCreditCannotHoldIt) {
  const auto largest = [&] { return wire(to_string(pool::kMaxCharge), {{"hold_surplus", true}}); };
  for (int count = 0; count < 100; ++count) commit(largest());
  EXPECT_THAT(refusal(largest()), HasSubstr("credit can be at most"));
  EXPECT_EQ(credit(), "9999999999999999.00");
}

// BOOK-45
TEST_F(Servicing, ALoanWithAWaiverIsCancelledOnlyOnceThatIsReversed) {
  const std::string unwired = lend(0, 1);
  const std::string other = lend(0, 20);
  const json waiver = sum("waived", "30", {{"loan", unwired}});
  const json cancellation{{"operation", "cancel"}, {"ref", unwired}, {"try_again", true}};
  commit(waiver);
  EXPECT_THAT(refusal(cancellation), HasSubstr("has a waiver"));
  ASSERT_EQ(bank.call("enterer", "POST /v1/requests?wait=0", reversal_of(waiver)).status, 202);
  commit(cancellation);
  EXPECT_EQ(loan(other)["outstanding"], "100.00");
}

// BOOK-50
TEST_F(Servicing, AWaiverKeepsItsLoanWhenACorrectionMovesAWireThere) {
  const std::string unwired = lend(-10, 1);
  const std::string forgiven = lend(-10, 20);
  const std::string last = lend(-10, 30);
  const json paid = wire("101");
  commit(paid);
  const json waiver = sum("waived", "31", {{"loan", forgiven}});
  commit(waiver);
  const auto figures = [&](const std::string& id) {
    const json shown = loan(id);
    return std::vector<std::string>{shown["repaid"], shown.value("principal_waived", "0.00"),
                                    shown["interest_paid"], shown["outstanding"]};
  };
  commit({{"operation", "cancel"}, {"ref", unwired}});
  EXPECT_THAT(figures(forgiven), ElementsAre("70.00", "30.00", "1.00", "0.00"));
  EXPECT_THAT(figures(last), ElementsAre("30.00", "0.00", "0.00", "70.00"));
  EXPECT_FALSE(loan(last).contains("interest_waived"));
  EXPECT_EQ(loan(last)["instalments"][0]["moved"], true);

  commit(reversal_of(paid));
  EXPECT_THAT(figures(forgiven), ElementsAre("0.00", "30.00", "0.00", "70.00"));
  EXPECT_EQ(loan(forgiven)["interest_waived"], "1.00");
  EXPECT_THAT(figures(last), ElementsAre("0.00", "0.00", "0.00", "100.00"));
}

TEST_F(Servicing, MoneyThatGivesWayToAWaiverMovesOnNoDayBeforeItCame) {
  const std::string unwired = lend(-10, 1);
  const std::string forgiven = lend(-10, 20);
  const std::string last = lend(-10, 30);
  commit(order("pay", "90", on(-8)));
  commit(order("pay", "10", on(-2)));
  commit(sum("waived", "30.50", {{"loan", forgiven}, {"value_date", day(-5)}}));
  commit({{"operation", "cancel"}, {"ref", unwired}});
  const auto outstanding_on = [&](int later, const std::string& id) {
    return get("loans?on=" + day(later) + "&id=" + id)["loans"][0]["outstanding"];
  };
  EXPECT_EQ(json({outstanding_on(-6, forgiven), outstanding_on(-6, last)}),
            json({"10.00", "100.00"}));
  EXPECT_EQ(json({outstanding_on(-3, forgiven), outstanding_on(-3, last)}),
            json({"0.00", "80.00"}));
  EXPECT_EQ(json({outstanding_on(0, forgiven), outstanding_on(0, last)}), json({"0.00", "70.00"}));
}

// BOOK-46
TEST_F(Servicing, AWireFindsTheCreditThatOthersBehindAWaiverWillLeave) {
  const std::string first = lend(-10, 1);
  const std::string second = lend(-10, 20);
  for (const json& request : {sum("waived_interest", "0.10", {{"loan", first}}), wire("50.90"),
                              wire("40", on(-5)), wire("30")}) {
    ASSERT_EQ(bank.call("enterer", "POST /v1/requests?wait=0", request).status, 202);
  }
  bank.loop.run_for(20s);
  EXPECT_EQ(loan(first)["beyond_terms"], "0.00");
  EXPECT_EQ(loan(second)["outstanding"], "80.90");
}

// BOOK-44
TEST_F(Servicing, AWaiverLapsesAsFarAsItsChargeFalls) {
  const std::string id = lend(-10, 20);
  commit(sum("waived_interest", "1", {{"loan", id}}));
  commit(order("reprice", "", {{"new_rate", "18"}, {"value_date", day(-10)}}));
  EXPECT_EQ(loan(id)["owed"], "100.00");
  commit(wire("100"));
  const json shown = loan(id);
  EXPECT_EQ(json({shown["interest_waived"], shown["beyond_terms"], shown["status"]}),
            json({"0.50", "0.00", "repaid"}));
  EXPECT_EQ(get("lines/statement?member=mill")["waived"]["interest"], "0.50");
  EXPECT_THAT(booked(""),
              ElementsAre(Pair("interest income", "-0.50"), Pair("interest receivable", "1.00"),
                          Pair("interest waived", "-0.50")));
}

TEST_F(Servicing, AWriteOffStaysWithTheLoanThatItNames) {
  const std::string sound = lend(-10, 1);
  const std::string bad = lend(-10, 20);
  EXPECT_THAT(refusal(order("write-off", "40", {{"loan", bad}})), HasSubstr("all its 100.00"));
  const json off = order("write-off", "", {{"loan", bad}});
  EXPECT_EQ(commit(off)["amount"], "100.00");
  EXPECT_EQ(commit(off)["amount"], "100.00");
  const auto written_off = [&] {
    return std::vector<std::string>{loan(sound).value("written_off", "0.00"),
                                    loan(bad).value("written_off", "0.00"),
                                    get("lines")["totals"]["written_off"]};
  };
  EXPECT_THAT(written_off(), ElementsAre("0.00", "100.00", "100.00"));
  skip_days(5);
  EXPECT_EQ(booked("")["interest suspended"], "-0.50");

  const json recovery = wire("61.50", {{"loan", bad}});
  commit(recovery);
  EXPECT_THAT(written_off(), ElementsAre("0.00", "40.00", "40.00"));
  commit(reversal_of(recovery));
  EXPECT_THAT(written_off(), ElementsAre("0.00", "100.00", "100.00"));
  commit(order("write-off", "30"));
  commit({{"operation", "write-back"}, {"ref", off["ref"]}});
  EXPECT_THAT(written_off(), ElementsAre("30.00", "0.00", "30.00"));
}

// BOOK-42. It went by the shares that paybacks stated, which these lack or have lost.
TEST_F(Servicing, AWriteOffFallsJustAsItsLoanIsRepaid) {
  const std::string first = lend(0, 1);
  const std::string bad = lend(0, 20);
  const std::string last = lend(0, 30);
  const auto written_off = [&] {
    return std::vector<std::string>{
        loan(first).value("written_off", "0.00"), loan(bad).value("written_off", "0.00"),
        loan(last).value("written_off", "0.00"), get("lines")["totals"]["written_off"]};
  };
  commit(order("write-off", "", {{"loan", bad}}));
  const json mistake = wire("100");
  commit(mistake);
  commit(wire("30"));
  EXPECT_THAT(written_off(), ElementsAre("0.00", "70.00", "0.00", "70.00"));
  commit(reversal_of(mistake));
  EXPECT_THAT(written_off(), ElementsAre("0.00", "100.00", "0.00", "100.00"));
  commit(wire("100.01", {{"loan", bad}, {"hold_surplus", true}}));
  EXPECT_THAT(written_off(), ElementsAre("0.00", "0.00", "0.00", "0.00"));
}

TEST_F(Servicing, AWriteOffDoesNotGoToTheLoanThatAnotherNames) {
  const std::string first = lend(0, 1);
  const std::string second = lend(0, 20);
  const json mistake = wire("40");
  commit(mistake);
  commit(order("write-off", "", {{"loan", first}}));
  commit(reversal_of(mistake));
  commit(order("write-off", "", {{"loan", second}}));
  EXPECT_EQ(loan(first)["written_off"], "60.00");
  EXPECT_EQ(loan(second)["written_off"], "100.00");
}

// DEBT-1
TEST_F(Servicing, ASecondWriteOffOfALoanIsRefusedUntilTheFirstIsWrittenBack) {
  const std::string id = lend(0, 1);
  lend(0, 20);
  const json bounced = wire("40");
  commit(bounced);
  const json first = order("write-off", "", {{"loan", id}});
  commit(first);
  commit(reversal_of(bounced));
  EXPECT_THAT(refusal(order("write-off", "", {{"loan", id}})), HasSubstr("Write that one back"));
  commit({{"operation", "write-back"}, {"ref", first["ref"]}});
  commit(order("write-off", "", {{"loan", id}}));
  EXPECT_EQ(loan(id)["written_off"], "100.00");
}

// DEBT-1
TEST_F(Servicing, OfTwoOpenWriteOffsOfOneLoanOnlyTheFirstCommits) {
  const std::string id = lend(0, 1);
  lend(0, 20);
  const json first = order("write-off", "", {{"loan", id}});
  ASSERT_EQ(bank.call("enterer", "POST /v1/requests?wait=0", first).status, 202);
  EXPECT_EQ(enter(order("write-off", "", {{"loan", id}})).json()["status"], "refused");
  EXPECT_EQ(loan(id)["written_off"], "100.00");
}

// DEBT-1
TEST_F(Servicing, ACreditIsUsedOnNoDayBeforeItCame) {
  const auto surplus = [&](const char* amount, int later) {
    return wire(amount, {{"hold_surplus", true}, {"value_date", day(later)}});
  };
  const json early = surplus("10", -8);
  commit(early);
  commit(surplus("30", -2));
  lend(-10, 20);
  EXPECT_THAT(refusal(sum("from_credit", "10", on(-9))), HasSubstr("had 0.00 to use"));
  EXPECT_THAT(refusal(sum("from_credit", "10.01", on(-3))), HasSubstr("had 10.00 to use"));
  EXPECT_THAT(refusal(sum("wired_back", "10.01", on(-3))), HasSubstr("had 10.00 to use"));

  // What a later day has used is not there for an earlier one either.
  const json back = sum("wired_back", "6", on(-4));
  commit(back);
  EXPECT_THAT(refusal(sum("from_credit", "5", on(-7))), HasSubstr("had 4.00 to use"));
  commit(reversal_of(back));
  commit(sum("from_credit", "10", on(-8)));
  commit(sum("from_credit", "30", on(-2)));
  EXPECT_EQ(credit(), "0.00");
}

// DEBT-1
TEST_F(Servicing, ACreditThatIsOnItsWayCountsFromItsOwnDay) {
  const std::string paid = lend(-10, 1);
  const std::string other = lend(-10, 20);
  const json held = wire("150", {{"loan", paid}, {"hold_surplus", true}, {"value_date", day(-2)}});
  ASSERT_EQ(bank.call("enterer", "POST /v1/requests?wait=0", held).status, 202);
  const json too_early = sum("from_credit", "20", on(-3));
  ASSERT_EQ(bank.call("enterer", "POST /v1/requests?wait=0", too_early).status, 202);
  commit(sum("from_credit", "20", on(-2)));
  EXPECT_EQ(enter(too_early).json()["status"], "refused");
  EXPECT_EQ(loan(other)["outstanding"], "80.80");
}

TEST_F(Servicing, AWriteOffThatAPaybackHasPassedTakesOnlyWhatIsLeftOfItsLoan) {
  const std::string sound = lend(0, 1);
  const std::string bad = lend(0, 20);
  commit(wire("30", {{"loan", bad}}));
  bank.ledger.commit(consortium::kAlder, {pool::Operation::write_off,
                                          "OFF",
                                          {10'000},
                                          consortium::kMill,
                                          0,
                                          pack(pool::Details{.loan = pool::parse_place(bad)})});
  bank.loop.run_for(3s);
  EXPECT_FALSE(loan(sound).contains("written_off"));
  EXPECT_EQ(get("lines")["totals"]["written_off"], "70.00");
}

// Its bank holds the pen, and has its cash in several notes.
struct BusyServicing : Servicing {
  BusyServicing() { commit(wire("1", {{"loan", lend(0, 90)}})); }

  void hand_in(const json& request, const char* clerk) {
    ASSERT_EQ(bank.call(clerk, "POST /v1/requests?wait=0", request).status, 202);
  }
  void delay_calls(Duration delay) {
    for (auto& validator : bank.network.validators) validator.extra_delay = delay;
  }
  uint64_t position_of(const json& request) { return commit(request)["receipt"]["position"]; }
};

// BOOK-43
TEST_F(BusyServicing, AReversalMovesAPaybackThatOvertookItsMistake) {
  const std::string first = lend(0, 1);
  const std::string second = lend(0, 20);
  const json mistake = wire("100");
  const json later = wire("30");
  hand_in(mistake, "enterer");
  bank.loop.run_for(100ms);
  hand_in(later, "both");
  bank.loop.run_for(850ms);
  delay_calls(300ms);  // Only for the moment in which the first one's proof ends.
  bank.loop.run_for(100ms);
  delay_calls({});
  ASSERT_LT(position_of(later), position_of(mistake));
  ASSERT_EQ(loan(second)["outstanding"], "70.00");

  commit(reversal_of(mistake));
  EXPECT_EQ(loan(first)["outstanding"], "70.00");
  EXPECT_EQ(loan(second)["outstanding"], "100.00");
  EXPECT_EQ(commit(reversal_of(mistake))["repeat"], true);
}

// BOOK-41. The first waits for the acceptance of a loan that it pays, and the second need not.
TEST_F(BusyServicing, APaybackIsNotSplitAgainAfterThoseThatCountedOnIt) {
  lend(-10, 1);
  for (int count = 0; count < 4; ++count) lend(0, 90);  // So that no wire waits for cash.
  const std::string coming = ask(30);
  hand_in(acceptance(coming, on(0)), "almighty");
  bank.loop.run_for(200ms);
  const json first = wire("105", {{"loan", coming}});
  hand_in(first, "enterer");
  bank.loop.run_for(200ms);
  const json second = wire("50", on(-5));
  hand_in(second, "both");
  bank.loop.run_for(550ms);
  delay_calls(900ms);  // From before the acceptance's proof ends, until the second wire's does.
  bank.loop.run_for(400ms);
  delay_calls({});
  bank.loop.run_for(15s);
  EXPECT_FALSE(commit(second)["details"].contains("interest"));
  EXPECT_EQ(commit(first)["details"]["interest"], "1.00");
}

TEST_F(Servicing, ANewRateReachesOpenLoansFromItsDay) {
  const std::string repaid = lend(-10, 1);
  const std::string open = lend(-10, 20);
  const json mistake = wire("101");
  commit(mistake);
  commit(order("reprice", "", {{"new_rate", "72"}, {"value_date", day(-4)}}));
  const std::string later = lend(-10, 30);
  EXPECT_EQ(loan(open)["interest"], "1.40");
  EXPECT_EQ(loan(open)["rate"], "72");
  EXPECT_EQ(loan(repaid)["owed"], "0.00");
  EXPECT_EQ(loan(later)["interest"], "1.00");

  commit(reversal_of(mistake));
  EXPECT_EQ(loan(repaid)["interest"], "1.40");
  EXPECT_EQ(loan(later)["interest"], "1.00");
  commit(order("reprice", "", {{"new_rate", "0"}, {"value_date", day(-5)}, {"loan", open}}));
  EXPECT_EQ(loan(open)["interest"], "0.50");
  EXPECT_EQ(commit(wire("201.90"))["details"]["interest"], "1.90");
}

TEST_F(Servicing, AnOpenedLoanKeepsItsOldDayAndIsNotWired) {
  commit(order("terms", "", {{"rate", "36"}, {"fee", "2"}}));
  const std::string id = ask(20);
  EXPECT_THAT(refusal(acceptance(id, on(-500))), HasSubstr("more than a year ago"));
  const json answer = commit(acceptance(id, {{"value_date", day(-500)}, {"opening", true}}));
  EXPECT_EQ(answer["wire"]["by"], "nobody");
  EXPECT_EQ(loan(id)["owed"], "150.00");
  skip_days(1);
  EXPECT_THAT(booked(loan(id)["ref"]),
              ElementsAre(Pair("loans receivable", "100.00"), Pair("opening balances", "-100.00")));
  EXPECT_THAT(booked(""),
              ElementsAre(Pair("interest income", "-0.10"), Pair("interest receivable", "50.10"),
                          Pair("opening balances", "-50.00")));
  commit({{"operation", "cancel"}, {"ref", id}});
  EXPECT_THAT(booked(loan(id)["ref"]), ElementsAre());
  EXPECT_THAT(booked(""), ElementsAre());
}

TEST_F(Servicing, EachNeedsASecondClerkHoweverSmall) {
  const std::string id = lend(-10, 20);
  const std::string coming = ask(20);
  commit(wire("102", {{"hold_surplus", true}, {"value_date", day(-10)}, {"loan", lend(-10, 20)}}));
  bank.call("administrator", "PUT /v1/policy", {{"approval_above", "1000.00"}});
  for (const json& request : {sum("from_credit", "0.01"), sum("wired_back", "0.01"),
                              sum("waived", "0.01", {{"loan", id}}),
                              order("reprice", "", {{"new_rate", "1"}, {"value_date", day(0)}}),
                              order("write-off", "", {{"loan", id}}),
                              acceptance(coming, {{"value_date", day(-1)}, {"opening", true}})}) {
    const json held = enter(request).json();
    ASSERT_EQ(held["status"], "awaiting_approval") << held;
    json restated;
    for (const char* name : {"operation", "ref", "amount", "counterparty", "details"})
      restated[name] = held[name];
    bank.call("approver", "POST /v1/approvals/approve", {{"requests", json::array({restated})}});
    EXPECT_EQ(commit(request)["approved_by"], "approver");
  }
}

TEST_F(Servicing, AFileHasEachAndItsResultCanBeUploadedAgain) {
  const std::vector ids{lend(-10, 1), lend(-10, 2), lend(-10, 3), lend(-10, 4), ask(5)};
  const auto invoice = [&](size_t index) { return loan(ids[index])["ref"].get<std::string>(); };
  const std::string file =
      "ref,type,to,amount,loan id,invoices,value date,new rate (%)\n"
      "WIRE-A,pay-wired-and-hold,mill,210,," +
      invoice(0) + "; " + invoice(1) + ",,\n" + "APPLY-B,apply-credit,mill,6," + ids[2] + ",,,\n" +
      "BACK-C,wire-back-credit,mill,2,,,,\n" + "WAIVE-D,waive-interest,mill,1," + ids[3] + ",,,\n" +
      "LOSS-E,write-off,mill,100," + ids[3] + ",,,\n" + "RATE-F,reprice-loans,mill,,,," + day(0) +
      ",7.5\n" + ids[4] + ",open-loan,mill,100,,," + day(-400) + ",\n";
  const std::string result = "imports/" + upload(file).value("id", "") + "/result";
  for (CsvRow row : table(result)) EXPECT_EQ(row["status"], "committed") << row["reason"];
  EXPECT_EQ(credit(), "0.00");
  EXPECT_EQ(loan(ids[2])["outstanding"], "95.00");
  EXPECT_EQ(loan(ids[2])["rate"], "7.5");
  EXPECT_EQ(loan(ids[3])["status"], "written_off");
  EXPECT_EQ(loan(ids[3])["interest_waived"], "1.00");
  EXPECT_EQ(loan(ids[4])["opened"], true);

  const json before = get("history?limit=1")["entries"];
  const json again = upload(bank.call("viewer", "GET /v1/" + result).text);
  for (CsvRow row : table("imports/" + again.value("id", "") + "/result"))
    EXPECT_EQ(row["status"], "committed") << row["reason"];
  EXPECT_EQ(get("history?limit=1")["entries"], before);
}

TEST(ServicingOnFormat3, EachIsTurnedAway) {
  LoanDesk desk(ledger::Format::v3);
  const std::string id = desk.lend(-10, 20);
  for (const json& request :
       {desk.wire("200", {{"hold_surplus", true}}),
        desk.order("pay", "", {{"waived", "1"}, {"loan", id}}),
        desk.order("write-off", "", {{"loan", id}}),
        desk.order("reprice", "", {{"new_rate", "1"}, {"value_date", desk.day(0)}}),
        LoanDesk::acceptance(desk.ask(9), {{"value_date", desk.day(0)}, {"opening", true}})}) {
    EXPECT_EQ(desk.enter(request).json()["error"]["code"], "old_format") << request;
  }
}

}  // namespace
}  // namespace pledger::service::servicing_test
