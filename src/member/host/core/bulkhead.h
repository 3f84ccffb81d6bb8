// Keeps a mistake in one member's wallet from ending the host.
#pragma once

#include <atomic>
#include <functional>

#include "base/loop.h"

namespace pledger::host {

// The loop that a member's wallet is given. Once any of the wallet's code throws or breaks an
// invariant, none of it runs again. A store closes a batch only in a task of its own, so nothing
// half done is saved, and what is on disk is what a kill would leave.
class Bulkhead final : public Loop {
 public:
  // `on_breach` runs in a later task of `shared`, and must destroy the wallet.
  Bulkhead(Loop& shared, std::function<void()> on_breach)
      : shared_(shared), on_breach_(std::move(on_breach)) {}

  bool is_breached() const { return is_breached_; }
  // For the member's next wallet.
  void mend() { is_breached_ = false; }

  Instant now() const override { return shared_.now(); }
  uint64_t unix_time_ms() const override { return shared_.unix_time_ms(); }
  Duration lag() const override { return shared_.lag(); }
  void post(Task task) override { shared_.post(contained(std::move(task))); }
  void after(Duration delay, Task task) override {
    shared_.after(delay, contained(std::move(task)));
  }
  Timer start_timer(Duration delay, Task task) override {
    return shared_.start_timer(delay, contained(std::move(task)));
  }
  void contain(absl::FunctionRef<void()> work) override;

 private:
  Task contained(Task task);

  Loop& shared_;
  const std::function<void()> on_breach_;
  std::atomic<bool> is_breached_ = false;
  Lifetime lifetime_;
};

// Shared threads, whose work counts as a part of whatever runs on `loop`.
class ContainedWorkers final : public Workers {
 public:
  ContainedWorkers(Loop& loop, Workers& shared) : loop_(loop), shared_(shared) {}
  void run(Task work) override;

 private:
  Loop& loop_;
  Workers& shared_;
};

}  // namespace pledger::host
