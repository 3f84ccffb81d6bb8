#include "ledger/packed_scan.h"

#include "ledger/seal_file.h"

namespace pledger::ledger {

PackedRows::PackedRows(std::span<const ScanRow> rows) {
  auto bytes = std::make_shared<Bytes>(rows.size() * kRowBytes);
  for (size_t row = 0; row < rows.size(); ++row) {
    std::memcpy(&(*bytes)[row * kRowBytes], &rows[row], kRowBytes);
    format_ = rows[row].format;
  }
  rows_ = *bytes;
  owner_ = std::move(bytes);
}

ScanRow PackedRows::at(size_t row) const {
  PLEDGER_CHECK(row < size());
  ScanRow decoded;
  Decoder decoder(rows_.subspan(row * kRowBytes, kRowBytes));
  PLEDGER_CHECK(read_unmarked(decoder, format_, decoded) && decoder.rest().empty());
  return decoded;
}

Result<PackedScan> read_packed_scan(const SealHeader& header, ByteView scan_file,
                                    std::shared_ptr<const Bytes> owner) {
  const auto read = [&](Decoder& decoder, PackedScan& scan) {
    uint32_t count = 0;
    if (!decoder.read(count)) return false;
    const ByteView rest = decoder.rest();
    const size_t bytes = count * PackedRows::kRowBytes;
    if (bytes > rest.size()) return false;
    scan.rows = PackedRows(std::move(owner), rest.first(bytes), header.format);
    decoder = Decoder(rest.subspan(bytes));
    return decoder.read(scan.changes) && (header.format == Format::v1 || decoder.read(scan.acts)) &&
           (header.format < Format::v3 || decoder.read(scan.running_sums));
  };
  return read_part<PackedScan>(header, Part::scan, scan_file, read);
}

}  // namespace pledger::ledger
