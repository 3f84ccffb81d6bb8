// The state that outlasts a term, shared by the election, the leader and the follower.
#pragma once

#include "order/config.h"
#include "order/log.h"
#include "order/message.h"
#include "order/quorum.h"
#include "order/recovery.h"

namespace pledger::order {

// Who sent a message.
struct Sender {
  NodeId id = 0;
  Nonce nonce = 0;
  Standing standing = Standing::blank;
  Term term = 0;
};

struct Local {
  Local(const Config& given, Saved saved, Nonce nonce, const Notary& keys)
      : without_distance(given),
        config(given),
        notary(keys),
        log(std::move(saved), config.voters),
        recovery(notary, {config.self, nonce}, log.hard_state().blank),
        commit(log.base().index),
        pace_per_voter(config.pace_per_voter) {}

  Term term() const { return log.hard_state().term; }
  Start start() const { return {config.self, recovery.nonce()}; }
  const std::optional<Mandate>& mandate() const { return log.hard_state().mandate; }
  std::optional<Start> elected() const { return mandate() ? mandate()->leader : std::nullopt; }
  NodeId old_disks() const { return log.old_disks().value_or(config.old_disks); }
  JointQuorum quorum() const { return {log.membership(), old_disks()}; }
  bool is_voter() const { return log.membership().has(config.self); }
  // A start that another has superseded may still believe that it is trusted.
  Standing standing_of(const Sender& voter) const {
    const bool is_mistaken =
        voter.standing == Standing::trusted && log.newest_start(voter.id) != voter.nonce;
    return is_mistaken ? Standing::recovering : voter.standing;
  }

  // An election takes two round trips, and a new leader's first contact and commit take two more.
  void set_round_trip(Duration measured) {
    round_trip = measured;
    config.election_timeout = without_distance.election_timeout + 2 * round_trip;
    config.step_down_timeout = without_distance.step_down_timeout + 2 * round_trip;
    config.quorum_timeout = without_distance.quorum_timeout + 4 * round_trip;
  }

  bool is_log_stuck(Instant now) const { return log.unsynced_for(now) >= config.stuck_after; }
  bool is_host_stuck(Instant now) const {
    return host_busy_since && *host_busy_since <= now - config.stuck_after;
  }

  // What waiting for a CPU would add to the slower commits if this node led. A commit waits for the
  // leader four times, and stalls come in spells of about four times their average wait.
  Duration cost_of_lag() const { return 16 * usual_lag; }

  void enter_term(Term next, std::optional<Mandate> proof) {
    PLEDGER_CHECK(next > term());
    log.set_hard_state({next, std::nullopt, log.hard_state().blank, std::move(proof)});
  }
  void save_vote(Start candidate) {
    HardState state = log.hard_state();
    state.vote = candidate;
    log.set_hard_state(state);
  }
  Message& send(NodeId to, Nonce to_nonce, Body body) {
    outbox.push_back(
        {to, {term(), recovery.nonce(), recovery.standing(), to_nonce, std::move(body)}});
    return outbox.back().message;
  }
  void send_to_all(const Body& body, const std::optional<Mandate>& proof = {}) {
    for (const NodeId id : log.all_voters()) {
      if (id != config.self) send(id, 0, body).mandate = proof;
    }
  }
  void confirm(const ConfirmedRead& read) {
    if (read.through > confirmed_read.through && read.through <= last_read) confirmed_read = read;
  }

  const Config without_distance;
  Config config;
  Duration round_trip{};  // To a majority.
  const Notary& notary;
  Log log;
  Recovery recovery;
  Index commit;
  Duration pace_per_voter;
  Duration usual_lag{};  // How long an event waits for this node's thread, on average.
  std::optional<Instant> host_busy_since;  // See Core::set_host_busy_since.
  unsigned stuck_resignations = 0;         // Lately.
  Instant resigned_stuck_at;
  bool is_suspended = false;  // See Core::suspend_hand_out.
  bool may_lead = true;       // See Core::set_may_lead.
  bool shuns_lead = false;    // See Core::set_shuns_lead.
  unsigned leads_shunned = 0;
  ReadId last_read = 0;
  ConfirmedRead confirmed_read;
  std::optional<Instant> quorum_contact_at;
  // The last such contact at which everything then committed is now committed here too.
  std::optional<Instant> current_at;
  std::optional<NodeId> may_fail;  // As in Append, by the leader's last count.
  NodeIds learners;
  NodeIds dismissed;              // See Core::set_dismissed.
  uint64_t unix_time_ms = 0;      // This node's own clock.
  uint64_t majority_time_ms = 0;  // As the leader last worked it out.
  std::vector<Outgoing> outbox;
};

}  // namespace pledger::order
