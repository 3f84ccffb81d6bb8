#include "ledger/act.h"

#include <gtest/gtest.h>

#include "ledger/sample.h"

namespace pledger::ledger {
namespace {

using sample::Chain;

Act signed_by(const LedgerId& ledger, const Motion& motion, const std::vector<uint32_t>& signers) {
  Act act{motion, {}};
  for (const uint32_t index : signers) {
    act.endorsements.push_back(endorse(ledger, motion, sample::governor(index)));
  }
  return act;
}

Motion freeze(uint64_t sequence) {
  return {sequence, "freeze", {Script{sample::kContract, {Assign{"terms", {2}}}}}};
}

TEST(Acts, NeedAMajorityOfDistinctGovernorsOfThisLedger) {
  Chain chain;
  Act altered = signed_by(chain.id, freeze(1), {0, 1});
  altered.motion.title = "other";
  for (const Act& act :
       {signed_by(chain.id, freeze(1), {0}), signed_by(chain.id, freeze(1), {0, 0}),
        signed_by(chain.id, freeze(1), {0, 7}), signed_by(LedgerId{}, freeze(1), {0, 1}),
        altered}) {
    EXPECT_EQ(chain.submit(act).verdict, Verdict::under_signed);
  }
  EXPECT_EQ(chain.submit(signed_by(chain.id, freeze(1), {0, 2})).verdict, Verdict::committed);
}

TEST(Acts, RunOnceInAnyOrder) {
  Chain chain;
  const auto submit = [&](uint64_t sequence) {
    return chain.submit(signed_by(chain.id, freeze(sequence), {0, 1})).verdict;
  };
  EXPECT_EQ(submit(0), Verdict::out_of_turn);
  EXPECT_EQ(submit(2), Verdict::committed);
  EXPECT_EQ(submit(1), Verdict::committed);
  EXPECT_EQ(submit(1), Verdict::out_of_turn);
}

TEST(Acts, ExpireByTheTimeOfTheirOwnLogEntry) {
  Chain chain;
  Motion motion = freeze(1);
  motion.expires_unix_ms = chain.ledger.head().unix_time_ms + 1000;
  const Prepared act = prepare(chain.id, signed_by(chain.id, motion, {0, 1})).value();
  EXPECT_EQ(chain.ledger.apply({&act, 1}, motion.expires_unix_ms + 1)[0].verdict,
            Verdict::out_of_turn);
  EXPECT_EQ(chain.ledger.apply({&act, 1}, motion.expires_unix_ms)[0].verdict, Verdict::committed);
}

TEST(Acts, CommitTheirTransactionsAllOrNothing) {
  Chain chain;
  const Transaction inner = sample::transaction(1, {});
  const Script failing{sample::kContract, {Equals{"terms", {9}}}};
  EXPECT_EQ(chain.submit(signed_by(chain.id, {1, "", {inner, failing}}, {0, 1})).verdict,
            Verdict::transcript_failed);
  EXPECT_EQ(chain.submit(signed_by(chain.id, {1, "", {inner}}, {0, 1})),
            (Receipt{Verdict::committed, 2}));
  EXPECT_EQ(chain.submit(signed_by(chain.id, {2, "", {inner}}, {0, 1})).verdict, Verdict::spent);
  chain.seal();

  Chain replica;
  ASSERT_TRUE(replica.ledger.absorb(*read_seal(chain.seals.back().files)));
  EXPECT_EQ(replica.submit(inner), (Receipt{Verdict::committed, 1}));
}

TEST(Charter, RefusesMoreVerifiersThanSomeMajorityHas) {
  Charter charter;
  for (const char* owner : {"a", "a", "b", "b", "c"}) {
    const size_t index = charter.validators.size();
    charter.validators.push_back({std::to_string(index), owner, sample::governor(index).key(),
                                  crypto::hash<crypto::ExchangeKey>("sample", index)});
  }
  EXPECT_TRUE(check(charter));
  charter.verifiers = 3;
  EXPECT_FALSE(check(charter));
  charter.verifiers = kEveryValidatorVerifies;
  EXPECT_TRUE(check(charter));
  charter.validators[4].signer = charter.validators[0].signer;
  EXPECT_FALSE(check(charter));
}

}  // namespace
}  // namespace pledger::ledger
