// What validators send one another to certify seals. Any message may be lost.
#pragma once

#include "ledger/certificate.h"

namespace pledger::validator {

// The sender's signature of a seal.
struct SealSigned {
  ledger::SealVote vote;
  crypto::Signature signature;
  bool wants_each = false;  // Of the leader's certificates, and not just some.
};

// Asks for a certificate that is newer than the sender's. A peer that has none of this seal or a
// later one also sends its own signature of this one.
struct CertificateWanted {
  ledger::SealNumber number = 0;
  ledger::SealVote held;
  bool wants_each = false;
};

// Says that this transaction is in that seal, with a proof that does not hold.
struct BadProofFound {
  ledger::SealNumber seal = 0;
  ledger::RecordId transaction;
};

inline constexpr ledger::SealNumber kMaxHeadersInChain = 192;

// Asks for the headers that end at `last`, back to `first` if they fit in one reply.
struct ChainWanted {
  enum class Kind : uint8_t {
    headers,
    // They end at the oldest certificate from `last` on, or else at the newest. None is coded.
    certified,
    certified_and_coded,
  };
  friend constexpr Kind last_value(Kind) { return Kind::certified_and_coded; }

  ledger::SealNumber first = 0;
  ledger::SealNumber last = 0;
  Kind kind{};

  ledger::SealNumber first_that_fits(ledger::SealNumber end) const {
    return std::max(first, end - std::min(end, kMaxHeadersInChain) + 1);
  }
};

// Its certificate is of seal 0 if none was wanted, or the sender has none.
struct ChainCopy {
  ledger::CertifiedChain chain;
};

}  // namespace pledger::validator
