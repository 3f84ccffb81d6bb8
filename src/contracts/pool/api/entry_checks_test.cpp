// A request is dated by the ledger's time at its entry, and checked after those that came first.
#include <fmt/format.h>

#include "service/testing/story.h"
#include "testing/known_bug.h"
#include "wallet/sync/ledger_clock.h"

namespace pledger::service::entry_checks_test {
namespace {

using consortium::kAlder;
using consortium::kMill;
using enum pool::Operation;

struct Party : TestService {
  using TestService::TestService;

  // Of the wallet alone.
  void set_clock(Duration error) {
    loop.set_clock_error(days_skipped + error);
    network.error_of_wallets_clocks = error;
  }
  // By every clock, and with no seal.
  void skip_a_day() {
    days_skipped += 24h;
    set_clock(network.error_of_wallets_clocks);
  }
  void restart() {
    cut_power_and_restart();
    wait_until_ready();
  }
  std::string day(int later) const {
    const uint64_t now_ms = loop.unix_time_ms() - (network.error_of_wallets_clocks / 1ms);
    return to_string(pool::date_at(now_ms, {}) + later);
  }
  int64_t error_of_its_ledger_time_ms() {
    const uint64_t true_ms = loop.unix_time_ms() - (network.error_of_wallets_clocks / 1ms);
    return int64_t(context().wallet.clock().now_ms() - true_ms);
  }
  json get(const std::string& path) { return call("viewer", "GET " + path).json(); }
  Response hand_in(const json& order) { return call("enterer", "POST /v1/requests?wait=0", order); }
  json ending_of(const std::string& operation, const std::string& ref) {
    loop.run_for(15s);
    return get("/v1/requests?operation=" + operation + "&ref=" + ref);
  }
  void set_terms(const pool::LineTerms& agreed) {
    ledger.commit(kAlder, {terms, "T", {}, kMill, 0, pack(pool::Details{.terms = agreed})});
    loop.run_for(2s);
  }

  Duration days_skipped{};
};

// It has lent 100.00 for INV-7, and is asked for as much for INV-9.
struct Bank : Party {
  Bank() : Party(kAlder) {
    const std::string first = ask_for("INV-7");
    other = ask_for("INV-9");
    for (const json& order :
         {service::draw("CASH", "500"), json{{"operation", "accept"}, {"ref", first}}})
      EXPECT_EQ(call("enterer", "POST /v1/requests?wait=30", order).json()["status"], "committed");
    loop.run_for(2s);
  }

  std::string ask_for(const std::string& ref) {
    const pool::Details details{.due = pool::date_at(loop.unix_time_ms(), {}) + 60};
    ledger.commit(kMill, {pay, ref, {10'000}, kAlder, 0, pack(details)});
    loop.run_for(2s);
    return get("/v1/payments").at("payments").at(0).at("id");
  }
  static json wire(json details = json::object()) {
    details["wired"] = "10";
    return {{"operation", "pay"}, {"ref", "W"}, {"counterparty", "mill"}, {"details", details}};
  }
  Response upload(const std::string& rows) {
    const std::string file = "reference,type,amount,to,invoice,due date\n" + rows;
    Response first = send(request_by("enterer", "POST /v1/imports", file));
    if (first.code() != "needs_confirmation") return first;
    const std::string code = first.json().at("error").at("confirm");
    return send(request_by("enterer", "POST /v1/imports?answers=1%3Dyes&confirm=" + code, file));
  }
  json counts_of(const Response& begun) {
    loop.run_for(20s);
    const json file = get("/v1/imports/" + begun.json().value("id", ""));
    return {file.value("committed", -1), file.value("refused", -1)};
  }
  void hold_above(const std::string& amount) {
    ASSERT_EQ(call("administrator", "PUT /v1/policy", {{"approval_above", amount}}).status, 200);
  }
  void decide(const std::string& verb, const std::string& operation, const std::string& ref) {
    const json view = get("/v1/requests?operation=" + operation + "&ref=" + ref);
    json restated;
    for (const char* name : {"operation", "ref", "amount", "counterparty", "details"}) {
      if (view.contains(name)) restated[name] = view[name];
    }
    const json body{{"requests", json::array({restated})}};
    ASSERT_LT(call("approver", "POST /v1/approvals/" + verb, body).status, 300) << view;
  }

  std::string other;
};

class WrongClock : public ::testing::TestWithParam<int> {
 protected:
  static Duration error() { return GetParam() * 24h; }
};
INSTANTIATE_TEST_SUITE_P(Days, WrongClock, ::testing::Values(-20, 20));

TEST_P(WrongClock, AWireKeepsTheDayOfItsEntryOnAnIdleLedgerThoughTheClockIsPutRight) {
  Bank bank;
  bank.hold_above("1");
  bank.skip_a_day();
  bank.set_clock(error());
  bank.restart();
  const std::string entered = bank.day(0);
  ASSERT_EQ(bank.hand_in(Bank::wire()).status, 202);
  bank.set_clock({});
  bank.skip_a_day();
  bank.restart();
  bank.decide("approve", "pay", "W");
  EXPECT_EQ(bank.ending_of("pay", "W")["details"]["value_date"], entered);
}

TEST_P(WrongClock, NoWireIsTakenAfterAJumpUntilTheLedgerHasToldTheDate) {
  Bank bank;
  bank.set_validators(wallet::FakeNetwork::Health::silent);
  bank.set_clock(error());
  EXPECT_EQ(bank.hand_in(Bank::wire()).code(), "catching_up");
  EXPECT_EQ(bank.hand_in(service::draw("D", "1")).status, 202);
  bank.set_validators({});
  EXPECT_EQ(bank.ending_of("draw", "D")["status"], "committed");
  EXPECT_EQ(bank.hand_in(Bank::wire({{"value_date", bank.day(2)}})).code(), "bad_request");
  EXPECT_EQ(bank.hand_in(Bank::wire({{"value_date", bank.day(0)}})).status, 202);
  EXPECT_EQ(bank.get("/v1/loans")["loans"][0]["on"], bank.day(0));
}

TEST_P(WrongClock, ABorrowerCountsALinesTenorFromTheLedgersDay) {
  Party mill;
  mill.set_terms({.tenor_days = 30});
  mill.skip_a_day();
  mill.set_clock(error());
  for (const int days : {30, 31}) {
    const std::string ref = fmt::format("INV-{}", days);
    mill.call("enterer", "POST /v1/draw-and-pay?wait=0",
              {{"ref", ref},
               {"amount", "1"},
               {"counterparty", "alder"},
               {"details", {{"due", mill.day(days)}}}});
    EXPECT_EQ(mill.ending_of("draw", ref)["status"] == "committed", days == 30);
  }
}

TEST_P(WrongClock, ABorrowerThatRestartsGoesByTheLedgersDayForALinesExpiry) {
  for (const int days_left : {0, -1}) {
    Party mill;
    mill.set_terms({.expiry = pool::parse_date(mill.day(1 + days_left)).value()});
    mill.skip_a_day();
    mill.set_clock(error());
    mill.restart();
    mill.call("enterer", "POST /v1/draw-and-pay?wait=0",
              {{"ref", "INV"}, {"amount", "1"}, {"counterparty", "alder"}});
    EXPECT_EQ(mill.ending_of("draw", "INV")["status"] == "committed", days_left == 0);
  }
}

TEST(BorrowersClock, IsNotCheckedJustAfterTheSealThatBringsItsTerms) {
  Party mill;
  mill.loop.run_for(1min);
  for (auto& relay : mill.network.relays) relay.feed_delay = 3s;
  mill.loop.run_for(1min);
  mill.set_terms({.tenor_days = 30});
  const size_t seals = mill.ledger.seals().size();
  mill.loop.run_for(1min);
  EXPECT_EQ(mill.ledger.seals().size(), seals);
  mill.get("/v1/balances");
  mill.loop.run_for(1min);
  EXPECT_EQ(mill.ledger.seals().size(), seals + 1);
}

TEST(BanksClock, IsMeasuredAgainWheneverItIsSet) {
  Bank bank;
  for (const bool restarts : {false, true}) {
    for (const Duration error : {60s, 0s, -60s, 600s, 3s, -3s, 0s}) {
      bank.loop.run_for(2min);
      bank.set_clock(error);
      if (restarts) bank.restart();
      bank.get("/v1/lines");
      EXPECT_LT(std::abs(bank.error_of_its_ledger_time_ms()), 500) << error / 1s;
    }
  }
}

TEST(BanksClock, AJumpInAnOutageMovesNoTimeOfEntry) {
  Bank bank;
  bank.set_validators(wallet::FakeNetwork::Health::silent);
  bank.set_clock(1h);
  EXPECT_EQ(bank.error_of_its_ledger_time_ms(), 0);
}

TEST(BanksClock, IsNotSuspectedBecauseSealsComeLate) {
  Bank bank;
  bank.network.one_way = 700ms;
  bank.loop.run_for(2min);
  bank.restart();
  bank.loop.run_for(1min);
  EXPECT_TRUE(bank.context().wallet.clock().is_sure());
  EXPECT_EQ(bank.error_of_its_ledger_time_ms(), 0);
}

// Another member's draw closes a seal, and the feed is this late with it.
void read_a_seal(Bank& bank, Duration lag) {
  for (auto& relay : bank.network.relays) relay.stuck_at = bank.ledger.anchor().seal;
  bank.loop.run_for(1s);
  bank.ledger.commit(consortium::kPress,
                     {pool::Operation::draw, fmt::format("D{}", bank.ledger.anchor().seal), {1}});
  bank.loop.run_for(lag);
  for (auto& relay : bank.network.relays) relay.stuck_at.reset();
  bank.loop.run_for(10s);
}

TEST(BanksClock, IsNotSuspectedBecauseTheFeedIsTenMinutesLate) {
  Bank bank;
  for (int seal = 0; seal < 7; ++seal) {  // That outlasts the hourly check.
    read_a_seal(bank, 10min);
    EXPECT_EQ(bank.error_of_its_ledger_time_ms(), 0) << seal;
  }
}

TEST(BanksClock, IsMeasuredAgainThoughMostSealsComeLate) {
  Bank bank;
  for (const Duration error : {60s, 0s, -60s, 600s, 5s, -5s, 0s}) {
    bank.set_clock(error);
    for (const Duration lag : {9000ms, 9000ms, 50ms, 9000ms}) {
      for (auto& relay : bank.network.relays) relay.feed_delay = lag;
      bank.loop.run_for(10s);
      bank.error_of_its_ledger_time_ms();
      read_a_seal(bank, {});
    }
    EXPECT_LT(std::abs(bank.error_of_its_ledger_time_ms()), 500) << error / 1s;
  }
}

TEST(BanksClock, IsNotMisledByTheOldSealsThatARestartedWalletReads) {
  Bank bank;
  bank.set_clock(60s);
  for (auto& relay : bank.network.relays) relay.stuck_at = bank.ledger.anchor().seal;
  bank.ledger.commit(consortium::kPress, {pool::Operation::draw, "D", {1}});
  bank.loop.run_for(1h);
  for (auto& relay : bank.network.relays) relay.stuck_at.reset();
  bank.restart();
  EXPECT_LT(std::abs(bank.error_of_its_ledger_time_ms()), 500);
}

TEST(BanksClock, ARightOneCostsASealAtAStartOnAnIdleLedgerAndAnExportersNone) {
  for (const notes::MemberId member : {kAlder, kMill}) {
    Party party(member);
    party.ledger.commit(consortium::kPress, {pool::Operation::draw, "D", {1}});
    party.loop.run_for(1min);
    const size_t before = party.ledger.seals().size();
    party.restart();
    party.loop.run_for(10min);
    EXPECT_EQ(party.call("viewer", "GET /v1/lines").status, 200);
    party.loop.run_for(2s);
    const auto is_empty = [](const ledger::Seal& seal) { return seal.scan.rows.empty(); };
    EXPECT_EQ(std::ranges::count_if(std::span(party.ledger.seals()).subspan(before), is_empty),
              member == kAlder ? 1 : 0);
  }
}

// While a slow validator is needed for a majority, the bank's right clock looks fast.
json day_of_a_wire_after_the_ledger_was_held_back(Bank& bank, Duration later) {
  bank.set_clock(20 * 24h);
  bank.restart();
  bank.loop.run_for(10min);
  bank.network.error_of_wallets_clocks = {};
  bank.loop.run_for(later);
  EXPECT_EQ(bank.hand_in(Bank::wire()).status, 202);
  return bank.ending_of("pay", "W")["details"]["value_date"];
}

TEST(BanksClock, FollowsAnIdleLedgerWhoseTimeIsNoLongerHeldBack) {
  Bank bank;
  const json day = day_of_a_wire_after_the_ledger_was_held_back(bank, 65s);
  EXPECT_EQ(day, bank.day(0));
}

TEST(BanksClock, FollowsSuchALedgerAtOnce) {
  Bank bank;
  const json day = day_of_a_wire_after_the_ledger_was_held_back(bank, 0s);
  EXPECT_EQ(day, bank.day(0));
}

TEST(BanksClock, OneThatLooksFastTakesNoWireInAnOutageButAllElse) {
  Bank bank;
  bank.set_clock(20 * 24h);
  bank.restart();
  bank.set_validators(wallet::FakeNetwork::Health::silent);
  EXPECT_EQ(bank.hand_in(Bank::wire()).code(), "catching_up");
  EXPECT_EQ(bank.hand_in(service::draw("D", "1")).status, 202);
  bank.set_validators({});
  EXPECT_EQ(bank.ending_of("draw", "D")["status"], "committed");
  EXPECT_EQ(bank.hand_in(Bank::wire()).status, 202);
  EXPECT_EQ(bank.ending_of("pay", "W")["details"]["value_date"], bank.day(0));
}

TEST(EarlierRows, AFileMayExtendOrCancelWhatItAccepts) {
  for (const bool cancels : {false, true}) {
    Bank bank;
    const std::string second = cancels ? bank.other + ",cancel-acceptance,100,mill,,\n"
                                       : "X,extend-loan,,mill,INV-9," + bank.day(90) + "\n";
    EXPECT_THAT(bank.upload(second).text,
                ::testing::HasSubstr(cancels ? "is no loan" : "owes nothing"));
    const Response begun = bank.upload(bank.other + ",accept,100,mill,,\n" + second);
    EXPECT_EQ(bank.counts_of(begun), json({2, 0})) << begun.text;
    EXPECT_EQ(bank.get("/v1/loans/" + bank.other)[cancels ? "status" : "due"],
              cancels ? "cancelled" : bank.day(90));
  }
}

TEST(EarlierRows, WhatNamesTheLoanOfARejectedAcceptanceIsRefused) {
  Bank bank;
  bank.hold_above("50");
  const Response begun =
      bank.upload(fmt::format("{},accept,100,mill,,\nW,pay-wired,10,mill,INV-9,\n"
                              "X,extend-loan,,mill,INV-9,{}\n",
                              bank.other, bank.day(90)));
  bank.decide("approve", "extend", "X");
  EXPECT_EQ(bank.counts_of(begun), json({0, 0})) << begun.text;
  bank.decide("reject", "accept", bank.other);
  EXPECT_EQ(bank.ending_of("pay", "W")["reason"]["code"], "no_debt");
  EXPECT_EQ(bank.ending_of("extend", "X")["reason"]["code"], "no_debt");
}

TEST(EarlierRows, AWireForALoanThatIsCancelledFirstPaysNoOther) {
  Bank bank;
  bank.hand_in({{"operation", "accept"}, {"ref", bank.other}});
  bank.loop.run_for(10s);
  EXPECT_THAT(
      bank.upload(bank.other + ",cancel-acceptance,100,mill,,\nW,pay-wired,10,mill,INV-9,\n").text,
      ::testing::HasSubstr("owes nothing"));
  ASSERT_EQ(bank.hand_in({{"operation", "cancel"}, {"ref", bank.other}}).status, 202);
  EXPECT_EQ(bank.hand_in(Bank::wire({{"invoice", "INV-9"}})).code(), "not_found");
  EXPECT_EQ(bank.hand_in(Bank::wire({{"loan", bank.other}})).code(), "conflict");
}

TEST(EarlierRows, ASecondWireForAnInvoiceThatTheFirstSettlesPaysNoOther) {
  Bank bank;
  bank.hand_in({{"operation", "accept"}, {"ref", bank.other}});
  bank.loop.run_for(10s);
  const Response begun =
      bank.upload("W-1,pay-wired,100,mill,INV-9,\nW-2,pay-wired,10,mill,INV-9,\n");
  EXPECT_EQ(bank.counts_of(begun), json({1, 1}));
  const json reason = bank.ending_of("pay", "W-2")["reason"];
  EXPECT_EQ(reason["code"], "no_debt");
  EXPECT_THAT(reason.value("message", ""), ::testing::HasSubstr("loan is settled"));
}

TEST(EarlierRows, AFileMayReverseItsOwnPayback) {
  Bank bank;
  const Response begun = bank.upload("W,pay,10,mill,,\nW,reverse-payback,10,mill,,\n");
  const testing::KnownBug bug("ANSWER-21");
  EXPECT_EQ(bank.counts_of(begun), json({2, 0}));
}

}  // namespace
}  // namespace pledger::service::entry_checks_test
