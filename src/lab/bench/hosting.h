// The host of a driver's hosted wallets, which live on the driver's lanes.
#pragma once

#include "bench/lane.h"
#include "net/worker_pool.h"

namespace pledger::bench {

// Stop it, the lanes' loops and the stage's workers before destroying it.
class Hosting {
 public:
  // The host's store must have been prepared.
  static Result<std::unique_ptr<Hosting>> open(Stage& stage,
                                               std::span<const std::unique_ptr<Lane>> lanes);
  host::Host& host() { return *host_; }

  // Call it once every member has been added. It waits until the host has caught up.
  Result<> start(Duration patience);
  void begin_counting();
  FeedUse feed();       // Since then.
  HostUse use() const;  // Without its CPU time and memory.
  void stop();

 private:
  explicit Hosting(unsigned threads)
      : searching_("host-search", threads), opening_("host-open", 2 * threads) {}

  net::EventLoop reading_{"host-feed"};
  net::WorkerPool searching_;
  net::WorkerPool opening_;
  std::optional<MeteredTransport> feed_;
  std::vector<std::unique_ptr<wallet::Transport>> calls_;  // By lane.
  std::optional<host::Host> host_;
  Duration starting_{};
  MeteredTransport::Received feed_before_start_;
};

}  // namespace pledger::bench
