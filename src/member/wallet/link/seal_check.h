// Decides whose word stands behind a reply of scan files.
#pragma once

#include <map>

#include "protocol/scan_reply.h"
#include "wallet/link/known_validators.h"

namespace pledger::wallet {

struct Backing {
  // Of the present voters. It covers the reply's seals up to the one that it names.
  std::optional<ledger::Certificate> certificate;
  uint32_t signer = 0;  // The one validator on whose word any later seals rest.

  bool certifies(ledger::SealNumber seal) const {
    return certificate && seal <= certificate->seal.number;
  }
};

// Used from one loop.
class SealCheck {
 public:
  SealCheck(const Loop& loop, Transport& transport, const KnownValidators& validators)
      : loop_(loop), transport_(transport), validators_(validators) {}

  // None if the reply must be refused.
  std::optional<Backing> check(uint32_t source, const protocol::ScanReply& reply,
                               std::string_view signature);

  const std::optional<ledger::Certificate>& newest() const { return newest_; }

  // From now on it checks two operators' signatures in each certificate, drawn at random, until it
  // meets a false one. One operator can never pass that, and a few almost never. It is for a wallet
  // that tells nobody to part with real money.
  void allow_sampling() { may_sample_ = true; }
  // It signed seals that no certificate came to cover. Each time after the first, its word is
  // refused for longer.
  void doubt(uint32_t signer);

 private:
  struct Doubt {
    int times = 0;
    Instant until = Instant::min();
  };

  bool holds(const ledger::ValidatorSet& set, const ledger::Certificate& certificate);

  const Loop& loop_;
  Transport& transport_;
  const KnownValidators& validators_;
  std::optional<ledger::Certificate> newest_;
  bool may_sample_ = false;
  bool has_met_forgery_ = false;
  std::map<uint32_t, Doubt> doubts_;
};

}  // namespace pledger::wallet
