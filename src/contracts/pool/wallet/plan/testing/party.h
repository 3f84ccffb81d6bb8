// For the planner's tests: a member that notes how its requests are answered.
#pragma once

#include "contracts/pool/wallet/plan/testing/rehearsal.h"

namespace pledger::pool::plan {

using namespace std::chrono_literals;

inline constexpr judging::LaneId kFile{0, true};

class Party {
 public:
  explicit Party(const Rehearsal::Settings& settings = {}) : rehearsal(loop, settings) {}

  void open_room(int64_t cents, int64_t notes) {
    for (; notes > 0; --notes) {
      rehearsal.open({.room = {cents / notes}});
      cents -= cents / notes;
    }
  }

  // `want` gives all but the request and its rank.
  Rank enter(Operation operation, int64_t cents, Want want = {}) {
    const size_t index = answers_.size();
    answers_.emplace_back();
    want.request = {operation, "REF-" + std::to_string(index), {cents}};
    if (has_counterparty(operation)) want.request.to = cents % 2;
    ++unanswered_;
    const Rank rank = rehearsal.enter(want, [=, this, entered = loop.now()](Outcome outcome) {
      --unanswered_;
      answers_[index] = {outcome, loop.now() - entered};
      if (outcome == Outcome::committed) change += change_for_sender(operation, {cents});
    });
    index_of_[rank] = index;
    return rank;
  }

  // Runs until every request is answered and sealed.
  bool settle() {
    const bool is_answered = loop.run_until([&] { return unanswered_ == 0; }, 3600s);
    loop.run_for(2s);
    return is_answered;
  }

  size_t unanswered() const { return unanswered_; }
  std::vector<Outcome> outcomes() const {
    std::vector<Outcome> outcomes(answers_.size());
    std::ranges::transform(answers_, outcomes.begin(), &Answer::outcome);
    return outcomes;
  }
  Duration wait_of(Rank rank) const { return answers_.at(index_of_.at(rank)).wait; }
  Duration longest_wait() const { return std::ranges::max(answers_, {}, &Answer::wait).wait; }

  testing::VirtualLoop loop;
  Rehearsal rehearsal;
  Balances change;  // What its committed requests add up to.

 private:
  struct Answer {
    Outcome outcome{};
    Duration wait{};
  };

  std::vector<Answer> answers_;
  std::map<Rank, size_t> index_of_;
  size_t unanswered_ = 0;
};

}  // namespace pledger::pool::plan
