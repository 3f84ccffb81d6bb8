#pragma once

#include "order/notary.h"
#include "validator/commit/logged_updates.h"

namespace pledger::validator {

// Signs the consensus core's claims with this validator's key, and checks those of its peers.
class Notary final : public order::Notary {
 public:
  Notary(const Context& context, const LoggedUpdates& updates)
      : context_(context), updates_(updates) {}

  order::Signature sign(const order::Claim& claim) const override;
  bool is_signed_by(ValidatorId id, const order::Claim& claim,
                    const order::Signature& signature) const override;
  std::vector<order::NodeIds> voter_sets() const override;

 private:
  const Context& context_;
  const LoggedUpdates& updates_;
};

order::Signature sign_claim(const ledger::ValidatorSet& set, const crypto::Signer& signer,
                            const order::Claim& claim);

}  // namespace pledger::validator
