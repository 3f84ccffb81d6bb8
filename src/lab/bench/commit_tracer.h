#pragma once

#include <deque>
#include <map>

#include "bench/measures.h"
#include "wallet/history/history.h"

namespace pledger::bench {

// Joins what the wallets of one lane say of each transaction: its verdict, its commit and its seal.
class CommitTracer {
 public:
  // The verdict comes just before the commit, unless the wallet found the commit in a seal first.
  void on_verdict(notes::MemberId party, uint32_t validator, ledger::Position position,
                  uint32_t held_us);
  void on_commit(Commit commit);
  // `closed_us` is when the entry's seal was closed, and both count from the start.
  void on_history(notes::MemberId party, const wallet::HistoryEntry& entry, int64_t closed_us,
                  int64_t now_us);

  const std::vector<Commit>& commits() const { return commits_; }

 private:
  std::vector<Commit> commits_;
  std::map<notes::MemberId, Commit> verdicts_;
  // These two have indexes of commits whose seals have not been read.
  std::map<std::pair<notes::MemberId, ledger::Position>, size_t> placed_;
  std::map<notes::MemberId, std::deque<size_t>> without_verdict_;
  std::map<notes::MemberId, ledger::Position> last_read_;
};

}  // namespace pledger::bench
