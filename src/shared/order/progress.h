// What a leader knows of one start of one node, and which entries to send it next.
#pragma once

#include "order/local.h"
#include "order/reads.h"

namespace pledger::order {

struct Progress {
  static constexpr Index kNever = UINT64_MAX;

  Progress(Index sent_up_to, Instant now) : sent(sent_up_to), window_start(sent), heard_at(now) {}

  // `next_serial` is that of the next broadcast.
  void acknowledge(const Ack& ack, const Log& log, uint64_t next_serial);
  bool is_responsive(const Config& config, Instant now) const {
    return now - heard_at < config.step_down_timeout;
  }
  // Whether it could take over as leader.
  bool is_fit(const Local& local, Instant now) const {
    return standing == Standing::trusted && matched >= local.commit && !is_suspended &&
           is_responsive(local.config, now);
  }
  bool can_take_entries(const Log& log, const Config& config) const;
  std::vector<Entry> take_entries(const Log& log, const Config& config);

  // The lowest index at which its acknowledgement counts: before its rejoin, it may be vouching
  // for a term that its lost disk had already left.
  Index counts_from() const { return standing == Standing::trusted ? 0 : rejoin; }

  Nonce nonce = 0;
  std::optional<Standing> standing;  // Unknown until it answers.
  Index rejoin = kNever;             // Unless this start is the node's newest in the log.
  bool lacks_mandate = true;
  bool is_suspended = false;

  Index matched = 0;
  Index sent;
  Index window_start;
  bool probing = false;     // Where the logs agree is unknown, so entries would be wasted.
  uint64_t rewound_at = 0;  // Refusals of earlier broadcasts have been dealt with.

  Instant heard_at;
  uint64_t unix_time_ms = 0;  // Its clock at `heard_at`.
  uint64_t acked_serial = 0;
  uint64_t asked_serial = 0;  // The last broadcast that it will acknowledge.
  Index commit_sent = 0;
  std::vector<Index> awaited;  // Uncommitted entries that its clients wait on.
  bool has_notice = false;  // A probe or a confirmed read, which should not wait for a heartbeat.
  Reads reads;
};

using Peers = std::map<NodeId, Progress>;

}  // namespace pledger::order
