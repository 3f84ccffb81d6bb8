#include "validator/batches/pair_keys.h"

#include <openssl/crypto.h>

#include "crypto/hash.h"

namespace pledger::validator {

PairKeys::PairKeys(const ledger::Charter& charter, ValidatorId self, const crypto::Key& envelope)
    : self_(self), keys_(charter, [envelope](const ledger::ValidatorInfo& peer) {
        // With a peer that published a weak key, no tag ever holds, and signatures do the work.
        const crypto::Key shared = crypto::shared_key(envelope, peer.envelope).value_or(envelope);
        return crypto::Key(crypto::hash<crypto::KeyBytes>("pledger.pair", shared.reveal()));
      }) {}

void PairKeys::learn(const ledger::ValidatorSet& validators) { keys_.learn(validators); }

PairTags PairKeys::tags_for(ByteView digest) const {
  PairTags tags(keys_.size());
  for (size_t peer = 0; peer < tags.size(); ++peer) tags[peer] = tag_of(self_, peer, digest);
  return tags;
}

bool PairKeys::is_tagged_by(ValidatorId peer, ByteView digest, const PairTag& tag) const {
  if (peer >= keys_.size()) return false;
  const PairTag expected = tag_of(peer, peer, digest);
  return CRYPTO_memcmp(expected.bytes.data(), tag.bytes.data(), PairTag::kSize) == 0;
}

// The sender is hashed in, so that a tag cannot be turned back on its maker.
PairTag PairKeys::tag_of(ValidatorId from, ValidatorId peer, ByteView digest) const {
  const auto whole =
      crypto::hash<Digest<PairTagTag>>("pledger.pair-tag", keys_[peer].reveal(), from, digest);
  PairTag tag;
  std::copy_n(whole.bytes.begin(), PairTag::kSize, tag.bytes.begin());
  return tag;
}

}  // namespace pledger::validator
