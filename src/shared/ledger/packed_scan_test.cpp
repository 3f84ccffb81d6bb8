#include "ledger/packed_scan.h"

#include <gtest/gtest.h>

#include <numeric>

#include "ledger/seal_file.h"

namespace pledger::ledger {
namespace {

// No two of its bytes are alike, so a field at a wrong offset shows.
ScanRow row_from(uint8_t first_byte, Format format) {
  Bytes bytes(row_size<ScanRow>(format));
  std::iota(bytes.begin(), bytes.end(), first_byte);
  Decoder decoder(bytes);
  ScanRow row;
  EXPECT_TRUE(read_unmarked(decoder, format, row));
  return row;
}

TEST(PackedScan, GivesTheRowsAndColumnsThatWereWrittenAndKeepsTheirFile) {
  for (const Format format : {Format::v1, Format::v2, Format::v3, Format::v4}) {
    Seal seal{.header = {.format = format}};
    for (uint8_t row = 0; row < 3; ++row) seal.scan.rows.push_back(row_from(row, format));
    auto file = std::make_shared<const Bytes>(encode_seal(seal)[index_of(Part::scan)]);
    const PackedRows rows = read_packed_scan(seal.header, *file, file).value().rows;
    EXPECT_EQ(file.use_count(), 2);
    ASSERT_EQ(rows.size(), 3U);
    for (size_t at = 0; at < rows.size(); ++at) {
      const ScanRow& row = seal.scan.rows[at];
      EXPECT_EQ(encode(rows.at(at)), encode(row));
      EXPECT_EQ(rows.leaves()[at], row.leaf);
      EXPECT_EQ(rows.salts()[at], row.delivery.salt);
      EXPECT_EQ(rows.own_tags()[at], row.delivery.own_tag);
      EXPECT_EQ(rows.peer_tags()[at], row.delivery.peer_tag);
    }
  }
}

TEST(PackedScan, RefusesAChangedByteAndACountBeyondTheFile) {
  SealHeader header;
  SealFileWriter writer(header.format, Part::scan);
  writer.add(uint8_t{1});  // It counts as a row, and is far too short for one.
  Bytes file = finish_scan(std::move(writer), header, {}, {}, {});
  EXPECT_EQ(read_packed_scan(header, file, nullptr).error().code, "malformed");
  file.back() ^= 1;
  EXPECT_EQ(read_packed_scan(header, file, nullptr).error().code, "damaged");
}

}  // namespace
}  // namespace pledger::ledger
