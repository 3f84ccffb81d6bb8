// For tests: a recovery that the sample's governors sign.
#pragma once

#include "ledger/old_disks.h"
#include "ledger/sample.h"

namespace pledger::ledger::sample {

inline std::vector<crypto::SignerKey> governor_keys() {
  std::vector keys{governor(0).key(), governor(1).key(), governor(2).key()};
  std::ranges::sort(keys);
  return keys;
}

inline SignedUpdate endorsed(const LedgerId& ledger, SignedUpdate link,
                             const std::vector<uint32_t>& banks = {0, 1}) {
  const UpdateHash hash = hash_of(ledger, link.update, link.recovery->terms);
  link.recovery->endorsements.clear();
  for (const uint32_t bank : banks) {
    link.recovery->endorsements.push_back({governor(bank).key(), governor(bank).sign(hash)});
  }
  return link;
}

// All the voters sign it. `signers` are by id.
Certificate certificate(const ValidatorSet& set, const auto& signers, const SealHeader& header) {
  Certificate made{
      {electorate_of(set), header.number, hash_of(header), governors_hash(governor_keys())}};
  for (const ValidatorId id : set.voters()) {
    made.signatures.push_back({id, signers[id].sign(hash_of(set.ledger(), made.seal))});
  }
  return made;
}

// The link that follows `set`, keeps that seal and leaves those voters.
SignedUpdate recovery(const ValidatorSet& set, const auto& signers, const SealHeader& kept,
                      const ValidatorIds& voters) {
  const Recovery terms{.epoch = set.epoch() + 1,
                       .kept = kept_seal(kept),
                       .first_position = first_position_after(kept.end, 0, 1),
                       .old_disks = largest_minority(voters.size()),
                       .roster = set.roster(),
                       .certificate = certificate(set, signers, kept),
                       .governors = governor_keys()};
  return endorsed(set.ledger(), {{set.version(), {}, voters, voters}, {}, {{terms}}});
}

}  // namespace pledger::ledger::sample
