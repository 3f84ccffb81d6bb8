#include "notes/format1.h"

#include "base/check.h"
#include "crypto/hash.h"

namespace pledger::notes::format1 {
namespace {

constexpr uint8_t kVersion = 1;
constexpr uint64_t kNonce = 0;

template <class Record>
std::optional<Record> decrypt(const crypto::Key& key, ByteView box) {
  const std::optional<Bytes> plain = crypto::decrypt(key, kNonce, box);
  if (!plain) return std::nullopt;
  Decoder decoder(*plain);
  uint8_t version = 0;
  Record record;
  if (!decoder.read(version) || version != kVersion || !decoder.read(record)) return std::nullopt;
  return record;
}

}  // namespace

Unique unique_input(const ledger::Nullifier& first, uint8_t slot) {
  return crypto::hash<Unique>("unique input", first, slot);
}

std::optional<OwnRecord> decrypt_own_record(const crypto::Key& key, ByteView box) {
  return decrypt<OwnRecord>(key, box);
}

std::optional<PeerRecord> decrypt_peer_record(const crypto::Key& key, ByteView box) {
  return decrypt<PeerRecord>(key, box);
}

ledger::OwnBox encrypt_own_record(const crypto::Key& key, const OwnRecord& record) {
  constexpr size_t kPlainBytes =
      shape_of(ledger::Format::v1).own_box_bytes - crypto::kCipherOverhead;
  Bytes plain = encode_versioned(kVersion, record);
  PLEDGER_CHECK(plain.size() <= kPlainBytes);
  plain.resize(kPlainBytes);
  return crypto::encrypt(key, kNonce, plain);
}

}  // namespace pledger::notes::format1
