// What a leader runs, and the calls that it takes, for as long as this member leads one term.
#pragma once

#include <atomic>

#include "group/replica.h"
#include "group/server/office.h"
#include "group/server/parcels.h"
#include "group/server/reach.h"
#include "service/clerks/repair.h"
#include "service/materials.h"

namespace pledger::group {

// Used from the member's loop, unless a comment says otherwise. The destructor, which waits for
// proofs, may run anywhere after `end`.
//
// A leader may have been replaced without knowing it. So it confirms that it still leads before it
// takes a call that may change something, and again before any answer leaves. An answer therefore
// never lacks what a later leader did, and a later leader starts from all that was answered. The
// answer to a new entry needs no such round trip, since saving the entry has just shown the same.
class Tenure final {
 public:
  // The references must outlive it.
  struct Parts {
    Loop& loop;
    Workers& closing;  // One thread, which has destroyed all earlier tenures when it comes to work.
    Replica& replica;
    crypto::Key key;
    const service::Config& config;
    const service::Materials& materials;
    const Charge& charge;
    std::function<void(NodeId, Parcel)> send;
    std::function<void(const LedgerWaits&)> on_waits;
    std::function<void(bool)> on_opening;  // Whether the office opened.
    std::vector<service::Repair> restores;
    // These two are as in Links.
    bool is_vouched_for = false;
    std::function<void()> vouch;
  };

  Tenure(Parts parts, std::shared_ptr<wallet::Storage> storage);

  void take(NodeId from, Parcel parcel);
  void connection_closed(NodeId peer);
  Office& office() { return *office_; }
  // Stops the office, and tells the other members which calls it leaves unanswered.
  void end();

  // The rest are for the office, from any thread.
  const Parts& parts() const { return parts_; }
  // To the member's loop, unless the tenure ends first.
  void post(Task task);
  void resign();
  // If it failed, this member resigns. Otherwise calls wait for `on_ready`, but not for long.
  void on_opened(const Result<>& opened, bool is_store_damaged);
  void on_ready();
  // Call it on `loop`. If that falls silent, or `client` gets nowhere, this member makes way.
  void watch(Loop& loop, wallet::Client& client);

 private:
  class Channel;
  using IsWanted = std::shared_ptr<std::atomic<bool>>;  // False once the client has gone.

  struct Call {
    NodeId from = 0;
    IsWanted is_wanted;
    order::Index log_before = 0;             // Where the log ended when it arrived.
    std::deque<net::SharedBytes> untaken{};  // Held, so that their writer waits for the client.
  };

  void post_after(Duration delay, Task task);
  void start_serving();
  void serve(CallId id, net::HttpRequest request);
  bool has_committed_since_arrival_of(CallId id) const;
  void answer(Parcel parcel);
  void forget(CallId id);

  Parts parts_;
  const Instant began_ = parts_.loop.now();
  const std::shared_ptr<std::atomic<bool>> has_ended_ = std::make_shared<std::atomic<bool>>();
  std::map<CallId, Call> calls_;
  bool has_opened_ = false;
  bool is_serving_ = false;
  std::vector<std::pair<CallId, net::HttpRequest>> early_;  // Until it is serving.
  std::unique_ptr<Office> office_;  // Last, since its channels use the rest as they die.
};

}  // namespace pledger::group
