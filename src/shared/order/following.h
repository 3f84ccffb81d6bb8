// Following the leader of one term.
#pragma once

#include <deque>

#include "order/early_commit.h"
#include "order/latency_probe.h"

namespace pledger::order {

class Following {
 public:
  Following(Local& local, const HoldsBodies& holds_bodies, const Sender& leader)
      : local_(local), holds_bodies_(holds_bodies), leader_(leader), early_commit_(local) {}

  const Sender& leader() const { return leader_; }
  bool is_waiting_for_bodies() const { return !pending_.empty(); }
  bool differs() const { return differs_; }  // See Status::differs_from_leader.
  std::vector<Bytes> missing(size_t limit) const;

  void on_append(Append append, bool is_for_this_start, Instant now);
  void on_held(const Sender& from, const Held& held) {
    if (held.leader == leader_.nonce) early_commit_.on_held(from, held);
  }
  void on_holders(const Sender& from, const Holders& holders) {
    if (from.id == leader_.id && from.nonce == leader_.nonce) early_commit_.on_holders(holders);
  }
  void share_ack(NodeId with, Index index) { listeners_.emplace(index, with); }
  void on_trial(const Trial& trial, Instant now) { probe_.emplace(local_, trial.trial, now); }
  void on_pong(const Sender& from, const Pong& pong, Instant now);
  // A log that grew during an election could turn its voter against a candidate it had backed.
  void leader_disconnected() { pending_.clear(); }
  // Given once: the leader has handed over to this node, and its whole log is here.
  std::optional<Signature> take_appointment();
  void bodies_arrived() { may_admit_ = true; }
  // The log was replaced or cut short, so it must be compared with the leader's afresh.
  void log_replaced();
  void commits_replaced() { differs_ = false; }  // By seals, which outweigh any leader's word.

  // Moves the entries whose bodies are held into the log, and commits what it can.
  void advance();
  // Acknowledges unasked, at the pace of the heartbeats that cannot get through.
  void reassure_leader(Instant now) {
    if (now < reassured_at_ + local_.config.heartbeat) return;
    reassured_at_ = now;
    owes_ack_ = true;
  }
  void acknowledge(Instant now);
  std::optional<Point> take_seals_wanted();

 private:
  struct Contact {
    Instant at;
    Index commit = 0;
  };

  void note_contact(const Append& append, Instant now);
  void admit_pending();
  Index matched() const;
  void tell_listeners();
  Point received() const;
  bool has(Point point) const;
  bool holds_bodies_of(const Entry& entry) const;
  bool accept(Point previous, std::vector<Entry> entries);
  bool admit(Entry& entry);

  Local& local_;
  const HoldsBodies& holds_bodies_;
  Sender leader_;

  // Up to here the log equals the leader's. It is what is acknowledged: never the last index.
  std::optional<Index> verified_;
  std::deque<Entry> pending_;  // From the leader, next after `verified_`, waiting for bodies.
  bool may_admit_ = false;
  Index leader_commit_ = 0;
  EarlyCommit early_commit_;
  std::multimap<Index, NodeId> listeners_;  // Followers that await this node's word on an entry.
  std::deque<Contact> contacts_;  // Recent ones whose commit point this node has not reached.
  std::optional<Point> seals_wanted_;
  std::optional<LatencyProbe> probe_;
  std::optional<Signature> appointment_;
  bool differs_ = false;
  bool lacks_proof_ = false;  // Of the first pending entry.

  Instant reassured_at_ = Instant::min();
  Ack ack_;  // As last sent, but for `serial` and `resume`, which follow the newest Append.
  bool owes_ack_ = false;
  std::optional<Standing> standing_sent_;
};

}  // namespace pledger::order
