#include "ledger/batch_sums.h"

#include <gtest/gtest.h>

#include <random>

#include "ledger/sample.h"
#include "testing/seeds.h"

namespace pledger::ledger {
namespace {

using sample::Chain;

AddToSum add_to(const char* field, int64_t amount) {
  const auto point = [](int64_t value) {
    return crypto::Point::generator_times(crypto::Scalar::of(value));
  };
  return {field, crypto::Ciphertext{point(amount), point(3 * amount)}.encode()};
}

std::vector<Receipt> apply(Chain& chain, const std::vector<Record>& records,
                           const BatchSums& sums) {
  PreparedBatch batch = prepare_batch(chain.id, records, sums);
  std::vector<Receipt> receipts;
  for (const Prepared& prepared : batch.records) {
    const Position before = chain.ledger.end();
    receipts.push_back(chain.ledger.apply({&prepared, 1}).front());
    if (chain.ledger.end() == before) subtract(prepared.record, batch.sums);
  }
  chain.ledger.add_sums(batch.sums);
  return receipts;
}

// Among them are stale ones, failing ones, rivals and ones that were sent before.
Record any_record(std::mt19937& random, const Chain& chain, std::vector<Record>& sent) {
  if (!sent.empty() && random() % 5 == 0) return sent[random() % sent.size()];
  Transcript transcript;
  for (size_t count = random() % 3; count > 0; --count) {
    transcript.emplace_back(add_to(random() % 2 == 0 ? "one" : "other", int64_t(random() % 5) - 2));
  }
  if (random() % 6 == 0) transcript.emplace_back(Equals{"terms", {1}});
  if (random() % 20 == 0) transcript.emplace_back(Clear{"one"});
  if (random() % 20 == 0) transcript.emplace_back(Assign{"other", {7}});
  if (random() % 20 == 0) transcript.emplace_back(Equals{"one", {}});
  if (random() % 20 == 0) transcript.emplace_back(Clear{"other"});
  const Anchor anchor = random() % 8 == 0 ? Anchor{} : chain.anchor();
  Transaction transaction = sample::transaction(random() % 4000, anchor, transcript);
  if (random() % 4 == 0) transaction.statement.contract = sample::kOtherContract;
  if (random() % 30 == 0) transaction.statement.keys[0] = transaction.statement.keys[1];
  return sent.emplace_back(std::move(transaction));
}

TEST(BatchSums, TheLedgerComesOutAsIfEachRecordWereAddedInTurn) {
  std::mt19937 random(test_seed(1));
  Chain plain;
  Chain summed;
  std::vector<Record> sent;
  size_t batches_with_sums = 0;
  for (int round = 0; round < 600; ++round) {
    std::vector<Record> records(1 + random() % 5);
    for (Record& record : records) record = any_record(random, plain, sent);
    const BatchSums sums = sums_of(plain.id, records);
    batches_with_sums += sums.empty() ? 0 : 1;
    ASSERT_EQ(apply(summed, records, sums), apply(plain, records, {})) << round;
    plain.ledger.seal({1, 1}, 1);
    summed.ledger.seal({1, 1}, 1);
    ASSERT_EQ(summed.ledger.head(), plain.ledger.head()) << round;
  }
  EXPECT_GT(batches_with_sums, 200);
}

TEST(BatchSums, AnInvalidPointGivesNone) {
  const Chain chain;
  AddToSum invalid = add_to("one", 1);
  invalid.addend.masked.bytes.fill(0xFF);
  const Record good = sample::transaction(1, chain.anchor(), {add_to("one", 1)});
  EXPECT_EQ(sums_of(chain.id, std::array{good, good}),
            (BatchSums{{sample::kContract, add_to("one", 2)}}));
  const Record bad = sample::transaction(2, chain.anchor(), {invalid});
  EXPECT_EQ(sums_of(chain.id, std::array{good, bad}), BatchSums{});
}

TEST(BatchSums, FalseOnesCannotReachTheLedgersOwnFields) {
  Chain chain;
  apply(chain, {sample::transaction(1, chain.anchor())}, {{kSystem, add_to("one", 1)}});
  chain.seal();
  EXPECT_TRUE(chain.ledger.sealed_fields().value(kSystem, "one").empty());
}

}  // namespace
}  // namespace pledger::ledger
