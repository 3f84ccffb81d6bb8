// Asks a validator for one row of the ledger, or only for its place in the tree. The call says
// nothing of who asks, and the reply proves itself against a cover.
#pragma once

#include "base/loop.h"
#include "ledger/cover.h"
#include "ledger/leaf.h"

namespace pledger::protocol {

struct Fetch {
  enum class Kind : uint8_t {
    // A light wallet sends one in each slot. The reply leaves kRowReplyDelay after the call came,
    // wherever the row was, so that a relay cannot tell its age.
    row,
    // Every wallet sends one after each verdict, so that a validator cannot tell light ones from
    // the rest. It is held until the position is sealed, for kLongestPathHold at most.
    path,
    // From format 4. `position` is the number of a block of seals, and the reply is a BlockHeaders.
    block,
  };

  Kind kind = Kind::row;
  ledger::Position position = 0;
};
constexpr Fetch::Kind last_value(Fetch::Kind) { return Fetch::Kind::block; }

inline constexpr Duration kRowReplyDelay = std::chrono::milliseconds(20);
inline constexpr Duration kLongestPathHold = std::chrono::seconds(1);

// A `path` need only reach the cover of the row's own seal.
constexpr size_t levels_of(Fetch::Kind kind) {
  return kind == Fetch::Kind::row ? ledger::kTreeDepth : 16;
}

// The reply to a row or a path. A validator that can serve nothing gives one that is all zero.
struct Fetched {
  ledger::Position first = 0;  // The oldest whose row, and whose seal's summary, it serves.
  ledger::Position end = 0;    // Of its newest seal.
  // As many as levels_of gives, from level 0, with zero for each that is not complete at `end`.
  // Empty if the row is missing.
  std::vector<ledger::TreeHash> siblings{};
  std::optional<ledger::WholeRow> row{};  // Only for a Fetch of a row.

  // Whether `row` is the one at that position of the cover, which must end no later than `end`.
  bool proves_row(ledger::Position position, const ledger::Cover& cover) const;
};

// All replies of a kind have one size, which depends only on the height of the tree.
Bytes encode_fetched(Fetch::Kind kind, Fetched fetched);
Result<Fetched> decode_fetched(ByteView plain);

}  // namespace pledger::protocol
