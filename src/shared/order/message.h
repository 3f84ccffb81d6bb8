// What cores say to one another. A host encodes a Message with base/codec.h and need not look
// inside. Messages may be lost, repeated or reordered.
#pragma once

#include "order/types.h"

namespace pledger::order {

// A probe asks whether the sender could win, a pre-vote also asks rivals to wait, and only a vote
// raises the term.
enum class Stage : uint8_t { probe, pre_vote, vote };
constexpr Stage last_value(Stage) { return Stage::vote; }

struct RequestVote {
  Stage stage = Stage::probe;
  Point last;
  NodeId turn = 0;  // Between equal logs, the earlier turn goes first.
  // The leader has handed over to the sender, so nobody owes it loyalty.
  std::optional<Signature> appointment;
  std::optional<Membership> electors;  // In a probe, for a peer that cannot read its own log.
};

struct VoteReply {
  Stage stage = Stage::probe;
  bool granted = false;
  Point last;
  Signature signature;  // Of a pre-vote or a vote that is granted.
};

// Every read up to `through` may be answered once `index` is applied.
struct ConfirmedRead {
  ReadId through = 0;
  Index index = 0;
  bool operator==(const ConfirmedRead&) const = default;
};

// Entries, a heartbeat, a commit notice and the answer to reads, in any mix.
struct Append {
  uint64_t serial = 0;  // Rises through a term, so an Ack that echoes it is known to be later.
  Point previous;
  std::vector<Entry> entries;
  Point commit;
  Point base;                   // The leader has dropped its log up to here.
  bool wants_ack = false;       // Even if there is nothing new to acknowledge.
  uint32_t contact_age_ms = 0;  // Since the leader heard from both a quorum and the receiver.
  // How many of the trusted voters that the leader hears could fail. None if they are no majority.
  std::optional<NodeId> may_fail;
  uint64_t majority_time_ms = 0;  // See Core::majority_time_ms.
  std::optional<Signature>
      appointment;         // The leader has resigned, and the receiver should campaign.
  Nonce newest_start = 0;  // The receiver's, in the leader's log.
  ConfirmedRead read;      // Only for the start of the receiver that `Message::to_nonce` names.
};

struct Ack {
  uint64_t serial = 0;
  Index matched = 0;             // Synced, and known to equal this leader's log.
  std::optional<Point> resume;   // The last Append did not fit: try after this entry.
  ReadId read = 0;               // The newest read that awaits confirmation, or zero.
  uint64_t unix_time_ms = 0;     // The sender's clock.
  bool is_suspended = false;     // See Core::suspend_hand_out. Also if it is stuck.
  std::optional<Rejoin> rejoin;  // For the leader to log.
};

// Tells a leader or candidate of an earlier term that it is over.
struct Outdated {};

// The sender has dropped a message, since it has seen no proof of that term or of its leader.
struct MandateWanted {};

// A slow leader asks a rival for its Score: how long its Pings take to draw a majority's Pongs.
struct Trial {
  uint64_t trial = 0;
};
struct Ping {
  uint64_t trial = 0;
};
struct Pong {
  uint64_t trial = 0;
};
struct Score {
  uint64_t trial = 0;
  uint32_t microseconds = 0;
};

// From one follower to another: it has synced this much of that leader's log. See EarlyCommit.
struct Held {
  Nonce leader = 0;
  Index matched = 0;
};

// From the leader: these trusted voters have synced that entry, and the receiver may take it and
// those before it for committed once it knows of a majority.
struct Holders {
  Index index = 0;
  std::vector<NodeId> voters;
};

using Body = std::variant<RequestVote, VoteReply, Append, Ack, Outdated, Trial, Ping, Pong, Score,
                          MandateWanted, Held, Holders>;

struct Message {
  Term term = 0;
  Nonce nonce = 0;  // The sender's.
  Standing standing = Standing::blank;
  Nonce to_nonce = 0;  // The receiver's, as far as the sender knows.
  Body body;
  std::optional<Mandate> mandate;  // For `term`. It is sent when it is new, and when it is wanted.
};

struct Outgoing {
  NodeId to = 0;
  Message message;
};

}  // namespace pledger::order
