// A bank writes some public bytes on the ledger, for the other banks to read. Each bank has a fixed
// number of slots, so posts cannot make the public fields grow without bound.
#pragma once

#include "contracts/pool/rules/builder.h"

namespace pledger::pool {

inline constexpr const char* kPostsField = "posts";  // Item: an encoded PostSlot.
constexpr uint8_t post_slots(ledger::Format format) {
  return format < ledger::Format::v3 ? 64 : 255;
}
inline constexpr size_t kMaxPostBytes = 896;  // What a transcript has room for.

struct PostSlot {
  MemberId bank = 0;
  uint8_t number = 0;
};

// It spends and makes nothing. Only a bank that is neither locked nor retired can prove it.
Result<Unproved> build_post(const State::Ptr& state, const notes::SpendingKey& key,
                            const ledger::Footing& anchor, uint8_t slot, Bytes content);

}  // namespace pledger::pool
