// Raft with recovery from old or empty disks, as a state machine with no I/O, clock or threads.
//
// Events are cheap and produce nothing by themselves. After any number of them, and at
// `Output::wake_at`, the host calls `drain` and does the work that it returns. Not thread-safe.
#pragma once

#include <memory>

#include "order/config.h"
#include "order/message.h"
#include "order/notary.h"
#include "order/quorum.h"

namespace pledger::order {

enum class Role : uint8_t { follower, candidate, leader };
constexpr Role last_value(Role) { return Role::leader; }

struct Status {
  Role role = Role::follower;
  Standing standing = Standing::blank;
  Term term = 0;
  std::optional<NodeId> leader;
  Membership membership;   // The newest in this node's log.
  bool in_quorum = false;  // Lately in two-way contact with a leader that had a quorum.
  bool write_failed = false;
  bool is_stuck = false;       // See Config::stuck_after.
  bool is_superseded = false;  // See Config::halt_after_supersession.
  // The leader's log lacks an entry that has committed here, so this node keeps its own and takes
  // no more. That lasts only if a leader has lied, or more disks were old than the bound allows.
  bool differs_from_leader = false;
  // It leads, but an entry has waited for `stuck_after` without committing.
  bool commits_are_stuck = false;
  Index base = 0;
  Index commit = 0;
  Index last = 0;
  NodeId old_disks = 0;             // The bound that its quorums allow for.
  NodeId may_fail = 0;              // How many more trusted voters may fail with commits going on.
  std::vector<NodeId> waiting_for;  // Voters not heard from. Empty on a follower with a leader.
  // With no leader: the voters that it hears, itself among them, and how many more must start
  // before they are a quorum. None if too many disks are blank for any number to do.
  Tally heard;
  std::optional<NodeId> must_start = 0;
};

struct Committed {
  Point point;
  Payload payload;
};

struct Output {
  std::optional<Write> write;        // Make it durable, then call `synced`.
  std::vector<Outgoing> messages;    // Send them now: none depends on `write`.
  std::vector<Committed> committed;  // In order, each once, apart from those that `restore` skips.
  std::optional<ConfirmedRead> read;
  // The leader has dropped entries that this node lacks. Fetch seals from any peer, at least up
  // to here, and call `restore`. It is repeated with each heartbeat while it holds.
  std::optional<Point> fetch_seals;
  bool waiting_for_bodies = false;                 // See `missing`.
  bool was_superseded = false;                     // Just now. See Config::halt_after_supersession.
  std::optional<std::string_view> why_lead_ended;  // If it has just given up the lead. For a log.
  Instant wake_at;
};

class Core {
 public:
  // `nonce` is random and new at each start. Follow with `restore` of the newest seal, if any.
  // The notary must outlive the core.
  Core(const Config& config, Saved saved, Nonce nonce, const Notary& notary,
       HoldsBodies holds_bodies, Instant now);
  ~Core();

  [[nodiscard]] Output drain(Instant now);

  void receive(NodeId from, Message message, Instant now);
  // Part of something long has come from `peer`, so its messages may be queued behind that. For a
  // while, this counts as hearing from it.
  void receiving_from(NodeId peer, Instant now);
  // A hint that `peer` may have died. A wrong one costs little.
  void connection_closed(NodeId peer, Instant now);
  // For long enough to elect another, a follower neither hears its leader nor votes for it. Nothing
  // comes of that unless a quorum does the same.
  void leave_leader(Instant now);

  // Nothing if this node does not lead, lacks the bodies, or has too much uncommitted.
  // The entry may still be lost if the leader changes.
  std::optional<Point> propose(Bytes command);
  // The nodes that have been admitted since the founding and not removed, as far as the host knows.
  // They get the log and may rejoin before they vote. Messages from a node that is neither among
  // them nor named in the log are ignored.
  void set_learners(NodeIds learners);
  // On a leader: starts to change the voters to `next`, and the leader of the moment finishes it.
  // It does nothing and returns false while another change is under way, or until every joiner and
  // a majority of `next` are trusted and keep up. Nothing is asked of a voter that leaves.
  bool change_voters(const NodeIds& next, Instant now);
  // On a leader: the absent voters, if a change to `next` can neither start nor end without some of
  // them. See `witnesses_needed`.
  NodeIds awaited_witnesses(const NodeIds& next, NodeId old_disks, Instant now) const;
  // The voters that a later change is to remove, so that no change waits for them as witnesses.
  void set_dismissed(NodeIds dismissed);
  // On a leader: logs the bound on old disks, if it is a new one.
  void set_old_disks(NodeId count);
  // On a leader: `voter` has clients waiting on this entry, so it hears of the commit at once
  // rather than with the next broadcast.
  void hurry(NodeId voter, Index index);
  // The follower `with` counts acknowledgements of this entry for itself. A follower sends it its
  // own, and a leader all that it has once they are so many as `holders`. See EarlyCommit.
  void share_acks(NodeId with, Index index, NodeId holders);
  // On a leader: hands over at the next heartbeat if `heir` votes, is trusted and keeps up.
  // Otherwise it forgets the request.
  void hand_over_to(NodeId heir);
  // What the host has measured to a majority. The timeouts of Config grow by multiples of it.
  void set_round_trip(Duration round_trip);
  // On a leader: nothing that is proposed leaves before this.
  Instant next_broadcast() const;
  // Replaces `Config::pace_per_voter`, from the next broadcast on.
  void set_pace(Duration per_voter);
  // How late one of the host's regular timers ran. A leader that often waits for a CPU hands over.
  void timer_was_late(Duration lag);
  // Since when the host has had commits to apply and has finished none, if so. A leader whose host
  // is stuck resigns, and then campaigns only once the others have had their turns.
  void set_host_busy_since(std::optional<Instant> since);
  // While this is false the node votes and follows, but neither leads nor campaigns. It is for a
  // host that knows of a committed entry which the log lacks.
  void set_may_lead(bool may_lead);
  // While this is true the node hands the lead on, whenever a voter is fit to take it. It stands in
  // elections as usual, so the cluster commits whenever it otherwise would.
  void set_shuns_lead(bool shuns_lead);
  // This node's calendar. The core only passes it on, and times nothing by it.
  void set_unix_time(uint64_t unix_time_ms);
  // Starts a linearizable read. The core keeps asking, across leaders, until `Output::read`
  // covers the id; the host gives up when it likes.
  ReadId read();

  // Every write up to `sequence` is durable.
  void synced(uint64_t sequence, Instant now);
  // The node steps down and falls silent. The host either retries the write and reports it
  // `synced`, or starts a new core from the disk.
  void write_failed();

  // The commands, oldest first and `limit` at most, that cannot enter the log for lack of bodies.
  std::vector<Bytes> missing(size_t limit) const;
  void bodies_arrived();

  // Entries up to `index`, all handed out or restored, are durable in seals and may be dropped.
  // Leave a few seconds of log, or followers that lag a little must fetch seals.
  void compact(Index index);
  // The host's durable seals now reach `point`, so entries up to it will not be handed out.
  // Nothing is handed out until they reach the log's base, though the node votes and may lead.
  // `roll` is as of that point.
  void restore(Point point, const Roll& roll);
  // The host has closed its state, and may open an earlier one, which it names with `restore`. The
  // node goes on voting and logging, but hands nothing out, counts in no margin, and leads only
  // until another can.
  void suspend_hand_out();
  void resume_hand_out();

  std::optional<NodeId> leader() const;
  Term term() const;
  Point last() const;
  const Membership& membership() const;  // The newest in this node's log.
  Nonce nonce() const;
  Nonce newest_start(NodeId node) const;  // As of the end of this log.
  // On a leader: the nonce of a voter that is trusted and keeps up. No later start of that voter
  // has its rejoin in the log.
  std::optional<Nonce> trusted_nonce(NodeId voter, Instant now) const;
  // The latest Unix time that a majority of all the voters' clocks have reached, so a minority can
  // delay it but not advance it. A follower gives its leader's word. 0 if it is not known.
  uint64_t majority_time_ms(Instant now) const;
  // Whether to take clients' work: the node is trusted, can write, is in a quorum, and is
  // less than `quorum_timeout` behind it.
  bool available(Instant now) const;
  Status status(Instant now) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace pledger::order
