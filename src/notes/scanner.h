// Finds a member's rows in the feed by their tags, in all contracts at once.
#pragma once

#include <span>

#include "ledger/seal.h"
#include "notes/channel.h"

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

  // Learns the counterparties that are new in `registry`, at one key exchange (about 50 µs) each.
  // Call it with the registry as of a seal, or a later one, before scanning that seal.
  void meet(const Registry& registry);

  size_t counterparties() const { return senders_.size(); }

  // In row order. Tags are 64 bits, and any contract can write one, so a match is only a reason to
  // try the box: pass over a row that no contract's reader opens.
  std::vector<Match> find(std::span<const ledger::ScanRow> rows) const;

 private:
  ViewingKey key_;
  MemberId self_;
  size_t members_met_ = 0;
  TagKey own_tag_key_;
  std::vector<MemberId> senders_;
  std::vector<TagKey> sender_tag_keys_;
};

}  // namespace pledger::notes
