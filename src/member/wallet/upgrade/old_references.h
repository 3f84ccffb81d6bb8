// Before release 0.8 a store had no LikeIndex. This puts its requests in, in slices that a crash or
// a takeover does not lose. The wallet is not ready until that has ended, since a search would miss
// the rest.
#pragma once

#include "wallet/requests/book.h"

namespace pledger::wallet {

class OldReferences {
 public:
  // For the upgrade of a store's tables.
  static void mark_as_unindexed(Store& store);

  OldReferences(Store& store, Book& book) : store_(store), book_(book) {}

  // The book must be loaded. Its open requests and a small history are indexed at once.
  Result<> start();
  bool is_done() const { return !progress_; }
  // Runs `task` in place of any earlier one. It must not be done yet.
  void when_done(Task task) { on_done_ = std::move(task); }
  const std::optional<Error>& failure() const { return failure_; }

 private:
  struct Progress {
    uint8_t table = 0;
    Bytes next_key;
  };

  Result<> index_a_slice();

  Store& store_;
  Book& book_;
  std::optional<Progress> progress_;
  Task on_done_;
  std::optional<Error> failure_;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
