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

// What a scanner reads of some rows. It is public, so many scanners may share one.
struct TagColumns {
  std::vector<ledger::Salt> salts;
  std::vector<ledger::Tag> own;
  std::vector<ledger::Tag> peer;
};
TagColumns tags_of(std::span<const ledger::ScanRow> rows);

// `find` may run on many threads at once; `meet` needs the scanner to itself.
class Scanner {
 public:
  Scanner(const ViewingKey& key, MemberId self);

  // Learns the counterparties' keys that are new in `registry`, at one key exchange (about 50 µs)
  // each. Call it with the registry as of a seal, or a later one, before scanning that seal.
  void meet(const Registry& registry);

  // The pairs of a key and a tag that `find` would test.
  size_t work_for(const TagColumns& tags) const {
    return tags.own.size() + senders_.size() * tags.peer.size();
  }

  // In row order. Tags are 64 bits, and any contract can write one, so a match is only a reason to
  // try the box: pass over a row that no contract's reader opens.
  std::vector<Match> find(const TagColumns& tags) const;

 private:
  ViewingKey key_;
  MemberId self_;
  std::vector<KeyNumber> keys_met_;  // How many of each member's.
  TagKey own_tag_key_;
  std::vector<MemberId> senders_;
  std::vector<TagKey> sender_tag_keys_;
};

}  // namespace pledger::notes
