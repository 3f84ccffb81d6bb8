// What a driver does with the ledger before it opens its wallets.
#pragma once

#include <future>

#include "bench/one_thread.h"
#include "cluster/endpoints.h"
#include "wallet/link/confirm_loop.h"
#include "wallet/sync/seal_fetch.h"

namespace pledger::bench {

// A wallet that starts reads detail files up to its next waypoint, which is at most 50 seals away,
// and for one window more. One that has been running reads none. So this many empty seals come
// between the prepared stores and the workload, and wallets start on those.
inline constexpr ledger::SealNumber kQuietSeals = 50 + ledger::kWindowSeals + 1;

// From the moment that it is made, it has the ledger close seals up to `last_quiet`. An idle ledger
// closes none unasked, and at most four a second.
class Overture {
 public:
  Overture(const ledger::Charter& charter, cluster::SharedEndpoints endpoints,
           ledger::SealNumber last_old, ledger::SealNumber last_quiet);
  ~Overture() { thread_.loop.stop(); }

  // Waits for that. Fails with `other_filler` unless `last_old` is this seal in the ledger too.
  Result<> await(const ledger::SealHeader& expected, Duration patience);

 private:
  Duration on_answer(const protocol::Reply& reply);
  void keep_relays_reading();

  OneThread thread_{"overture"};
  const ledger::SealNumber last_old_;
  const ledger::SealNumber last_quiet_;
  ledger::SealNumber newest_ = 0;
  std::unique_ptr<wallet::Transport> transport_;
  std::optional<wallet::Client> client_;
  std::optional<protocol::Confirm> next_call_{std::in_place};
  std::optional<wallet::ConfirmLoop> asking_;
  std::optional<wallet::SealFetch> fetch_;
  std::promise<std::optional<ledger::SealHeader>> found_;  // None if the ledger is shorter.
};

}  // namespace pledger::bench
