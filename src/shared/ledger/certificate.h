// The proof that a seal is final. A validator signs only seals that its own replay has made and
// synced, and those all lie on one chain. The signatures of a majority of the voters certify a
// seal, and through the hash chain every seal before it.
//
// Voters certify up to the seal that names their successors. Those certify that seal again, and
// later ones, but only once they have seen it certified.
#pragma once

#include "ledger/governors.h"
#include "ledger/seal.h"
#include "ledger/validator_change.h"

namespace pledger::ledger {

class ValidatorSet;

// Names the voters from one update that changed them to the next.
struct Electorate {
  uint32_t epoch = 0;
  uint64_t since = 0;  // The version of the set that first had them.
  auto operator<=>(const Electorate&) const = default;
};

// As of that version of the set, or its newest.
Electorate electorate_of(const ValidatorSet& set, uint64_t version = UINT64_MAX);
// Empty if the set has never had that electorate.
ValidatorIds voters_in(const ValidatorSet& set, const Electorate& electorate);

// What a validator signs, together with the ledger's id.
struct SealVote {
  Electorate electorate;
  SealNumber number = 0;
  SealHash hash;
  GovernorsHash governors;  // As of that seal, for readers that have no ledger.
  bool operator==(const SealVote&) const = default;
};

using SealVoteHash = Digest<struct SealVoteHashTag>;
SealVoteHash hash_of(const LedgerId& ledger, const SealVote& vote);

struct VoterSignature {
  ValidatorId signer = 0;
  crypto::Signature signature;
  bool operator==(const VoterSignature&) const = default;
};

struct Certificate {
  SealVote seal;
  std::vector<VoterSignature> signatures;  // In the order of their signers' ids.
  bool operator==(const Certificate&) const = default;
};

inline constexpr const char* kBadCertificate = "bad_certificate";
inline constexpr const char* kLaterVoters = "later_voters";      // Fetch updates, and check again.
inline constexpr const char* kEarlierVoters = "earlier_voters";  // Ask for a newer certificate.

// Passes if a majority of the present voters signed it. It costs a signature check for each.
Result<> check_certificate(const ValidatorSet& set, const Certificate& certificate);
// Also passes one of earlier voters, unless its seal is beyond what a recovery kept. That is as
// good only while most of those voters' keys have not leaked.
Result<> check_past_certificate(const ValidatorSet& set, const Certificate& certificate);

// The two halves of that check, for a reader that samples. The second needs the first to pass.
Result<> check_signers(const ValidatorSet& set, const Certificate& certificate);
bool holds(const ValidatorSet& set, const SealVote& vote, const VoterSignature& signature);

// As a certificate is served over HTTPS. A later release's fails with `unknown_version`.
Bytes encode_certificate(const Certificate& certificate);
Result<Certificate> decode_certificate(ByteView bytes);

// A certificate with the headers that carry its word back to earlier seals.
struct CertifiedChain {
  Certificate certificate;
  std::vector<SealHeader> headers;  // In a row, and ending with the certified seal's. May be empty.
  bool operator==(const CertifiedChain&) const = default;
};

// The hash that the chain gives this seal, if it reaches back to it. No signature is checked.
std::optional<SealHash> hash_in(const CertifiedChain& chain, SealNumber number);

// The evidence of a fork: two certificates of one epoch that give one seal different hashes.
struct Rivals {
  SealNumber number = 0;
  CertifiedChain one;
  CertifiedChain other;
  bool operator==(const Rivals&) const = default;
};

// Those who signed both. Each of them lied, or had a disk that forgot what it had signed.
Result<ValidatorIds> check_rivals(const ValidatorSet& set, const Rivals& rivals);

Bytes encode_rivals(const Rivals& rivals);
Result<Rivals> decode_rivals(ByteView bytes);

}  // namespace pledger::ledger
