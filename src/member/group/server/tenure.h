// The wallet and its service, for as long as this member leads one term.
#pragma once

#include <atomic>

#include "group/replica.h"
#include "group/server/parcels.h"
#include "group/server/reach.h"
#include "service/runtime.h"

namespace pledger::group {

// The service has a loop of its own, so that its long tasks delay no heartbeat. All calls here are
// from the member's loop, but the destructor, which waits for proofs, may run anywhere after `end`.
//
// A leader may have been replaced without knowing it. So it confirms that it still leads before it
// takes a call that may change something, and again before any answer leaves. An answer therefore
// never lacks what a later leader did, and a later leader starts from all that was answered. The
// answer to a new entry needs no such round trip, since saving the entry has just shown the same.
class Tenure final : wallet::Replication {
 public:
  // The references must outlive it.
  struct Parts {
    Loop& loop;
    Replica& replica;
    crypto::Key key;
    const service::Config& config;
    const service::Materials& materials;
    std::function<void(NodeId, Parcel)> send;
    std::function<void(const LedgerWaits&)> on_waits;
    std::function<void(bool)> on_opening;  // Whether the wallet opened.
    std::vector<service::Repair> restores;
  };

  Tenure(Parts parts, service::Plugins plugins, std::shared_ptr<wallet::Storage> storage);

  void take(NodeId from, Parcel parcel);
  void connection_closed(NodeId peer);
  // Stops the service's loop, and tells the other members which calls it leaves unanswered.
  void end();

 private:
  class Channel;
  using IsWanted = std::shared_ptr<std::atomic<bool>>;  // False once the client has gone.

  struct Call {
    NodeId from = 0;
    IsWanted is_wanted;
    uint64_t commits_before = 0;             // That had begun when it arrived.
    std::deque<net::SharedBytes> untaken{};  // Held, so that their writer waits for the client.
  };

  // These run on the service's loop.
  void commit(std::shared_ptr<const wallet::WriteBatch> batch, Task done) override;
  void open(service::Plugins plugins, std::shared_ptr<wallet::Storage> storage);
  void watch_ledger();

  // From any thread to the member's loop, unless the tenure ends first.
  void post(Task task);
  void start_serving();
  void serve(CallId id, net::HttpRequest request);
  bool has_committed_since_arrival_of(CallId id) const;
  void answer(Parcel parcel);
  void forget(CallId id);

  Parts parts_;
  const std::shared_ptr<std::atomic<bool>> has_ended_ = std::make_shared<std::atomic<bool>>();
  std::map<CallId, Call> calls_;
  uint64_t commits_begun_ = 0;
  uint64_t commits_ended_ = 0;
  bool is_serving_ = false;
  std::vector<std::pair<CallId, net::HttpRequest>> early_;  // Until it is serving.
  service::Runtime runtime_;  // Last, since its channels use the rest as they die.
};

}  // namespace pledger::group
