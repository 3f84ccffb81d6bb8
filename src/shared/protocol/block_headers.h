// What a validator gives to the reader of a disclosure: the headers of one block of seals, and what
// shows them to be the ledger's. It is asked for by a Fetch, so the relay does not see which block.
#pragma once

#include "base/loop.h"
#include "ledger/certificate.h"
#include "ledger/seal.h"
#include "ledger/seal_index.h"

namespace pledger::protocol {

// A reply leaves at a whole multiple of this after its call came, so its time says little.
inline constexpr Duration kBlockReplyStep = std::chrono::milliseconds(200);
// A certificate is given only if it is this near to the block's end.
inline constexpr ledger::SealNumber kMostSealsToCertificate = 2 * ledger::kSealsInBlock;

// A validator that can serve nothing gives an empty one.
struct BlockHeaders {
  // From the last seal before the block, to the block's end or the newest certified seal. With a
  // certificate, they go on to its seal.
  std::vector<ledger::SealHeader> headers{};
  std::vector<ledger::IndexList> lists{};
  // Only for a block from before format 4, which the index may lack.
  std::optional<ledger::Certificate> certificate{};

  static ledger::SealNumber first_of(ledger::SealBlock block) {
    return std::max<ledger::SealNumber>(block.first() - 1, 1);
  }

  // Null unless it is here. It is of use only if `is_chain_of` holds.
  const ledger::SealHeader* find(ledger::SealNumber number) const;
  // Whether the headers begin where they should, and each names the one before it.
  bool is_chain_of(ledger::SealBlock block) const;
};

// Its size shows only whether it has a certificate.
Bytes encode_block_headers(const BlockHeaders& block);

}  // namespace pledger::protocol
