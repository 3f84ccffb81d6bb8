#include "notes/tag.h"

#include "base/check.h"
#include "notes/block_cipher.h"

namespace pledger::notes {
namespace {

using Block = ledger::Salt;

template <class Start>
Start start_of(ByteView bytes) {
  Start start;
  std::memcpy(start.bytes.data(), bytes.data(), Start::kSize);
  return start;
}

}  // namespace

ledger::Tag tag_of(const TagKey& key, const ledger::Salt& salt) {
  Block block;
  encrypt_blocks(&key.reveal(), &salt, &block, 1);
  return start_of<ledger::Tag>(block);
}

PeerCheck check_of(const TagKey& key, const ledger::Salt& salt) {
  return start_of<PeerCheck>(tag_of(key, salt));
}

PeerCheck check_in(const ledger::Delivery& delivery) {
  return start_of<PeerCheck>(delivery.peer_box);
}

std::vector<TagHit> find_tags(std::span<const TagKey> keys, std::span<const ledger::Salt> salts,
                              std::span<const ledger::Tag> tags) {
  PLEDGER_CHECK(salts.size() == tags.size());
  constexpr size_t kChunk = 768;  // Salts, blocks and tags then stay in the first-level cache.
  std::vector<TagHit> hits;
  std::vector<Block> blocks(std::min(kChunk, salts.size()));
  for (size_t start = 0; start < salts.size(); start += kChunk) {
    const auto chunk = salts.subspan(start, std::min(kChunk, salts.size() - start));
    for (size_t key = 0; key < keys.size(); ++key) {
      encrypt_blocks(&keys[key].reveal(), chunk.data(), blocks.data(), chunk.size());
      for (size_t i = 0; i < chunk.size(); ++i) {
        if (start_of<ledger::Tag>(blocks[i]) == tags[start + i]) hits.push_back({key, start + i});
      }
    }
  }
  return hits;
}

}  // namespace pledger::notes
