#include "sim/books.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "notes/scanner.h"

namespace pledger::sim {
namespace {

using pool::Balances;
using pool::Operation;
using pool::Outcome;

Balances after_sending(Balances balances, const pool::Request& request) {
  const notes::Amount amount = request.amount;
  switch (request.operation) {
    case Operation::draw:
      return balances + Balances{-amount, amount, amount};
    case Operation::repay:
      return balances + Balances{amount, -amount, -amount};
    case Operation::pay:
      return balances - Balances{.cash = amount};
    default:
      return balances - Balances{.room = amount};
  }
}

bool is_short(const Balances& balances, Outcome reason) {
  return (reason == Outcome::no_room && balances.room.cents < 0) ||
         (reason == Outcome::no_debt && balances.drawn.cents < 0) ||
         (reason == Outcome::no_cash && balances.cash.cents < 0);
}

bool asks_for(const wallet::Order& order, const pool::Request& request) {
  return order.amount == request.amount && order.to == request.to;
}

// A restored wallet knows no clerks' names.
bool is_same_line(const wallet::HistoryEntry& first, const wallet::HistoryEntry& second) {
  return std::tie(first.position, first.what, first.after) ==
         std::tie(second.position, second.what, second.after);
}

pool::State::Ptr state_of(const Founding& founding) {
  ledger::MemorySpentSet spent;
  ledger::Ledger ledger(founding.id, spent);
  ledger.found(founding.genesis->founding).value();
  return pool::State::read(founding.id, ledger.sealed_fields()).value();
}

}  // namespace

Books::Key Books::key_of(const wallet::Order& order) {
  return {order.operation, absl::AsciiStrToUpper(absl::StripAsciiWhitespace(order.ref))};
}

void Books::on_entered(MemberId member, const wallet::Order& order, ledger::Position told_end) {
  parties_[member]
      .entered.try_emplace(key_of(order), told_end)
      .first->second.orders.push_back(order);
}

void Books::on_answer(MemberId member, const wallet::Order& order, const wallet::Answer& answer) {
  const pool::Request& request = answer.state.request;
  report_.require(answer.state.outcome && Key(request.operation, request.ref) == key_of(order) &&
                      answer.is_conflict() != asks_for(order, request),
                  Promise::exactly_once, "an answer is not to the order that was entered");
  parties_[member].entered.at(key_of(order)).answers.push_back(answer.state);
  report_[Count::conflicts] += answer.is_conflict();
}

void Books::on_history(MemberId member, const History& history,
                       const std::vector<wallet::RequestState>& answered) {
  for (const wallet::RequestState& state : answered) {
    const auto shows_it = [&](const wallet::HistoryEntry& line) {
      const auto* decision = std::get_if<pool::Decision>(&line.what);
      return line.position == state.position && decision && decision->request == state.request;
    };
    report_.require(std::ranges::any_of(history, shows_it), Promise::reads_own_writes,
                    "a history lacks a request that its wallet had answered");
  }
  parties_[member].histories.push_back(history);
}

void Books::on_closing(MemberId member, const History& history, const Balances& balances) {
  parties_[member].closings.emplace_back(history, balances);
}

// Only the senders' own boxes are read: what receivers get is worked out here.
void Books::replay(const std::vector<ledger::Seal>& seals) {
  const Founding& founding = world_.founding;
  const pool::State::Ptr state = state_of(founding);
  std::vector<notes::ViewingKey> keys;
  std::vector<notes::Scanner> scanners;
  for (MemberId member = 0; member < kMembers; ++member) {
    keys.push_back(notes::viewing_key(notes::spending_key(founding.seeds[member])));
    scanners.emplace_back(keys.back(), member);
    parties_[member].balances_before[0] = founding.opening[member];
  }
  for (const auto& [header, scan, detail, evidence] : std::span(seals).subspan(1)) {
    for (size_t row = 0; row < scan.rows.size(); ++row) {
      const ledger::Position position = header.end - scan.rows.size() + row;
      for (MemberId member = 0; member < kMembers; ++member) {
        if (scanners[member].find({&scan.rows[row], 1}).empty()) continue;
        const pool::Effects effects =
            pool::read_own(*state, keys[member], member, scan.rows[row], detail.rows[row]).value();
        for (const auto& [request, outcome] : effects.decisions) {
          parties_[member].decided[{request.operation, request.ref}].push_back(
              {{request, outcome}, position});
          if (outcome == Outcome::committed) take_effect(member, request, position);
          report_[Count::refusals] += outcome != Outcome::committed;
        }
      }
    }
  }
}

void Books::take_effect(MemberId member, const pool::Request& request, ledger::Position position) {
  const auto balances_of = [&](MemberId id) -> Balances& {
    auto& balances = parties_[id].balances_before;
    return balances.try_emplace(position + 1, balances.rbegin()->second).first->second;
  };
  Balances& sender = balances_of(member);
  const Balances before = std::exchange(sender, after_sending(sender, request));
  if (request.to) balances_of(*request.to) += before - sender;
}

void Books::check_rounds(const Party& party, const Key& key, const std::vector<Decided>& rounds) {
  const auto entered = party.entered.find(key);
  if (entered == party.entered.end()) {
    return report_.require(false, Promise::exactly_once, "nobody entered a request in the ledger");
  }
  for (size_t round = 0; round < rounds.size(); ++round) {
    const auto& [request, outcome] = rounds[round].decision;
    const auto is_its_order = [&](const wallet::Order& order) {
      return asks_for(order, request) && (round == 0 || order.try_again);
    };
    report_.require(request.round == round &&
                        std::ranges::any_of(entered->second.orders, is_its_order) &&
                        (outcome != Outcome::committed || round + 1 == rounds.size()),
                    Promise::exactly_once, "a request was decided twice, or not as entered");
    if (outcome == Outcome::committed) continue;
    const auto& balances = party.balances_before;
    const auto was_short = [&](const auto& moment) {
      return is_short(after_sending(moment.second, request), outcome);
    };
    report_.require(std::any_of(std::prev(balances.upper_bound(entered->second.told_end)),
                                balances.upper_bound(
                                    std::max(rounds[round].position + 1, entered->second.told_end)),
                                was_short),
                    Promise::refusal_is_true,
                    fmt::format("{} was covered from its entry to its refusal", request.ref));
  }
}

void Books::check_answers(Party& party) {
  for (const auto& [key, entered] : party.entered) {
    for (const wallet::RequestState& answer : entered.answers) {
      const auto is_it = [&](const Decided& decided) {
        return decided.decision.request == answer.request &&
               decided.decision.outcome == answer.outcome && decided.position == answer.position;
      };
      report_.require(std::ranges::any_of(party.decided[key], is_it), Promise::exactly_once,
                      fmt::format("the ledger does not hold the answer to {}", key.second));
    }
  }
}

void Books::check_histories(const Party& party) {
  size_t decisions = 0;
  for (const auto& [key, rounds] : party.decided) decisions += rounds.size();
  const Balances& closing = party.balances_before.rbegin()->second;
  for (const auto& [history, balances] : party.closings) {
    const size_t shown = std::ranges::count_if(history, [](const wallet::HistoryEntry& line) {
      return std::holds_alternative<pool::Decision>(line.what);
    });
    report_.require(balances == closing && shown == decisions && history.back().after == closing,
                    Promise::books_balance,
                    "a wallet's balances or history differ from the ledger");
    for (const History& earlier : party.histories) {
      report_.require(std::ranges::mismatch(earlier, history, is_same_line).in1 == earlier.end(),
                      Promise::reads_own_writes, "a history was not a prefix of the last one");
    }
  }
}

void Books::check_against(const std::vector<ledger::Seal>& seals) {
  replay(seals);
  for (Party& party : parties_) {
    for (const auto& [position, balances] : party.balances_before) {
      report_.require(std::min({balances.room, balances.drawn, balances.cash}).cents >= 0,
                      Promise::books_balance, "a party spent more than it had");
    }
    for (const auto& [key, rounds] : party.decided) check_rounds(party, key, rounds);
    check_answers(party);
    check_histories(party);
  }
}

}  // namespace pledger::sim
