// A tag is AES-128 of a transaction's salt, cut to 64 bits. Without the key it looks random.
#pragma once

#include "base/secret.h"
#include "ledger/transaction.h"

namespace pledger::notes {

using TagKey = Secret<Blob<16, struct TagKeyTag>>;

ledger::Tag tag_of(const TagKey& key, const ledger::Salt& salt);

// From format 3 a peer box starts with half of such a tag, which confirms the row's hint.
using PeerCheck = Blob<4, struct PeerCheckTag>;
PeerCheck check_of(const TagKey& key, const ledger::Salt& salt);
PeerCheck check_in(const ledger::Delivery& delivery);

struct TagHit {
  size_t key = 0;
  size_t row = 0;
  auto operator<=>(const TagHit&) const = default;
};

// Every pair for which tag_of(keys[key], salts[row]) is tags[row], in no set order.
std::vector<TagHit> find_tags(std::span<const TagKey> keys, std::span<const ledger::Salt> salts,
                              std::span<const ledger::Tag> tags);

}  // namespace pledger::notes
