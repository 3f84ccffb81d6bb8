// One term of leading: replication, commits, and the confirmation of reads.
//
// Whatever is new for a follower goes out in one paced broadcast, so the number of messages
// depends on time and not on the number of entries or reads.
#pragma once

#include "order/ack_sharing.h"
#include "order/election.h"
#include "order/succession.h"

namespace pledger::order {

class Leader {
 public:
  Leader(Local& local, const Victory& victory, Instant now);

  std::optional<Point> propose(Command command);
  bool change_voters(const NodeIds& next, Instant now);
  NodeIds awaited_witnesses(const NodeIds& next, NodeId old_disks, Instant now) const;
  void set_old_disks(NodeId count);
  void hurry(NodeId voter, Index index);
  void share_acks(NodeId with, Index index, NodeId holders) { sharing_.add(with, index, holders); }
  void hand_over_to(NodeId heir) { heir_ = heir; }
  void on_mandate_wanted(NodeId id);
  Instant next_broadcast() const { return std::min(heartbeat_at_, paced_until_); }
  void receiving_from(NodeId id, Instant now) {
    if (const auto peer = peers_.find(id); peer != peers_.end()) peer->second.heard_at = now;
  }
  void on_ack(const Sender& from, const Ack& ack, Instant now);
  uint64_t majority_time_ms(Instant now);
  std::optional<Nonce> trusted_nonce(NodeId id, Instant now) const;
  bool commits_are_stuck() const { return local_.commit < overdue_; }
  Succession& succession() { return succession_; }

  // Commits and confirms what it can. Returns false once the quorum is lost or it has handed over.
  bool advance(Instant now);
  std::string_view why_it_ends(Instant now) const;  // Once `advance` has said so.
  // Sends what is due, and returns when more will be.
  Instant broadcast(Instant now);

 private:
  // A notice tells one voter of a commit, between broadcasts.
  enum class Occasion : uint8_t { heartbeat, broadcast, notice };

  Progress& self() { return peers_.at(local_.config.self); }
  Point append(Payload payload);
  void meet(const Sender& voter, const std::optional<Rejoin>& rejoin);
  void ask_read(Progress& voter, ReadId read);
  template <class SupportOf>
  uint64_t highest_supported(SupportOf support_of);

  void track_peers(Instant now);
  void note_overdue(Instant now);
  bool is_dependable(NodeId id, Instant now) const;
  bool keeps_up(NodeId id, Instant now) const;
  bool has_committed_membership() const;
  bool has_left() const { return !local_.is_voter() && has_committed_membership(); }

  void advance_commit();
  void confirm_reads();
  void check_contact(Instant now);
  bool is_slow(Instant now);
  bool resign_if_stuck(Instant now);
  std::optional<NodeId> fit_rival(Instant now) const;
  std::optional<NodeId> heir_of_shunned_lead(Instant now) const;
  std::optional<NodeId> successor(Instant now) const;
  bool hand_over(Instant now);

  bool has_news(const Progress& voter, Instant now) const;
  void send(NodeId id, Progress& voter, Append append);
  Append next_append(Progress& voter, Occasion occasion, Instant now);

  Local& local_;
  Peers peers_;        // The voters, the learners and this node.
  Index first_index_;  // Of this term.
  // Of its newest Bound. An earlier entry never commits by being counted: it is of an earlier term,
  // or may have been acknowledged by more old disks than the bound now allows for.
  Index bound_index_ = first_index_;
  uint64_t next_serial_ = 1;
  uint64_t read_serial_ = 0;  // The broadcast that the newest read needs acknowledged.
  uint64_t confirmed_serial_ = 0;
  uint64_t heartbeat_serial_ = 0;
  uint64_t answer_due_for_ = 0;  // The serial of the heartbeat before.
  Succession succession_;
  AckSharing sharing_{local_};
  std::optional<NodeId> heir_;  // That the host has named.
  Index overdue_ = 0;  // The log had reached this `stuck_after` ago, so every disk should have it.
  std::deque<std::pair<Instant, Index>> recent_ends_;  // The log's end at each heartbeat since.
  Instant elected_at_;
  Instant heartbeat_at_;
  Instant paced_until_;
};

}  // namespace pledger::order
