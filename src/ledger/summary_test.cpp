#include "ledger/summary.h"

#include <gtest/gtest.h>

#include "ledger/sample.h"

namespace pledger::ledger {
namespace {

class SummaryTest : public ::testing::Test {
 protected:
  Summary next_summary(size_t rows) {
    const Position end = chain.ledger.head().end;
    for (size_t row = 0; row < rows; ++row)
      chain.submit(sample::transaction(end + row, chain.anchor()));
    chain.seal();
    return newest_summary(end);
  }
  Summary newest_summary(Position end_before) const {
    const Sealed& seal = chain.seals.back();
    return summary_of(seal.header, read_packed_scan(seal.header, seal.files[0], nullptr).value(),
                      end_before);
  }

  sample::Chain chain;
  const Summary genesis = newest_summary(0);
  const Frontier frontier = frontier_of(genesis.cover);
};

TEST_F(SummaryTest, AStretchFollowsOnlyTheSealBeforeIt) {
  Summary stretch = next_summary(3);
  EXPECT_TRUE(follows(stretch, genesis.header, frontier));
  const Summary second = next_summary(6);
  EXPECT_FALSE(follows(second, genesis.header, frontier));
  stretch.append(second);
  EXPECT_TRUE(follows(stretch, genesis.header, frontier));

  const Bytes file = encode_summary(stretch);
  EXPECT_EQ(read_summary(file).value(), stretch);
  EXPECT_EQ(read_header(file).value(), second.header);
}

TEST_F(SummaryTest, ItsHeaderVouchesForEveryOtherByte) {
  Summary stretch = next_summary(3);
  stretch.append(next_summary(6));
  Bytes file = encode_summary(stretch);
  for (size_t at = encoded_size(Format{}, stretch.header); at < file.size(); ++at) {
    file[at] ^= 1;
    const auto changed = read_summary(file);
    EXPECT_FALSE(changed && follows(*changed, genesis.header, frontier)) << at;
    file[at] ^= 1;
  }
}

}  // namespace
}  // namespace pledger::ledger
