// REPLAY-1: what the hub had concluded from a request does not outlast a recovery that gives it up.
#include "contracts/pool/api/hub/test_credits.h"

namespace pledger::service {
namespace {

using consortium::SetFrozen;

class GivenUp : public ::testing::Test, public CreditDesk {
 protected:
  void enact(auto action) {
    alder.ledger.enact(action);
    alder.loop.run_for(5s);
  }
  // Gives the last seal that a recovery keeps. What needs the thaw cannot be made again.
  ledger::SealNumber freeze_and_thaw() {
    enact(SetFrozen{true});
    const ledger::SealNumber kept = alder.ledger.anchor().seal;
    enact(SetFrozen{false});
    return kept;
  }
  void recover(ledger::SealNumber kept) {
    recover_ledger(alder, kept);
    alder.loop.run_for(30s);
    confirm_recovery(mill);
    confirm_recovery(alder);
    alder.loop.run_for(60s);
  }
  void end_patience() {
    alder.loop.set_clock_error(25h);
    alder.loop.run_for(60s);
  }
  void restart() {
    alder.cut_power_and_restart();
    alder.loop.run_for(60s);
  }
  json only_entry(const std::string& status) {
    const json found = bank.get("bank-entries?status=" + status).at("entries");
    EXPECT_EQ(found.size(), 1U) << "none is " << status << ": " << entries();
    return found.empty() ? json::object() : found.at(0);
  }
  Response book(const json& entry, const char* amount, const char* ref, size_t after) {
    const json details{{"invoice", ref}, {"value_date", "2027-01-16"}};
    const json part{{"member", "mill"}, {"amount", amount}, {"details", details}};
    Response reply =
        bank.call("enterer", "POST /v1/bank-entries/" + entry.value("id", "") + "/book",
                  {{"parts", {part}}, {"after_paybacks", after}});
    alder.loop.run_for(10s);
    return reply;
  }
};

TEST_F(GivenUp, ACreditWhosePaybackIsDroppedWaitsForAClerk) {
  const ledger::SealNumber kept = freeze_and_thaw();
  lend("INV-7");
  read(iso20022::notification(TestEntry{.amount = "40", .ref = "B1", .text = "INV-7"}));
  only_entry("booked");
  recover(kept);
  only_entry("booking");
  end_patience();
  json entry = only_entry("waiting");
  EXPECT_EQ(entry["reason"]["code"], "payback_failed");

  enact(SetFrozen{false});
  const std::string loan = lend("INV-7");
  ASSERT_EQ(book(entry, "40", "INV-7", 0).code(), "");
  restart();
  EXPECT_EQ(only_entry("booked")["unbooked"], "0.00");
  EXPECT_EQ(bank.get("loans/" + loan)["outstanding"], "60.00");
}

TEST_F(GivenUp, SoDoesOneThatLosesOnlyItsFirstPartThoughNobodyLookedMeanwhile) {
  const std::string old_loan = lend("INV-6", "30");
  const ledger::SealNumber kept = freeze_and_thaw();
  lend("INV-7");
  read(iso20022::notification(TestEntry{.amount = "130", .ref = "B1", .text = "INV-7 INV-6"}));
  ASSERT_EQ(only_entry("booked")["paybacks"].size(), 2U);
  recover(kept);
  end_patience();
  restart();
  json entry = only_entry("waiting");
  EXPECT_EQ(entry["reason"]["code"], "payback_failed");
  EXPECT_EQ(entry["unbooked"], "100.00");
  EXPECT_EQ(bank.get("loans/" + old_loan)["outstanding"], "0.00");
}

}  // namespace
}  // namespace pledger::service
