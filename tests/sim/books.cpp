#include "sim/books.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace pledger::sim {
namespace {

using pool::Balances;
using pool::Outcome;

bool is_short(const Balances& balances, Outcome reason) {
  return (reason == Outcome::no_room && balances.room.cents < 0) ||
         (reason == Outcome::no_debt && balances.drawn.cents < 0) ||
         (reason == Outcome::no_cash && balances.cash.cents < 0);
}

// A refusal for want of money needs some moment, from `entered_at` on, at which that was so.
bool is_justified(const Account& account, const Decided& decided, ledger::Position entered_at) {
  const Outcome outcome = decided.decision.outcome;
  if (outcome == Outcome::committed || outcome == Outcome::frozen ||
      outcome == Outcome::suspended || outcome == Outcome::withdrawn) {
    return true;
  }
  const auto& balances = account.spendable_before;
  return std::any_of(
      std::prev(balances.upper_bound(entered_at)),
      balances.upper_bound(std::max(decided.position + 1, entered_at)), [&](const auto& moment) {
        return is_short(after_sending(moment.second, decided.decision.request), outcome);
      });
}

bool asks_for(const wallet::Order& order, const pool::Request& request) {
  return order.amount == request.amount && order.to == request.to;
}

// A restored wallet knows no clerks' names.
bool is_same_line(const wallet::HistoryEntry& first, const wallet::HistoryEntry& second) {
  return std::tie(first.position, first.what, first.after) ==
         std::tie(second.position, second.what, second.after);
}

}  // namespace

Books::Key Books::key_of(const wallet::Order& order) {
  return {pool::from_wallet(order.operation),
          absl::AsciiStrToUpper(absl::StripAsciiWhitespace(order.ref))};
}

void Books::on_entered(MemberId member, const wallet::Order& order, ledger::Position told_end) {
  parties_[member]
      .entered.try_emplace(key_of(order), told_end)
      .first->second.orders.push_back(order);
}

void Books::on_answer(MemberId member, const wallet::Order& order, const wallet::Answer& answer) {
  const pool::Request request = pool::from_wallet(answer.state.request);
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
      const auto* decision = std::get_if<wallet::Decision>(&line.what);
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

void Books::check_rounds(const Party& party, const Account& account, const Key& key) {
  const std::vector<Decided>& rounds = account.decided.at(key);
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
    report_.require(is_justified(account, rounds[round], entered->second.told_end),
                    Promise::refusal_is_true,
                    fmt::format("{} was covered from its entry to its refusal", request.ref));
  }
}

void Books::check_answers(const Party& party, const Account& account) {
  for (const auto& [key, entered] : party.entered) {
    for (const wallet::RequestState& answer : entered.answers) {
      const auto is_it = [&](const Decided& decided) {
        return to_wallet(decided.decision.request) == answer.request &&
               to_wallet(decided.decision.outcome) == answer.outcome &&
               decided.position == answer.position;
      };
      report_.require(
          account.decided.contains(key) && std::ranges::any_of(account.decided.at(key), is_it),
          Promise::exactly_once,
          fmt::format("the ledger does not hold the answer to {}", key.second));
    }
  }
}

void Books::check_histories(const Party& party, const Account& account) {
  size_t decisions = 0;
  for (const auto& [key, rounds] : account.decided) decisions += rounds.size();
  const Balances& closing = account.balances_before.rbegin()->second;
  for (const auto& [history, balances] : party.closings) {
    const size_t shown = std::ranges::count_if(history, [](const wallet::HistoryEntry& line) {
      const auto* decision = std::get_if<wallet::Decision>(&line.what);
      return decision != nullptr && pool::is_pools(decision->request.operation);
    });
    report_.require(
        balances == closing && shown == decisions && history.back().after == closing.values(),
        Promise::books_balance, "a wallet's balances or history differ from the ledger");
    for (const History& earlier : party.histories) {
      report_.require(std::ranges::mismatch(earlier, history, is_same_line).in1 == earlier.end(),
                      Promise::reads_own_writes, "a history was not a prefix of the last one");
    }
  }
}

void Books::check_against(const FinalLedger& final) {
  for (MemberId member = 0; member < kMembers; ++member) {
    const Party& party = parties_[member];
    const Account& account = final.accounts[member];
    for (const auto& [key, rounds] : account.decided) {
      if (!is_answer(key.first)) check_rounds(party, account, key);
    }
    check_answers(party, account);
    check_histories(party, account);
  }
}

}  // namespace pledger::sim
