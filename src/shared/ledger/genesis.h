// What a ledger starts from: the charter that names its validators, and the founding act.
#pragma once

#include "base/result.h"
#include "ledger/act.h"

namespace pledger::ledger {

// What an operator publishes about one validator. Addresses are configuration, not part of this.
struct ValidatorInfo {
  std::string name;
  std::string operator_name;
  crypto::SignerKey signer;      // Signs batches whose proofs it checked.
  crypto::ExchangeKey envelope;  // Wallets encrypt their calls to it.
  std::string authority_pem;     // The root of its TLS certificates.
};

inline constexpr uint32_t kEveryValidatorVerifies = 0;

// The rules that never change. A validator's id is its index in `validators`.
struct Charter {
  std::string name;
  Digest<struct CharterNonceTag> nonce;
  bool test = false;  // One tool made every key, so nothing on this ledger is private from it.
  std::vector<ValidatorInfo> validators;
  uint32_t verifiers = 2;        // Operators that check each proof, or kEveryValidatorVerifies.
  uint64_t founded_unix_ms = 0;  // The time of seal 1.
};

struct Genesis {
  Charter charter;
  Motion founding;  // Sequence 0. Its transactions bind the charter's id.
};

LedgerId id_of(const Charter& charter);

// Refuses repeated names or keys, and a number of verifiers that some majority could not meet.
Result<> check(const Charter& charter);

Bytes encode_genesis(const Genesis& genesis);
Result<Genesis> decode_genesis(ByteView bytes);

// What a wallet needs to reach a ledger.
Bytes encode_charter(const Charter& charter);
Result<Charter> decode_charter(ByteView bytes);

}  // namespace pledger::ledger
