// Cores joined by a network and disks that a test controls, on virtual time.
//
// A command's only body is itself. A node that lacks one, or lacks seals, fetches them from any
// running peer that it can exchange messages with.
#pragma once

#include <deque>
#include <random>

#include "order/testing/keys.h"
#include "order/testing/promises.h"
#include "testing/virtual_loop.h"

namespace pledger::order::testing {

using namespace std::chrono_literals;
using Nodes = std::vector<NodeId>;

// The ids from `first` up to but not including `end`.
Nodes range(NodeId first, NodeId end);

struct Disk {
  Saved log;
  Index sealed = 0;
  std::set<Bytes> bodies;
};

struct Conditions {
  Duration delay = 1ms;  // One way.
  Duration jitter = 0ms;
  Duration sync = 1ms;
  Duration fetch_bodies = 5ms;
  Duration fetch_seals = 20ms;
  unsigned loss_percent = 0;
  unsigned duplicate_percent = 0;
  unsigned straggler_percent = 0;  // Held for up to two seconds.
};

class Cluster {
 public:
  struct Node {
    Disk disk;
    std::unique_ptr<Core> core;  // Null while it is down.
    Nonce nonce = 0;
    Index applied = 0;
    std::deque<Write> unsynced;
    bool is_disk_full = false;
    bool is_fetching_bodies = false;
    bool is_fetching_seals = false;
    bool is_drain_due = false;
    Instant wake_at;
    Instant paused_until;
    std::map<ReadId, Index> reads;  // What was committed anywhere when each began.
    size_t reads_answered = 0;
  };

  // Starts every node on a fresh disk. `config.self` is ignored. The `spares` that follow the
  // founders start as learners on blank disks.
  explicit Cluster(const Config& config, uint64_t seed = 1, const Conditions& given = {},
                   NodeId spares = 0);

  Conditions conditions;
  // Added to what a node sends, and to its syncs.
  std::function<Duration(NodeId from, NodeId to)> extra_delay;
  std::function<Duration(NodeId)> extra_sync;
  // Called for each entry that a node logs, so that it can share its acknowledgements.
  std::function<void(NodeId, Index)> on_logged;
  // Sees each message as it is sent, and returns whether it gets through.
  std::function<bool(NodeId from, const Outgoing&)> filter;

  void start(NodeId id);
  void crash(NodeId id);  // Unsynced writes are lost from some point on.
  void restart(NodeId id, std::optional<Disk> disk = std::nullopt);
  void wipe(NodeId id);
  // Freezes the node's machine, and starts a second copy of the node on a blank disk.
  void replace_frozen(NodeId id);
  // Freezes the copy that runs, and wakes the other.
  void swap_copies(NodeId id);
  void destroy_frozen(NodeId id) { frozen_.erase(id); }
  bool has_frozen(NodeId id) const { return frozen_.contains(id); }
  void pause(NodeId id, Duration span);
  void cut(const Nodes& from, const Nodes& to);  // One way.
  void isolate(const Nodes& side);
  void heal() { cuts_.clear(); }

  // Returns the command, if the node took it.
  std::optional<Bytes> propose(NodeId id);
  void read(NodeId id);
  // Seals what the node has applied, and drops all but `kept` of those entries.
  void compact(NodeId id, Index kept = 0);
  // For events that the cluster does not make by itself.
  Core& touch(NodeId id);

  void run_for(Duration span) { loop_.run_for(span); }
  bool run_until(const std::function<bool()>& done, Duration limit = 5s) {
    return loop_.run_until(done, limit);
  }
  // Until a new command is applied by every one of `nodes`, and they are all available.
  bool commits_on(const Nodes& nodes, Duration limit = 5s);

  Instant now() const { return loop_.now(); }
  Nodes all() const { return range(0, nodes_.size()); }
  Nodes all_but(const Nodes& nodes) const;
  Node& node(NodeId id) { return nodes_[id]; }
  Status status(NodeId id) const { return nodes_[id].core->status(now()); }
  std::optional<NodeId> leader() const;  // Of the highest term, among running nodes.
  bool has_committed(const Bytes& command) const;
  Promises& promises() { return promises_; }
  size_t messages_sent() const { return messages_sent_; }
  size_t early_commits() const { return early_commits_; }  // Known first to a follower.
  size_t signature_uses(NodeId id) const { return keys_[id].uses(); }
  uint64_t random(uint64_t below) { return random_() % below; }

 private:
  void later(NodeId id, Duration delay, Task task);
  void later(NodeId id, Nonce start, Duration delay, Task task);
  void drain(NodeId id);
  void send(NodeId from, Outgoing outgoing);
  void sync(NodeId id);
  void save_oldest_write(NodeId id);
  void fetch_bodies(NodeId id);
  void fetch_seals(NodeId id);
  void restore(NodeId id);
  void answer_reads(NodeId id, ConfirmedRead read);
  Nodes sources(NodeId id) const;

  Config config_;
  std::mt19937_64 random_;
  pledger::testing::VirtualLoop loop_;
  Promises promises_;
  std::vector<NodeIds> voter_sets_;  // Each that a leader has proposed.
  std::deque<Keys> keys_;
  std::deque<Node> nodes_;
  std::map<NodeId, Node> frozen_;
  std::set<std::pair<NodeId, NodeId>> cuts_;
  uint64_t commands_ = 0;
  size_t messages_sent_ = 0;
  size_t early_commits_ = 0;
};

}  // namespace pledger::order::testing
