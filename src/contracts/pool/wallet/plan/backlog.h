// Requests that have no job yet, and whose turn it is.
#pragma once

#include <deque>
#include <map>

#include "contracts/pool/wallet/plan/job.h"

namespace pledger::wallet::plan {

using Wave = std::vector<Want>;  // Requests that are planned together, in any order.

Amount sum_of(const Wave& wave);

// Single requests in order of entry, and files that take turns.
class Queue {
 public:
  void push(const Want& want);
  // Finds the files among what was pushed as single requests since the last call: a flood from one
  // clerk is one, unless the party `is_streaming`. Returns those that stay single.
  Wave sort_arrivals(bool is_streaming);

  // Neither counts arrivals that are not sorted yet.
  bool empty() const { return singles_.empty() && file_rows_ == 0; }
  size_t size(bool of_files) const { return of_files ? file_rows_ : singles_.size(); }
  Wave take(bool of_files, size_t most);
  // Returns what was taken and not served to the front.
  void put_back(const Wave& wave);

 private:
  void push_to_file(Want want);

  Wave arrivals_;
  std::deque<Want> singles_;
  std::map<uint64_t, std::deque<Want>> files_;  // By lane.
  uint64_t last_lane_ = 0;
  size_t file_rows_ = 0;
};

// Requests are covered or not in order of entry, but served in any order. That is safe only for
// those that need nothing from another waiting request: a draw that overtook could take the room
// of an earlier one, whose debt a repayment in between is waiting for. So a request that counts on
// what a waiting one will yield is deferred until that one has its job.
//
// `stock` is what the member will have once the running jobs commit.
class Backlog {
 public:
  Balances projected(const Balances& stock) const { return stock + change_; }
  // What no waiting request counts on.
  Balances spare(const Balances& stock) const { return stock - queued_needs_ - deferred_needs_; }

  // `want` must be covered by projected().
  void admit(const Want& want, const Balances& stock);
  void promote_deferred(const Balances& stock);
  void on_started(const Want& want);

  Queue covered;
  Queue refused;

 private:
  void enqueue(const Want& want);

  std::deque<Want> deferred_;
  Balances change_;
  Balances queued_needs_;
  Balances deferred_needs_;
};

}  // namespace pledger::wallet::plan
