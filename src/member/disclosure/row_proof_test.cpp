#include "disclosure/row_proof.h"

#include <gtest/gtest.h>

#include "consortium/testing/test_ledger.h"

namespace pledger::disclosure {
namespace {

// Each seal has a time of its own, and every tenth a draw. There are three blocks.
class RowProofs : public ::testing::Test {
 protected:
  RowProofs() {
    for (ledger::SealNumber number = 2; number <= 150; ++number) {
      ledger.set_time(1000 * number);
      if (number % 10 != 0) {
        ledger.seal(true);
        continue;
      }
      ledger.commit(consortium::kMill, {pool::Operation::draw, std::to_string(number), {1}});
    }
    for (const ledger::Seal& seal : ledger.seals()) headers[seal.header.number] = seal.header;
    head.header = headers.at(150);
    head.fields = ledger.fields();
  }

  // Of the last row of that seal, under the root of `root`.
  RowProof proof_of(ledger::SealNumber seal, ledger::SealNumber root) const {
    std::vector<ledger::TreeHash> leaves;
    for (const ledger::Seal& one : std::span(ledger.seals()).first(root)) {
      for (const ledger::ScanRow& row : one.scan.rows) leaves.push_back(row.leaf);
    }
    const wallet::TreeStep tree({}, leaves);
    return {seal,
            ledger.seals()[seal - 1].scan.rows.back(),
            {root, wallet::KeptLeaf::in(tree, headers.at(seal).end - 1)}};
  }

  protocol::BlockHeaders reply_for(ledger::SealBlock block) const {
    protocol::BlockHeaders reply;
    for (const auto& [number, header] : headers) {
      if (number + 1 >= block.first() && number <= block.last()) reply.headers.push_back(header);
    }
    return reply;
  }

  size_t proved(const protocol::BlockHeaders& reply, ledger::SealBlock block) const {
    const auto set = ledger::ValidatorSet::of_founders(consortium::sample_charter());
    return proved_headers(reply, block, head, *set).size();
  }

  consortium::TestLedger ledger;
  Headers headers;
  wallet::SealView head;
};

TEST_F(RowProofs, GiveARowTheTimeOfItsOwnSealUnderAnyLaterRoot) {
  const ledger::Position position = headers.at(20).end - 1;
  for (ledger::SealNumber root = 20; root <= 150; ++root)
    ASSERT_EQ(proof_of(20, root).time_at(position, headers, 150), 20'000) << root;
  // The reader has yet to see the empty seal that the maker had.
  EXPECT_EQ(proof_of(20, 29).time_at(position, headers, 25), 20'000);
}

TEST_F(RowProofs, GiveNoOtherTimePositionOrRow) {
  const ledger::Position position = headers.at(20).end - 1;
  const RowProof sound = proof_of(20, 70);
  for (const ledger::SealNumber seal : {0, 10, 19, 21, 30, 70, 151}) {
    RowProof redated = sound;
    redated.seal = seal;
    EXPECT_FALSE(redated.time_at(position, headers, 150)) << seal;
  }
  EXPECT_FALSE(sound.time_at(position + 1, headers, 150));
  const std::vector<std::function<void(RowProof&)>> forgeries{
      [](RowProof& one) { one.scan.leaf.bytes[0] ^= 1; },
      [](RowProof& one) { one.scan.format = ledger::Format::v3; },
      [](RowProof& one) { one.rooted.seal = 80; },
      [](RowProof& one) { one.rooted.leaf.siblings.pop_back(); },
      [](RowProof& one) { one.rooted.leaf.siblings.back().bytes[0] ^= 1; }};
  for (const auto& forge : forgeries) {
    RowProof forged = sound;
    forge(forged);
    EXPECT_FALSE(forged.time_at(position, headers, 150));
  }
}

TEST_F(RowProofs, TrueHeadersAreProvedByTheIndexOrTheReadersHead) {
  EXPECT_EQ(proved(reply_for({0}), {0}), 64);
  EXPECT_EQ(proved(reply_for({1}), {1}), 65);
  EXPECT_EQ(proved(reply_for({2}), {2}), 23);
  EXPECT_EQ(proved(reply_for({1}), {0}), 0);
  EXPECT_EQ(proved({}, {0}), 0);
}

TEST_F(RowProofs, AValidatorCannotRedateAHeader) {
  for (const ledger::SealBlock block : {ledger::SealBlock{1}, ledger::SealBlock{2}}) {
    protocol::BlockHeaders reply = reply_for(block);
    ++reply.headers[5].unix_time_ms;
    EXPECT_EQ(proved(reply, block), 0);
    for (size_t at = 6; at < reply.headers.size(); ++at)
      reply.headers[at].previous = hash_of(reply.headers[at - 1]);
    EXPECT_EQ(proved(reply, block), 0);
    const ledger::SealHeader& last = reply.headers.back();
    reply.certificate = {{.number = last.number, .hash = hash_of(last)}};
    EXPECT_EQ(proved(reply, block), 0);
  }
}

}  // namespace
}  // namespace pledger::disclosure
