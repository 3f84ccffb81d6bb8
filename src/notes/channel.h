// A channel is the secret under which one member tags and seals things for another, or for itself.
#pragma once

#include "notes/note.h"

namespace pledger::notes {

using TagKey = Secret<Blob<16, struct TagKeyTag>>;

// AES-128 of the salt, cut to a tag's length.
ledger::Tag tag_of(const TagKey& key, const ledger::Salt& salt);

class Channel {
 public:
  static Channel own(const ViewingKey& key);
  // Fills the counterparty's tag and box of a transaction that has none. Nobody listens to it.
  static Channel unheard(const ViewingKey& key);
  // The two ends of one direction. None if the other member's key is a weak point.
  static std::optional<Channel> to(const ViewingKey& sender, const Member& receiver);
  static std::optional<Channel> from(const Member& sender, const ViewingKey& receiver,
                                     MemberId receiver_id);

  TagKey tag_key() const;
  crypto::Key box_key(const Scope& scope, const ledger::Salt& salt) const;
  decltype(Note::blinding) blinding(const ledger::Salt& salt, uint8_t slot) const;

 private:
  explicit Channel(const crypto::KeyBytes& secret) : secret_(secret) {}

  crypto::Key secret_;
};

}  // namespace pledger::notes
