#include "validator/commit/tally.h"

#include <ranges>

#include "store/certificate_store.h"

namespace pledger::validator {
namespace {

constexpr size_t kMostSignaturesOfPeer = 16;
constexpr size_t kMostCertificatesOfPeer = 8;

}  // namespace

void Tally::add(ledger::ValidatorId from, const SealSigned& signature) {
  auto& signatures = signatures_[from];
  if (signatures.size() == kMostSignaturesOfPeer) signatures.erase(signatures.begin());
  signatures[signature.vote.number] = signature;
}

// Those that wait are ahead of this validator's replay, which will reach the oldest first.
void Tally::add(ledger::ValidatorId from, ledger::Certificate certificate) {
  auto& certificates = certificates_[from];
  const ledger::SealNumber number = certificate.seal.number;
  certificates[number] = std::move(certificate);
  if (certificates.size() > kMostCertificatesOfPeer) certificates.erase(--certificates.end());
}

void Tally::forget(ledger::ValidatorId signer, ledger::SealNumber number) {
  signatures_[signer].erase(number);
}

std::optional<Tally::Candidate> Tally::take_sent(const OwnChain& own,
                                                 const ledger::SealVote& held) {
  std::optional<Candidate> best;
  for (auto& [sender, certificates] : certificates_) {
    std::erase_if(certificates, [&](const auto& one) {
      const ledger::SealVote& seal = one.second.seal;
      return !store::is_newer(seal, held) || (seal.number <= own.head() && !own.fits(seal));
    });
    for (const auto& [number, certificate] : certificates) {
      if (number > own.head()) break;
      if (!best || store::is_newer(certificate.seal, best->certificate.seal)) {
        best = {certificate, sender};
      }
    }
  }
  if (best) certificates_[best->sender.value()].erase(best->certificate.seal.number);
  return best;
}

std::optional<Tally::Candidate> Tally::take_best(const OwnChain& own, const ledger::SealVote& held,
                                                 const ledger::ValidatorSet& set) {
  if (auto sent = take_sent(own, held)) return sent;
  const ledger::ValidatorIds voters = voters_in(set, own.signers());
  std::map<ledger::SealNumber, ledger::Certificate> gathered;
  for (auto& [signer, signatures] : signatures_) {
    std::erase_if(signatures,
                  [&](const auto& one) { return !store::is_newer(one.second.vote, held); });
    if (!std::ranges::binary_search(voters, signer)) continue;
    for (const auto& [number, one] : signatures) {
      if (own.vote_for(number) != one.vote) continue;
      ledger::Certificate& certificate = gathered[number];
      certificate.seal = one.vote;
      if (!ledger::is_majority(certificate.signatures.size(), voters.size())) {
        certificate.signatures.push_back({signer, one.signature});
      }
    }
  }
  for (auto& [number, certificate] : std::views::reverse(gathered)) {
    if (ledger::is_majority(certificate.signatures.size(), voters.size())) {
      return Candidate{std::move(certificate)};
    }
  }
  return std::nullopt;
}

}  // namespace pledger::validator
