// What a member publishes about itself in order to found the consortium or join it.
#pragma once

#include "consortium/equal_logs.h"
#include "ledger/genesis.h"
#include "notes/registry.h"

namespace pledger::consortium {

struct BankKeys {
  crypto::SignerKey governor;
  crypto::PointBytes
      opener;  // The bank's part of the key that the pool's total is encrypted under.
  // Proves that the bank knows the secret of `opener`. Otherwise it could publish a key that
  // cancels all the others, and decrypt every amount alone.
  EqualLogs possession;
  bool operator==(const BankKeys&) const = default;
};

struct Enrolment {
  std::string name;
  notes::PublicKeys keys;
  std::optional<BankKeys> bank;  // None for an exporter.
  bool operator==(const Enrolment&) const = default;
};

crypto::Signer governor_of(const notes::SpendingKey& key);
crypto::Scalar opener_secret(const notes::SpendingKey& key);

Enrolment enrolment_of(const std::string& name, notes::Role role, const notes::SpendingKey& key);
// Refuses an unfit name, an unusable key, or a false proof of possession.
Result<> check(const Enrolment& enrolment);
// Refuses names that look like one another, or like a member's. See notes::check_new_names.
Result<> check_new_names(std::span<const Enrolment> newcomers, const notes::Members& members);
// Stands for all its public keys, in a form that two people can compare by telephone.
std::string fingerprint_of(const Enrolment& enrolment);
std::string fingerprint_of(const ledger::ValidatorInfo& validator);  // With its operator.
std::string fingerprint_of(ByteView keys);
notes::Member member_of(const Enrolment& enrolment, notes::MemberId id);

}  // namespace pledger::consortium
