#pragma once

#include <set>
#include <string>

#include "order/types.h"

namespace pledger::order::testing {

// Whether a machine may be replaced while it is only frozen, so that a node runs twice.
enum class Copies : uint8_t { one, two };

// Whether the bound on old disks is changed among the faults. That does not go with spares or
// copies.
enum class OldDisks : uint8_t { largest_minority, changing };

// Whether followers are told of one another's acknowledgements, and so find commits early.
enum class Acks : uint8_t { to_the_leader, shared };

struct StormReport {
  std::set<std::string> broken;
  size_t commits = 0;
  size_t early_commits = 0;
  size_t reads = 0;
  Term terms = 0;
  size_t changes = 0;  // Of the voters.
};

// Puts a cluster through the faults that `seed` draws, and then a calm in which it must recover.
// With `spares`, the voters are changed among the faults.
StormReport run_storm(NodeId voters, uint64_t seed, NodeId spares = 0, Copies copies = Copies::one,
                      OldDisks old_disks = OldDisks::largest_minority,
                      Acks acks = Acks::to_the_leader);

}  // namespace pledger::order::testing
