#include "validator/batches/pair_keys.h"

#include <openssl/crypto.h>

#include "crypto/hash.h"

namespace pledger::validator {

PairKeys::PairKeys(const ledger::Charter& charter, ValidatorId self, const crypto::Key& envelope)
    : self_(self), envelope_(envelope), keys_(charter) {
  for (const ledger::ValidatorInfo& founder : charter.validators) add(founder);
}

void PairKeys::learn(const ledger::ValidatorSet& validators) {
  while (keys_.size() < validators.ever().size()) add(validators.ever()[keys_.size()].info);
}

// With a peer that published a weak key, no tag ever holds, and signatures do the work.
void PairKeys::add(const ledger::ValidatorInfo& peer) {
  const crypto::Key shared = crypto::shared_key(envelope_, peer.envelope).value_or(envelope_);
  keys_.add(crypto::Key(crypto::hash<crypto::KeyBytes>("pledger.pair", shared.reveal())));
}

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
