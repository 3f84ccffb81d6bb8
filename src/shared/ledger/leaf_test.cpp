#include "ledger/leaf.h"

#include <gtest/gtest.h>

#include "ledger/sample.h"
#include "ledger/seal_file.h"

namespace pledger::ledger {
namespace {

TEST(Leaves, CoverEveryByteOfATransactionsRowsAndOfAnActs) {
  sample::Chain chain;
  chain.submit(sample::transaction(1, chain.anchor()));
  chain.seal();
  for (const Sealed& sealed : chain.seals) {
    const std::vector<WholeRow> rows = whole_rows_of(*read_seal(sealed.files)).value();
    ASSERT_EQ(rows.size(), 1U);
    EXPECT_EQ(rows[0].scan.leaf, read_seal(sealed.files)->scan.rows[0].leaf);
    Bytes bytes = encode(rows[0]);
    EXPECT_TRUE(is_sound(decode<WholeRow>(bytes).value()));
    for (uint8_t& byte : bytes) {
      byte ^= 1;
      const auto altered = decode<WholeRow>(bytes);
      EXPECT_FALSE(altered && is_sound(*altered)) << &byte - bytes.data();
      byte ^= 1;
    }
  }
}

TEST(DetailFiles, HaveEveryByteCoveredByTheirHash) {
  sample::Chain chain;
  for (const uint64_t serial : {1, 2}) chain.submit(sample::transaction(serial, chain.anchor()));
  chain.seal();
  for (const Sealed& sealed : chain.seals) {
    Bytes file = sealed.files[index_of(Part::detail)];
    EXPECT_TRUE(checked_content(sealed.header, Part::detail, file));
    for (size_t at = 0; at < file.size(); ++at) {
      EXPECT_FALSE(checked_content(sealed.header, Part::detail, ByteView(file).first(at))) << at;
      file[at] ^= 1;
      EXPECT_FALSE(checked_content(sealed.header, Part::detail, file)) << at;
      file[at] ^= 1;
    }
  }
}

}  // namespace
}  // namespace pledger::ledger
