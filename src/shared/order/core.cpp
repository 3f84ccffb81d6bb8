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
// Terms that were reached before votes were signed differ by less than this.
constexpr Term kLongestLeap = Term{1} << 32;
constexpr int kTimeoutsAwayFromLeader = 4;

bool is_to_lead(const Body& body) {
  return std::holds_alternative<RequestVote>(body) || std::holds_alternative<Append>(body);
}

}  // namespace

// Routes each event to the part whose role the node now has.
struct Core::Parts {
  Parts(const Config& config, Saved saved, Nonce nonce, const Notary& notary, HoldsBodies holds,
        Instant now)
      : local(config, std::move(saved), nonce, notary),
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
    local.recovery.start_again();
    halted_leader_heard_at = now;
    halted_until = now + local.config.halt_after_supersession;
  }

  // Whatever the leader has lately heard of this node came from its other copy. Peers that have
  // long had no leader may need this node's vote.
  void listen_while_halted(const Message& message, Instant now) {
    const Config& config = local.config;
    if (const auto* append = std::get_if<Append>(&message.body)) {
      halted_leader_heard_at = now;
      if (std::chrono::milliseconds(append->contact_age_ms) < config.quorum_timeout) {
        halted_until = now + config.halt_after_supersession;
      }
    } else if (is_to_lead(message.body) && !is_recent(halted_leader_heard_at, now)) {
      halted_until = now;
    }
  }

  // Fetching seals may be what makes room on its disk.
  void listen_while_unable_to_write(const Message& message) {
    const auto* append = std::get_if<Append>(&message.body);
    if (append != nullptr && append->base.index > local.log.last().index)
      seals_wanted = append->base;
  }

  void raise_term(Term term, std::optional<Mandate> mandate, Instant now) {
    leader.reset();
    follower.reset();
    local.enter_term(term, std::move(mandate));
    election.term_raised(now);
  }

  // Voters that have been replaced may have elected the leader that replaced them, or begun the
  // term after. They have no say in any later one.
  void consider(const Mandate& mandate, Term term, Instant now) {
    const bool names_leader = mandate.leader && would_follow(*mandate.leader);
    if (term < local.term() || (term == local.term() && !names_leader)) return;
    const bool is_later = term > local.log.point_at(local.commit).term + (mandate.leader ? 0 : 1);
    const NodeIds first = is_later ? local.log.membership_at(local.commit).voters : NodeIds{};
    auto proof = verified(local.notary, mandate, term, voter_sets_from(local.notary, first));
    if (!proof) return;
    if (term > local.term()) return raise_term(term, std::move(proof), now);
    if (local.elected()) forget_rival_leader();
    local.log.set_mandate(std::move(*proof));
  }

  // A voter that votes twice can give a term two leaders. Once one has fallen silent, those who
  // followed it must be able to join the other.
  bool would_follow(const Start& claimant) const {
    return !local.elected() || (local.elected() != claimant && !leader && !leader_is_live);
  }

  // Its entries would pass for the other's.
  void forget_rival_leader() {
    follower.reset();
    Log& log = local.log;
    const Index kept =
        std::max(local.commit, log.latest_within({log.last().index, local.term() - 1}).index);
    if (kept < log.last().index) log.truncate_from(kept + 1);
  }

  // Whoever has the later term proves it. Terms from before votes were signed have no proof, so
  // until a leader has been heard, a pre-vote may be for any term near this node's own.
  void on_other_term(const Sender& from, const Message& message, Instant now) {
    const auto* request = std::get_if<RequestVote>(&message.body);
    const bool is_unproven = !local.mandate() || !local.log.has_any_start();
    const bool can_prove = from.term < local.term() && local.mandate();
    if (request != nullptr && request->stage != Stage::vote && is_unproven && !can_prove &&
        from.term < local.term() + kLongestLeap) {
      on_request_vote(from, *request, now);
    }
    if (from.term > local.term()) {
      if (is_to_lead(message.body)) ask_for_mandate(from, message);
    } else if (is_to_lead(message.body) || std::holds_alternative<Ping>(message.body)) {
      local.send(from.id, from.nonce, Outdated{}).mandate = local.mandate();
    }
  }

  // One that did not hold is not asked for again, or the two would go on for ever.
  void ask_for_mandate(const Sender& from, const Message& message) {
    if (!message.mandate) local.send(from.id, from.nonce, MandateWanted{});
  }

  void on_mandate_wanted(const Sender& from) {
    if (leader) return leader->on_mandate_wanted(from.id);
    const std::optional<RequestVote> request = election.request();
    if (request && local.mandate()) local.send(from.id, 0, *request).mandate = local.mandate();
  }

  void on_append(const Sender& from, Message& message, Instant now) {
    if (would_follow({from.id, from.nonce})) return ask_for_mandate(from, message);
    if (local.elected() != Start{from.id, from.nonce}) return;
    if (!follower) follower.emplace(local, holds_bodies, from);
    leader_is_live = true;
    election.leader_heard(from.id, now);
    follower->on_append(std::get<Append>(std::move(message.body)),
                        message.to_nonce == local.recovery.nonce(), earliest_arrival(now));
  }

  void note_awake(Instant now) {
    if (now - awake_at >= local.config.quorum_timeout) pause = {awake_at, now};
    awake_at = now;
  }

  // What is read just after this node was paused may have waited for all of the pause.
  Instant earliest_arrival(Instant now) const {
    return pause && now - pause->ended < local.config.heartbeat ? pause->began : now;
  }

  void on_request_vote(const Sender& from, const RequestVote& request, Instant now) {
    if (!leader) return election.on_request_vote(from, request, now);
    local.send(from.id, from.nonce, VoteReply{.stage = request.stage});
  }

  void run_election(Instant now) {
    const Term term = local.term();
    if (const auto appointment = follower ? follower->take_appointment() : std::nullopt) {
      election.appoint(*appointment, now);
    }
    if (election.is_campaigning() || now >= election.wake_at()) leader_is_live = false;
    const auto victory = election.advance(now);
    if (local.term() != term || victory) follower.reset();
    if (victory) leader.emplace(local, *victory, now);
  }

  void advance(Instant now, Output& output) {
    if (follower) follower->advance();
    output.was_superseded = local.recovery.is_superseded(local.log);
    if (output.was_superseded) return halt(now);
    if (!local.may_lead && (leader || election.is_campaigning())) stand_down(now);
    if (!leader) run_election(now);
    if (leader && !leader->advance(now)) {
      output.why_lead_ended = leader->why_it_ends(now);
      stand_down(now);
    }
    local.recovery.advance(local.log, local.commit);
    output.wake_at = leader ? leader->broadcast(now) : election.wake_at();
    if (follower) {
      follower->acknowledge(now);
      output.fetch_seals = follower->take_seals_wanted();
      output.waiting_for_bodies = follower->is_waiting_for_bodies();
    }
    output.messages = std::exchange(local.outbox, {});
  }

  void hand_out(Output& output) {
    while (!local.is_suspended && local.log.base().index <= handed_out &&
           handed_out < local.commit) {
      const Entry& entry = local.log.at(++handed_out);
      output.committed.push_back({{handed_out, entry.term}, entry.payload});
    }
    if (read_handed_out < local.confirmed_read.through) {
      read_handed_out = local.confirmed_read.through;
      output.read = local.confirmed_read;
    }
  }

  bool differs_from_leader() const { return follower && follower->differs(); }

  bool is_recent(std::optional<Instant> when, Instant now) const {
    return when && now - *when < local.config.quorum_timeout;
  }

  void count_heard(Status& status, Instant now) const {
    const auto standing_of = [&](NodeId id) -> std::optional<Standing> {
      if (id == local.config.self) return local.recovery.standing();
      const auto found = heard.find(id);
      if (found == heard.end() || !is_recent(found->second.at, now)) return std::nullopt;
      return found->second.standing;
    };
    for (const NodeId id : local.log.all_voters()) {
      const std::optional<Standing> standing = standing_of(id);
      standing ? status.heard.add(*standing) : status.waiting_for.push_back(id);
    }
    if (!leader) status.must_start = local.quorum().shortfall(standing_of);
  }

  struct Heard {
    Instant at;
    Standing standing;
  };

  struct Pause {
    Instant began;
    Instant ended;
  };

  Local local;
  HoldsBodies holds_bodies;
  Election election;
  std::optional<Leader> leader;
  std::optional<Following> follower;  // Kept while its leader is silent, until the term ends.
  bool leader_is_live = false;
  bool write_failed = false;
  std::optional<Point> seals_wanted;  // While it cannot write.
  Instant halted_until = Instant::min();
  Instant halted_leader_heard_at;
  Index handed_out = 0;  // Below the log's base while the host lacks seals.
  ReadId read_handed_out = 0;
  std::map<NodeId, Heard> heard;
  NodeId left_leader = 0;
  Instant left_until = Instant::min();
  Instant drained_at;
  Instant awake_at;
  std::optional<Pause> pause;  // The last long one.
};

Core::Core(const Config& config, Saved saved, Nonce nonce, const Notary& notary,
           HoldsBodies holds_bodies, Instant now) {
  parts_ = std::make_unique<Parts>(config, std::move(saved), nonce, notary, std::move(holds_bodies),
                                   now);
  parts_->drained_at = parts_->awake_at = now;
}

Core::~Core() = default;

Output Core::drain(Instant now) {
  parts_->drained_at = now;
  parts_->note_awake(now);
  Output output{.fetch_seals = std::exchange(parts_->seals_wanted, std::nullopt),
                .wake_at = now + parts_->local.config.election_timeout};
  if (!parts_->write_failed && now >= parts_->halted_until) parts_->advance(now, output);
  // Even after a failed write: the host holds an entry's bodies only until it is given the entry.
  output.write = parts_->local.log.take_write(now);
  parts_->hand_out(output);
  return output;
}

void Core::receive(NodeId from, Message message, Instant now) {
  Parts& parts = *parts_;
  Local& local = parts.local;
  parts.note_awake(now);
  const bool is_known =
      local.log.has_named(from) || std::ranges::binary_search(local.learners, from);
  if (!is_known || from == local.config.self) return;
  if (parts.write_failed) return parts.listen_while_unable_to_write(message);
  if (now < parts.halted_until) return parts.listen_while_halted(message, now);
  if (from == parts.left_leader && now < parts.left_until && is_to_lead(message.body)) return;
  const bool is_ping = std::holds_alternative<Ping>(message.body);
  const bool is_for_any_start =
      is_to_lead(message.body) || is_ping || std::holds_alternative<Held>(message.body);
  if (!is_for_any_start && message.to_nonce != local.recovery.nonce()) return;

  // A node that runs no core may ping too, and is still waited for.
  if (!is_ping) parts.heard[from] = {now, message.standing};
  const Sender sender{from, message.nonce, message.standing, message.term};
  if (message.mandate) parts.consider(*message.mandate, message.term, now);
  if (message.term != local.term() && !std::holds_alternative<MandateWanted>(message.body)) {
    return parts.on_other_term(sender, message, now);
  }
  std::visit(Overloaded{
                 [&](const RequestVote& request) { parts.on_request_vote(sender, request, now); },
                 [&](const VoteReply& reply) { parts.election.on_vote_reply(sender, reply); },
                 [&](const Append&) { parts.on_append(sender, message, now); },
                 [&](const Ack& ack) {
                   if (parts.leader) parts.leader->on_ack(sender, ack, now);
                 },
                 [](Outdated) {},
                 [&](const Held& held) {
                   if (parts.follower) parts.follower->on_held(sender, held);
                 },
                 [&](const Holders& holders) {
                   if (parts.follower) parts.follower->on_holders(sender, holders);
                 },
                 [&](const Trial& trial) {
                   if (parts.follower && parts.follower->leader().id == from)
                     parts.follower->on_trial(trial, now);
                 },
                 [&](const Ping& ping) { local.send(from, sender.nonce, Pong{ping.trial}); },
                 [&](const Pong& pong) {
                   if (parts.follower) parts.follower->on_pong(sender, pong, now);
                   if (parts.leader) parts.leader->succession().on_pong(sender, pong, now);
                 },
                 [&](const Score& score) {
                   if (parts.leader) parts.leader->succession().on_score(sender, score);
                 },
                 [&](MandateWanted) { parts.on_mandate_wanted(sender); },
             },
             message.body);
}

void Core::receiving_from(NodeId peer, Instant now) {
  Parts& parts = *parts_;
  const auto heard = parts.heard.find(peer);
  if (heard == parts.heard.end() || now - heard->second.at > kLongestQueue) return;
  if (parts.leader) return parts.leader->receiving_from(peer, now);
  if (leader() != peer) return;
  parts.election.leader_heard(peer, now);
  if (now - heard->second.at > 2 * parts.local.config.heartbeat)
    parts.follower->reassure_leader(now);
}

void Core::connection_closed(NodeId peer, Instant now) {
  Parts& parts = *parts_;
  if (parts.leader) return;
  if (leader() != peer) return parts.election.other_disconnected(peer, now);
  parts.leader_is_live = false;
  parts.follower->leader_disconnected();
  parts.election.leader_disconnected(now);
}

void Core::leave_leader(Instant now) {
  Parts& parts = *parts_;
  const std::optional<NodeId> left = leader();
  if (!left || parts.leader) return;
  parts.left_leader = *left;
  parts.left_until = now + kTimeoutsAwayFromLeader * parts.local.config.election_timeout;
  parts.election.other_disconnected(*left, now);
  connection_closed(*left, now);
}

void Core::set_old_disks(NodeId count) {
  if (parts_->leader) parts_->leader->set_old_disks(count);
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

NodeIds Core::awaited_witnesses(const NodeIds& next, NodeId old_disks, Instant now) const {
  return parts_->leader ? parts_->leader->awaited_witnesses(next, old_disks, now) : NodeIds{};
}

void Core::set_dismissed(NodeIds dismissed) {
  PLEDGER_CHECK(is_sorted_set(dismissed));
  parts_->local.dismissed = std::move(dismissed);
}

void Core::hurry(NodeId voter, Index index) {
  if (parts_->leader) parts_->leader->hurry(voter, index);
}

void Core::share_acks(NodeId with, Index index, NodeId holders) {
  if (with == parts_->local.config.self) return;
  if (parts_->leader) return parts_->leader->share_acks(with, index, holders);
  if (parts_->follower) parts_->follower->share_ack(with, index);
}

void Core::hand_over_to(NodeId heir) {
  if (parts_->leader) parts_->leader->hand_over_to(heir);
}

void Core::set_round_trip(Duration round_trip) { parts_->local.set_round_trip(round_trip); }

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

void Core::restore(Point point, const Roll& roll) {
  Parts& parts = *parts_;
  Local& local = parts.local;
  if (point.index <= parts.handed_out) return;
  if (point.term > local.term()) parts.raise_term(point.term, std::nullopt, parts.drained_at);
  if (point.index >= local.log.base().index && !local.log.matches(point)) {
    local.log.reset(point, roll);
    local.commit = point.index;  // It was later only if a leader has lied.
    if (parts.follower) {
      parts.follower->log_replaced();
      parts.follower->commits_replaced();
    }
    if (parts.leader || parts.election.is_campaigning()) parts.stand_down(parts.drained_at);
  }
  local.commit = std::max(local.commit, point.index);
  parts.handed_out = point.index;
}

void Core::suspend_hand_out() {
  parts_->local.is_suspended = true;
  parts_->local.host_busy_since.reset();
  parts_->handed_out = 0;
}

void Core::resume_hand_out() { parts_->local.is_suspended = false; }

std::optional<NodeId> Core::leader() const {
  if (parts_->leader) return parts_->local.config.self;
  if (parts_->follower && parts_->leader_is_live) return parts_->follower->leader().id;
  return std::nullopt;
}

Term Core::term() const { return parts_->local.term(); }

Point Core::last() const { return parts_->local.log.last(); }

const Membership& Core::membership() const { return parts_->local.log.membership(); }

Nonce Core::nonce() const { return parts_->local.recovery.nonce(); }

Nonce Core::newest_start(NodeId node) const { return parts_->local.log.newest_start(node); }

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
         parts_->is_recent(local.current_at, now) && !parts_->differs_from_leader();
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
                .differs_from_leader = parts.differs_from_leader(),
                .commits_are_stuck = parts.leader && parts.leader->commits_are_stuck(),
                .base = local.log.base().index,
                .commit = local.commit,
                .last = local.log.last().index,
                .old_disks = local.quorum().old_disks()};
  if (parts.leader) status.role = Role::leader;
  if (parts.election.is_campaigning()) status.role = Role::candidate;
  if (status.leader) status.may_fail = local.may_fail.value_or(0);
  if (!status.leader || parts.leader) parts.count_heard(status, now);
  return status;
}

}  // namespace pledger::order
