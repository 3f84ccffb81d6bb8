// Random histories of a bank whose clerks cancel, and whose own bank rejects, returns and repeats.
// The model knows which money is out. An invoice never has two wires out, none is both wired and
// cancelled, and in the end each that stands has been wired, though the administrator looks only at
// orders that ask for a person. model_test.cpp has the histories of clones and hidden images.
#include <re2/re2.h>

#include <random>

#include "contracts/pool/api/hub/test_orders.h"
#include "testing/seeds.h"

namespace pledger::service {
namespace {

class CancellingHistory : HubDesk {
 public:
  explicit CancellingHistory(uint64_t seed) : dice_(seed) {}

  void play() {
    bank.switch_on();
    if (below(2) == 0) bank.with_consent("PUT /v1/policy", {{"approval_above", "1000"}});
    start_with_staff_as_a_copy(second_);
    kept_ = alder.ledger.anchor().seal;
    backups_.push_back(bank.image());
    for (int step = 0; step < 60 && !::testing::Test::HasFailure(); ++step) {
      take_step();
      alder.loop.run_for(std::chrono::milliseconds(below(2) * below(4000)));
      collect();
    }
    if (!::testing::Test::HasFailure()) finish();
  }

 private:
  struct Transfer {
    std::string invoice, order, instruction, uetr, message;
    bool is_out = false;
    bool was_rejected = false;
  };

  size_t below(size_t end) { return dice_() % end; }
  void tell(const std::string& what) { story_ += what + ", "; }

  void take_step() {
    const size_t roll = below(100);
    if (roll < 14) return lend_one();
    if (roll < 30) return poll();
    if (roll < 48) return read_news();
    if (roll < 62) return cancel();
    if (roll < 68) return decide();
    if (roll < 72) return cancel_at_the_copy();
    if (roll < 80) return bank_acts();
    if (roll < 84) return try_returned_payments_again();
    if (roll < 88) return tell("backup"), backups_.push_back(bank.image());
    if (roll < 90) return tell("crash"), alder.cut_power_and_restart(), alder.wait_until_ready();
    if (roll < 93) return restore();
    if (roll < 95) return recover();
    administer(/*is_last=*/false);
  }

  // The borrower and the bank's clerks.

  void ask_for(const std::string& invoice, bool try_again) {
    const json pair{
        {"ref", invoice}, {"amount", "1"}, {"counterparty", "alder"}, {"try_again", try_again}};
    mill.call("enterer", "POST /v1/draw-and-pay?wait=10", pair);
    alder.loop.run_for(3s);
    accept_all();
  }

  void accept_all() {
    for (const json& payment : payments("awaiting"))
      bank.call("enterer", "POST /v1/payments/accept?wait=10", {{"ids", {payment["id"]}}});
  }

  void lend_one() {
    tell("lend INV-" + std::to_string(++invoices_));
    ask_for("INV-" + std::to_string(invoices_), false);
  }

  json payments(const std::string& status) {
    return bank.get("payments?limit=1000&status=" + status).value("payments", json::array());
  }

  std::optional<json> any_accepted() {
    const json all = payments("accepted");
    return all.empty() ? std::nullopt : std::optional(all[below(std::min<size_t>(all.size(), 3))]);
  }

  // Those whose last payment was cancelled.
  std::set<std::string> cancelled_invoices() {
    std::set<std::string> invoices;
    for (const json& payment : payments("returned")) invoices.insert(payment["ref"]);
    for (const char* status : {"awaiting", "accepted"}) {
      for (const json& payment : payments(status)) invoices.erase(payment["ref"]);
    }
    for (const std::string& invoice : invoices)
      EXPECT_FALSE(is_out(invoice)) << invoice << " is wired and cancelled after " << story_;
    return invoices;
  }

  void try_returned_payments_again() {
    for (const std::string& invoice : cancelled_invoices()) {
      tell("retry " + invoice);
      ask_for(invoice, true);
    }
  }

  // These clerks never ask what has been wired.
  void cancel() {
    const std::optional<json> payment = any_accepted();
    if (!payment) return;
    const std::string id = payment->at("id");
    const size_t way = below(4);
    tell("cancel " + std::string(payment->at("ref")) + " by way " + std::to_string(way));
    if (way == 0) {
      const json import = upload_cancellation(bank, id, "1").json();
      if (import.contains("id")) imports_.push_back(import["id"]);
    } else if (way == 1 && !imports_.empty()) {
      const std::string& import = imports_[below(imports_.size())];
      bank.call("enterer", "POST /v1/imports/" + import + "/retry?rows=rejected");
    } else {
      bank.call("enterer", "POST /v1/requests",
                {{"operation", "cancel"}, {"ref", id}, {"try_again", true}});
    }
  }

  void decide() {
    const char* decision = below(3) == 0 ? "reject" : "approve";
    tell(decision);
    decide_on_all(bank, decision);
  }

  // Its clerk does not ask either. Its administrator does, and sees the cancellation through.
  void cancel_at_the_copy() {
    const std::optional<json> payment = any_accepted();
    if (!payment) return;
    tell("the copy cancels " + std::string(payment->at("ref")));
    const json request{{"operation", "cancel"}, {"ref", payment->at("id")}, {"try_again", true}};
    if (copy_.call("enterer", "POST /v1/requests", request).code() != "conflict") return;
    settle_down();
    const json theirs = copy_.get("wires/" + std::string(payment->at("id")));
    if (is_out(payment->at("ref")) || !theirs.contains("revision")) return;
    copy_.resolve(theirs, "not_wired");
    copy_.call("enterer", "POST /v1/requests?wait=30", request);
    settle_down();
  }

  // The hub, which repeats a reference until it has a final answer, and its bank.

  void poll() {
    tell("poll");
    const std::string body = json{{"ref", "F-" + std::to_string(files_)}}.dump();
    calls_.emplace_back(files_, alder.begin(TestService::request_by(bank.token_of("hub"),
                                                                    "POST /v1/wire-files", body)));
  }

  void collect() {
    std::erase_if(calls_, [&](const auto& numbered) {
      const auto& [number, call] = numbered;
      if (!call->is_whole) return call->is_over;
      if (is_unruly_ && below(4) == 0) return tell("lose an answer"), true;
      if (call->status == 200 || call->code() == "undone") files_ = std::max(files_, number + 1);
      const json file = call->json();
      if (file.value("xml", json()).is_string() && messages_.insert(file["message_id"]).second)
        wire(file["message_id"], file["xml"]);
      return true;
    });
  }

  void settle_down() {
    alder.loop.run_for(30s);
    collect();
  }

  bool is_out(const std::string& invoice) const {
    return std::ranges::any_of(
        transfers_, [&](const Transfer& one) { return one.invoice == invoice && one.is_out; });
  }

  void wire(const std::string& message, const std::string& xml) {
    static const RE2 kTransfer(
        "(?s)<InstrId>(.*?)<.*?<EndToEndId>(.*?)<.*?<UETR>(.*?)<.*?<Ustrd>(.*?)<");
    re2::StringPiece rest = xml;
    for (Transfer one{.message = message}; RE2::FindAndConsume(
             &rest, kTransfer, &one.instruction, &one.order, &one.uetr, &one.invoice);) {
      EXPECT_FALSE(is_out(one.invoice)) << one.invoice << " is given out twice after " << story_;
      one.was_rejected = is_unruly_ && below(5) < 2;
      one.is_out = !one.was_rejected;
      tell((one.is_out ? "pay " : "reject ") + one.invoice);
      if (below(3) == 0) news_.push_back(report(one, "ACCP", ""));
      news_.push_back(one.is_out ? movement(one, "DBIT") : report(one, "RJCT", "AC04"));
      transfers_.push_back(one);
    }
  }

  // Banks give back any of a transfer's ids.
  std::string ids_of(const Transfer& one, const std::string& prefix) {
    const size_t form = below(4);
    return iso20022::xml(prefix + "InstrId", form == 0 ? one.instruction : "") +
           iso20022::xml(prefix + "EndToEndId", form < 3 ? one.order : "") +
           iso20022::xml(prefix + "UETR", form == 3 ? one.uetr : "");
  }

  // They put the status at any level, and a hub may put the transfer in a file of its own.
  std::string report(const Transfer& one, const std::string& code, const std::string& reason,
                     const std::string& original = "") {
    using iso20022::xml;
    const std::string id = "R" + std::to_string(++words_);
    const bool is_hubs_own = below(2) == 0;
    const bool is_at_the_top = is_hubs_own && below(2) == 0;
    const std::string group = xml("OrgnlMsgId", is_hubs_own ? "HUB-" + id : one.message) +
                              xml("OrgnlMsgNmId", original) +
                              xml("GrpSts", is_at_the_top ? code : "");
    const std::string own = ids_of(one, "Orgnl") + xml("TxSts", is_at_the_top ? "" : code) +
                            xml("StsRsnInf/Rsn/Cd", reason);
    return xml("Document/CstmrPmtStsRpt", xml("GrpHdr/MsgId", id) +
                                              xml("OrgnlGrpInfAndSts", group) +
                                              xml("OrgnlPmtInfAndSts/TxInfAndSts", own));
  }

  std::string movement(const Transfer& one, const std::string& way) {
    const std::string id = "B" + std::to_string(++words_);
    return iso20022::statement(
        TestEntry{.amount = "1",
                  .ref = id,
                  .way = way,
                  .refs = ids_of(one, ""),
                  .beside = iso20022::xml("RvslInd", way == "CRDT" ? "true" : "")},
        id);
  }

  // Gives the code of the error, if any.
  std::string hand_in(const std::string& file) {
    const auto request = TestService::request_by(bank.token_of("hub"), "POST /v1/bank-files", file);
    return alder.send(request).code();
  }

  // Files come late, in any order, and again.
  void read_news() {
    for (size_t count = std::min<size_t>(news_.size(), 3); count > 0; --count) {
      const size_t at = news_.size() - 1 - below(below(4) == 0 ? news_.size() : count);
      tell("read " + std::to_string(at));
      hand_in(news_[at]);
    }
  }

  void bank_acts() {
    if (transfers_.empty()) return;
    const size_t at = transfers_.size() - 1 - below(std::min<size_t>(transfers_.size(), 3));
    if (!transfers_[at].is_out) return repair(at);
    Transfer& one = transfers_[at];
    const size_t act = below(3);
    tell(std::array{"duplicate ", "refuse to recall ", "return "}.at(act) + one.invoice);
    if (act == 2) one.is_out = false;
    news_.push_back(act == 0   ? report(one, "RJCT", "AM05")
                    : act == 1 ? report(one, "RJCT", "AG01", "camt.055.001.08")
                               : movement(one, "CRDT"));
  }

  // The bank pays what it had rejected. No wallet could undo what it has done before it hears of
  // that, so this needs a loan that stands, and is told at once. A cancellation may await approval.
  void repair(size_t at) {
    settle_down();
    Transfer& one = transfers_[at];
    const auto is_its = [&](const json& payment) { return payment["ref"] == json(one.invoice); };
    const auto is_another_try = [&](const Transfer& other) {
      return &other != &one && other.invoice == one.invoice;
    };
    if (!one.was_rejected || std::ranges::none_of(payments("accepted"), is_its) ||
        std::ranges::any_of(payments("returned"), is_its) ||
        std::ranges::any_of(transfers_, is_another_try))
      return;
    tell("repair " + one.invoice);
    news_.push_back(movement(one, "DBIT"));
    ASSERT_EQ(hand_in(news_.back()), "") << story_;
    one.is_out = true;
    one.was_rejected = false;
  }

  // Faults, and the administrator.

  void restore() {
    tell("restore");
    alder.put_back(backups_.at(below(backups_.size())).storage->after_power_cut());
    alder.loop.run_for(30s);
    confirm_recovery(alder, "admin", "admin");
    bank.restore(bank.image());
    bank.approve_accounts();
  }

  void recover() {
    tell("recover");
    recover_ledger(alder, kept_ + below(alder.ledger.anchor().seal - kept_ + 1));
    settle_down();
    confirm_recovery(mill);
    confirm_recovery(alder, bank.token_of("enterer"), bank.token_of("administrator"));
    confirm_recovery(second_, "enterer");
    alder.loop.run_for(60s);
    kept_ = alder.ledger.anchor().seal;
  }

  // It asks the bank about an order that is `unknown`, and takes `rejected` on trust.
  void administer(bool is_last) {
    tell("administer");
    settle_down();
    confirm_recovery(alder, bank.token_of("enterer"), bank.token_of("administrator"));
    cancelled_invoices();
    const json page = bank.get("wires?limit=1000");
    for (const json& one : page.value("orders", json::array())) {
      const bool has_gone = std::ranges::any_of(transfers_, [&](const Transfer& transfer) {
        return one["id"] == json(transfer.order) && transfer.is_out;
      });
      const bool is_urgent = !is_last && one["status"] == "sent" && !has_gone && below(4) == 0;
      const char* if_unpaid = is_last || below(2) == 0 ? "send" : "not_wired";
      if (one["status"] == "unknown" || is_urgent) {
        if (bank.resolve(one, has_gone ? "wired" : if_unpaid).code() == "conflict")
          bank.resolve(one, "not_wired");
      } else if (one["status"] == "rejected") {
        bank.resolve(one, if_unpaid);
      }
    }
  }

  void finish() {
    is_unruly_ = false;
    administer(/*is_last=*/false);
    decide_on_all(bank, "approve");
    lend_one();
    for (int round = 0; round < 4; ++round) {
      for (const std::string& file : std::vector(news_)) ASSERT_EQ(hand_in(file), "") << story_;
      administer(/*is_last=*/true);
      poll();
      settle_down();
    }
    cancelled_invoices();
    const json accepted = payments("accepted");
    EXPECT_FALSE(accepted.empty()) << story_;
    const json waiting = bank.get("bank-entries?status=waiting&limit=1000").at("entries");
    for (const json& payment : accepted) {
      const json its = order(payment["id"]);
      const auto names_it = [&](const json& entry) { return entry["order"] == its["id"]; };
      EXPECT_TRUE(is_out(payment["ref"]) || std::ranges::any_of(waiting, names_it))
          << its << " is left unwired after " << story_;
    }
  }

  std::mt19937_64 dice_;
  TestService second_{consortium::kAlder, alder};
  BankWallet copy_{second_};
  std::vector<BankWallet::Image> backups_;
  std::vector<std::pair<int, std::shared_ptr<Response>>> calls_;
  std::vector<std::string> imports_;
  std::set<std::string> messages_;
  std::vector<Transfer> transfers_;
  std::vector<std::string> news_;
  std::string story_;
  ledger::SealNumber kept_ = 0;
  int invoices_ = 0;
  int files_ = 0;
  int words_ = 0;
  bool is_unruly_ = true;  // The hub loses answers, and the bank rejects.
};

class CancellationsModel : public ::testing::TestWithParam<uint32_t> {};

TEST_P(CancellationsModel, NoPaymentIsWiredTwiceOrWiredAndCancelled) {
  CancellingHistory(test_seed(GetParam())).play();
}

INSTANTIATE_TEST_SUITE_P(Seeds, CancellationsModel, ::testing::Range<uint32_t>(1, 13));

}  // namespace
}  // namespace pledger::service
