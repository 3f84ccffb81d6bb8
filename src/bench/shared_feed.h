// One feed for all the wallets of a driver, which makes the ledger's filler and does not fetch it.
#pragma once

#include "bench/filler_replay.h"
#include "bench/seal_fanout.h"
#include "wallet/sync/feed.h"

namespace pledger::bench {

// It goes only as fast as its slowest wallet, and must outlive them all. Apart from `subscribe`, it
// is used from one loop.
class SharedFeed {
 public:
  SharedFeed(Loop& loop, Workers& workers, wallet::Transport& transport, wallet::Client& client,
             KnownFiller filler = {});

  // For a wallet on `loop`. Open every wallet before `start`.
  std::unique_ptr<wallet::SealSource> subscribe(Loop& loop);
  void start();
  // False before `start`, and once an error has stopped it for good.
  bool is_running() const { return is_running_; }

 private:
  void on_genesis(const Result<wallet::SharedSeal>& genesis);
  void follow_after(const wallet::SharedSeal& seal);
  void publish(const Result<wallet::SharedSeal>& seal);
  void acknowledge_if_room();

  Loop& loop_;
  Workers& workers_;
  wallet::Transport& transport_;
  wallet::Client& client_;
  KnownFiller filler_;
  Lifetime lifetime_;
  SealFanout fanout_;
  std::unique_ptr<wallet::SealSource> source_;  // The feed, then the filler, then the feed again.
  std::vector<wallet::SharedSeal> unacknowledged_;
  bool is_running_ = false;
};

}  // namespace pledger::bench
