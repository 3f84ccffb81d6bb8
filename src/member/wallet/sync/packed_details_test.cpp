#include "wallet/sync/packed_details.h"

#include <gtest/gtest.h>

#include "crypto/random.h"

namespace pledger::wallet {
namespace {

TEST(PackedDetails, GiveEachRowAndRefuseAnyOtherFile) {
  for (const ledger::Format format : {ledger::Format::v1, ledger::Format::v2, ledger::Format::v3}) {
    ledger::Seal seal{.header = {.number = 2, .format = format}};
    seal.detail.rows.resize(3,
                            {.own_box = Bytes(shape_of(format).own_box_bytes), .format = format});
    for (ledger::DetailRow& row : seal.detail.rows) crypto::fill_random(row.own_box);
    Bytes file = encode_seal(seal)[index_of(ledger::Part::detail)];

    const PackedDetails details = PackedDetails::read(seal.header, 3, file, nullptr).value();
    for (size_t row = 0; row < 3; ++row)
      EXPECT_EQ(encode(details.at(row)), encode(seal.detail.rows[row]));

    for (const size_t rows : {2, 4})
      EXPECT_FALSE(PackedDetails::read(seal.header, rows, file, nullptr));
    for (size_t at = 0; at < file.size(); ++at) {
      ASSERT_FALSE(PackedDetails::read(seal.header, 3, ByteView(file).first(at), nullptr));
      file[at] ^= 1;
      ASSERT_FALSE(PackedDetails::read(seal.header, 3, file, nullptr)) << at;
      file[at] ^= 1;
    }
  }
}

}  // namespace
}  // namespace pledger::wallet
