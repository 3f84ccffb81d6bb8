// Lies about seals, and about what is in them.
#pragma once

#include "sim/lying/liar.h"
#include "validator/testing/false_nullifiers.h"

namespace pledger::sim {

// Signs whatever seal a peer has signed, and gives each side the best certificate that it can make.
// Its true program is kept from learning of a fork, at which it would halt.
class SignAnything final : public Trick {
 public:
  using Trick::Trick;
  bool hear(ValidatorId from, const validator::Message& message) override;

 private:
  std::map<Bytes, std::map<ValidatorId, crypto::Signature>> signatures_;  // By encoded vote.
};

// Offers seals that add a governor, with what might pass for their certificates. As leader it also
// tells followers that they need them.
class ForgeSeals final : public Trick {
 public:
  using Trick::Trick;
  void alter(ValidatorId to, validator::Message& message) override;
  bool hear(ValidatorId from, const validator::Message& message) override;
  void tick() override;

 private:
  void offer(ValidatorId to, ledger::SealNumber number);
  ledger::Certificate certificate_of(const ledger::SealHeader& header);

  const uint64_t misled_ = dice().next();  // A bit for each.
  ledger::Certificate true_certificate_;
  std::map<ledger::SealNumber, ledger::Sealed> forged_;
  std::map<ValidatorId, ledger::SealNumber> wanted_;
};

// Gives false snapshots, nullifiers and shards, and says that it holds all its own.
class ForgeHistory final : public Trick {
 public:
  using Trick::Trick;
  void alter(ValidatorId to, validator::Message& message) override;
};

// Gives false nullifiers that keep the count and the sum of hashes which the ledger recorded.
class ForgeNullifiers final : public Trick {
 public:
  using Trick::Trick;
  void alter(ValidatorId to, validator::Message& message) override;

 private:
  std::map<ledger::Position, std::optional<validator::testing::FalseNullifiers>> by_end_;
};

// Gives false blocks that keep their checksums, and asks the others for old seals.
class ForgeShards final : public Trick {
 public:
  using Trick::Trick;
  void alter(ValidatorId to, validator::Message& message) override;
  void tick() override;
};

// As an origin, has a peer check a transaction with no proof, and spreads it as if that had passed.
class SmuggleProofs final : public Trick {
 public:
  using Trick::Trick;
  bool hear(ValidatorId from, const validator::Message& message) override;
  void tick() override;

 private:
  validator::Batch batch_;
};

}  // namespace pledger::sim
