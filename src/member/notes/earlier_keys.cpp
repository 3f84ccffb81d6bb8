#include "notes/earlier_keys.h"

#include "crypto/hash.h"
#include "crypto/random.h"

namespace pledger::notes {
namespace {

struct Wrapped {
  uint64_t nonce = 0;
  Bytes ciphertext;
};

crypto::Key wrapping_key(const ViewingKey& next) {
  return crypto::Key(crypto::hash<crypto::KeyBytes>("earlier key", next.own.reveal()));
}

auto missing_key() {
  return fail("missing_key",
              "the act that gave this member its key does not carry the viewing key before it");
}

Result<ViewingKey> unwrap_key(ByteView bytes, const ViewingKey& next) {
  const Result<Wrapped> wrapped = decode<Wrapped>(bytes);
  if (!wrapped) return missing_key();
  const auto text = crypto::decrypt(wrapping_key(next), wrapped->nonce, wrapped->ciphertext);
  if (!text) return missing_key();
  return import_viewing_key(as_text(*text));
}

}  // namespace

Bytes wrap_key(const ViewingKey& earlier, const ViewingKey& next) {
  const auto nonce = crypto::random<uint64_t>();
  return encode(Wrapped{
      nonce, crypto::encrypt(wrapping_key(next), nonce, as_bytes(export_viewing_key(earlier)))});
}

std::vector<Bytes> wrapped_keys(const ledger::Fields& fields, MemberId member, KeyNumber number) {
  std::vector<Bytes> wrapped(number);
  for (KeyNumber earlier = 0; earlier < number; ++earlier) {
    const Owner owner{member, earlier};
    if (const Bytes* found = fields.find({registry_contract(), kEarlierKeysField, encode(owner)})) {
      wrapped[earlier] = *found;
    }
  }
  return wrapped;
}

Result<EarlierKeys> unwrap_keys(std::span<const Bytes> wrapped, const ViewingKey& key) {
  EarlierKeys keys;
  const ViewingKey* next = &key;
  for (auto number = static_cast<KeyNumber>(wrapped.size()); number-- > 0;) {
    const Result<ViewingKey> earlier = unwrap_key(wrapped[number], *next);
    PLEDGER_TRY(earlier);
    next = &keys.emplace(number, *earlier).first->second;
  }
  return keys;
}

Result<EarlierKeys> earlier_keys_of(const ledger::Fields& fields, const Registry& registry,
                                    const ViewingKey& key) {
  const Address address = address_of(key);
  const Member* member = registry.find(address);
  if (member == nullptr) return EarlierKeys{};
  Result<EarlierKeys> keys =
      unwrap_keys(wrapped_keys(fields, member->id, member->number_of(address).value()), key);
  PLEDGER_TRY(keys);
  for (const auto& [number, earlier] : *keys) {
    if (address_of(earlier) != member->keys_at(number).address) return missing_key();
  }
  return keys;
}

}  // namespace pledger::notes
