#include "store/packed_entry.h"

#include "crypto/sodium.h"
#include "ledger/tree.h"

namespace pledger::store {
namespace {

constexpr size_t kPositionAt = ledger::ShortNullifier::kSize;
constexpr size_t kPositionBytes = ledger::kTreeDepth / 8;
constexpr size_t kFlagAt = kPositionAt + kPositionBytes;
constexpr size_t kIdAt = kFlagAt + 1;

constexpr size_t entry_bytes(bool has_id) { return kIdAt + (has_id ? ledger::ShortId::kSize : 0); }
static_assert(entry_bytes(true) == kMaxPackedBytes);

}  // namespace

uint64_t keyed_hash(const HashKey& key, const uint8_t* nullifier) {
  uint64_t hash = 0;
  crypto_shorthash(reinterpret_cast<uint8_t*>(&hash), nullifier, ledger::ShortNullifier::kSize,
                   key.bytes.data());
  return hash;
}

RecentHashes::RecentHashes(const HashKey& key) : key_(key) {
  const ledger::Nullifier zero;
  recent_.fill({zero, keyed_hash(key, zero.bytes.data())});
}

uint64_t RecentHashes::of(const ledger::Nullifier& nullifier) {
  auto& [known, hash] = recent_[nullifier.bytes.front() % recent_.size()];
  if (std::memcmp(&known, &nullifier, sizeof known) != 0) {
    known = nullifier;
    hash = keyed_hash(key_, nullifier.bytes.data());
  }
  return hash;
}

ByteView PackedEntry::bytes() const { return {start, entry_bytes(start[kFlagAt] != 0)}; }

ledger::ShortNullifier PackedEntry::nullifier() const {
  ledger::ShortNullifier nullifier;
  std::memcpy(nullifier.bytes.data(), start, nullifier.bytes.size());
  return nullifier;
}

ledger::Spend PackedEntry::spend() const {
  ledger::Spend spend;
  std::memcpy(&spend.position, start + kPositionAt, kPositionBytes);
  if (start[kFlagAt] != 0) {
    std::memcpy(spend.id.emplace().bytes.data(), start + kIdAt, ledger::ShortId::kSize);
  }
  return spend;
}

const uint8_t* append_packed(Bytes& packed, const ledger::SpentEntry& entry) {
  const auto& [nullifier, spend] = entry;
  const size_t start = packed.size();
  packed.resize(start + entry_bytes(spend.id.has_value()));
  uint8_t* out = &packed[start];
  std::memcpy(out, nullifier.bytes.data(), ledger::ShortNullifier::kSize);
  std::memcpy(out + kPositionAt, &spend.position, kPositionBytes);
  out[kFlagAt] = spend.id.has_value();
  if (spend.id) std::memcpy(out + kIdAt, spend.id->bytes.data(), ledger::ShortId::kSize);
  return out;
}

bool is_whole_entries(ByteView packed) {
  size_t at = 0;
  while (at + kIdAt <= packed.size()) at += entry_bytes(packed[at + kFlagAt] != 0);
  return at == packed.size();
}

void unpack_into(std::vector<PackedEntry>& entries, const HashKey& key, ByteView packed) {
  while (!packed.empty()) {
    entries.push_back({keyed_hash(key, packed.data()), packed.data()});
    packed = packed.subspan(entries.back().bytes().size());
  }
}

std::optional<ledger::Spend> find_packed(ByteView packed, const PackedEntry& wanted) {
  while (!packed.empty()) {
    const PackedEntry entry{wanted.hash, packed.data()};
    if (entry == wanted) return entry.spend();
    packed = packed.subspan(entry.bytes().size());
  }
  return {};
}

}  // namespace pledger::store
