#include "wallet/link/seal_check.h"

#include <spdlog/spdlog.h>

#include "crypto/random.h"
#include "protocol/feed_signature.h"
#include "wallet/link/times.h"

namespace pledger::wallet {
namespace {

using Signatures = std::vector<ledger::VoterSignature>;

Signatures sample_of(const ledger::ValidatorSet& set, const Signatures& all) {
  const ledger::VoterSignature first = all[crypto::random_below(all.size())];
  Signatures others = all;
  std::erase_if(others, [&](const ledger::VoterSignature& one) {
    return set.ever()[one.signer].info.operator_name == set.ever()[first.signer].info.operator_name;
  });
  return others.empty() ? all : Signatures{first, others[crypto::random_below(others.size())]};
}

}  // namespace

std::optional<Backing> SealCheck::check(uint32_t source, const protocol::ScanReply& reply,
                                        std::string_view signature) {
  const ledger::SharedSet set = validators_.set();
  const auto refuse = [&] {
    validators_.ask(transport_, source, loop_.now());  // The signers may be joiners.
    return std::nullopt;
  };
  Backing backing;
  if (const auto& certificate = reply.certificate) {
    if (!check_signers(*set, *certificate)) return refuse();
    // That of earlier voters counts for nothing, since their keys may have leaked.
    if (certificate->seal.electorate == electorate_of(*set)) {
      if (!holds(*set, *certificate)) return std::nullopt;
      backing.certificate = certificate;
      const auto age_of = [](const ledger::SealVote& vote) {
        return std::pair(vote.electorate, vote.number);
      };
      if (!newest_ || age_of(newest_->seal) < age_of(certificate->seal)) newest_ = certificate;
      validators_.note_governors(newest_->seal.governors);
    }
  }
  if (backing.certifies(reply.last.number)) return backing;

  const auto signer = protocol::signer_of_feed(*set, reply.files, signature);
  if (!signer || loop_.now() < doubts_[*signer].until) return refuse();
  backing.signer = *signer;
  return backing;
}

bool SealCheck::holds(const ledger::ValidatorSet& set, const ledger::Certificate& certificate) {
  const auto is_true = [&](const ledger::VoterSignature& signature) {
    return ledger::holds(set, certificate.seal, signature);
  };
  const Signatures& all = certificate.signatures;
  if (std::ranges::all_of(may_sample_ && !has_met_forgery_ ? sample_of(set, all) : all, is_true))
    return true;
  if (!std::exchange(has_met_forgery_, true)) {
    spdlog::error("a relay gave a forged certificate of seal {}; tell the consortium's office",
                  certificate.seal.number);
  }
  return false;
}

void SealCheck::doubt(uint32_t signer) {
  Doubt& doubt = doubts_[signer];
  doubt.until = loop_.now() + doubt.times++ * kShortMemory;
}

}  // namespace pledger::wallet
