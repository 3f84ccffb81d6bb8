#include "ledger/transcript_runner.h"

#include <gtest/gtest.h>

#include "ledger/sample.h"

namespace pledger::ledger {
namespace {

using sample::Chain;
using sample::kContract;

Verdict run(Chain& chain, Transcript transcript) {
  static uint64_t serial = 0;
  return chain.submit(sample::transaction(++serial, chain.anchor(), std::move(transcript))).verdict;
}

crypto::CiphertextBytes plain(int64_t value) {
  return crypto::Ciphertext{{}, crypto::Point::generator_times(crypto::Scalar::of(value))}.encode();
}

TEST(TranscriptRunner, IsAllOrNothing) {
  Chain chain;
  run(chain, {Insert{"set", {1}}, AddToSum{"sum", plain(5)}});
  EXPECT_EQ(run(chain, {Assign{"value", {1}}, Clear{"set"}, AddToSum{"sum", plain(7)},
                        BoundedAdd{"count", 1, 9}, Contains{"set", {1}}}),
            Verdict::transcript_failed);
  EXPECT_EQ(run(chain, {Equals{"value", {}}, Contains{"set", {1}}, Equals{"count", {}},
                        Equals{"sum", encode(plain(5))}}),
            Verdict::committed);
}

TEST(TranscriptRunner, SumsAddAcrossSeals) {
  Chain chain;
  run(chain, {AddToSum{"sum", plain(40)}});
  chain.seal();
  run(chain, {AddToSum{"sum", plain(-15)}});
  chain.seal();
  EXPECT_EQ(to_bytes(chain.ledger.sealed_fields().value(kContract, "sum")), encode(plain(25)));
}

TEST(TranscriptRunner, ACounterStopsAtItsLimitAndNeverWraps) {
  Chain chain;
  EXPECT_EQ(run(chain, {BoundedAdd{"count", 2, 3}}), Verdict::committed);
  EXPECT_EQ(run(chain, {BoundedAdd{"count", 2, 3}}), Verdict::transcript_failed);
  EXPECT_EQ(run(chain, {BoundedAdd{"count", UINT64_MAX, UINT64_MAX}}), Verdict::transcript_failed);
  EXPECT_EQ(run(chain, {BoundedAdd{"count", 1, 3}}), Verdict::committed);
}

TEST(TranscriptRunner, AnotherContractsSetCanBeRead) {
  Chain chain;
  const Bytes governor = encode(sample::governor(0).key());
  EXPECT_EQ(run(chain, {Contains{kGovernorsField, governor, true, kSystem},
                        Contains{kGovernorsField, governor, false}}),
            Verdict::committed);
}

}  // namespace
}  // namespace pledger::ledger
