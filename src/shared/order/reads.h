// One node's reads, as the leader holds them until it knows that it still led after they arrived.
#pragma once

#include <algorithm>
#include <vector>

#include "order/message.h"

namespace pledger::order {

class Reads {
 public:
  // `serial` is that of the next broadcast. A follower may already have told a client of entries
  // up to `shared_through`. Returns whether the read is new.
  bool ask(ReadId read, uint64_t serial, Index shared_through) {
    if (read <= newest_) return false;
    newest_ = read;
    const bool merge =
        !waiting_.empty() && (waiting_.back().serial == serial || waiting_.size() == kMaxWaiting);
    if (merge) waiting_.pop_back();
    waiting_.push_back({read, serial, shared_through});
    return true;
  }

  // A quorum has acknowledged broadcast `serial`. Returns whether that confirms a read.
  bool confirm(uint64_t serial, Index commit) {
    const auto later = std::ranges::upper_bound(waiting_, serial, {}, &Waiting::serial);
    if (later == waiting_.begin()) return false;
    confirmed_ = {std::prev(later)->read, std::max(commit, std::prev(later)->shared_through)};
    waiting_.erase(waiting_.begin(), later);
    return true;
  }

  const ConfirmedRead& confirmed() const { return confirmed_; }

 private:
  static constexpr size_t kMaxWaiting = 64;

  struct Waiting {
    ReadId read;
    uint64_t serial;
    Index shared_through;
  };

  ReadId newest_ = 0;
  std::vector<Waiting> waiting_;
  ConfirmedRead confirmed_;
};

}  // namespace pledger::order
