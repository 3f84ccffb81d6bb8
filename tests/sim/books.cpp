#include "sim/books.h"

#include <absl/strings/ascii.h>
#include <ranges>

#include <algorithm>

namespace pledger::sim {
namespace {

using pool::Balances;
using pool::Operation;
using pool::Outcome;

// What is reserved or cut counts only for the request that gives it back.
bool is_short(const Moment& moment, MemberId member, const Decided& refusal) {
  const auto& [request, reason] = refusal.decision;
  // Those beside it may have been judged first.
  Balances taken;
  pool::LedgerRequest with_its_like = request;
  for (const pool::LedgerRequest& other : refusal.beside) {
    Balances change = after_sending({}, other);
    const auto is_its_draw = [&](const pool::LedgerRequest& one) {
      return one.operation == Operation::draw && one.ref == other.ref && one.amount == other.amount;
    };
    if (other.operation == Operation::pay && std::ranges::any_of(refusal.beside, is_its_draw))
      change.cash = {};  // It brings its own.
    taken -= {std::min(change.room, {}), std::min(change.drawn, {}), std::min(change.cash, {})};
    const bool is_like =
        other.operation == request.operation ||
        (request.operation == Operation::write_off && other.operation == Operation::pay);
    if (is_like && other.to == request.to) with_its_like.amount += other.amount;
  }
  if (must_fit_line(request)) return moment.lines.is_beyond(member, with_its_like);
  if (request.operation == Operation::pay && reason == Outcome::no_debt) {
    return *request.to >= kBanks &&
           with_its_like.amount > moment.lines.of(member, *request.to).paid_out;
  }
  Balances kept =
      moment.lines.reserved_by(member) + Balances{.room = moment.lines.cut_from(member)};
  if (request.operation == Operation::release) {
    const Amount cut = moment.lines.of(*request.to, member).kept_for_cut();
    // Cuts compete for the room. What a bank must return to a borrower is not the bank's own.
    kept.room = request.amount <= cut ? moment.lines.reserved_by(member).room : kept.room - cut;
  }
  if (is_answer(request.operation)) kept = {};
  const Balances left = after_sending(moment.balances[member] - kept - taken, request);
  return (reason == Outcome::no_room && left.room.cents < 0) ||
         (reason == Outcome::no_debt && left.drawn.cents < 0) ||
         (reason == Outcome::no_cash && left.cash.cents < 0);
}

// Whether a wallet may have made the request with no clerk.
bool may_be_unasked(const FinalLedger& final, const Decided& decided) {
  const pool::LedgerRequest& request = decided.decision.request;
  if (request.operation != Operation::return_payment && request.operation != Operation::cancel) {
    return request.operation == Operation::return_release || releases_a_cut(request);
  }
  return final.at_some_moment(decided.place.position, 0, [&](const Moment& moment) {
    const pool::Place place = pool::parse_place(request.ref).value();
    if (request.operation == Operation::cancel) return moment.lines.was_accepted_late(place);
    const auto payment = moment.lines.undecided().find(place);
    return payment != moment.lines.undecided().end() && payment->second.must_go_back;
  });
}

// After a commit there is another round only for a payment that came back, or for a stop or a
// resumption that was reversed.
bool may_follow(const FinalLedger& final, MemberId member, const Decided& earlier,
                const Decided& later) {
  const ledger::Position position = later.place.position;
  const auto& [request, outcome] = earlier.decision;
  if (outcome != Outcome::committed) return true;
  if (request.operation == Operation::pay) {
    const auto& of_receiver = final.decided[*request.to];
    const auto was_sent_back = [&](Operation listed_under, Operation by) {
      const auto answers = of_receiver.find({listed_under, to_string(earlier.place)});
      if (answers == of_receiver.end()) return false;
      const auto& [answer, place, beside, fitted, before] = answers->second.back();
      return answer.request.operation == by && answer.outcome == Outcome::committed &&
             place.position < position;
    };
    return was_sent_back(Operation::accept, Operation::return_payment) ||
           was_sent_back(Operation::cancel, Operation::cancel);
  }
  const bool stops = request.operation == Operation::stop;
  if (!stops && request.operation != Operation::resume) return false;
  const Operation opposite = stops ? Operation::resume : Operation::stop;
  // No moment shows one that its own transaction reverses again, so this goes by the decisions.
  const auto turn_of = [](const Decided& one) {
    return std::pair(one.place.position, one.earlier_on_its_line.size());
  };
  for (const Decided& other : std::views::values(final.decided[member]) | std::views::join) {
    const pool::Decision& between = other.decision;
    if (between.outcome == Outcome::committed && between.request.operation == opposite &&
        between.request.to == request.to && turn_of(earlier) < turn_of(other) &&
        turn_of(other) < turn_of(later)) {
      return true;
    }
  }
  return false;
}

// What a cut or a write-off needs of its line as that stood before its own transaction.
pool::LedgerRequest net_of_its_transaction(const Decided& decided) {
  pool::LedgerRequest request = decided.decision.request;
  const bool is_cut = request.operation == Operation::cut;
  if (!is_cut && request.operation != Operation::write_off) return request;
  const Operation gain = is_cut ? Operation::grant : Operation::accept;
  for (const pool::LedgerRequest& earlier : std::views::reverse(decided.earlier_on_its_line)) {
    // A payback takes no exposure below zero, so it cannot take what a later acceptance gives.
    const bool drains = !is_cut && earlier.operation == Operation::pay && *earlier.to >= kBanks &&
                        request.amount > Amount{};
    if (earlier.operation == gain) request.amount -= earlier.amount;
    if (earlier.operation == request.operation || drains) request.amount += earlier.amount;
  }
  return request;
}

// A cut also counts on its bank's earlier transactions, which a borrower's release may overtake.
bool fitted_with_those_in_flight(const FinalLedger& final, MemberId bank, const Decided& cut,
                                 ledger::Position entered_at) {
  if (cut.decision.request.operation != Operation::cut) return false;
  for (ledger::Position at = entered_at; at < cut.place.position; ++at) {
    Decided last = cut;
    for (const Decided& other : std::views::values(final.decided[bank]) | std::views::join) {
      const auto& [request, outcome] = other.decision;
      if (outcome == Outcome::committed && request.to == cut.decision.request.to &&
          other.place.position >= at && other.place.position < cut.place.position) {
        last.earlier_on_its_line.push_back(request);
      }
    }
    const auto fits = [&](const Moment& moment) {
      return !moment.lines.is_beyond(bank, net_of_its_transaction(last));
    };
    if (final.at_some_moment(at, at, fits)) return true;
  }
  return false;
}

bool asks_for(const wallet::Order& order, const pool::LedgerRequest& request) {
  const pool::LedgerRequest asked = pool::from_wallet(order.request());
  return asked.operation == request.operation && asked.amount == request.amount &&
         asked.to == request.to;
}

// A restored wallet knows no clerks' names.
bool is_same_line(const wallet::HistoryEntry& first, const wallet::HistoryEntry& second) {
  return std::tie(first.position, first.what, first.after) ==
         std::tie(second.position, second.what, second.after);
}

}  // namespace

Books::Key Books::key_of(const wallet::Order& order) {
  return name_of({pool::from_wallet(order.operation),
                  absl::AsciiStrToUpper(absl::StripAsciiWhitespace(order.ref))});
}

void Books::on_entered(MemberId member, const wallet::Order& order, ledger::Position told_end) {
  parties_[member]
      .entered.try_emplace(key_of(order), told_end)
      .first->second.orders.push_back(order);
  if (!order.needs_approval) on_approved(member, order, told_end);
}

void Books::on_approved(MemberId member, const wallet::Order& order, ledger::Position told_end) {
  std::optional<ledger::Position>& cleared_at =
      parties_[member].entered.at(key_of(order)).cleared_at;
  cleared_at = cleared_at.value_or(told_end);
}

void Books::on_answer(MemberId member, const wallet::Order& order, const wallet::Answer& answer) {
  const pool::LedgerRequest request = pool::from_wallet(answer.state.request);
  report_.require(answer.state.outcome && name_of(request) == key_of(order) &&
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

void Books::on_closing(MemberId member, Closing closing) {
  parties_[member].closings.push_back(std::move(closing));
}

void Books::on_old_history(size_t key_number, const History& history) {
  ledger::Position& last = last_read_with_key_[key_number];
  for (const wallet::HistoryEntry& line : history) last = std::max(last, line.position);
}

void Books::check_rounds(const FinalLedger& final, MemberId member, const Key& key) {
  const std::vector<Decided>& rounds = final.decided[member].at(key);
  const Entered& entered = parties_[member].entered[key];
  for (size_t round = 0; round < rounds.size(); ++round) {
    const Decided& decided = rounds[round];
    const pool::LedgerRequest& request = decided.decision.request;
    const auto is_its_order = [&](const wallet::Order& order) {
      return asks_for(order, request) && (round == 0 || order.try_again);
    };
    report_.require(
        request.round == round &&
            (std::ranges::any_of(entered.orders, is_its_order) || may_be_unasked(final, decided)) &&
            (round == 0 || may_follow(final, member, rounds[round - 1], decided)),
        Promise::exactly_once, fmt::format("{} was decided twice, or not as entered", request.ref));
    check_outcome(final, member, decided, entered);
  }
}

// Each outcome must have been right at some moment between the request's entry and its commit.
void Books::check_outcome(const FinalLedger& final, MemberId member, const Decided& decided,
                          const Entered& entered) {
  const pool::LedgerRequest& request = decided.decision.request;
  const Outcome outcome = decided.decision.outcome;
  const ledger::Position position = decided.place.position;
  // A clerk may see a payment in the feed before anyone has been told of it.
  const ledger::Position came =
      is_answer(request.operation) ? pool::parse_place(request.ref).value().position + 1 : 0;
  if (outcome == Outcome::committed && must_fit_line(request)) {
    const auto fits = [&](const Moment& moment) {
      return !moment.lines.is_beyond(member, net_of_its_transaction(decided));
    };
    report_.require(entered.cleared_at &&
                        (decided.fitted_in_its_turn ||
                         final.at_some_moment(*entered.cleared_at, position, fits) ||
                         fitted_with_those_in_flight(final, member, decided, *entered.cleared_at)),
                    Promise::lines_hold,
                    fmt::format("{} was beyond its line from its entry or approval to its commit",
                                request.ref));
  } else if (outcome == Outcome::no_room || outcome == Outcome::no_debt ||
             outcome == Outcome::no_cash) {
    const auto is_true = [&](const Moment& moment) { return is_short(moment, member, decided); };
    // By then the requests beside it have taken their share, which must not count twice.
    const auto is_true_after = [&](const Moment& moment) {
      return is_short(moment, member, {decided.decision, decided.place});
    };
    report_.require(final.at_some_moment(std::max(entered.told_end, came), position, is_true) ||
                        final.at_some_moment(position + 1, position + 1, is_true_after),
                    Promise::refusal_is_true,
                    fmt::format("{} was covered from its entry to its refusal", request.ref));
  } else {
    report_.require(outcome != Outcome::rejected, Promise::decision_holds,
                    "a request was rejected, which no approver asked for");
  }
}

void Books::check_answers(const FinalLedger& final, MemberId member) {
  const auto& all = final.decided[member];
  for (const auto& [key, entered] : parties_[member].entered) {
    for (const wallet::RequestState& answer : entered.answers) {
      const auto is_it = [&](const Decided& decided) {
        return decided.decision.request == pool::from_wallet(answer.request) &&
               to_wallet(decided.decision.outcome) == answer.outcome &&
               decided.place.position == answer.position;
      };
      report_.require(all.contains(key) && std::ranges::any_of(all.at(key), is_it),
                      Promise::exactly_once,
                      fmt::format("the ledger does not hold the answer to {}", key.second));
    }
  }
}

void Books::check_histories(const FinalLedger& final, MemberId member) {
  size_t decisions = 0;
  for (const auto& [key, rounds] : final.decided[member]) decisions += rounds.size();
  const auto& [all_balances, lines] = final.end();
  const Balances& balances = all_balances[member];
  const Amount available = balances.room - lines.reserved_by(member).room - lines.cut_from(member);
  for (const Closing& closing : parties_[member].closings) {
    const History& history = closing.history;
    const size_t shown = std::ranges::count_if(history, [](const wallet::HistoryEntry& line) {
      const auto* decision = std::get_if<wallet::Decision>(&line.what);
      return decision != nullptr && pool::is_pools(decision->request.operation);
    });
    report_.require(closing.standing.balances == balances && shown == decisions &&
                        history.back().after == balances.values(),
                    Promise::books_balance,
                    "a wallet's balances or history differ from the ledger");
    report_.require(closing.standing.available == std::max(Amount{}, available),
                    Promise::books_balance, "an idle wallet has notes locked");
    for (const History& earlier : parties_[member].histories) {
      report_.require(std::ranges::mismatch(earlier, history, is_same_line).in1 == earlier.end(),
                      Promise::reads_own_writes, "a history was not a prefix of the last one");
    }
  }
}

void Books::check_lines(const Moment& end, MemberId member) {
  report_.require(!end.lines.has_due(member, end.balances[member]), Promise::lines_hold,
                  "a wallet kept what it should have returned or released");
  std::map<pool::Place, bool> must_go_back;
  for (const auto& [place, payment] : end.lines.undecided()) {
    if (payment.bank == member || payment.borrower == member) {
      must_go_back[place] = payment.must_go_back;
    }
  }
  for (Closing& closing : parties_[member].closings) {
    const auto agrees = [&](MemberId lender, MemberId borrower) {
      const pool::CreditLine& shown = closing.lines[{lender, borrower}];
      Line line = end.lines.of(lender, borrower);
      if (lender != member) line.written_off = {};  // Only the bank knows it.
      return line == Line{shown.limit, shown.paid_out,    shown.awaiting,
                          shown.cut,   shown.written_off, shown.is_stopped};
    };
    for (MemberId other = 0; other < kMembers; ++other) {
      report_.require(agrees(member, other) && agrees(other, member), Promise::lines_agree,
                      fmt::format("member {} has a wrong line with member {}", member, other));
    }
    std::map<pool::Place, bool> shown;
    for (const auto& [place, payment] : closing.undecided) {
      shown[place] = payment.status == pool::PaymentStatus::returning;
    }
    report_.require(shown == must_go_back, Promise::lines_agree,
                    fmt::format("member {} has other payments undecided than the ledger", member));
  }
}

void Books::check_against(const FinalLedger& final) {
  for (MemberId member = 0; member < kMembers; ++member) {
    for (const auto& [key, rounds] : final.decided[member]) check_rounds(final, member, key);
    check_answers(final, member);
    check_histories(final, member);
    check_lines(final.end(), member);
  }
  for (const auto& [key_number, position] : last_read_with_key_) {
    report_.require(position < final.key_changes.at(key_number), Promise::locks_hold,
                    "a replaced key read a later transaction");
  }
}

}  // namespace pledger::sim
