#include "order/core.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/overloaded.h"
#include "base/sorted_set.h"
#include "order/following.h"
#include "order/leader.h"

namespace pledger::order {
namespace {

// A peer that has stood down may go on sending other things.
constexpr Duration kLongestQueue = std::chrono::seconds(10);

bool is_well_formed(const Payload& payload) {
  const auto* membership = std::get_if<Membership>(&payload);
  return membership == nullptr ||
         (!membership->voters.empty() && is_sorted_set(membership->voters) &&
          is_sorted_set(membership->next));
}

// The log is searched on the understanding that its terms never fall.
bool is_well_formed(const Append& append, Term term) {
  Term before = append.previous.term;
  for (const Entry& entry : append.entries) {
    if (entry.term < std::exchange(before, entry.term) || !is_well_formed(entry.payload))
      return false;
  }
  return before <= term;
}

}  // namespace

// Routes each event to the part whose role the node now has.
struct Core::Parts {
  Parts(const Config& config, Saved saved, Nonce nonce, HoldsBodies holds, Instant now)
      : local(config, std::move(saved), nonce),
        holds_bodies(std::move(holds)),
        election(local, now) {}

  void stand_down(Instant now) {
    leader.reset();
    election.withdraw(now);
  }

  // Two copies of one node could each make a majority, with different peers.
  void halt(Instant now) {
    stand_down(now);
    follower.reset();
    local.outbox.clear();
    local.recovery.start_again(local.log);
    halted_until = now + local.config.halt_after_supersession;
  }

  // Whatever the leader has lately heard of this node came from its other copy.
  void listen_while_halted(const Message& message, Instant now) {
    const auto* append = std::get_if<Append>(&message.body);
    if (append != nullptr &&
        std::chrono::milliseconds(append->contact_age_ms) < local.config.quorum_timeout) {
      halted_until = now + local.config.halt_after_supersession;
    }
  }

  void raise_term(Term term, Instant now) {
    leader.reset();
    follower.reset();
    local.save(term, std::nullopt);
    election.term_raised(now);
  }

  void on_append(const Sender& from, Append append, Nonce to_nonce, Instant now) {
    if (leader || !is_well_formed(append, local.term())) return;
    if (!follower) follower.emplace(local, holds_bodies, from);
    if (follower->leader().id != from.id || follower->leader().nonce != from.nonce) return;
    leader_is_live = true;
    election.leader_heard(from.id, now);
    follower->on_append(std::move(append), to_nonce == local.recovery.nonce(), now);
  }

  void on_request_vote(const Sender& from, const RequestVote& request, Instant now) {
    if (leader) return local.send(from.id, from.nonce, VoteReply{.stage = request.stage});
    election.on_request_vote(from, request, now);
  }

  void run_election(Instant now) {
    const Term term = local.term();
    if (follower && follower->take_appointment()) election.appoint(now);
    if (election.is_campaigning() || now >= election.wake_at()) leader_is_live = false;
    const auto victory = election.advance(now);
    if (local.term() != term) follower.reset();
    if (victory) leader.emplace(local, *victory, now);
  }

  void advance(Instant now, Output& output) {
    if (follower) follower->advance();
    output.was_superseded = local.recovery.is_superseded(local.log, local.config.self);
    if (output.was_superseded) return halt(now);
    if (!local.may_lead && (leader || election.is_campaigning())) stand_down(now);
    if (!leader) run_election(now);
    if (leader && !leader->advance(now)) stand_down(now);
    local.recovery.advance(local.log, local.commit);
    output.wake_at = leader ? leader->broadcast(now) : election.wake_at();
    if (follower) {
      follower->acknowledge();
      output.fetch_seals = follower->take_seals_wanted();
      output.waiting_for_bodies = follower->is_waiting_for_bodies();
    }
    output.messages = std::exchange(local.outbox, {});
  }

  void hand_out(Output& output) {
    while (local.log.base().index <= handed_out && handed_out < local.commit) {
      const Entry& entry = local.log.at(++handed_out);
      output.committed.push_back({{handed_out, entry.term}, entry.payload});
    }
    if (read_handed_out < local.confirmed_read.through) {
      read_handed_out = local.confirmed_read.through;
      output.read = local.confirmed_read;
    }
  }

  bool is_recent(std::optional<Instant> when, Instant now) const {
    return when && now - *when < local.config.quorum_timeout;
  }

  Local local;
  HoldsBodies holds_bodies;
  Election election;
  std::optional<Leader> leader;
  std::optional<Following> follower;  // Kept while its leader is silent, until the term ends.
  bool leader_is_live = false;
  bool write_failed = false;
  Instant halted_until = Instant::min();
  Index handed_out = 0;  // Below the log's base while the host lacks seals.
  ReadId read_handed_out = 0;
  std::map<NodeId, Instant> heard_at;
  Instant drained_at;
};

Core::Core(const Config& config, Saved saved, Nonce nonce, HoldsBodies holds_bodies, Instant now) {
  parts_ = std::make_unique<Parts>(config, std::move(saved), nonce, std::move(holds_bodies), now);
  parts_->drained_at = now;
}

Core::~Core() = default;

Output Core::drain(Instant now) {
  parts_->drained_at = now;
  Output output{.wake_at = now + parts_->local.config.election_timeout};
  if (!parts_->write_failed && now >= parts_->halted_until) parts_->advance(now, output);
  // Even after a failed write: the host holds an entry's bodies only until it is given the entry.
  output.write = parts_->local.log.take_write(now);
  parts_->hand_out(output);
  return output;
}

void Core::receive(NodeId from, Message message, Instant now) {
  Parts& parts = *parts_;
  Local& local = parts.local;
  const bool is_known =
      local.log.has_named(from) || std::ranges::binary_search(local.learners, from);
  if (!is_known || from == local.config.self || parts.write_failed) return;
  if (now < parts.halted_until) return parts.listen_while_halted(message, now);
  const bool is_request = std::holds_alternative<RequestVote>(message.body) ||
                          std::holds_alternative<Append>(message.body) ||
                          std::holds_alternative<Ping>(message.body);
  if (!is_request && message.to_nonce != local.recovery.nonce()) return;

  // A node that runs no core may ping too, and is still waited for.
  if (!std::holds_alternative<Ping>(message.body)) parts.heard_at[from] = now;
  if (message.term > local.term()) parts.raise_term(message.term, now);
  if (message.term < local.term()) {
    if (is_request) local.send(from, message.nonce, Outdated{});
    return;
  }
  const Sender sender{from, message.nonce, message.standing};
  std::visit(Overloaded{
                 [&](const RequestVote& request) { parts.on_request_vote(sender, request, now); },
                 [&](const VoteReply& reply) { parts.election.on_vote_reply(sender, reply); },
                 [&](Append& append) {
                   parts.on_append(sender, std::move(append), message.to_nonce, now);
                 },
                 [&](const Ack& ack) {
                   if (parts.leader) parts.leader->on_ack(sender, ack, now);
                 },
                 [](Outdated) {},
                 [&](const Trial& trial) {
                   if (parts.follower) parts.follower->on_trial(trial, now);
                 },
                 [&](const Ping& ping) { local.send(from, sender.nonce, Pong{ping.trial}); },
                 [&](const Pong& pong) {
                   if (parts.follower) parts.follower->on_pong(sender, pong, now);
                   if (parts.leader) parts.leader->succession().on_pong(sender, pong, now);
                 },
                 [&](const Score& score) {
                   if (parts.leader) parts.leader->succession().on_score(sender, score);
                 },
                 [&](const NewestStarts& newest) {
                   if (parts.follower) parts.follower->on_starts(sender, newest);
                 },
             },
             message.body);
}

void Core::receiving_from(NodeId peer, Instant now) {
  Parts& parts = *parts_;
  const auto heard = parts.heard_at.find(peer);
  if (heard == parts.heard_at.end() || now - heard->second > kLongestQueue) return;
  if (parts.leader) return parts.leader->receiving_from(peer, now);
  if (leader() != peer) return;
  parts.election.leader_heard(peer, now);
  if (now - heard->second > 2 * parts.local.config.heartbeat) parts.follower->reassure_leader(now);
}

std::optional<Continuity> Core::continuity() const {
  const Local& local = parts_->local;
  const Log& log = local.log;
  if (local.recovery.standing() != Standing::trusted || !log.hard_state_synced())
    return std::nullopt;
  return Continuity{local.recovery, local.last_read, log.hard_state(),
                    log.point_at(std::max(log.synced_index(), log.base().index))};
}

void Core::continue_from(const Continuity& earlier) {
  Local& local = parts_->local;
  if (local.log.hard_state() != earlier.hard_state) return;
  if (earlier.synced && !local.log.matches(*earlier.synced)) return;
  local.recovery = earlier.recovery;
  local.last_read = earlier.last_read;
}

void Core::connection_closed(NodeId peer, Instant now) {
  Parts& parts = *parts_;
  if (parts.leader) return;
  if (leader() != peer) return parts.election.other_disconnected(peer, now);
  parts.leader_is_live = false;
  parts.follower->leader_disconnected();
  parts.election.leader_disconnected(now);
}

std::optional<Point> Core::propose(Bytes command) {
  if (!parts_->leader || !parts_->holds_bodies(command)) return std::nullopt;
  return parts_->leader->propose(Command{std::move(command)});
}

void Core::set_learners(NodeIds learners) {
  PLEDGER_CHECK(is_sorted_set(learners));
  parts_->local.learners = std::move(learners);
}

bool Core::change_voters(const NodeIds& next, Instant now) {
  PLEDGER_CHECK(!next.empty() && is_sorted_set(next));
  return parts_->leader && parts_->leader->change_voters(next, now);
}

void Core::hurry(NodeId voter, Index index) {
  if (parts_->leader) parts_->leader->hurry(voter, index);
}

Instant Core::next_broadcast() const {
  return parts_->leader ? parts_->leader->next_broadcast() : Instant{};
}

void Core::set_pace(Duration per_voter) { parts_->local.pace_per_voter = per_voter; }

// One stall is soon over and says little, so each sample is capped and weighs little.
void Core::timer_was_late(Duration lag) {
  constexpr Duration kLongestCounted = std::chrono::milliseconds(30);
  constexpr int kSamplesInAverage = 64;
  Duration& usual = parts_->local.usual_lag;
  usual += (std::min(lag, kLongestCounted) - usual) / kSamplesInAverage;
}

void Core::set_host_busy_since(std::optional<Instant> since) {
  parts_->local.host_busy_since = since;
}

void Core::set_may_lead(bool may_lead) { parts_->local.may_lead = may_lead; }

void Core::set_shuns_lead(bool shuns_lead) { parts_->local.shuns_lead = shuns_lead; }

void Core::set_unix_time(uint64_t unix_time_ms) { parts_->local.unix_time_ms = unix_time_ms; }

ReadId Core::read() { return ++parts_->local.last_read; }

void Core::synced(uint64_t sequence, Instant now) {
  parts_->local.log.synced(sequence, now);
  parts_->write_failed = false;
}

void Core::write_failed() {
  parts_->write_failed = true;
  parts_->leader_is_live = false;
  parts_->local.outbox.clear();
  parts_->stand_down(parts_->drained_at);
}

std::vector<Bytes> Core::missing(size_t limit) const {
  return parts_->follower ? parts_->follower->missing(limit) : std::vector<Bytes>{};
}

void Core::bodies_arrived() {
  if (parts_->follower) parts_->follower->bodies_arrived();
}

void Core::compact(Index index) {
  PLEDGER_CHECK(index <= parts_->handed_out);
  parts_->local.log.compact(index);
}

void Core::restore(Point point, const std::optional<Membership>& membership) {
  Parts& parts = *parts_;
  Local& local = parts.local;
  if (point.index <= parts.handed_out) return;
  if (point.term > local.term()) parts.raise_term(point.term, parts.drained_at);
  if (point.index >= local.log.base().index && !local.log.matches(point)) {
    PLEDGER_CHECK(point.index > local.commit);
    local.log.reset(point, membership);
    if (parts.follower) parts.follower->log_replaced();
    if (parts.leader || parts.election.is_campaigning()) parts.stand_down(parts.drained_at);
  }
  local.commit = std::max(local.commit, point.index);
  parts.handed_out = point.index;
}

void Core::lower_max_old_disks(NodeId count) { parts_->local.promised_old_disks = count; }

std::optional<NodeId> Core::leader() const {
  if (parts_->leader) return parts_->local.config.self;
  if (parts_->follower && parts_->leader_is_live) return parts_->follower->leader().id;
  return std::nullopt;
}

Term Core::term() const { return parts_->local.term(); }

Point Core::last() const { return parts_->local.log.last(); }

const Membership& Core::membership() const { return parts_->local.log.membership(); }

Nonce Core::nonce() const { return parts_->local.recovery.nonce(); }

Standing Core::standing() const { return parts_->local.recovery.standing(); }

std::optional<Nonce> Core::newest_start(NodeId node) const {
  return parts_->local.log.newest_start(node);
}

std::optional<Nonce> Core::trusted_nonce(NodeId voter, Instant now) const {
  return parts_->leader ? parts_->leader->trusted_nonce(voter, now) : std::nullopt;
}

uint64_t Core::majority_time_ms(Instant now) const {
  if (parts_->leader) return parts_->leader->majority_time_ms(now);
  return leader() ? parts_->local.majority_time_ms : 0;
}

bool Core::available(Instant now) const {
  const Local& local = parts_->local;
  return local.recovery.standing() == Standing::trusted && !parts_->write_failed &&
         parts_->is_recent(local.current_at, now);
}

Status Core::status(Instant now) const {
  const Parts& parts = *parts_;
  const Local& local = parts.local;
  Status status{.standing = local.recovery.standing(),
                .term = local.term(),
                .leader = leader(),
                .membership = membership(),
                .in_quorum = parts.is_recent(local.quorum_contact_at, now),
                .write_failed = parts.write_failed,
                .is_stuck = local.is_host_stuck(now) || local.is_log_stuck(now),
                .is_superseded = now < parts.halted_until,
                .commits_are_stuck = parts.leader && parts.leader->commits_are_stuck(),
                .base = local.log.base().index,
                .commit = local.commit,
                .last = local.log.last().index,
                .max_old_disks = local.quorum().max_old_disks()};
  if (parts.leader) status.role = Role::leader;
  if (parts.election.is_campaigning()) status.role = Role::candidate;
  if (status.leader) status.may_fail = local.may_fail.value_or(0);
  if (status.leader && !parts.leader) return status;
  for (const NodeId id : local.log.all_voters()) {
    const auto heard = parts.heard_at.find(id);
    const bool is_heard = heard != parts.heard_at.end() && parts.is_recent(heard->second, now);
    if (id != local.config.self && !is_heard) status.waiting_for.push_back(id);
  }
  return status;
}

}  // namespace pledger::order
