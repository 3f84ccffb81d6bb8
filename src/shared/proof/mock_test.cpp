#include "proof/mock.h"

#include <gtest/gtest.h>

#include <ctime>

#include "ledger/sample.h"

namespace pledger::proof {
namespace {

// The relation: the anchor is seal 1.
struct FirstSeal final : Witness {
  ledger::ContractId contract() const override { return ledger::sample::kContract; }
  Result<> satisfies(const ledger::LedgerId&, const ledger::Statement& statement) const override {
    return statement.anchor.seal == 1 ? Result<>() : fail("unprovable", "not seal 1");
  }
};

// Checking it takes this much CPU time.
struct Laborious final : Witness {
  explicit Laborious(std::clock_t ticks) : ticks(ticks) {}
  ledger::ContractId contract() const override { return ledger::sample::kContract; }
  Result<> satisfies(const ledger::LedgerId&, const ledger::Statement&) const override {
    for (const std::clock_t start = std::clock(); std::clock() - start < ticks;) {
    }
    return {};
  }
  std::clock_t ticks;
};

const MockProver kProver(CpuCost{});
const MockVerifier kVerifier(CpuCost{});

TEST(Mock, ProvesOnlyItsOwnContractsRelation) {
  EXPECT_FALSE(kProver.prove({}, ledger::sample::transaction(1, {2}).statement, FirstSeal{}));
  auto statement = ledger::sample::transaction(1, {1}).statement;
  statement.contract = ledger::sample::kOtherContract;
  EXPECT_FALSE(kProver.prove({}, statement, FirstSeal{}));
}

TEST(Mock, AProofBindsEveryByteAndTheLedger) {
  auto transaction = ledger::sample::transaction(1, {1}, {ledger::Equals{"terms", {1}}});
  transaction.proof = kProver.prove({}, transaction.statement, FirstSeal{}).value();
  EXPECT_TRUE(kVerifier.verify({}, transaction));
  EXPECT_FALSE(kVerifier.verify(crypto::hash<ledger::LedgerId>("other"), transaction));
  Bytes bytes = encode(transaction);
  for (uint8_t& byte : bytes) {
    byte ^= 1;
    const auto altered = decode<ledger::Transaction>(bytes);
    EXPECT_FALSE(altered && kVerifier.verify({}, *altered));
    byte ^= 1;
  }
}

// By CPU time, which the machine's other work does not change.
TEST(Mock, ProvingCostsTheSameWhateverTheWitness) {
  constexpr std::clock_t kCost = CLOCKS_PER_SEC / 5;
  const MockProver prover(std::chrono::milliseconds(200));
  for (const std::clock_t ticks : {std::clock_t{0}, kCost * 9 / 10}) {
    const std::clock_t start = std::clock();
    EXPECT_TRUE(prover.prove({}, ledger::sample::transaction(1, {1}).statement, Laborious(ticks)));
    const std::clock_t spent = std::clock() - start;
    EXPECT_GE(spent, kCost);
    EXPECT_LT(spent, kCost + kCost * 9 / 10);
  }
}

TEST(Mock, VerifyingBurnsItsCpuTimeEvenForABadProof) {
  const std::clock_t start = std::clock();
  EXPECT_FALSE(MockVerifier().verify({}, ledger::sample::transaction(1, {1})));
  EXPECT_GE(std::clock() - start, CLOCKS_PER_SEC / 500);
}

}  // namespace
}  // namespace pledger::proof
