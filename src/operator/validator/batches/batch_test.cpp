#include "validator/batches/batch.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "ledger/sample.h"
#include "validator/testing/cluster.h"

namespace pledger::validator::testing {
namespace {

constexpr ValidatorId kOrigin = 0;
constexpr ValidatorId kOriginsColleague = 1;
constexpr ValidatorId kCosigner = 2;
constexpr ValidatorId kCosignersColleague = 3;
constexpr ValidatorId kThird = 4;
constexpr ValidatorId kReceiver = 5;
constexpr ValidatorId kValidatorsInBatch = 6;

Operators with_colleagues() {
  Operators operators = make_operators(kValidatorsInBatch);
  auto& validators = operators.charter.validators;
  validators[kOriginsColleague].operator_name = validators[kOrigin].operator_name;
  validators[kCosignersColleague].operator_name = validators[kCosigner].operator_name;
  return operators;
}

class BodyRulesTest : public ::testing::Test {
 protected:
  PairKeys keys_of(ValidatorId id) const {
    return {operators_.charter, id, operators_.secrets[id].envelope};
  }

  Attestation by(ValidatorId id) const {
    return rules_.attest(hash_, {0}, id, crypto::Signer(operators_.secrets[id].signer));
  }

  Attestation forged_as(ValidatorId id) const { return {id, {0}, {}}; }

  PairTag tag(const Attestation& attestation, ValidatorId from, ValidatorId to) const {
    return tags_of(hash_, attestation, keys_of(from))[to];
  }

  BodyCopy copy_of(const std::vector<Attestation>& all, std::vector<PairTag> tags = {}) const {
    return {id_of(hash_, all), std::make_shared<Body>(batch_, all), std::move(tags)};
  }

  bool is_taken(const BodyCopy& copy, ValidatorId from, ValidatorId to = kReceiver) const {
    return rules_.check(copy, {from}, keys_of(to)).has_value();
  }

  const Operators operators_ = with_colleagues();
  const BodyRules rules_{operators_.charter};
  const Bytes batch_ = encode(Batch{1});
  const BatchHash hash_ = rules_.hash_of(batch_);
};

TEST_F(BodyRulesTest, ABatchsHashCoversEveryByteAndIsTheSameFromPreparedRecords) {
  const ledger::Transcript adds{ledger::AddToSum{"sum", crypto::Ciphertext{}.encode()}};
  Bytes batch = rules_.encode_batch(
      {1, {ledger::sample::transaction(1, {}, adds), ledger::sample::transaction(2, {}, adds)}});
  ASSERT_FALSE(rules_.admitted_of({batch})->sums.empty());
  std::set<BatchHash> hashes{rules_.hash_of(batch)};
  for (uint8_t& byte : batch) {
    byte ^= 1;
    const BatchHash hash = rules_.hash_of(batch);
    ASSERT_TRUE(hashes.insert(hash).second) << &byte - batch.data();
    if (const auto admitted = rules_.admitted_of({batch})) {
      ASSERT_EQ(rules_.hash_of(batch, rules_.prepare(*admitted).records), hash);
    }
    byte ^= 1;
  }
}

TEST_F(BodyRulesTest, ABodyNeedsTheSignaturesOfDifferentOperatorsOverItsOwnBytes) {
  const BodyCopy good = copy_of({by(kOrigin), by(kCosigner)});
  Attestation acquitting = by(kCosigner);
  acquitting.bad.clear();
  const Body other{encode(Batch{2}), good.body->attestations};
  const BodyId others_id = id_of(rules_.hash_of(other.batch), other.attestations);

  for (ValidatorId from = 0; from < kReceiver; ++from) {
    EXPECT_TRUE(is_taken(good, from));
    EXPECT_FALSE(is_taken(copy_of({by(kOrigin)}), from));
    EXPECT_FALSE(is_taken(copy_of({by(kOrigin), by(kOrigin)}), from));
    EXPECT_FALSE(is_taken(copy_of({by(kOrigin), by(kOriginsColleague)}), from));
    EXPECT_FALSE(is_taken(copy_of({by(kOrigin), acquitting}), from));
    EXPECT_FALSE(is_taken(copy_of({by(kOrigin), forged_as(kValidatorsInBatch)}), from));
    EXPECT_FALSE(is_taken(copy_of({forged_as(kValidatorsInBatch), by(kCosigner)}), from));
    EXPECT_FALSE(is_taken({others_id, std::make_shared<Body>(other)}, from));
    EXPECT_FALSE(is_taken({{}, good.body}, from));
  }
}

TEST_F(BodyRulesTest, OnlyTheCosignersOwnTagForThisReceiverStandsInForItsSignature) {
  const Attestation unchecked = forged_as(kCosigner);
  const auto with = [&](const PairTag& one) { return copy_of({by(kOrigin), unchecked}, {one}); };

  EXPECT_TRUE(is_taken(with(tag(unchecked, kCosigner, kReceiver)), kOrigin));
  EXPECT_FALSE(is_taken(with(tag(unchecked, kCosigner, kThird)), kOrigin));
  EXPECT_FALSE(is_taken(with(tag(unchecked, kReceiver, kCosigner)), kOrigin));
  EXPECT_FALSE(is_taken(with(tag(by(kCosigner), kCosigner, kReceiver)), kOrigin));
}

TEST_F(BodyRulesTest, AWrongTagDoesNotSpoilAGoodSignature) {
  EXPECT_TRUE(is_taken(copy_of({by(kOrigin), by(kCosigner)}, {PairTag{}}), kOrigin));
}

TEST_F(BodyRulesTest, NoOperatorAloneGetsABodyTakenWhateverItSignsAndTags) {
  const std::array liars{kCosigner, kCosignersColleague};
  const auto best = [&](ValidatorId id) {
    return std::ranges::count(liars, id) > 0 ? by(id) : forged_as(id);
  };
  for (ValidatorId first = 0; first < kValidatorsInBatch; ++first) {
    for (ValidatorId second = 0; second < kValidatorsInBatch; ++second) {
      for (const ValidatorId liar : liars) {
        const BodyCopy copy =
            copy_of({best(first), best(second)}, {tag(best(second), liar, kReceiver)});
        for (const ValidatorId from : liars) {
          EXPECT_FALSE(is_taken(copy, from));
          EXPECT_FALSE(rules_.check(copy, {.id = from, .leads = true}, keys_of(kReceiver)));
        }
      }
    }
  }
}

TEST_F(BodyRulesTest, WhoeverTakesABodyFromALyingOriginCanPassItOn) {
  for (ValidatorId holder = kOriginsColleague; holder < kReceiver; ++holder) {
    BodyCopy copy =
        copy_of({forged_as(kOrigin), by(kCosigner)}, {tag(by(kCosigner), kCosigner, holder)});
    const bool is_held = is_taken(copy, kOrigin, holder);
    copy.tags.clear();
    EXPECT_EQ(is_held, holder == kOriginsColleague || holder == kThird);
    EXPECT_EQ(is_taken(copy, holder), is_held);
  }
}

TEST_F(BodyRulesTest, ACosignerCannotSendABodyThatOnlyItsTagsWouldAdmit) {
  const Attestation spoilt = forged_as(kCosigner);
  EXPECT_FALSE(
      is_taken(copy_of({by(kOrigin), spoilt}, {tag(spoilt, kCosigner, kReceiver)}), kCosigner));
}

}  // namespace
}  // namespace pledger::validator::testing
