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
      chain.submit(sample::transaction(end + row, chain.anchor(), {}, chain.ledger.format()));
    chain.seal();
    return newest_summary(end);
  }
  Summary newest_summary(Position end_before) const {
    const Sealed& seal = chain.seals.back();
    return summary_of(seal.header, read_packed_scan(seal.header, seal.files[0], nullptr).value(),
                      end_before);
  }

  sample::Chain chain{Format::v3};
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

// Pinned. A header's hash covers the three files, the root and the outlines.
TEST_F(SummaryTest, Format3KeepsItsBytes) {
  Summary stretch = next_summary(3);
  stretch.append(next_summary(6));
  EXPECT_EQ(to_hex(stretch.header.outlines),
            "2b68d4c109e3523ccec9f4786f596c4e45ae15d0ed447f5727da54d1bd0744e9");
  EXPECT_EQ(to_hex(hash_of(stretch.header)),
            "e6cbddd47ffbf697c359faecca2b730c70679cbbe3bc6529b4f026061ea96e15");
  EXPECT_EQ(to_hex(crypto::hash<SealHash>("test", encode_summary(stretch))),
            "b931a76fba9155201ac81da46554c8557885f90724611641a28237f72986d1dc");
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

TEST_F(SummaryTest, ItsFirstByteMustBeItsHeadersFormat) {
  Bytes file = encode_summary(next_summary(3));
  file.front() = static_cast<uint8_t>(Format::v4);
  EXPECT_FALSE(read_header(file));
  EXPECT_FALSE(read_summary(file));
}

}  // namespace
}  // namespace pledger::ledger
