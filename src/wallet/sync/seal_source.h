// Where a follower gets its seals. A wallet has a Feed of its own. A benchmark that runs thousands
// of wallets in one process gives each a subscription to one feed.
#pragma once

#include <functional>

#include "wallet/sync/seal_view.h"

namespace pledger::wallet {

// Used from the follower's loop.
class SealSource {
 public:
  // Runs in a task of its own for each seal, in order. An error is the last thing that it gets.
  using Receiver = std::function<void(const Result<SharedSeal>&)>;

  virtual ~SealSource() = default;

  // Goes on after `from`, or from the genesis if that is null. It may begin earlier.
  virtual void start(const SharedSeal& from, Receiver receiver) = 0;
  // The receiver is done with a seal. The source stays only a little ahead of this.
  virtual void acknowledge(const SealView& seal) = 0;

  // False if it always begins at the genesis, so that the store need not keep the public fields.
  // Its followers fetch no detail files unless they meet a second copy.
  virtual bool can_resume() const { return true; }
};

// How much a source has handed out and not had acknowledged.
class Backlog {
 public:
  void add(const SealView& seal) { rows_ += weight_of(seal); }
  void remove(const SealView& seal) { rows_ -= weight_of(seal); }
  bool is_full() const { return rows_ > kMostRows; }

 private:
  static constexpr size_t kMostRows = 64'000;

  // A seal without rows still holds about as much memory as 50 do.
  static size_t weight_of(const SealView& seal) { return seal.rows.size() + 50; }

  size_t rows_ = 0;
};

}  // namespace pledger::wallet
