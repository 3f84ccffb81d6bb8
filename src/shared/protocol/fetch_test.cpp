#include "protocol/fetch.h"

#include <gtest/gtest.h>

#include "ledger/sample.h"
#include "protocol/envelope.h"

namespace pledger::protocol {
namespace {

// The second of two leaves.
Fetched sample_fetched() {
  const ledger::Statement statement = ledger::sample::transaction(1, {}).statement;
  Fetched fetched{
      0, 2, std::vector<ledger::TreeHash>(levels_of(Fetch::Kind::row)),
      ledger::WholeRow{scan_row_of(statement), detail_row_of(statement), statement.notes}};
  fetched.siblings[0] = {{7}};
  return fetched;
}

TEST(Fetch, RepliesOfAKindHaveOneSize) {
  const crypto::Key key = crypto::random_key();
  const Bytes found = encrypt_fetched(key, Fetch::Kind::row, sample_fetched());
  EXPECT_EQ(encode(open_fetched(key, found).value()), encode(sample_fetched()));
  EXPECT_EQ(encrypt_fetched(key, Fetch::Kind::row, {.end = 2}).size(), found.size());
  const Fetched path{.siblings = std::vector<ledger::TreeHash>(levels_of(Fetch::Kind::path))};
  EXPECT_EQ(encrypt_fetched(key, Fetch::Kind::path, {}).size(),
            encrypt_fetched(key, Fetch::Kind::path, path).size());
}

TEST(Fetch, NoByteOfARowCanBeChanged) {
  const Fetched fetched = sample_fetched();
  ledger::Cover cover;
  cover.append(std::array{fetched.siblings[0], fetched.row->scan.leaf});
  EXPECT_TRUE(fetched.proves_row(1, cover));
  EXPECT_FALSE(fetched.proves_row(0, cover));
  Bytes plain = encode_fetched(Fetch::Kind::row, fetched);
  for (uint8_t& byte : plain) {
    byte ^= 1;
    const auto changed = decode_fetched(plain);
    if (changed && changed->proves_row(1, cover)) {
      ASSERT_EQ(encode(changed->row), encode(fetched.row)) << &byte - plain.data();
    }
    byte ^= 1;
  }
}

}  // namespace
}  // namespace pledger::protocol
