#pragma once

#include <random>

#include "recoveries/line.h"

namespace pledger::service::recoveries {

// Two banks and their borrower work at once on tight lines, and nobody waits for an answer. So
// requests share transactions, and race the wallets' duties. The three confirm in any order.
class BusyHistory : public Line {
 public:
  explicit BusyHistory(uint64_t seed) : Line(seed), dice_(seed) {}

  void play() {
    set_terms({.fee = {below(2) == 0 ? 0U : 100'000U}});
    birch_.enter("grant", "G", {{"amount", "20"}, {"counterparty", "mill"}});
    leave_room(int64_t(20 + below(10)));
    mill.repay_unasked(below(4) > 0);
    std::vector<ledger::SealNumber> seals{now()};
    for (int step = 0; step < 40; ++step) {
      act(std::to_string(step));
      loop.run_for(below(3) == 0 ? int(below(8'000)) * 1ms : int(below(300)) * 1ms);
      if (step < 20) seals.push_back(bank.ledger.anchor().seal);
    }
    loop.run_for(90s);
    std::array<Party*, 3> parties{&bank, &birch_, &mill};
    const std::array before{bank.deeds(), birch_.deeds(), mill.deeds()};
    const ledger::SealNumber kept = seals[below(seals.size())];
    SCOPED_TRACE(fmt::format("Kept up to position {}. Before: {}",
                             bank.ledger.seals().at(kept - 1).header.end, mill.story()));
    if (below(3) == 0) without_undo_log = {&bank, &mill};
    recover(kept);
    maybe_recover_again(parties);
    std::ranges::sort(parties, {},
                      [this, ranks = std::array{dice_(), dice_(), dice_()}](Party* one) {
                        return ranks.at(one == &bank ? 0 : one == &mill ? 1 : 2);
                      });
    for (Party* party : parties) {
      party->confirm();
      loop.run_for(int(below(3'000)) * 1ms);
      if (below(3) == 0) party->cut_power_and_restart();
      loop.run_for(int(below(2)) * 30s);
    }
    loop.run_for(240s);
    SCOPED_TRACE("After: " + mill.story());
    expect_same(before[0], bank.deeds());
    expect_same(before[1], birch_.deeds());
    expect_same(before[2], mill.deeds());
    expect_same(bank.loans_with("mill"), mill.loans_with("alder"));
    expect_same(birch_.loans_with("mill"), mill.loans_with("birch"));
  }

 private:
  size_t below(size_t end) { return dice_() % end; }
  static void ask(Party& party, const char* operation, const std::string& ref,
                  json order = json::object()) {
    order.update({{"operation", operation}, {"ref", ref}});
    party.call("both", "POST /v1/requests?wait=0", order);
  }

  // Some of these are refused, and some are not taken at all.
  void act(const std::string& number) {
    const bool is_alder = below(3) > 0;
    Party& lender = is_alder ? bank : birch_;
    const char* name = is_alder ? "alder" : "birch";
    const std::string sum = std::to_string(1 + below(6));
    const json to_mill{{"amount", sum}, {"counterparty", "mill"}};
    const auto pay_back = [&] {
      ask(lender, "pay", paybacks_.emplace_back(&lender, "W" + number).second, to_mill);
    };
    const auto answer = [&] {
      for (const json& one : lender.payments("awaiting"))
        ask(lender, below(4) == 0 ? "return" : "accept", one["id"]);
    };
    const auto borrow = [&] {
      mill.call("enterer", "POST /v1/draw-and-pay?wait=0",
                {{"ref", "I" + number}, {"amount", sum}, {"counterparty", name}});
    };
    const std::vector<std::function<void()>> acts{
        borrow,
        borrow,
        answer,
        answer,
        pay_back,
        pay_back,
        pay_back,
        [&] {
          if (paybacks_.empty()) return;
          const auto& [payer, ref] = paybacks_[below(paybacks_.size())];
          ask(*payer, "reverse", ref);
        },
        [&] { ask(lender, "cut", "C" + number, to_mill); },
        [&] { ask(lender, "grant", "G" + number, to_mill); },
        [&] { ask(mill, "draw", "D" + number, {{"amount", sum}}); },
        [&] { ask(mill, "repay", "R" + number, {{"amount", sum}}); },
        [&] { ask(mill, "pay", "P" + number, {{"amount", sum}, {"counterparty", name}}); },
        [&] { ask(mill, "release", "L" + number, {{"amount", sum}, {"counterparty", name}}); }};
    acts[below(acts.size())]();
  }

  std::mt19937_64 dice_;
  Party birch_{consortium::kBirch, bank};
  std::vector<std::pair<Party*, std::string>> paybacks_;
};

}  // namespace pledger::service::recoveries
