// What the members of a wallet group share. docs/integrators/wallet-group.md explains the whole.
#pragma once

#include "crypto/cipher.h"
#include "order/message.h"

namespace pledger::group {

using order::NodeId;
using GroupId = Digest<struct GroupIdTag>;  // Drawn when the group is formed.

inline constexpr NodeId kMembers = 3;

// One log serves every store of a group. A wallet has only the main store. A host's main store is
// its register, and each of its wallets has a *side store*. No id is ever used twice.
using StoreId = uint64_t;
inline constexpr StoreId kMainStore = 0;

// Where a new group's log begins. It stands for all that the wallet held on one machine, so an
// empty member can never catch up from the log alone.
inline constexpr order::Point kFounding{.index = 1, .term = 1};

// Where a member's log begins and ends. That shows how busy the party is, so the member gives it at
// kExtentPath encrypted under the group's key, and always in the same number of bytes.
struct LogExtent {
  order::Index base = 0;
  order::Index last = 0;
};
inline constexpr const char* kExtentPath = "/groupz/extent";

// Asks for part of a copy of a store that reaches at least `needed`.
struct CopyWanted {
  order::Index needed = 0;
  uint64_t copy = 0;  // Another copy than the giver's is given from its start.
  uint64_t offset = 0;
  StoreId store = kMainStore;
  uint32_t most_bytes = 0;
};

struct CopyPart {
  uint64_t copy = 0;
  order::Index reaches = 0;  // At least.
  uint64_t size = 0;
  uint64_t offset = 0;
  Bytes bytes;
  StoreId store = kMainStore;
};

// Only about side stores, of which thousands may be copied in a row.
struct CopyNotice {
  enum class Kind : uint8_t {
    being_made,
    lacked_too,  // The giver's own is missing, behind or damaged.
    taken,       // Only this one is from the taker.
    // The giver cannot read or write its own, which may be sound. To release 0.7 this is silence.
    unusable,
  };
  friend constexpr Kind last_value(Kind) { return Kind::unusable; }

  StoreId store = kMainStore;
  Kind kind = Kind::being_made;
};

// Any may be lost, repeated or reordered.
using Message = std::variant<order::Message, CopyWanted, CopyPart, CopyNotice>;

}  // namespace pledger::group
