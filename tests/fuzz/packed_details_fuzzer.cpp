// A detail file whose hash is right, whatever it holds. The input's first byte chooses the format,
// and its second how many rows the scan file has. The rest is the file's content.
#include "base/check.h"
#include "ledger/seal_file.h"
#include "wallet/sync/packed_details.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  if (size < 2) return 0;
  ledger::SealHeader header{.format = static_cast<ledger::Format>(1 + data[0] % 3)};
  const size_t expected = data[1] % 4;
  ledger::SealFileWriter writer(header.format, ledger::Part::detail);
  std::vector<ledger::DetailRow> rows;
  Decoder decoder({data + 2, size - 2});
  for (ledger::DetailRow row; read_unmarked(decoder, header.format, row);) {
    writer.add_row(rows.emplace_back(row));
  }
  const Bytes file = std::move(writer).finish(header, decoder.rest());

  const auto details = wallet::PackedDetails::read(header, expected, file, nullptr);
  PLEDGER_CHECK(details.has_value() == (rows.size() == expected));
  for (size_t row = 0; details && row < expected; ++row) {
    PLEDGER_CHECK(encode(details->at(row)) == encode(rows[row]));
  }
  PLEDGER_CHECK(!wallet::PackedDetails::read(header, expected, {data, size}, nullptr) ||
                to_bytes({data, size}) == file);
  return 0;
}
