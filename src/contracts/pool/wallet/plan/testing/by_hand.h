// For tests that step a judge and its planner by hand.
#pragma once

#include <gmock/gmock.h>

#include "contracts/pool/wallet/plan/testing/party.h"

namespace pledger::pool::plan {

using judging::Counter;
using Items = std::vector<Job::Item>;

class ByHand {
 public:
  explicit ByHand(size_t most_requests = kMaxRequestsPerTx) : planner(judge, most_requests) {
    books[{Counter::standing}] = judging::standing_under(std::nullopt);
    for (const auto kind :
         {Counter::is_bank, Counter::is_open, Counter::limit, Counter::available}) {
      books[{kind, 0}] = 1'000'000;
    }
  }

  void open(const Balances& note) {
    planner.add({{++positions_}, note});
    count(note);
  }

  // Without a lane it has a clerk to itself.
  Rank enter(Operation operation, int64_t cents, std::optional<judging::LaneId> lane = {}) {
    const Rank rank = next_rank_.take();
    const auto to = has_counterparty(operation) ? std::optional<MemberId>(0) : std::nullopt;
    judge.enter({.rank = rank,
                 .request = {operation, std::to_string(rank.value), {cents}, to},
                 .lane = lane.value_or(judging::LaneId{100 + rank.value})});
    return rank;
  }

  std::optional<Job> next(const std::vector<JobId>& young = {}) {
    return planner.next(*registry_, 8, young);
  }

  void seal(const Job& job) {
    judge.on_confirmed(job.id);
    ASSERT_EQ(planner.review(job.id), Review::send);
    planner.finish(job.id);
    for (const Piece& input : job.inputs) {
      planner.remove(input);
      count(Balances{} - input.balances);
    }
    for (const Output& output : job.outputs) open(output.balances);
  }

  void set_frozen(bool is_frozen) {
    books[{Counter::standing}] = judging::standing_under(bar(is_frozen, {}, Operation::draw));
  }

  void cut(int64_t cents) {
    for (const auto kind : {Counter::called_back, Counter::kept_room}) books[{kind}] += cents;
    for (const auto kind : {Counter::available, Counter::room}) books[{kind}] -= cents;
  }

  absl::flat_hash_map<Counter, judging::Cents> books;
  judging::Judge judge{[this](Counter counter) { return books[counter]; }};
  Planner planner;

 private:
  void count(const Balances& change) {
    for (const auto kind : {Counter::room, Counter::debt, Counter::cash}) {
      books[{kind}] += Sums::of(change)[kind];
    }
  }

  notes::Registry::Ptr registry_ = registry_of({notes::Role::bank, notes::Role::exporter});
  ledger::Position positions_ = 0;
  Rank next_rank_{1};
};

}  // namespace pledger::pool::plan
