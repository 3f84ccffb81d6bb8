// Random histories of a bank's real wallet, against the one thing that its money sees: how often
// each invoice was given out to be wired. journal/wire-orders.md lists the faults that it finds.
#include <re2/re2.h>

#include <random>

#include "contracts/pool/api/hub/test_hub.h"
#include "testing/seeds.h"

namespace pledger::service {
namespace {

class HubHistory : HubDesk {
 public:
  explicit HubHistory(uint64_t seed) : dice_(seed), may_switch_(seed % 2 == 0) {}

  void play() {
    if (!may_switch_) bank.switch_on();
    alder.loop.run_for(2s);
    kept_ = alder.ledger.anchor().seal;
    images_.push_back(bank.image());
    for (int step = 0; step < 40 && !::testing::Test::HasFailure(); ++step) {
      take_step();
      alder.loop.run_for(std::chrono::milliseconds(below(2) * below(2500)));
      collect();
    }
    finish();
  }

 private:
  size_t below(size_t end) { return dice_() % end; }
  BankWallet& any_wallet() { return has_clone_ && below(2) == 0 ? twin_ : bank; }
  void tell(const char* what) { story_ += std::string(what) + ", "; }

  void take_step() {
    const size_t roll = below(100);
    if (roll < 20) return borrow();
    if (roll < 42) return accept_all(any_wallet());
    if (roll < 62) return poll(any_wallet());
    if (roll < 68) return wire_as_told(any_wallet());
    if (roll < 76) return tell("image"), images_.push_back(bank.image());
    if (roll < 80) return tell("crash"), alder.cut_power_and_restart();
    if (roll < 85) return put_back_unannounced();
    if (roll < 88) return start_clone();
    if (roll < 90) return restore(images_.at(below(images_.size())));
    if (roll < 93) return recover();
    if (roll < 96 && may_switch_) return switch_hub();
    mend();
  }

  void borrow() {
    tell("borrow");
    const json pair{
        {"ref", "INV-" + std::to_string(++invoices_)}, {"amount", "1"}, {"counterparty", "alder"}};
    mill.call("enterer", "POST /v1/draw-and-pay?wait=5", pair);
  }

  void accept_all(BankWallet& wallet) {
    tell("accept");
    const json page = wallet.get("payments?status=awaiting");
    for (const json& payment : page.value("payments", json::array()))
      wallet.call("enterer", "POST /v1/payments/accept", {{"ids", {payment["id"]}}});
  }

  void count_wire(const std::string& invoice, const std::string& how) {
    std::set<std::string>& ways = wired_[invoice];
    ways.insert(how);
    EXPECT_EQ(ways.size(), 1U) << invoice << " went as " << json(ways) << " after " << story_;
  }

  // The hub keeps a reference until it has a final answer, and often calls again before that.
  void poll(BankWallet& wallet) {
    tell("poll");
    const std::string body = json{{"ref", "F-" + std::to_string(files_)}}.dump();
    const auto request =
        TestService::request_by(wallet.token_of("hub"), "POST /v1/wire-files", body);
    calls_.emplace_back(files_, wallet.service.begin(request));
  }

  void collect() {
    std::erase_if(calls_, [&](const auto& numbered) {
      const auto& [number, call] = numbered;
      if (!call->is_whole) return call->is_over;
      if (may_lose_answers_ && below(4) == 0) return true;
      if (call->status == 200 || call->code() == "undone") files_ = std::max(files_, number + 1);
      const json file = call->json();
      const std::string xml = file.value("xml", json()).is_string() ? file["xml"] : "";
      re2::StringPiece rest = xml;
      for (std::string invoice; RE2::FindAndConsume(&rest, "<Ustrd>(.*)</Ustrd>", &invoice);)
        count_wire(invoice, file["message_id"]);
      return true;
    });
  }

  void wire_as_told(BankWallet& wallet) {
    const json page = wallet.get("payments?status=accepted");
    for (const json& payment : page.value("payments", json::array())) {
      const std::string id = payment["id"];
      if (wallet.get("requests?operation=accept&ref=" + id).value("/wire/by"_json_pointer, "") ==
          "you")
        count_wire(payment["ref"], "a clerk's " + id);
    }
  }

  // Clerks are safe from that only until a recovery loses its sign: see the journal.
  bool may_hide_a_restore() const { return !may_switch_ || !has_recovered_; }

  void put_back_unannounced() {
    if (!may_hide_a_restore()) return;
    tell("put back");
    has_hidden_ = true;
    BankWallet::Image now = bank.image();
    bank.start_on(images_.at(below(images_.size())));
    images_.push_back(std::move(now));
  }

  void start_clone() {
    if (!may_hide_a_restore()) return;
    tell("clone");
    has_hidden_ = has_clone_ = true;
    twin_.start_on(below(2) == 0 ? bank.image() : images_.at(below(images_.size())));
  }

  void restore(const BankWallet::Image& image) {
    tell("restore");
    alder.put_back(image.storage->after_power_cut());
    stop_clone();
    alder.loop.run_for(30s);
    confirm_recovery(alder, "admin", "admin");
    bank.restore(bank.image());
    bank.approve_accounts();
  }

  // A store that was made from the seed sends nothing until it is confirmed.
  void stop_clone() {
    if (!std::exchange(has_clone_, false)) return;
    images_.push_back(twin_.image());
    twin_.start_on(idle_);
  }

  // The disaster may take the bank's wallet too, and an image may then run in its place.
  void recover() {
    if (may_switch_ && has_hidden_) return;
    tell("recover");
    has_recovered_ = true;
    for (auto& relay : alder.network.relays) relay = {.refuses = true};
    alder.loop.run_for(5s);
    collect();
    if (below(2) == 0) put_back_unannounced();
    recover_ledger(alder, kept_ + below(alder.ledger.anchor().seal - kept_ + 1));
    alder.loop.run_for(30s);
    confirm_recovery(mill);
    confirm_recovery(alder, bank.token_of("enterer"), bank.token_of("administrator"));
    alder.loop.run_for(30s);
    kept_ = alder.ledger.anchor().seal;
  }

  void switch_hub() {
    tell("switch");
    bank.get("hub").value("on", false) ? bank.with_consent("DELETE /v1/hub") : bank.switch_on();
  }

  // An administrator who asks the hub and the clerks, and has no other wallet running.
  void mend() {
    tell("mend");
    stop_clone();
    alder.loop.run_for(40s);
    collect();
    if (bank.call("enterer", "GET /v1/session").status != 200) restore(bank.image());
    confirm_recovery(alder, bank.token_of("enterer"), bank.token_of("administrator"));
    const json page = bank.get("wires?limit=1000");
    for (const json& one : page.value("orders", json::array())) {
      const bool has_gone = wired_.contains(one["ref"]);
      if (one["status"] == "unknown" || (one["status"] == "sent" && !has_gone))
        bank.resolve(one, has_gone ? "wired" : "send");
    }
  }

  // With the hub on throughout, nothing that the bank has accepted may be left unwired either.
  void finish() {
    may_lose_answers_ = false;
    for (int round = 0; round < 3; ++round) {
      mend();
      if (round == 0) {  // So that no history passes for want of a payment.
        borrow();
        alder.loop.run_for(10s);
        accept_all(bank);
        alder.loop.run_for(10s);
      }
      poll(bank);
      alder.loop.run_for(30s);
      collect();
    }
    wire_as_told(bank);
    EXPECT_FALSE(wired_.empty()) << story_;
    if (may_switch_) return;
    const json page = bank.get("payments?status=accepted&limit=1000");
    for (const json& payment : page.at("payments"))
      EXPECT_TRUE(wired_.contains(payment["ref"])) << payment << order(payment["id"]) << story_;
  }

  std::mt19937_64 dice_;
  const bool may_switch_;
  TestService clone_{consortium::kAlder, alder};
  BankWallet twin_{clone_};
  const BankWallet::Image idle_ = twin_.image();
  std::vector<BankWallet::Image> images_;
  std::vector<std::pair<int, std::shared_ptr<Response>>> calls_;
  std::map<std::string, std::set<std::string>> wired_;
  std::string story_;
  ledger::SealNumber kept_ = 0;
  int invoices_ = 0;
  int files_ = 0;
  bool has_recovered_ = false;
  bool may_lose_answers_ = true;
  bool has_clone_ = false;
  bool has_hidden_ = false;
};

class HubModel : public ::testing::TestWithParam<uint32_t> {};

TEST_P(HubModel, NoPaymentIsGivenOutTwice) { HubHistory(test_seed(GetParam())).play(); }

INSTANTIATE_TEST_SUITE_P(Seeds, HubModel, ::testing::Range<uint32_t>(1, 13));

}  // namespace
}  // namespace pledger::service
