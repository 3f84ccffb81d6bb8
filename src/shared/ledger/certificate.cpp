#include "ledger/certificate.h"

#include <algorithm>
#include <numeric>

#include "base/codec.h"
#include "base/sorted_set.h"
#include "crypto/hash.h"
#include "ledger/validator_set.h"

namespace pledger::ledger {
namespace {

constexpr uint8_t kCertificateVersion = 1;
constexpr uint8_t kRivalsVersion = 1;

std::pair<Electorate, ValidatorIds> voters_at(const ValidatorSet& set, uint64_t version) {
  ValidatorIds founders(set.founders());
  std::iota(founders.begin(), founders.end(), 0);
  const ValidatorIds* voters = &founders;
  uint64_t since = 0;
  for (const SignedUpdate& link : set.updates_from(0)) {
    if (version_after(link) > version) break;
    if (link.recovery || link.update.voters != *voters) since = version_after(link);
    voters = &link.update.voters;
  }
  return {{epoch_of(since), since}, *voters};
}

ValidatorIds signers_of(const Certificate& certificate) {
  ValidatorIds signers;
  for (const VoterSignature& one : certificate.signatures) signers.push_back(one.signer);
  return signers;
}

}  // namespace

Electorate electorate_of(const ValidatorSet& set, uint64_t version) {
  return voters_at(set, version).first;
}

ValidatorIds voters_in(const ValidatorSet& set, const Electorate& electorate) {
  auto [found, voters] = voters_at(set, electorate.since);
  return found == electorate ? std::move(voters) : ValidatorIds{};
}

SealVoteHash hash_of(const LedgerId& ledger, const SealVote& vote) {
  return crypto::hash<SealVoteHash>("pledger.seal-vote", ledger, vote);
}

Result<> check_certificate(const ValidatorSet& set, const Certificate& certificate) {
  if (certificate.seal.electorate < electorate_of(set)) {
    return fail(kEarlierVoters, "a seal's certificate is from before a change of the validators");
  }
  return check_past_certificate(set, certificate);
}

Result<> check_past_certificate(const ValidatorSet& set, const Certificate& certificate) {
  PLEDGER_TRY(check_signers(set, certificate));
  for (const VoterSignature& signature : certificate.signatures) {
    if (!holds(set, certificate.seal, signature)) {
      return fail(kBadCertificate, "a seal's certificate has a false signature");
    }
  }
  return {};
}

Result<> check_signers(const ValidatorSet& set, const Certificate& certificate) {
  if (certificate.seal.electorate.since > set.version()) {
    return fail(kLaterVoters, "a seal's certificate is from validators that are not known yet");
  }
  if (const Recovery* recovery = set.recovery_after(certificate.seal.electorate.epoch);
      recovery != nullptr && certificate.seal.number >= recovery->kept.number &&
      certificate.seal.hash != recovery->kept.hash) {
    return fail(kEarlierVoters, "a recovery has left out the seal of this certificate");
  }
  const ValidatorIds voters = voters_in(set, certificate.seal.electorate);
  const ValidatorIds signers = signers_of(certificate);
  if (!is_sorted_set(signers) || !std::ranges::includes(voters, signers) ||
      !is_majority(signers.size(), voters.size())) {
    return fail(kBadCertificate, "a seal's certificate is not from a majority of the voters");
  }
  return {};
}

bool holds(const ValidatorSet& set, const SealVote& vote, const VoterSignature& signature) {
  return crypto::is_signed_by(set.ever().at(signature.signer).info.signer,
                              hash_of(set.ledger(), vote), signature.signature);
}

Bytes encode_certificate(const Certificate& certificate) {
  return encode_versioned(kCertificateVersion, certificate);
}

Result<Certificate> decode_certificate(ByteView bytes) {
  return decode_versioned<Certificate>(kCertificateVersion, bytes);
}

std::optional<SealHash> hash_in(const CertifiedChain& chain, SealNumber number) {
  SealNumber reached = chain.certificate.seal.number;
  SealHash hash = chain.certificate.seal.hash;
  for (auto header = chain.headers.rbegin(); reached > number; ++header, --reached) {
    if (header == chain.headers.rend() || hash_of(*header) != hash) return std::nullopt;
    hash = header->previous;
  }
  return reached == number ? std::optional(hash) : std::nullopt;
}

Result<ValidatorIds> check_rivals(const ValidatorSet& set, const Rivals& rivals) {
  const Certificate& one = rivals.one.certificate;
  const Certificate& other = rivals.other.certificate;
  const auto first = hash_in(rivals.one, rivals.number);
  const auto second = hash_in(rivals.other, rivals.number);
  if (one.seal.electorate.epoch != other.seal.electorate.epoch || !first || !second ||
      first == second) {
    return fail("no_rivals", "the two certificates do not contradict each other");
  }
  PLEDGER_TRY(check_past_certificate(set, one));
  PLEDGER_TRY(check_past_certificate(set, other));
  ValidatorIds both;
  std::ranges::set_intersection(signers_of(one), signers_of(other), std::back_inserter(both));
  return both;
}

Bytes encode_rivals(const Rivals& rivals) { return encode_versioned(kRivalsVersion, rivals); }

Result<Rivals> decode_rivals(ByteView bytes) {
  return decode_versioned<Rivals>(kRivalsVersion, bytes);
}

}  // namespace pledger::ledger
