#pragma once

#include <random>

#include "recoveries/line.h"

namespace pledger::service::recoveries {

// Any suffix of a random history is lost, and either side confirms first.
class RandomHistory : public Line {
 public:
  // With charges, the line has a fee and interest, money is booked late, and the borrower's wallet
  // may repay unasked.
  explicit RandomHistory(uint64_t seed, bool has_charges = false)
      : Line(seed), dice_(seed), has_charges_(has_charges) {}

  bool has_servicing = false;  // It needs charges.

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
      if (has_servicing && below(2) == 0) do_servicing(std::to_string(step));
      has_charges_&& below(2) == 0 ? act_with_charges(std::to_string(step))
                                   : act(std::to_string(step));
      seals.push_back(now());
    }
    const ledger::SealNumber kept = seals[below(seals.size())];
    const ledger::Position end = bank.ledger.seals().at(kept - 1).header.end;
    const bool is_bank_first = below(2) == 0;
    const Duration crash_after = int(below(4)) * 700ms;
    if (!loses_history && below(2) == 0) without_undo_log = {&bank, &mill};
    loop.run_for(90s);
    std::map<json, json> wirers;  // By payment.
    for (const json& payment : bank.payments("accepted")) {
      const json& wirer = wirers[payment["id"]] = accept_again(payment)["wire"]["by"];
      const bool is_open = bank.get("/v1/loans/" + payment.value("id", "")).at("status") == "open";
      EXPECT_TRUE(wirer == "you" || (!is_open && wirer == "nobody")) << wirer;
    }
    expect_all_back(kept, is_bank_first, crash_after);
    for (const json& payment : bank.payments("accepted")) {
      json answer = accept_again(payment);
      EXPECT_EQ(answer["wire"]["by"],
                answer["receipt"]["position"] < end ? wirers[payment["id"]] : json("unknown"));
    }
  }

 private:
  size_t below(size_t end) { return dice_() % end; }
  json accept_again(const json& payment) { return bank.enter("accept", payment["id"]); }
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
  void do_servicing(const std::string& number) {
    const json one = any_payment("accepted");
    const json other = any_payment("accepted");
    if (one.is_null()) return;
    const std::string ref = below(2) == 0 ? "W" + std::to_string(below(4)) : "X" + number;
    const auto enter = [&](const char* operation, const json& details) {
      bank.enter(operation, ref, {{"counterparty", "mill"}, {"details", details}});
    };
    const std::vector<std::function<void()>> acts{
        [&] { enter("pay", {{"wired", "6"}, {"hold_surplus", true}, {"loan", one["id"]}}); },
        [&] { enter("pay", {{"wired", "5"}, {"loans", json::array({one["id"], other["id"]})}}); },
        [&] { enter("pay", {{"from_credit", "0.70"}}); },
        [&] { enter("pay", {{"wired_back", "0.50"}}); },
        [&] { enter("pay", {{"waived", "0.45"}, {"loan", one["id"]}}); },
        [&] { enter("pay", {{"waived_fees", "0.10"}, {"loan", one["id"]}}); },
        [&] { enter("write-off", {{"loan", one["id"]}}); },
        [&] { enter("reprice", {{"new_rate", "72"}, {"value_date", days_ago(10)}}); },
        [&] {
          enter("reprice", {{"new_rate", "9"}, {"value_date", days_ago(5)}, {"loan", one["id"]}});
        }};
    acts[below(acts.size())]();
  }

  std::mt19937_64 dice_;
  bool has_charges_;
};

}  // namespace pledger::service::recoveries
