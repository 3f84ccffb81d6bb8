// A channel is the secret under which one member tags and encrypts things for another, or for
// itself.
#pragma once

#include "notes/note.h"
#include "notes/tag.h"

namespace pledger::notes {

class Channel {
 public:
  static Channel own(const ViewingKey& key);
  // Fills the counterparty's tag and box of a transaction that has none. Nobody listens to it.
  static Channel unheard(const ViewingKey& key);
  // The two ends of one direction. None if the other member's key is a weak point.
  static std::optional<Channel> to(const ViewingKey& key, MemberId sender, MemberId receiver,
                                   const PublicKeys& receivers_keys);
  static std::optional<Channel> from(MemberId sender, const PublicKeys& senders_keys,
                                     const ViewingKey& key, MemberId receiver);

  TagKey tag_key() const;
  crypto::Key box_key(const Scope& scope, const ledger::Salt& salt) const;
  Blinding blinding(const ledger::Salt& salt, uint8_t slot) const;

 private:
  static std::optional<Channel> between(const ViewingKey& mine, const PublicKeys& other,
                                        MemberId sender, MemberId receiver);
  explicit Channel(const crypto::KeyBytes& secret) : secret_(secret) {}

  crypto::Key secret_;
};

}  // namespace pledger::notes
