// What the consensus core orders, and what it asks its host to keep on disk.
// Everything here encodes with base/codec.h.
#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "base/bytes.h"

namespace pledger::order {

using NodeId = uint16_t;  // The founders count from 0, and no id is ever used again.
using Index = uint64_t;   // The first entry has index 1.
using Term = uint64_t;
using Nonce = uint64_t;  // Names one start of one node. Zero names none.
using ReadId = uint64_t;

using NodeIds = std::vector<NodeId>;                   // Sorted and distinct.
using Signature = Blob<64, struct ClaimSignatureTag>;  // Of a Claim. See notary.h.

struct Point {
  Index index = 0;
  Term term = 0;
  bool operator==(const Point&) const = default;
};

// Of two logs, by their last entries, as a voter compares them.
constexpr bool is_behind(Point log, Point other) {
  return log.term != other.term ? log.term < other.term : log.index < other.index;
}

// Logs that were written before votes were signed may hold these two, which do nothing.
struct Noop {
  bool operator==(const Noop&) const = default;
};
struct UnsignedRejoin {
  NodeId node = 0;
  Nonce nonce = 0;
  bool operator==(const UnsignedRejoin&) const = default;
};

// The most disks that may be old at once. It takes effect when it is appended. A leader's first
// entry is one of these, whose commit also commits everything before it.
struct Bound {
  NodeId old_disks = 0;
  bool operator==(const Bound&) const = default;
};

// One start of one node.
struct Start {
  NodeId node = 0;
  Nonce nonce = 0;
  bool operator==(const Start&) const = default;
};

// Once this commits and its node holds it, that start is trusted. The node signs which of its
// starts this one replaces, so nobody else can end a start, not even by logging an earlier rejoin
// again.
struct Rejoin {
  Start start;
  Nonce replaces = 0;
  Signature signature;
  bool operator==(const Rejoin&) const = default;
};

// The host's own bytes. They may name bodies that travel apart from the log.
struct Command {
  Bytes bytes;
  bool operator==(const Command&) const = default;
};

// Who votes. As an entry it takes effect when it is appended, committed or not. A change is two
// entries: the old voters together with the new, and then the new alone.
struct Membership {
  NodeIds voters;
  NodeIds next;  // Empty unless a change is under way. Every quorum must then be one of both sets.
  bool operator==(const Membership&) const = default;

  static Membership of_founders(NodeId count);
  bool is_joint() const { return !next.empty(); }
  bool has(NodeId id) const;
  NodeIds all() const;
};

using Payload = std::variant<Noop, UnsignedRejoin, Command, Membership, Rejoin, Bound>;

struct Entry {
  Term term = 0;
  Payload payload;
  bool operator==(const Entry&) const = default;
};

// What the core's own entries have come to, at some point of the log. A host keeps it in the state
// that it replicates, and gives it back when the log skips to that state.
struct Roll {
  std::optional<Membership> membership;  // None stands for the founders.
  std::vector<Start> starts;             // Each node's newest, in the order of the nodes.
  std::optional<NodeId> old_disks;       // None stands for Config::old_disks.
  bool operator==(const Roll&) const = default;

  void add(const Payload& payload);
};

struct Ballot {
  NodeId voter = 0;
  Signature signature;
  bool operator==(const Ballot&) const = default;
};

// Why a term counts: a majority's pre-votes for it, or their votes for its leader.
struct Mandate {
  std::optional<Start> leader;
  std::vector<Ballot> ballots;
  bool operator==(const Mandate&) const = default;
};

struct HardState {
  Term term = 0;
  std::optional<Start> vote;  // The nonce keeps a rolled-back leader from winning a term twice.
  bool blank = false;  // The disk was missing or damaged, and the node is not yet trusted again.
  std::optional<Mandate> mandate;  // None if the term came with the host's state, or is older.
  bool operator==(const HardState&) const = default;
};

// One change to the disk. Writes must become durable whole and in order.
struct Write {
  uint64_t sequence = 0;  // Counts from 1 at each start.
  std::optional<HardState> hard_state;
  std::optional<Point> base;  // Drop every entry up to and including this one.
  Index first = 0;            // Drop every entry from here on (often none), then add `entries`.
  std::vector<Entry> entries;
  Roll roll;  // With `base`, as of that.
  bool operator==(const Write&) const = default;
};

// A disk's contents. `init` makes `Saved{}`. A disk that is missing or damaged, or that lacks the
// seals up to `base` or the bodies of an entry, must be passed with `hard_state.blank` set and
// with only those entries that are whole.
struct Saved {
  HardState hard_state;
  Point base;
  std::vector<Entry> entries;  // From base.index + 1.
  Roll roll;                   // As of `base`.
  bool operator==(const Saved&) const = default;
};

// What a write means.
void apply(const Write& write, Saved& saved);

// Every start is recovering or blank, since a restored disk image passes every checksum.
enum class Standing : uint8_t { trusted, recovering, blank };
constexpr Standing last_value(Standing) { return Standing::blank; }

}  // namespace pledger::order
