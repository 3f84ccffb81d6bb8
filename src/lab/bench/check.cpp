#include "bench/check.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>

namespace pledger::bench {
namespace {

using pool::Balances;

// The pool's rules are stated again here, so that the check does not trust what it checks.
Balances for_sender(const Request& request) {
  const Amount amount = request.amount;
  switch (request.operation) {
    case Operation::draw:
      return {-amount, amount, amount};
    case Operation::repay:
      return {amount, -amount, -amount};
    case Operation::pay:
      return {.cash = -amount};
    default:
      return {.room = -amount};
  }
}

Balances gains_in(const Balances& change) {
  const auto gain = [](Amount amount) { return std::max(amount, Amount{}); };
  return {gain(change.room), gain(change.drawn), gain(change.cash)};
}

bool is_short(const Balances& balances) { return gains_in(balances) != balances; }

// A sum of changes over time.
class Timeline {
 public:
  void add(double time_s, const Balances& change) { sums_.emplace_back(time_s, change); }
  void close() {
    std::ranges::sort(sums_, {}, &Sum::first);
    for (size_t i = 1; i < sums_.size(); ++i) sums_[i].second += sums_[i - 1].second;
  }
  Balances until(double time_s) const {
    const auto later = std::ranges::upper_bound(sums_, time_s, {}, &Sum::first);
    return later == sums_.begin() ? Balances{} : std::prev(later)->second;
  }

 private:
  using Sum = std::pair<double, Balances>;
  std::vector<Sum> sums_;
};

// What one party may have held.
class Account {
 public:
  explicit Account(const Balances& opening) : opening_(opening), closing_(opening) {}

  void add(const Answered& answer, const Balances& change) {
    closing_ += change;
    const Balances gains = gains_in(change);
    gains_entered_.add(answer.entered_s, gains);
    gains_answered_.add(answer.answered_s, gains);
    losses_entered_.add(answer.entered_s, change - gains);
    losses_answered_.add(answer.answered_s, change - gains);
  }
  // A bank may have to keep what it is paid or released for a return, so it cannot count on it.
  void add_uncertain(const Answered& answer, const Balances& gains) {
    gains_entered_.add(answer.entered_s, gains);
  }
  // The results do not say when returns came, so they may have at any time.
  void add_returned(const Balances& returned) {
    closing_ += returned;
    add_uncertain({}, returned);
  }
  void close() {
    for (auto* line : {&gains_entered_, &gains_answered_, &losses_entered_, &losses_answered_}) {
      line->close();
    }
  }

  Balances most_at(double time_s) const {
    return opening_ + gains_entered_.until(time_s) + losses_answered_.until(time_s);
  }
  Balances least_during(const Answered& span) const {
    return opening_ + gains_answered_.until(span.entered_s) +
           losses_entered_.until(span.answered_s);
  }
  bool closes_with(const Closing& closing) const {
    return closing.limit == closing_.limit() && closing.drawn == closing_.drawn;
  }

 private:
  Balances opening_;
  Balances closing_;
  Timeline gains_entered_, gains_answered_, losses_entered_, losses_answered_;
};

class Checker {
 public:
  Checker(const Workload& workload, const Results& results)
      : workload_(workload), results_(results) {
    for (const Balances& opening : opening_balances(workload)) accounts_.emplace_back(opening);
  }

  std::vector<std::string> run() {
    for (size_t index = 0; index < workload_.requests.size(); ++index) book(index);
    for (MemberId party = 0; party < accounts_.size(); ++party) book_returns(party);
    for (Account& account : accounts_) account.close();
    for (const size_t index : originals_) check_cover(index);
    for (MemberId party = 0; party < accounts_.size(); ++party) check_closing(party);
    return std::move(problems_);
  }

 private:
  void book(size_t index) {
    const Request& request = workload_.requests[index];
    const auto& answer = results_.answers[index];
    const auto [first, fresh] = first_with_ref_.try_emplace(
        {request.party, request.operation, notes::normalise_ref(request.ref).value()}, index);
    if (!answer) return complain(request, "has no answer");
    if (answer->entered_s + 1e-6 < request.at_s) complain(request, "was entered early");
    if (!fresh) return check_repeat(index, first->second);
    originals_.push_back(index);
    if (answer->outcome != Outcome::committed) return;
    accounts_[request.party].add(*answer, for_sender(request));
    if (!request.to) return;
    const Balances sent = Balances{} - for_sender(request);
    if (request.operation == Operation::grant || !workload_.is_bank(*request.to)) {
      return accounts_[*request.to].add(*answer, sent);
    }
    accounts_[*request.to].add_uncertain(*answer, sent);
    returnable_[request.party] += sent;
  }

  // Banks report no closing balances, so they may have got back all that they sent.
  void book_returns(MemberId party) {
    if (workload_.is_bank(party)) return accounts_[party].add_returned(returnable_[party]);
    const Balances returned = results_.closings[party].value_or(Closing{}).returned;
    accounts_[party].add_returned(returned);
    if (is_short(returnable_[party] - returned)) {
      problems_.push_back(workload_.name_of(party) + " got back more than it sent to banks");
    }
  }

  void check_repeat(size_t index, size_t first) {
    const Request& request = workload_.requests[index];
    const Request& original = workload_.requests[first];
    if (!results_.answers[first]) return;
    const bool same = request.amount == original.amount && request.to == original.to;
    if (results_.answers[index]->outcome !=
        (same ? results_.answers[first]->outcome : Outcome::conflict)) {
      complain(request, same ? "was repeated, and got another outcome" : "should be a conflict");
    }
  }

  void check_cover(size_t index) {
    const Request& request = workload_.requests[index];
    const Answered& answer = *results_.answers[index];
    const Account& account = accounts_[request.party];
    const Balances change = for_sender(request);
    if (answer.outcome == Outcome::conflict) {
      complain(request, "is the first with its ref, yet a conflict");
    } else if (answer.outcome == Outcome::committed) {
      if (is_short(account.most_at(answer.answered_s))) complain(request, "overdrew its party");
    } else if (!is_short(gains_in(account.least_during(answer)) + change)) {
      complain(request, "was refused, though it was covered throughout");
    }
  }

  void check_closing(MemberId party) {
    const auto& closing = results_.closings[party];
    if (workload_.is_bank(party) || (closing && accounts_[party].closes_with(*closing))) return;
    problems_.push_back(fmt::format(
        "{} {}", workload_.name_of(party),
        closing ? "has balances that its answers do not add up to" : "has no closing balances"));
  }

  void complain(const Request& request, std::string_view problem) {
    problems_.push_back(fmt::format("{} of {} at {:.3f} s {}", request.ref,
                                    workload_.name_of(request.party), request.at_s, problem));
  }

  const Workload& workload_;
  const Results& results_;
  std::vector<Account> accounts_;
  absl::flat_hash_map<std::tuple<MemberId, Operation, std::string>, size_t> first_with_ref_;
  absl::flat_hash_map<MemberId, Balances> returnable_;
  std::vector<size_t> originals_;
  std::vector<std::string> problems_;
};

}  // namespace

std::vector<std::string> check(const Workload& workload, const Results& results) {
  return Checker(workload, results).run();
}

}  // namespace pledger::bench
