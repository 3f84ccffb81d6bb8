#include "notes/channel.h"

#include "crypto/hash.h"

namespace pledger::notes {

Channel Channel::own(const ViewingKey& key) { return Channel(key.own.reveal()); }

Channel Channel::unheard(const ViewingKey& key) {
  return Channel(crypto::hash<crypto::KeyBytes>("unheard channel", key.own.reveal()));
}

std::optional<Channel> Channel::to(const ViewingKey& key, MemberId sender, MemberId receiver,
                                   const PublicKeys& receivers_keys) {
  return between(key, receivers_keys, sender, receiver);
}

std::optional<Channel> Channel::from(MemberId sender, const PublicKeys& senders_keys,
                                     const ViewingKey& key, MemberId receiver) {
  return between(key, senders_keys, sender, receiver);
}

std::optional<Channel> Channel::between(const ViewingKey& mine, const PublicKeys& other,
                                        MemberId sender, MemberId receiver) {
  const std::optional<crypto::Key> pair = crypto::shared_key(mine.exchange, other.exchange);
  if (!pair) return std::nullopt;
  // X25519 gives one secret for several spellings of a key. Without both ids, a member that
  // registered another spelling of a rival's key would seem to have sent the rival's notes too.
  return Channel(crypto::hash<crypto::KeyBytes>("pair channel", pair->reveal(), sender, receiver));
}

TagKey Channel::tag_key() const {
  const crypto::Key wide(crypto::hash<crypto::KeyBytes>("tag key", secret_.reveal()));
  Blob<16, TagKeyTag> key;
  std::memcpy(key.bytes.data(), wide.reveal().bytes.data(), key.kSize);
  return TagKey(key);
}

crypto::Key Channel::box_key(const Scope& scope, const ledger::Salt& salt) const {
  return crypto::Key(crypto::hash<crypto::KeyBytes>("box key", secret_.reveal(), scope, salt));
}

Blinding Channel::blinding(const ledger::Salt& salt, uint8_t slot) const {
  return crypto::hash<Blinding>("blinding", secret_.reveal(), salt, slot);
}

}  // namespace pledger::notes
