#include "notes/channel.h"

#include "crypto/hash.h"

namespace pledger::notes {

Channel Channel::own(const ViewingKey& key) { return Channel(key.own.reveal()); }

Channel Channel::unheard(const ViewingKey& key) {
  return Channel(crypto::hash<crypto::KeyBytes>("unheard channel", key.own.reveal()));
}

std::optional<Channel> Channel::to(const ViewingKey& sender, MemberId sender_id,
                                   const Member& receiver) {
  return between(sender, receiver, sender_id, receiver.id);
}

std::optional<Channel> Channel::from(const Member& sender, const ViewingKey& receiver,
                                     MemberId receiver_id) {
  return between(receiver, sender, sender.id, receiver_id);
}

std::optional<Channel> Channel::between(const ViewingKey& mine, const Member& other,
                                        MemberId sender, MemberId receiver) {
  const std::optional<crypto::Key> pair = crypto::shared_key(mine.exchange, other.keys.exchange);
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
