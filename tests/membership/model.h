// A model of consensus while the voters change and disks come back old. It shares no code with
// src/shared/order, so that a mistake in the rule cannot hide in both.
//
// An election is one step, and so is a leader's exchange with one follower. An acknowledgement
// outlives its sender's disk. Where the real core is stricter, the model is not: anyone may
// campaign at any time, a change needs nobody to be ready, and an old disk may hold any log of its
// day.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

namespace pledger::model {

inline constexpr size_t kMaxNodes = 6;
inline constexpr size_t kMaxEntries = 12;

using Nodes = uint8_t;  // One bit for each.

struct Bounds {
  std::vector<Nodes> sets;  // The voters go through these in turn.
  unsigned terms = 0;
  unsigned restarts = 0;
  unsigned entries = 0;  // That are ever appended, on all branches together.
  bool changes_in_one_entry = false;
  // By default, old disks are a minority of every set. With this, only of the last, once that
  // has committed.
  bool counts_old_disks_in_last_set = false;
  // By default a change to a set that bears k more old disks ends once k more than a majority of
  // the old voters have logged it. With this, as soon as it has committed.
  bool ends_change_at_commit = false;
  bool has_late_faults = false;  // Nobody restarts or campaigns until the last set has committed.
  // The bound on old disks, and the one that a leader may log in its place. Each is capped at the
  // largest minority.
  uint8_t old_disks = kMaxNodes;
  std::optional<uint8_t> later_old_disks;
  // By default a bound that is higher by k holds once k more than a majority have its entry. With
  // this, as soon as that has committed.
  bool raises_at_commit = false;
};

// Logs are paths in one tree of entries, so a log is named by its last entry. Entry 0 is the root.
using Log = uint8_t;

struct Entry {
  Log parent = 0;
  uint8_t index = 0;
  uint8_t term = 0;
  uint8_t phase = 0;   // Of the membership here: 2k is set k alone, and 2k + 1 is it with the next.
  uint8_t rejoin = 0;  // The start that it lets rejoin, if any.
  uint8_t old_disks = 0;  // The bound that its quorums allow for.
};

enum class Standing : uint8_t { trusted, recovering, blank };

struct Ack {
  uint8_t to = 0;    // One more than the index that it holds, so zero is no acknowledgement.
  uint8_t from = 0;  // The index of its rejoin, unless it is trusted.
  Standing standing = Standing::trusted;
};

struct Node {
  uint8_t term = 0;
  Log log = 0;
  Standing standing = Standing::trusted;
  uint8_t start = 0;  // Stands for the nonce, until it is trusted.
  bool has_old_disk = false;
  bool leads = false;
  Log commit = 0;  // These two are a leader's.
  std::array<Ack, kMaxNodes> acks{};
};

// Plain bytes with no padding, so that it can be hashed whole.
struct State {
  std::array<Node, kMaxNodes> nodes{};
  std::array<Entry, kMaxEntries + 1> entries{};
  uint8_t appended = 0;
  uint8_t restarts = 0;
  Log committed = 0;
  uint8_t most_old_disks = 0;  // That there may really be.
  bool has_lost_a_commit = false;
};

// Node 0 leads the first term, and every node, joiners too, is trusted and has its first entry.
State first_state(const Bounds& bounds);
void for_each_successor(const Bounds& bounds, const State& state,
                        const std::function<void(const State&)>& visit);

}  // namespace pledger::model
