// Finds a member's rows in the feed by their tags, in all contracts at once.
#pragma once

#include <span>

#include "notes/channel.h"
#include "notes/row_search.h"

namespace pledger::notes {

struct Match {
  size_t row = 0;
  MemberId sender = 0;  // The member's own id for a transaction that it made.
  bool operator==(const Match&) const = default;
};

// `find` may run on many threads at once; `meet` needs the scanner to itself.
class Scanner {
 public:
  Scanner(const ViewingKey& key, MemberId self);

  // Learns the counterparties' keys that are new in `registry`, at one key exchange (about 50 µs)
  // each, and on every core if they are many. Call it with the registry as of a seal, or a later
  // one, before scanning that seal.
  void meet(const Registry& registry);

  size_t work_for(const TagColumns& tags) const { return search_.work_for(tags); }
  const RowSearch& search() const { return search_; }

  // In row order. Any contract can write any tag, so a match is only a reason to
  // try the box: pass over a row that no contract's reader opens.
  std::vector<Match> find(const TagColumns& tags) const;

 private:
  ViewingKey key_;
  MemberId self_;
  Members met_;
  size_t key_count_ = 0;  // Of the registry that they are from.
  RowSearch search_;
};

}  // namespace pledger::notes
