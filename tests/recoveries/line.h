// A bank and its borrower, each with a real wallet, and a ledger that can lose its newest seals.
#pragma once

#include <random>

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "contracts/pool/wallet/codes.h"
#include "contracts/pool/wallet/engine.h"
#include "service/testing/story.h"
#include "testing/seeded_random.h"
#include "wallet/sync/bookmark.h"

namespace pledger::service::recoveries {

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
  // So it must read the whole ledger again after a recovery.
  void lose_undo_log() {
    loop.run_for(2s);
    wallet::WriteBatch batch;
    for (const auto rows = storage->list("undo.1", {}); const wallet::Row& row : rows.value())
      batch.tables["undo.1"][row.key] = std::nullopt;
    EXPECT_TRUE(storage->apply_and_sync(batch));
    cut_power_and_restart();
    wait_until_ready();
  }
  void confirm() {
    const json seen{{"last", get("/v1/recovery").at("last")}};
    EXPECT_EQ(call("administrator", "POST /v1/recovery/confirm", seen).status, 200);
  }
  pool::Engine& engine() { return context().wallet.contract<pool::Engine>(); }
  void repay_unasked(bool does) {
    wait_until_ready();
    engine().lending().set_repays_unasked(does);
  }
  std::vector<json> payments(const std::string& status) {
    return get("/v1/payments?limit=1000&status=" + status).at("payments");
  }
  pool::CreditLine line() { return engine().book().line({consortium::kAlder, consortium::kMill}); }
  std::string story() {
    std::string text;
    for (const json history = get("/v1/history?limit=1000"); json entry : history.at("entries")) {
      text.insert(
          0, fmt::format("\n{} {} {} {} {} {}", entry["sequence"].get<uint64_t>() / 256,
                         entry.value("operation", ""), entry["counterparty"].dump(),
                         entry["ref"].dump(), entry["amount"].dump(), entry.value("status", "")));
    }
    return text;
  }
  // In full, but for the name of the other side and the write-offs, which only a bank knows.
  std::multiset<std::string> loans_with(const std::string& member) {
    std::multiset<std::string> all;
    for (const json loans = get("/v1/loans?limit=1000"); json loan : loans.at("loans")) {
      if (loan.at("member") != member) continue;
      for (const char* field : {"member", "written_off"}) loan.erase(field);
      if (loan["status"] == "written_off") loan["status"] = "open";
      all.insert(loan.dump());
    }
    return all;
  }
  // All that it has done or got, without what a recovery may change: ids, positions and times.
  std::multiset<std::string> deeds() {
    wait_until_ready();
    const pool::Balances held = on_ledger();
    std::multiset<std::string> all{fmt::format("room {}, drawn {}, cash {}", held.room.cents,
                                               held.drawn.cents, held.cash.cents)};
    all.insert(fmt::format("a credit of {}", line().credit.value.cents));
    // The wallet's next duties follow from whose cash it takes to be unspent.
    for (const auto& [id, left] : engine().lending().payback_cash().unspent())
      all.insert(fmt::format("{} is left of a payback of {}", left.amount.cents, left.bank));
    for (const json loans = get("/v1/loans?limit=1000"); json loan : loans.at("loans")) {
      std::string text = "loan";
      for (const char* field : {"ref", "status", "due", "outstanding", "fee_paid", "interest_paid"})
        text += " " + loan.at(field).dump();
      for (const char* field : {"rate", "principal_waived", "interest_waived", "fee_waived"})
        text += " " + loan[field].dump();
      all.insert(text);
    }
    for (const json history = get("/v1/history?limit=1000"); json entry : history.at("entries")) {
      const std::string ref = entry["ref"].is_null() ? "" : entry["ref"];
      const bool has_id = pool::parse_place(ref) || ref.find(" P") != std::string::npos;
      // What a clerk had asked under a lost id is withdrawn there, and made under the new one.
      if (pool::parse_place(ref) && entry["status"] != "committed") continue;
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
  std::vector<Party*> without_undo_log;  // At each recovery.
  // If set, a second recovery comes while the wallets are asking again, at a moment that it draws.
  std::optional<std::mt19937_64> second_recovery;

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
    for (Party* party : without_undo_log) party->lose_undo_log();
    for (auto& relay : bank.network.relays) relay = {.refuses = true};
    loop.run_for(5s);
    bank.network.recover(kept);
    for (auto& relay : bank.network.relays) relay = afterwards;
    loop.run_for(gone > 0 ? 90s : 20s);
  }
  void maybe_recover_again(std::span<Party* const> parties) {
    if (!second_recovery) return;
    std::mt19937_64& dice = *second_recovery;
    std::vector<ledger::SealNumber> seals{now()};
    for (Party* party : parties) {
      if (dice() % 8 > 0) party->confirm();
    }
    for (uint64_t looks = 1 + dice() % 30; looks > 0; --looks) {
      loop.run_for(500ms);
      seals.push_back(bank.ledger.anchor().seal);
    }
    recover(seals[dice() % 2 == 0 ? 0 : dice() % seals.size()]);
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
    maybe_recover_again(std::array{&bank, &mill});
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
    expect_same(bank.loans_with("mill"), mill.loans_with("alder"));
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
    if (!gone.empty() || !added.empty())
      ADD_FAILURE() << fmt::format("gone [{}], added [{}]", fmt::join(gone, "; "),
                                   fmt::join(added, "; "));
  }
};

class Replaying : public ::testing::Test, public Line {};

}  // namespace pledger::service::recoveries
