// A bank and its borrowers ask again for what a recovery has lost.
#include <fmt/format.h>

#include <random>

#include "contracts/pool/wallet/codes.h"
#include "contracts/pool/wallet/engine.h"
#include "service/testing/story.h"
#include "testing/known_bug.h"
#include "testing/seeded_random.h"
#include "wallet/sync/bookmark.h"

namespace pledger::service::recovery_replay_test {
namespace {

using ::testing::IsEmpty;

struct Party : TestService {
  using TestService::TestService;

  json get(const std::string& target) {
    wait_until_ready();
    return call("viewer", "GET " + target).json();
  }
  json post(const std::string& target, const json& body, const char* clerk = "enterer") {
    wait_until_ready();
    json answer = call(clerk, "POST " + target + "?wait=30", body).json();
    loop.run_for(1s);
    return answer;
  }
  json enter(const char* operation, const std::string& ref, json order = json::object(),
             const char* clerk = "enterer") {
    order.update({{"operation", operation}, {"ref", ref}});
    return post("/v1/requests", order, clerk);
  }
  void expect_other_copies() {
    EXPECT_TRUE(Provenance{.has_place = true}.save(*storage));
    cut_power_and_restart();
  }
  void confirm() {
    const json seen{{"last", get("/v1/recovery").at("last")}};
    EXPECT_EQ(call("administrator", "POST /v1/recovery/confirm", seen).status, 200);
  }
  void repay_unasked(bool does) {
    wait_until_ready();
    context().wallet.contract<pool::Engine>().lending().set_repays_unasked(does);
  }
  std::vector<json> payments(const std::string& status) {
    return get("/v1/payments?limit=1000&status=" + status).at("payments");
  }
  pool::CreditLine line() {
    return context().wallet.contract<pool::Engine>().book().line(
        {consortium::kAlder, consortium::kMill});
  }
  std::string story() {
    std::string text;
    for (const json history = get("/v1/history?limit=1000"); json entry : history.at("entries")) {
      text.insert(0, fmt::format("{} {} {} {}; ", entry.value("operation", ""), entry["ref"].dump(),
                                 entry["amount"].dump(), entry.value("status", "")));
    }
    return text;
  }
  // All that it has done or got, without what a recovery may change: ids, positions and times.
  std::multiset<std::string> deeds() {
    wait_until_ready();
    const pool::Balances held = on_ledger();
    // Cuts wait until there is room for all that have come, so the room stands for their releases.
    const bool is_lender = context().wallet.follower().self()->id == consortium::kAlder;
    const notes::Amount room = held.room + (is_lender ? line().cut : -line().cut);
    std::multiset<std::string> all{
        fmt::format("room {}, drawn {}, cash {}", room.cents, held.drawn.cents, held.cash.cents)};
    for (const json loans = get("/v1/loans?limit=1000"); json loan : loans.at("loans")) {
      std::string text = "loan";
      for (const char* field : {"ref", "status", "due", "outstanding", "fee_paid", "interest_paid"})
        text += " " + loan.at(field).dump();
      all.insert(text);
    }
    for (const json history = get("/v1/history?limit=1000"); json entry : history.at("entries")) {
      const std::string ref = entry["ref"].is_null() ? "" : entry["ref"];
      const bool has_id = pool::parse_place(ref) || ref.find(" P") != std::string::npos;
      if (has_id && (entry["status"] != "committed" || entry["operation"] == "release")) continue;
      all.insert(fmt::format("{} {} {} {}", entry.value("operation", ""), has_id ? "ID" : ref,
                             entry["amount"].dump(), entry.value("status", "")));
    }
    return all;
  }
};

struct Line {
  explicit Line(uint64_t seed = 1) : seeded(seed) {}

  // How far a wallet can go back depends on its waypoints, which each store draws at random.
  const testing::SeededRandom seeded;
  Party bank{consortium::kAlder};
  Party mill{consortium::kMill, bank};
  testing::VirtualLoop& loop = bank.loop;
  ledger::SealNumber gone = 0;

  ledger::SealNumber now() {
    loop.run_for(1s);
    return bank.ledger.anchor().seal;
  }
  // The next recovery loses it. Only the two stretches between waypoints that a wallet may need
  // are left.
  void lose_history_so_far() {
    gone = now();
    for (ledger::SealNumber each = 0; each <= 2 * wallet::Bookmark::kMostSealsBetweenWaypoints;
         ++each)
      bank.ledger.seal(/*even_if_empty=*/true);
    loop.run_for(20s);
  }
  void recover(ledger::SealNumber kept, wallet::FakeNetwork::Relay afterwards = {}) {
    if (gone > 0) {
      afterwards.tamper = [this](ledger::SealNumber seal, ledger::Part, Bytes& file) {
        if (seal <= gone) file.clear();
      };
    }
    for (auto& relay : bank.network.relays) relay = {.refuses = true};
    loop.run_for(5s);
    bank.network.recover(kept);
    for (auto& relay : bank.network.relays) relay = afterwards;
    loop.run_for(gone > 0 ? 90s : 20s);
  }
  json draw_and_pay(const std::string& ref, bool try_again = false) {
    return mill.post(
        "/v1/draw-and-pay",
        {{"ref", ref}, {"amount", "4"}, {"counterparty", "alder"}, {"try_again", try_again}});
  }
  std::string in_days(uint64_t days) const {
    return to_string(pool::date_at(loop.unix_time_ms() + days * 86'400'000, {}));
  }
  std::string days_ago(uint64_t days) const {
    return to_string(pool::date_at(loop.unix_time_ms() - days * 86'400'000, {}));
  }
  json borrow(const std::string& ref, const char* amount, uint64_t days) {
    return mill.post("/v1/draw-and-pay", {{"ref", ref},
                                          {"amount", amount},
                                          {"counterparty", "alder"},
                                          {"details", {{"due", in_days(days)}}}});
  }
  void set_terms(const pool::LineTerms& terms) {
    bank.wait_until_ready();
    const wallet::Request request{to_wallet(pool::Operation::terms), "T", {}, consortium::kMill, 0,
                                  pool::pack({.terms = terms})};
    ASSERT_TRUE(bank.context().wallet.enter(wallet::order_of(request, "enterer"), {}));
    loop.run_for(5s);
  }
  // Borrows all but so much of the line.
  void leave_room(int64_t units) {
    mill.wait_until_ready();
    mill.enter("repay", "OPENING", {{"amount", to_string(mill.on_ledger().cash)}});
    borrow("OLD", std::to_string(mill.on_ledger().room.cents / 100 - units).c_str(), 90);
    ASSERT_EQ(bank.enter("accept", awaiting())["status"], "committed");
  }
  json to_mill(const char* operation, const std::string& ref, const char* amount = nullptr,
               const char* clerk = "enterer") {
    json order{{"counterparty", "mill"}, {"try_again", true}};
    if (amount != nullptr) order["amount"] = amount;
    return bank.enter(operation, ref, order, clerk);
  }
  void lend(const std::string& ref, const char* amount, uint64_t days_to_run, uint64_t age) {
    borrow(ref, amount, days_to_run);
    for (const json& payment : bank.payments("awaiting")) {
      if (payment["ref"] == ref)
        bank.enter("accept", payment["id"], {{"details", {{"value_date", days_ago(age)}}}});
    }
  }
  json wire(const std::string& ref, const json& details) {
    return bank.enter("pay", ref, {{"counterparty", "mill"}, {"details", details}});
  }
  std::string awaiting() { return bank.payments("awaiting").at(0).at("id"); }

  void expect_all_back(ledger::SealNumber kept, bool is_bank_first, Duration crash_after = {}) {
    loop.run_for(90s);
    const std::array before{bank.deeds(), mill.deeds()};
    SCOPED_TRACE("Before: " + mill.story());
    recover(kept);
    for (Party* party : {is_bank_first ? &bank : &mill, is_bank_first ? &mill : &bank}) {
      party->confirm();
      loop.run_for(crash_after);
      if (crash_after > Duration{}) party->cut_power_and_restart();
      loop.run_for(30s);
    }
    loop.run_for(150s);
    SCOPED_TRACE("After: " + mill.story());
    expect_same(before[0], bank.deeds());
    expect_same(before[1], mill.deeds());
    const pool::CreditLine line = mill.line();
    EXPECT_TRUE(line.cut.cents == 0 ||
                line.cut > std::min(line.releasable(), mill.on_ledger().room))
        << "a cut is not released";
  }
  static void expect_same(const std::multiset<std::string>& before,
                          const std::multiset<std::string>& after) {
    std::vector<std::string> gone;
    std::vector<std::string> added;
    std::ranges::set_difference(before, after, std::back_inserter(gone));
    std::ranges::set_difference(after, before, std::back_inserter(added));
    EXPECT_THAT(gone, IsEmpty());
    EXPECT_THAT(added, IsEmpty());
  }
};

// The parameter says whether the bank confirms first.
class Replayed : public ::testing::TestWithParam<bool>, public Line {};
INSTANTIATE_TEST_SUITE_P(Recovered, Replayed, ::testing::Bool());

TEST_P(Replayed, EachMistakeIsCorrectedAgain) {
  draw_and_pay("INV-1");
  const std::string id = awaiting();
  const ledger::SealNumber kept = now();
  bank.enter("accept", id);
  to_mill("pay", "WIRE", "1");
  to_mill("write-off", "OFF", "1");
  for (const auto& [operation, ref] :
       {std::pair("reverse", "WIRE"), {"write-back", "OFF"}, {"cancel", id.c_str()}}) {
    ASSERT_EQ(bank.enter(operation, ref, json::object(), "both")["status"], "committed");
    loop.run_for(60s);  // For the refund.
  }
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, AColleaguesStopDoesNotPassTheAcceptancesBeforeIt) {
  for (int number = 0; number < 150; ++number) {
    const json pair{
        {"ref", fmt::format("I{}", number)}, {"amount", "1"}, {"counterparty", "alder"}};
    mill.call("enterer", "POST /v1/draw-and-pay?wait=0", pair);
  }
  loop.run_for(20s);
  const ledger::SealNumber kept = now();
  json ids;
  for (const json& payment : bank.payments("awaiting")) ids.push_back(payment["id"]);
  bank.post("/v1/payments/accept", {{"ids", ids}});
  to_mill("stop", "S", nullptr, "both");
  expect_all_back(kept, GetParam());
  EXPECT_EQ(bank.payments("accepted").size(), 150U);
}

TEST_P(Replayed, ACutIsReleasedOnce) {
  const ledger::SealNumber kept = now();
  ASSERT_EQ(to_mill("cut", "C", "10")["status"], "committed");
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, ARetryWaitsForTheReturnAndItsAcceptanceForTheRetry) {
  draw_and_pay("INV-1");
  const ledger::SealNumber kept = now();
  bank.enter("return", awaiting());
  draw_and_pay("INV-1", /*try_again=*/true);
  ASSERT_EQ(bank.enter("accept", awaiting())["wire"]["by"], "you");
  expect_all_back(kept, GetParam());
  EXPECT_EQ(bank.enter("accept", bank.payments("accepted").at(0)["id"])["wire"]["by"], "unknown");
}

// The invoice is drawn afresh and comes back (B), and is repaid (R). Three recoveries lose that.
TEST_P(Replayed, EachRepaymentOfAnInvoiceThatKeepsComingBackIsMadeAgain) {
  const auto come_back = [this] {
    draw_and_pay("INV-1", /*try_again=*/true);
    ASSERT_EQ(bank.enter("return", awaiting())["status"], "committed");
  };
  const auto repay = [this](const char* amount) {
    json answer = mill.enter("repay", "INV-1", {{"amount", amount}, {"try_again", true}});
    ASSERT_EQ(json({answer["status"], answer["repeat"]}), json({"committed", false}));
  };
  come_back();
  repay("4");
  come_back();
  for (const std::string steps : {"R", "BRB", "RBRBR"}) {
    SCOPED_TRACE(steps);
    const ledger::SealNumber kept = now();
    for (const char step : steps) step == 'B' ? come_back() : repay("3");
    expect_all_back(kept, GetParam());
  }
}

TEST_P(Replayed, ASecondRepaymentIsMadeAgainThoughItsInvoicesCashWentWhileItAwaitedApproval) {
  const json repayment{{"amount", "4"}, {"try_again", true}};
  for (const bool repays : {true, false}) {
    draw_and_pay("INV-1", /*try_again=*/true);
    bank.enter("return", awaiting());
    if (repays) mill.enter("repay", "INV-1", repayment);
  }
  mill.call("administrator", "PUT /v1/policy", json{{"approval_above", "3"}});
  ASSERT_EQ(mill.enter("repay", "INV-1", repayment)["status"], "awaiting_approval");
  const auto approve = [this](const char* operation, const char* ref, const std::string& amount) {
    const json order{{"operation", operation}, {"ref", ref}, {"amount", amount}};
    mill.call("approver", "POST /v1/approvals/approve", json{{"requests", json::array({order})}});
    loop.run_for(10s);
  };
  const std::string all = to_string(mill.on_ledger().cash);
  mill.enter("repay", "ALL", {{"amount", all}});
  approve("repay", "ALL", all);
  for (const char* ref : {"MORE", "OTHER"}) mill.enter("draw", ref, {{"amount", "2"}});
  const ledger::SealNumber kept = now();
  approve("repay", "INV-1", "4");
  ASSERT_EQ(mill.on_ledger().cash, notes::Amount{});
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, APaymentDoesNotComeBeforeAStopThatHadEnded) {
  const ledger::SealNumber kept = now();
  to_mill("stop", "S");
  to_mill("resume", "R");
  draw_and_pay("INV-1");
  bank.enter("accept", awaiting());
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, APaymentThatWasOverTheLineIsReturnedAgainThoughAGrantCameAfterIt) {
  Party birch(consortium::kBirch, bank);
  birch.enter("grant", "G", {{"amount", "1000"}, {"counterparty", "mill"}});
  ASSERT_EQ(mill.enter("draw", "INV-1", {{"amount", "1500"}})["status"], "committed");
  const ledger::SealNumber kept = now();
  mill.enter("pay", "INV-1", {{"amount", "1500"}, {"counterparty", "alder"}});
  loop.run_for(60s);
  ASSERT_EQ(bank.payments("returned").size(), 1U);
  ASSERT_EQ(to_mill("grant", "G", "1000")["status"], "committed");
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, ARepaymentOfReturnedCashLeavesAPaybacksCashForItsRefund) {
  draw_and_pay("INV-1");
  bank.enter("accept", awaiting());
  to_mill("pay", "WIRE", "3");
  draw_and_pay("INV-2");
  const ledger::SealNumber kept = now();
  bank.enter("return", awaiting());
  ASSERT_EQ(mill.enter("repay", "INV-2", {{"amount", "4"}})["status"], "committed");
  ASSERT_EQ(bank.enter("reverse", "WIRE")["status"], "committed");
  loop.run_for(60s);
  draw_and_pay("INV-2", /*try_again=*/true);
  const pool::Balances before = mill.on_ledger();
  expect_all_back(kept, GetParam());
  EXPECT_EQ(mill.on_ledger(), before);
}

TEST_P(Replayed, ALoanAndItsPaybacksKeepTheirDayThoughTheRecoveryTakesDays) {
  draw_and_pay("INV-1");
  const std::string id = awaiting();
  const ledger::SealNumber kept = now();
  const auto enter_all = [&] {
    return std::array{
        bank.enter("accept", id), to_mill("pay", "PLAIN", "1"),
        bank.enter("pay", "WIRE", {{"counterparty", "mill"}, {"details", {{"wired", "1"}}}})};
  };
  enter_all();
  const json day = bank.get("/v1/loans")["loans"][0].at("value_date");
  recover(kept);
  loop.set_clock_error(48h);
  for (Party* party : {GetParam() ? &bank : &mill, GetParam() ? &mill : &bank}) party->confirm();
  loop.run_for(30s);
  for (json repeat : enter_all()) {
    EXPECT_EQ(repeat["status"], "committed") << repeat;
    EXPECT_EQ(repeat["details"]["value_date"], day) << repeat;
  }
  EXPECT_EQ(mill.get("/v1/loans")["loans"][0]["outstanding"], "2.00");
}

TEST_P(Replayed, ALaterInvoiceLeavesTheRoomOfOneThatWaitsForAPayback) {
  leave_room(3);
  const ledger::SealNumber kept = now();
  for (const auto& [ref, amount] : {std::pair("X", "6"), {"Y", "2"}}) {
    to_mill("pay", ref, "3");
    mill.enter("repay", fmt::format("R{}", ref), {{"amount", "3"}});
    borrow(ref, amount, 30);
    ASSERT_EQ(bank.enter("accept", awaiting())["status"], "committed");
  }
  ASSERT_EQ(mill.enter("draw", "Z", {{"amount", "1"}})["status"], "committed");
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, AnAcceptanceDoesNotPassAPaybackThatWaitsForCash) {
  borrow("A", "10", 60);
  bank.enter("accept", awaiting());
  to_mill("pay", "WRONG", "9");
  borrow("B", "20", 30);
  const ledger::SealNumber kept = now();
  bank.enter("reverse", "WRONG");
  loop.run_for(60s);
  ASSERT_EQ(to_mill("pay", "RIGHT", "10")["status"], "committed");
  bank.enter("accept", awaiting());
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, ALoanFromALinesLastDayComesBackWithItsDueDateDaysLater) {
  set_terms({.tenor_days = 30, .expiry = pool::date_at(loop.unix_time_ms(), {})});
  const ledger::SealNumber kept = now();
  draw_and_pay("INV-1");
  bank.enter("accept", awaiting());
  to_mill("pay", "W", "1");
  draw_and_pay("UNANSWERED");
  const std::array before{bank.deeds(), mill.deeds()};
  recover(kept);
  loop.set_clock_error(48h);
  for (Party* party : {GetParam() ? &bank : &mill, GetParam() ? &mill : &bank}) party->confirm();
  loop.run_for(60s);
  expect_same(before[0], bank.deeds());
  expect_same(before[1], mill.deeds());
  EXPECT_EQ(draw_and_pay("INV-1")["pay"]["status"], "committed");
  EXPECT_EQ(draw_and_pay("NEW")["error"]["code"], "over_line");
  EXPECT_EQ(bank.enter("accept", awaiting())["wire"]["by"], "unknown");
}

TEST_P(Replayed, APaymentThatWasAcceptedTooLateGoesBackAgainAndHoldsNothingUp) {
  bank.expect_other_copies();
  draw_and_pay("INV-1");
  const std::string id = awaiting();
  const ledger::SealNumber kept = now();
  bank.call("enterer", "POST /v1/requests?wait=0", {{"operation", "accept"}, {"ref", id}});
  loop.run_for(900ms);
  for (auto& validator : bank.network.validators) validator.extra_delay = 600ms;
  loop.run_for(300ms);
  for (auto& validator : bank.network.validators) validator.extra_delay = {};
  // Another copy's stop overtakes it. That needs a later anchor, or both would draw one hint.
  bank.ledger.commit(consortium::kPress, {pool::Operation::draw, "NEXT ANCHOR", {1}});
  for (auto& relay : bank.network.relays) relay.stuck_at = bank.ledger.seals().size() - 1;
  const pool::Plan stop{.anchor = bank.ledger.anchor(),
                        .decisions = {{{pool::Operation::stop, "S", {}, consortium::kMill}}}};
  ASSERT_TRUE(bank.ledger.submit(bank.ledger.prove(consortium::kAlder, stop).value()));
  loop.run_for(3s);
  for (auto& relay : bank.network.relays) relay = {};
  loop.run_for(60s);
  ASSERT_EQ(bank.get("/v1/requests?operation=cancel&ref=" + id)["status"], "committed");
  ASSERT_EQ(mill.enter("repay", "INV-1", {{"amount", "3"}})["status"], "committed");
  to_mill("resume", "R");
  ASSERT_EQ(draw_and_pay("INV-1", /*try_again=*/true)["pay"]["status"], "committed");
  ASSERT_EQ(bank.enter("accept", awaiting())["status"], "committed");
  const std::array before{bank.on_ledger(), mill.on_ledger()};
  recover(kept);
  for (Party* party : {GetParam() ? &bank : &mill, GetParam() ? &mill : &bank}) {
    party->confirm();
    loop.run_for(90s);
  }
  SCOPED_TRACE(bank.story() + "\n" + mill.story());
  EXPECT_EQ((std::array{bank.on_ledger(), mill.on_ledger()}), before);
  EXPECT_EQ(bank.payments("returned").size(), 1U);
  EXPECT_EQ(bank.payments("accepted").size(), 1U);
  EXPECT_NE(bank.enter("accept", id)["wire"]["by"], "you");
  for (Party* party : {&bank, &mill}) EXPECT_TRUE(party->context().wallet.pending().empty());
}

class Replaying : public ::testing::Test, public Line {};

TEST_F(Replaying, ARetryIsDroppedIfAnotherCopyHasMadeItsFirstTry) {
  mill.expect_other_copies();
  const ledger::SealNumber kept = now();
  const json retry{{"amount", "1"}, {"try_again", true}};
  mill.enter("draw", "A", {{"amount", "9000"}});
  mill.enter("draw", "A", retry);
  const pool::Balances once = mill.on_ledger();
  recover(kept);
  Party copy(consortium::kMill, bank);
  ASSERT_EQ(copy.enter("draw", "A", {{"amount", "1"}})["status"], "committed");
  mill.confirm();
  loop.run_for(20s);
  EXPECT_EQ(mill.enter("draw", "A", retry)["status"], "committed");
  EXPECT_EQ(mill.on_ledger(), once);
}

TEST_F(Replaying, AStoreThatNeverSawTheLostSealsTellsNobodyToWireWhatAwaitedThen) {
  draw_and_pay("OLD");
  const ledger::SealNumber kept = now();
  ASSERT_EQ(bank.enter("accept", awaiting())["wire"]["by"], "you");
  recover(kept);
  Party from_seed(consortium::kAlder, bank);
  EXPECT_EQ(from_seed.enter("accept", awaiting())["wire"]["by"], "unknown");
  mill.confirm();
  draw_and_pay("NEW");
  EXPECT_EQ(from_seed.enter("accept", from_seed.payments("awaiting").at(0)["id"])["wire"]["by"],
            "you");
}

TEST_F(Replaying, NorToWireALostPaymentThatComesAgain) {
  const ledger::SealNumber kept = now();
  draw_and_pay("INV-1");
  ASSERT_EQ(bank.enter("accept", awaiting())["wire"]["by"], "you");
  recover(kept);
  Party from_seed(consortium::kAlder, bank);
  mill.confirm();
  loop.run_for(20s);
  json answer = from_seed.enter("accept", awaiting());
  ASSERT_EQ(answer["status"], "committed");
  EXPECT_EQ(answer["wire"]["by"], "unknown");
}

TEST_F(Replaying, NorOneWhosePayerHadNoAnswerYet) {
  mill.wait_until_ready();
  const ledger::SealNumber kept = now();
  mill.call("enterer", "POST /v1/draw-and-pay?wait=0",
            {{"ref", "INV-1"}, {"amount", "4"}, {"counterparty", "alder"}});
  recover(kept);
  Party from_seed(consortium::kAlder, bank);
  EXPECT_EQ(mill.get("/v1/recovery")["lost"].size(), 0U);
  EXPECT_EQ(from_seed.enter("accept", awaiting())["wire"]["by"], "unknown");
}

TEST_F(Replaying, TheOnlyStoreSaysToWireALostPaymentThatItHadNotAccepted) {
  bank.wait_until_ready();
  const ledger::SealNumber kept = now();
  draw_and_pay("INV-1");
  expect_all_back(kept, /*is_bank_first=*/true);
  EXPECT_EQ(bank.enter("accept", awaiting())["wire"]["by"], "you");
}

TEST_F(Replaying, ASecondRecoveryLosesNothingThatStillWaited) {
  const ledger::SealNumber kept = now();
  to_mill("grant", "G", "5");
  draw_and_pay("INV-1");
  bank.enter("accept", awaiting());
  to_mill("pay", "WIRE", "1");
  const std::multiset<std::string> before = bank.deeds();
  recover(kept);
  const ledger::SealNumber kept_again = now();
  bank.confirm();
  loop.run_for(20s);
  recover(kept_again);
  bank.confirm();
  mill.confirm();
  loop.run_for(60s);
  expect_same(before, bank.deeds());
}

TEST_P(Replayed, ALoanKeepsItsTermsItsExtensionAndTheSplitOfItsWire) {
  const ledger::SealNumber kept = now();
  const auto with = [](const json& details) {
    return json{{"counterparty", "mill"}, {"details", details}};
  };
  set_terms({.fee = {10'000}});
  mill.post("/v1/draw-and-pay", {{"ref", "INV-1"},
                                 {"amount", "100"},
                                 {"counterparty", "alder"},
                                 {"details", {{"due", in_days(30)}}}});
  const std::string id = awaiting();
  bank.enter("accept", id);
  ASSERT_EQ(bank.enter("extend", "E", with({{"loan", id}, {"due", in_days(60)}}))["status"],
            "committed");
  ASSERT_EQ(bank.enter("pay", "W", with({{"loan", id}, {"wired", "51"}}))["amount"], "50.00");
  expect_all_back(kept, GetParam());
  EXPECT_EQ(bank.get("/v1/loans")["loans"][0]["due"], in_days(60));
}

TEST_P(Replayed, ALateWireStillPassesOverTheFeeOfANewerLoan) {
  set_terms({.fee = {10'000}});
  lend("FIRST", "100", 10, 20);
  lend("NEWER", "100", 20, 1);
  lend("LAST", "100", 30, 20);
  const ledger::SealNumber kept = now();
  ASSERT_EQ(wire("W", {{"wired", "101.40"}, {"value_date", days_ago(8)}})["amount"], "100.00");
  expect_all_back(kept, GetParam());
}

// The bank's wallet settles a loan from its credit, and reverses that. It need do neither again.
TEST_P(Replayed, NothingWaitsForACreditThatWasTakenBack) {
  set_terms({.rate = {360'000}});
  lend("LOAN", "100", 30, 20);
  ASSERT_EQ(wire("INTEREST", {{"wired", "2"}})["status"], "committed");
  const ledger::SealNumber kept = now();
  const json late{
      {"counterparty", "mill"}, {"amount", "99.50"}, {"details", {{"value_date", days_ago(19)}}}};
  ASSERT_EQ(bank.enter("pay", "LATE", late)["status"], "committed");
  loop.run_for(60s);
  ASSERT_EQ(bank.enter("reverse", "LATE")["status"], "committed");
  loop.run_for(60s);
  ASSERT_THAT(mill.story(), ::testing::HasSubstr("reverse \"INTEREST CREDIT"));
  const std::vector<std::function<json()>> later{
      [&] { return mill.enter("draw", "D", {{"amount", "3"}}); },
      [&] { return mill.enter("repay", "R", {{"amount", "1"}}); },
      [&] { return draw_and_pay("NEXT")["pay"]; }, [&] { return to_mill("cut", "C", "5"); },
      [&] { return wire("W", {{"wired", "7"}}); }};
  for (const auto& ask : later) ASSERT_EQ(ask()["status"], "committed");
  recover(kept);
  for (Party* party : GetParam() ? std::array{&bank, &mill} : std::array{&mill, &bank})
    party->confirm();
  loop.run_for(180s);
  for (const auto& ask : later) EXPECT_EQ(ask()["status"], "committed");
}

// The borrower has a loan of 90.00, and the cash of a returned payment of 100.00.
class ReplayedRepayments : public Replayed {
 protected:
  ReplayedRepayments() {
    leave_room(200);
    lend("LOAN", "90", 30, 0);
    borrow("RETURNED", "100", 30);
    bank.enter("return", awaiting());
  }
  void pay_back(const std::string& ref, const char* amount) {
    ASSERT_EQ(to_mill("pay", ref, amount)["status"], "committed");
    loop.run_for(20s);
  }
};
INSTANTIATE_TEST_SUITE_P(Recovered, ReplayedRepayments, ::testing::Bool());

TEST_P(ReplayedRepayments, AClerksDoesNotSpendAPaybackThatHadBeenRepaidUnasked) {
  mill.repay_unasked(true);
  const ledger::SealNumber kept = now();
  pay_back("WRONG", "40");
  ASSERT_EQ(mill.enter("repay", "R", {{"amount", "30"}})["status"], "committed");
  ASSERT_EQ(bank.enter("reverse", "WRONG")["status"], "committed");
  expect_all_back(kept, GetParam());
}

TEST_P(ReplayedRepayments, AnUnaskedOneGivesADrawItsRoomThoughThePaybackWasReversedLater) {
  mill.repay_unasked(true);
  const ledger::SealNumber kept = now();
  pay_back("WRONG", "40");
  ASSERT_EQ(borrow("NEXT", "45", 30)["pay"]["status"], "committed");
  ASSERT_EQ(bank.enter("reverse", "WRONG")["status"], "committed");
  expect_all_back(kept, GetParam());
}

// A refund takes two turns of the wallet's timer, and a release only one.
TEST_P(ReplayedRepayments, ARefundThatHadNotBeenMadeLeavesADrawItsRoom) {
  pay_back("WRONG", "40");
  ASSERT_EQ(mill.enter("repay", "R", {{"amount", "140"}})["status"], "committed");
  const ledger::SealNumber kept = now();
  const notes::Amount room = mill.on_ledger().room;
  for (const json& order :
       {json{{"operation", "reverse"}, {"ref", "WRONG"}},
        json{{"operation", "cut"}, {"ref", "C"}, {"amount", "5"}, {"counterparty", "mill"}}}) {
    ASSERT_EQ(bank.call("enterer", "POST /v1/requests?wait=0", order).status, 202);
  }
  for (int look = 0; look < 6'000 && mill.on_ledger().room == room; ++look) loop.run_for(10ms);
  ASSERT_EQ(mill.enter("draw", "NEXT", {{"amount", "145"}})["status"], "committed");
  expect_all_back(kept, GetParam());
}

TEST_P(ReplayedRepayments, APaybackIsRepaidByTheChoiceThatHeldWhenItFirstCame) {
  const ledger::SealNumber kept = now();
  pay_back("BEFORE", "7");
  mill.repay_unasked(true);
  pay_back("AFTER", "8");
  expect_all_back(kept, GetParam());
}

TEST_P(ReplayedRepayments, AnUnaskedOneComesBackThoughTheChoiceHasEnded) {
  mill.repay_unasked(true);
  const ledger::SealNumber kept = now();
  pay_back("W", "8");
  mill.repay_unasked(false);
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, AnUnaskedRepaymentComesBackOnceThroughTwoCopiesAndTwoRecoveries) {
  Party copy(consortium::kMill, bank);
  for (Party* party : {&mill, &copy}) {
    party->expect_other_copies();
    party->repay_unasked(true);
  }
  lend("LOAN", "90", 30, 0);
  const ledger::SealNumber kept = now();
  to_mill("pay", "W", "8");
  loop.run_for(20s);
  ASSERT_EQ(mill.enter("repay", "R", {{"amount", "3"}})["status"], "committed");
  ASSERT_EQ(bank.enter("reverse", "W")["status"], "committed");
  loop.run_for(60s);
  const std::multiset<std::string> before = mill.deeds();
  recover(kept);
  for (const ledger::SealNumber kept_again = now(); const bool is_last : {false, true}) {
    for (Party* party :
         GetParam() ? std::array{&bank, &copy, &mill} : std::array{&mill, &copy, &bank})
      party->confirm();
    loop.run_for(90s);
    for (Party* party : {&mill, &copy}) expect_same(before, party->deeds());
    if (!is_last) recover(kept_again);
  }
}

TEST_F(Replaying, AnUnaskedRepaymentThatAwaitsItsPaybackKeepsNoOtherCash) {
  leave_room(200);
  mill.repay_unasked(true);
  const ledger::SealNumber kept = now();
  ASSERT_EQ(to_mill("pay", "W", "40")["status"], "committed");
  loop.run_for(20s);
  const notes::Amount drawn = mill.on_ledger().drawn;
  recover(kept);
  mill.confirm();
  ASSERT_EQ(mill.enter("draw", "D", {{"amount", "9"}})["status"], "committed");
  EXPECT_EQ(mill.enter("pay", "P", {{"amount", "5"}, {"counterparty", "alder"}})["status"],
            "committed");
  EXPECT_EQ(mill.enter("repay", "R", {{"amount", "4"}})["status"], "committed");
  bank.confirm();
  loop.run_for(60s);
  EXPECT_EQ(mill.on_ledger().drawn, drawn + notes::Amount{500});
  EXPECT_EQ(mill.on_ledger().cash, notes::Amount{});
}

TEST_F(Replaying, AReversalWaitsForNoReleaseThatItLeavesDue) {
  leave_room(200);
  ASSERT_EQ(to_mill("pay", "W", "3")["status"], "committed");
  const ledger::SealNumber kept = now();
  ASSERT_EQ(to_mill("cut", "C", "100")["status"], "committed");
  loop.run_for(60s);
  ASSERT_EQ(mill.line().cut, notes::Amount{});
  ASSERT_EQ(bank.enter("reverse", "W")["status"], "committed");
  recover(kept);
  mill.confirm();
  ASSERT_EQ(mill.enter("draw", "D", {{"amount", "150"}})["status"], "committed");
  bank.confirm();
  loop.run_for(60s);
  EXPECT_EQ(bank.enter("reverse", "W")["status"], "committed");
  EXPECT_EQ(wire("NEW", {{"wired", "2"}})["status"], "committed");
}

TEST_F(Replaying, APaybackDoesNotWaitBehindAReleaseThatHasLostItsRoom) {
  leave_room(200);
  const ledger::SealNumber kept = now();
  for (const char* ref : {"C1", "C2"}) {
    ASSERT_EQ(to_mill("cut", ref, "60")["status"], "committed");
    loop.run_for(60s);
  }
  ASSERT_EQ(to_mill("pay", "W", "3")["status"], "committed");
  recover(kept);
  mill.confirm();
  ASSERT_EQ(mill.enter("draw", "D", {{"amount", "190"}})["status"], "committed");
  bank.confirm();
  loop.run_for(180s);
  const json payback = to_mill("pay", "W", "3");
  const testing::KnownBug bug("BOOK-32");
  EXPECT_EQ(payback["status"], "committed");
}

TEST_F(Replaying, ANewWireDoesNotPayWhatALostOneHadPaid) {
  const auto wire = [this](const char* ref, const char* sum) {
    return Line::wire(ref, {{"wired", sum}});
  };
  draw_and_pay("INV-1");
  bank.enter("accept", awaiting());
  const ledger::SealNumber kept = now();
  draw_and_pay("INV-2");
  bank.enter("accept", awaiting());
  ASSERT_EQ(wire("LOST", "6")["status"], "committed");
  recover(kept);
  bank.confirm();
  EXPECT_EQ(wire("NEW", "3")["status"], "pending");
  bank.cut_power_and_restart();
  mill.confirm();
  loop.run_for(30s);
  EXPECT_EQ(wire("LOST", "6")["status"], "committed");
  EXPECT_EQ(wire("NEW", "3")["status"], "refused");
}

TEST_F(Replaying, ARepeatThatNamesItsLoanByTheOldIdGetsItsAnswer) {
  const ledger::SealNumber kept = now();
  draw_and_pay("INV-1");
  const std::string id = awaiting();
  bank.enter("accept", id);
  const json payback{{"counterparty", "mill"}, {"amount", "1"}, {"details", {{"loan", id}}}};
  ASSERT_EQ(bank.enter("pay", "W", payback)["status"], "committed");
  expect_all_back(kept, /*is_bank_first=*/true);
  EXPECT_EQ(bank.enter("pay", "W", payback)["status"], "committed");
}

TEST_F(Replaying, ADrawWaitsADayForItsGrantAndHoldsNothingUp) {
  const ledger::SealNumber kept = now();
  to_mill("grant", "G", "1000");
  ASSERT_EQ(mill.enter("draw", "BIG", {{"amount", "1500"}})["status"], "committed");
  recover(kept);
  mill.confirm();
  EXPECT_EQ(mill.enter("draw", "NEW", {{"amount", "1"}})["status"], "committed");
  const std::string big = "/v1/requests?operation=draw&ref=BIG";
  EXPECT_EQ(mill.get(big)["status"], "pending");
  loop.set_clock_error(24h);
  loop.run_for(20s);
  EXPECT_EQ(mill.get(big)["status"], "refused");
}

TEST_F(Replaying, NewDrawsLeaveTheRoomOfALostOneAndKeepTheirOwnOrder) {
  leave_room(10);
  const ledger::SealNumber kept = now();
  to_mill("grant", "G", "10");
  ASSERT_EQ(mill.enter("draw", "LOST", {{"amount", "15"}})["status"], "committed");
  recover(kept);
  mill.confirm();
  for (const char* ref : {"FITS", "BEYOND"}) {
    mill.call("enterer", "POST /v1/requests?wait=0",
              {{"operation", "draw"}, {"ref", ref}, {"amount", "4"}});
  }
  EXPECT_EQ(mill.enter("repay", "R", {{"amount", "19"}})["status"], "pending");
  EXPECT_EQ(mill.enter("draw", "FITS", {{"amount", "4"}})["status"], "committed");
  mill.cut_power_and_restart();
  bank.confirm();
  EXPECT_EQ(mill.enter("draw", "LOST", {{"amount", "15"}})["status"], "committed");
  EXPECT_EQ(mill.enter("draw", "BEYOND", {{"amount", "4"}})["status"], "refused");
  EXPECT_EQ(mill.enter("repay", "R", {{"amount", "19"}})["status"], "committed");
}

TEST_F(Replaying, ARefundLeavesTheRoomOfALostInvoice) {
  leave_room(8);
  draw_and_pay("BACK");
  const ledger::SealNumber kept = now();
  bank.enter("return", awaiting());
  mill.enter("repay", "R", {{"amount", "2"}});
  to_mill("pay", "WRONG", "992");
  bank.enter("reverse", "WRONG");
  loop.run_for(60s);
  to_mill("pay", "RIGHT", "2");
  to_mill("grant", "G", "5");
  ASSERT_EQ(borrow("LAST", "11", 30)["pay"]["status"], "committed");
  expect_all_back(kept, /*is_bank_first=*/true);
  EXPECT_EQ(mill.get("/v1/requests?operation=pay&ref=LAST")["status"], "committed");
}

TEST_P(Replayed, ALaterCutLeavesTheRoomOfALostDraw) {
  leave_room(8);
  const ledger::SealNumber kept = now();
  to_mill("cut", "EARLY", "2");
  loop.run_for(60s);
  ASSERT_EQ(mill.enter("draw", "D", {{"amount", "5"}})["status"], "committed");
  ASSERT_EQ(to_mill("cut", "LATE", "4")["status"], "committed");
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, NorDoesAnotherBanksCutWhileTheDrawWaitsForItsGrant) {
  Party birch(consortium::kBirch, bank);
  leave_room(0);
  birch.enter("grant", "G", {{"amount", "5"}, {"counterparty", "mill"}});
  const ledger::SealNumber kept = now();
  to_mill("grant", "G", "5");
  ASSERT_EQ(mill.enter("draw", "D", {{"amount", "10"}})["status"], "committed");
  birch.enter("cut", "C", {{"amount", "5"}, {"counterparty", "mill"}});
  const std::multiset<std::string> before = mill.deeds();
  recover(kept);
  birch.confirm();
  mill.confirm();
  loop.run_for(60s);
  if (GetParam()) mill.cut_power_and_restart();
  loop.run_for(60s);
  bank.confirm();
  loop.run_for(60s);
  expect_same(before, mill.deeds());
  EXPECT_EQ(mill.enter("draw", "NEW", {{"amount", "1"}})["status"], "refused");
}

TEST_P(Replayed, APaymentDoesNotSlipBetweenAWrongPaybackAndItsReversal) {
  leave_room(4);
  to_mill("cut", "C", "5");
  to_mill("pay", "WRONG", "900");
  loop.run_for(60s);
  const ledger::SealNumber kept = now();
  bank.enter("reverse", "WRONG");
  loop.run_for(60s);
  to_mill("grant", "G", "10");
  ASSERT_EQ(draw_and_pay("INV-1")["pay"]["status"], "committed");
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, AReleaseDoesNotPayOffALaterCut) {
  const ledger::SealNumber kept = now();
  mill.enter("release", "R", {{"amount", "5"}, {"counterparty", "alder"}});
  to_mill("cut", "C", "5");
  expect_all_back(kept, GetParam());
}

TEST_F(Replaying, ALostResumptionThatHadToWaitDoesNotUndoANewStop) {
  const ledger::SealNumber kept = now();
  draw_and_pay("INV-1");
  to_mill("stop", "OLD");
  to_mill("resume", "OLD");
  recover(kept);
  bank.confirm();
  ASSERT_EQ(to_mill("stop", "NEW")["status"], "committed");
  loop.set_clock_error(24h);
  loop.run_for(20s);
  EXPECT_EQ(bank.get("/v1/requests?operation=resume&ref=OLD")["status"], "rejected");
}

TEST_F(Replaying, AStopGoesAheadInTheEndIfThePaymentBeforeItNeverComes) {
  const ledger::SealNumber kept = now();
  draw_and_pay("INV-1");
  const std::string id = awaiting();
  bank.enter("accept", id);
  to_mill("stop", "S");
  recover(kept);
  bank.confirm();
  loop.set_clock_error(24h);
  loop.run_for(20s);
  EXPECT_EQ(bank.get("/v1/requests?operation=accept&ref=" + id)["status"], "rejected");
  EXPECT_EQ(bank.get("/v1/requests?operation=stop&ref=S")["status"], "committed");
}

TEST_F(Replaying, NothingIsErasedWhileTheHistoryCannotBeRead) {
  mill.enter("draw", "OLD", {{"amount", "1"}});
  const ledger::SealNumber gone = now();
  mill.enter("draw", "KEPT", {{"amount", "1"}});
  const ledger::SealNumber kept = now();
  mill.enter("draw", "LOST", {{"amount", "1"}});
  loop.run_for(60s);
  const auto leaves = [this] { return mill.storage->list("tree.leaves", {}).value(); };
  const std::vector before = leaves();
  ASSERT_FALSE(before.empty());
  recover(kept, {.tamper = [gone](ledger::SealNumber seal, ledger::Part, Bytes& file) {
            if (seal == gone) file.clear();
          }});
  mill.cut_power_and_restart();
  loop.run_for(200s);
  EXPECT_EQ(leaves(), before);
  const std::string without_history = mill.call("", "GET /readyz").text;
  EXPECT_THAT(without_history, ::testing::AnyOf("catching_up\n", "recovered\n"));
  for (auto& relay : bank.network.relays) relay = {};
  loop.run_for(60s);
  mill.confirm();
  EXPECT_EQ(mill.enter("draw", "LOST", {{"amount", "1"}})["status"], "committed");
  const testing::KnownBug bug("EPOCH-5");
  EXPECT_EQ(without_history, "recovered\n");
}

// The parameter says whether the borrower's wallet is light.
class WithoutOldHistory : public ::testing::TestWithParam<bool>, public Line {};
INSTANTIATE_TEST_SUITE_P(Recovered, WithoutOldHistory, ::testing::Bool());

TEST_P(WithoutOldHistory, AWalletGoesBackToBeforeTheLostSeals) {
  if (GetParam()) mill.feed = wallet::FeedMode::light;
  mill.cut_power_and_restart();
  draw_and_pay("OLD");
  bank.enter("accept", awaiting());
  lose_history_so_far();
  draw_and_pay("KEPT");
  const ledger::SealNumber kept = now();
  bank.enter("accept", awaiting());
  to_mill("pay", "WIRE", "5");
  mill.enter("repay", "ALL", {{"amount", to_string(mill.on_ledger().cash)}});
  mill.cut_power_and_restart();
  expect_all_back(kept, /*is_bank_first=*/false, /*crash_after=*/700ms);
  EXPECT_EQ(mill.enter("draw", "REST", {{"amount", to_string(mill.on_ledger().room)}})["status"],
            "committed");
}

// The seal with the act moves no saved cursor, so the store's own cursor does not show the fork.
TEST_F(Replaying, AWalletThatGoesBackKeepsNoActOfARivalSeal) {
  mill.enter("draw", "OLD", {{"amount", "1"}});
  lose_history_so_far();
  mill.enter("draw", "KEPT", {{"amount", "1"}});
  const ledger::SealNumber common = now();
  bank.ledger.enact(consortium::SetSuspended{"press", true});
  loop.run_for(5s);
  ASSERT_EQ(mill.get("/v1/governance/closed")["proposals"].size(), 1U);
  mill.enter("draw", "LOST", {{"amount", "1"}});
  now();
  for (auto& relay : bank.network.relays) relay = {.refuses = true};
  loop.run_for(5s);
  bank.ledger.go_back_to(common);
  bank.ledger.commit(consortium::kPress, {pool::Operation::draw, "RIVAL", {1}});
  recover(bank.ledger.anchor().seal);
  loop.run_for(200s);
  mill.confirm();
  EXPECT_EQ(mill.get("/v1/governance/closed")["proposals"], json::array());
}

class UpgradeAfterARecovery : public ::testing::Test, public Line {
 protected:
  UpgradeAfterARecovery() { mill.enter("draw", "OLD", {{"amount", "1"}}); }

  // Starts the borrower on that store, as one of release 0.5 that a host has made.
  void upgrade(const std::shared_ptr<wallet::MemoryStorage>& store) {
    ASSERT_TRUE(AuditTrail::add(*store, "made this wallet"));
    ASSERT_TRUE(store->apply_and_sync(
        {.tables = {{"wallet_format", {{encode(uint8_t{0}), encode(uint8_t{4})}}}}}));
    mill.storage = store;
    mill.cut_power_and_restart();
    loop.run_for(200s);
  }
};

TEST_F(UpgradeAfterARecovery, AWalletThatWasHostedGoesOnWithoutTheOldHistory) {
  lose_history_so_far();
  recover(now());
  ASSERT_EQ(mill.enter("draw", "BEFORE", {{"amount", "1"}})["status"], "committed");
  upgrade(mill.storage->after_power_cut());
  ASSERT_EQ(mill.call("", "GET /readyz").text, "ready\n");
  EXPECT_EQ(mill.enter("draw", "AFTER", {{"amount", "1"}})["status"], "committed");
}

TEST_F(UpgradeAfterARecovery, SoDoesOneThatWasStoppedMeanwhile) {
  lose_history_so_far();
  const auto stopped = mill.storage->after_power_cut();
  recover(now());
  upgrade(stopped);
  EXPECT_EQ(mill.call("", "GET /readyz").text, "ready\n");
}

TEST_F(UpgradeAfterARecovery, AWalletThatWasHostedLearnsTheEndsOfPeriods) {
  bank.ledger.enact(consortium::EndPeriod{});
  recover(now());
  const auto store = mill.storage->after_power_cut();
  const std::vector ends = store->list("period_ends", {}).value();
  ASSERT_EQ(ends.size(), 1U);
  ASSERT_TRUE(store->apply_and_sync({.tables = {{"period_ends", {{ends[0].key, std::nullopt}}}}}));
  upgrade(store);
  const json periods = mill.get("/v1/totals");
  const testing::KnownBug bug("HOST-16");
  EXPECT_EQ(periods, bank.get("/v1/totals"));
}

TEST_F(Replaying, ALostActIsListedAtTheBanksAndALostLockAtItsMember) {
  bank.ledger.enact(consortium::SetSuspended{"press", true});
  const ledger::SealNumber kept = now();
  bank.ledger.enact(consortium::Lock{"mill"});
  now();
  recover(kept);
  for (const auto& [party, kind] : {std::pair(&bank, "act"), {&mill, "lock"}}) {
    json recovery = party->get("/v1/recovery");
    ASSERT_EQ(recovery["lost"].size(), 1U) << kind;
    EXPECT_EQ(recovery["lost"][0]["kind"], kind);
    EXPECT_THAT(recovery["lost"][0].value("about", ""), ::testing::HasSubstr("mill"));
    EXPECT_EQ(recovery["stopped"], true);
  }
}

TEST_F(Replaying, ARestoredStoreDeclaresAgainThatItReplacesTheOldOne) {
  mill.enter("draw", "A", {{"amount", "1"}});
  now();
  const auto old_machine = mill.storage->after_power_cut();
  mill.put_back(mill.storage->after_power_cut());
  mill.wait_until_ready();
  const ledger::SealNumber kept = now();
  ASSERT_EQ(mill.send(mill.confirmation_of_restore()).status, 200);
  now();
  recover(kept);
  EXPECT_EQ(mill.call("", "GET /readyz").text, "ready\n");
  mill.storage = old_machine;
  mill.cut_power_and_restart();
  mill.wait_until_ready();
  EXPECT_EQ(mill.call("", "GET /readyz").text, "restored\n");
}

class ReplayedRefusal : public ::testing::TestWithParam<bool>, public Line {};
INSTANTIATE_TEST_SUITE_P(Recovered, ReplayedRefusal, ::testing::Bool());

TEST_P(ReplayedRefusal, StaysOneThoughItsSealWasNeverReadOrACrashForgotIt) {
  const ledger::SealNumber kept = now();
  for (auto& relay : bank.network.relays) relay.stuck_at = kept;
  ASSERT_EQ(mill.enter("draw", "BIG", {{"amount", "1500"}})["status"], "refused");
  if (GetParam()) mill.cut_power_and_restart();
  recover(kept);
  ASSERT_EQ(to_mill("grant", "G", "1000")["status"], "committed");
  mill.confirm();
  EXPECT_EQ(mill.enter("draw", "BIG", {{"amount", "1500"}})["status"], "refused");
}

// Any suffix of a random history is lost, and either side confirms first.
class RandomHistory : public Line {
 public:
  // With charges, the line has a fee and interest, money is booked late, and the borrower's wallet
  // may repay unasked.
  explicit RandomHistory(uint64_t seed, bool has_charges = false)
      : Line(seed), dice_(seed), has_charges_(has_charges) {}

  void play(bool loses_history) {
    if (has_charges_) {
      set_terms({.rate = {below(2) == 0 ? 0U : 360'000U}, .fee = {100'000}});
      for (const char* ref : {"A", "B", "C", "D"}) lend_late(ref);
      mill.repay_unasked(below(3) > 0);
    }
    if (below(2) == 0) leave_room(int64_t(below(8)));
    if (loses_history) lose_history_so_far();
    std::vector<ledger::SealNumber> seals{now()};
    for (int step = 0; step < 16; ++step) {
      has_charges_&& below(2) == 0 ? act_with_charges(std::to_string(step))
                                   : act(std::to_string(step));
      seals.push_back(now());
    }
    const ledger::SealNumber kept = seals[below(seals.size())];
    const ledger::Position end = bank.ledger.seals().at(kept - 1).header.end;
    const bool is_bank_first = below(2) == 0;
    expect_all_back(kept, is_bank_first, int(below(4)) * 700ms);
    for (const json& payment : bank.payments("accepted")) {
      json answer = bank.enter("accept", payment["id"]);
      EXPECT_EQ(answer["wire"]["by"], answer["receipt"]["position"] < end ? "you" : "unknown");
    }
  }

 private:
  size_t below(size_t end) { return dice_() % end; }
  json any_payment(const std::string& status) {
    const std::vector<json> all = bank.payments(status);
    return all.empty() ? json() : all[below(all.size())];
  }
  int64_t awaiting_units() {
    int64_t sum = 0;
    for (const json& one : bank.payments("awaiting")) sum += std::stoll(one.value("amount", ""));
    return sum;
  }
  void answer(const char* operation, const std::string& status) {
    if (const json one = any_payment(status); !one.is_null()) bank.enter(operation, one["id"]);
  }

  // Some of these are refused, and some are not taken at all.
  void act(const std::string& number) {
    const std::string few = std::to_string(below(2));
    const std::vector<std::function<void()>> acts{
        [&] { draw_and_pay("I" + number); },
        [&] {
          draw_and_pay("I" + number);
          answer(below(3) == 0 ? "return" : "accept", "awaiting");
        },
        [&] { borrow("I" + number, few == "0" ? "2" : "6", 10 + below(50)); },
        [&] {
          to_mill("pay", "B" + number, "3");
          mill.enter("repay", "R" + number, {{"amount", "3"}});
        },
        [&] {  // The second payback may need the cash of the first.
          const int64_t kept = awaiting_units();
          const std::string all = std::to_string(bank.on_ledger().cash.cents / 100 - kept);
          to_mill("pay", "M" + number, all.c_str());
          bank.enter("reverse", "M" + number);
          loop.run_for(60s);
          to_mill("pay", "B" + number, "2");
        },
        [&] { answer("accept", "awaiting"); },
        [&] { answer("return", "awaiting"); },
        [&] { answer("cancel", "accepted"); },
        [&] {
          if (const json one = any_payment("returned"); !one.is_null())
            draw_and_pay(one["ref"], /*try_again=*/true);
        },
        [&] {
          mill.enter("draw", "D" + few,
                     {{"amount", below(2) == 0 ? "9000" : "3"}, {"try_again", true}});
        },
        [&] { mill.enter("repay", "R" + number, {{"amount", "2"}}, "both"); },
        [&] { to_mill("grant", "G" + number, "5"); },
        [&] {
          to_mill("cut", "C" + number, "5");
          loop.run_for(60s);
        },
        [&] { to_mill("pay", "W" + few, "1"); },
        [&] { bank.enter("reverse", "W" + few, json::object(), "both"); },
        [&] { to_mill("write-off", "O" + few, "1"); },
        [&] { bank.enter("write-back", "O" + few, json::object(), "both"); },
        [&] {
          to_mill("stop", "S", nullptr, "both");
          if (below(3) > 0) to_mill("resume", "S");
        },
        [&] { to_mill("resume", "S"); }};
    acts[below(acts.size())]();
  }

  void lend_late(const std::string& ref) {
    const uint64_t age = below(2) * 20;
    lend(ref, "4", 10 + below(50), age);
  }
  void act_with_charges(const std::string& number) {
    const std::string ref = "W" + std::to_string(below(4));
    json details = json::object();
    if (below(3) > 0) details["value_date"] = days_ago(8);
    if (const json one = any_payment("accepted"); below(4) == 0 && !one.is_null())
      details["loan"] = one["id"];
    const std::vector<std::function<void()>> acts{
        [&] { lend_late("L" + number); },
        [&] {
          details["wired"] = std::array{"0.30", "2", "4.50", "4.70", "9"}[below(5)];
          wire(ref, details);
        },
        [&] {  // It ends in the charges of the second loan.
          details["wired"] = "4.60";
          wire("V" + number, details);
        },
        [&] {
          details["fees"] = "0.50";
          bank.enter("pay", ref, {{"counterparty", "mill"}, {"amount", "4"}, {"details", details}});
        },
        [&] { bank.enter("reverse", ref); },
        [&] { mill.enter("repay", "R" + number, {{"amount", below(2) == 0 ? "1" : "4"}}); },
        [&] { mill.enter("pay", "P" + number, {{"amount", "2"}, {"counterparty", "alder"}}); },
        [&] { mill.repay_unasked(below(3) > 0); }};
    acts[below(acts.size())]();
    if (below(2) == 0) loop.run_for(10s);  // For what the wallets do unasked.
  }

  std::mt19937_64 dice_;
  bool has_charges_;
};

// Run it with `--gtest_shuffle --gtest_repeat=N` for fresh seeds.
void play_random_histories(bool has_charges) {
  constexpr uint64_t kSeeds = 10;
  const uint64_t first =
      GTEST_FLAG_GET(shuffle) ? ::testing::UnitTest::GetInstance()->random_seed() * kSeeds : 0;
  for (uint64_t seed = first; seed < first + kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    RandomHistory(seed, has_charges).play(/*loses_history=*/seed % 3 == 0);
  }
}

TEST(RecoveredHistory, ComesBackWholeAndNobodyIsToldTwiceToWire) { play_random_histories(false); }

TEST(RecoveredHistory, SoDoesOneWithChargesLateWiresAndUnaskedRepayments) {
  play_random_histories(true);
}

// In these a payment could pass a refund, a cut could keep one from drawing, a draw that passed a
// payment could make one draw less, and one could take the room of a release that it had followed.
// In the last, one could spend the cash of another.
TEST(RecoveredHistory, ARefundComesBackAsItWas) {
  for (const uint64_t seed : {5673, 6227, 6259, 6486, 6725}) {
    SCOPED_TRACE(seed);
    RandomHistory(seed, /*has_charges=*/true).play(/*loses_history=*/seed % 3 == 0);
  }
}

// The line is over its limit, so the refund cannot draw, and the bank's next payback needs it.
TEST(RecoveredHistory, ARefundStillSpendsAPaybackThatWasReversedAfterIt) {
  RandomHistory(16011, /*has_charges=*/true).play(/*loses_history=*/true);
}

TEST(RecoveredHistory, AReversalWaitsForThePaymentBeforeIt) {
  RandomHistory(6571, /*has_charges=*/true).play(/*loses_history=*/false);
}

TEST(RecoveredHistory, APaybackThatHadBeenSpentIsNotRepaidUnasked) {
  const testing::KnownBug bug("EPOCH-24");
  for (const uint64_t seed : {6533, 20316})
    RandomHistory(seed, /*has_charges=*/true).play(/*loses_history=*/seed % 3 == 0);
}

TEST(RecoveredHistory, TheDrawsForARefundComeBackAsTheyWere) {
  const testing::KnownBug bug("EPOCH-37");
  for (const uint64_t seed : {1021, 6101})
    RandomHistory(seed, /*has_charges=*/true).play(/*loses_history=*/false);
}

// Here the repayment would spend the draw's cash, and a later try of an invoice would not draw.
TEST(RecoveredHistory, ADrawWaitsForTheRepaymentBeforeIt) {
  RandomHistory(30789).play(/*loses_history=*/true);
}

// Here a payment that did not wait for a lost reversal would be returned.
TEST(RecoveredHistory, APaymentWaitsForTheReversalBeforeIt) {
  RandomHistory(10379).play(/*loses_history=*/false);
}

}  // namespace
}  // namespace pledger::service::recovery_replay_test
