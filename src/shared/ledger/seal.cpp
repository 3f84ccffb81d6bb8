#include "ledger/seal.h"

#include <fmt/format.h>

#include "ledger/leaf.h"
#include "ledger/packed_scan.h"
#include "ledger/seal_file.h"

namespace pledger::ledger {
namespace {

bool read_rows(Decoder& decoder, Format format, std::vector<DetailRow>& rows) {
  uint32_t count = 0;
  if (!decoder.read(count) || count > decoder.rest().size() / row_size<DetailRow>(format))
    return false;
  rows.resize(count);
  return std::ranges::all_of(rows,
                             [&](DetailRow& row) { return read_unmarked(decoder, format, row); });
}

template <class Row>
SealFileWriter write_rows(Format format, Part part, const std::vector<Row>& rows) {
  SealFileWriter writer(format, part, rows.size() * row_size<Row>(format));
  for (const Row& row : rows) writer.add_row(row);
  return writer;
}

Transaction join(const Remainder& rest, const ScanRow& scan, const DetailRow& detail) {
  return {{rest.contract, rest.anchor, rest.transcript, detail.nullifiers, rest.notes,
           scan.delivery, detail.own_box, rest.keys, rest.format},
          rest.proof};
}

}  // namespace

SealHash hash_of(const SealHeader& header) {
  return crypto::hash<SealHash>("pledger.seal", header);
}

SealNumber state_seal_of(const Fields& fields) {
  return decode<SealNumber>(fields.value(kSystem, kStateSealField)).value_or(0);
}

size_t size_of(const SealFiles& files) {
  size_t bytes = 0;
  for (const Bytes& file : files) bytes += file.size();
  return bytes;
}

ScanRow scan_row_of(const Statement& statement) {
  return {leaf_of(statement), statement.delivery, statement.format};
}

DetailRow detail_row_of(const Statement& statement) {
  return {statement.nullifiers, statement.own_box,
          statement.format == Format::v1 ? ContractId{} : statement.contract, statement.format};
}

SealFiles encode_seal(Seal& seal) {
  auto& [header, scan, detail, evidence] = seal;
  SealFileWriter records(header.format, Part::evidence);
  for (const auto& record : evidence.records) records.add(record);
  SealFiles files{finish_scan(write_rows(header.format, Part::scan, scan.rows), header,
                              scan.changes, scan.acts, scan.running_sums),
                  finish_detail(write_rows(header.format, Part::detail, detail.rows), header,
                                detail.state_before),
                  std::move(records).finish(header, evidence.aborts)};
  write_header(header, files);
  return files;
}

void write_header(const SealHeader& header, SealFiles& files) {
  Bytes& scan_file = files[index_of(Part::scan)];
  PLEDGER_CHECK(Format{scan_file.front()} == header.format);
  std::ranges::copy(encode(header), scan_file.begin() + sizeof(Format));
}

Result<SealHeader> read_header(ByteView scan_file) {
  // For a format that is not known, the decoder words the error.
  const bool is_readable = !scan_file.empty() && is_known(Format{scan_file.front()});
  const Format format = is_readable ? Format{scan_file.front()} : kCurrentFormat;
  const size_t size = std::min(scan_file.size(), preamble_size(format, Part::scan));
  auto header = decode_versioned<SealHeader>(static_cast<uint8_t>(format), scan_file.first(size));
  if (header && header->format != format)
    return fail("malformed", "the file's first byte is not its header's format");
  return header;
}

Result<Scan> read_scan(const SealHeader& header, ByteView scan_file) {
  auto packed = read_packed_scan(header, scan_file, nullptr);
  PLEDGER_TRY(packed);
  Scan scan{.changes = std::move(packed->changes),
            .acts = std::move(packed->acts),
            .running_sums = std::move(packed->running_sums)};
  scan.rows.reserve(packed->rows.size());
  for (size_t row = 0; row < packed->rows.size(); ++row) scan.rows.push_back(packed->rows.at(row));
  return scan;
}

Result<Detail> read_detail(const SealHeader& header, ByteView detail_file) {
  return read_part<Detail>(
      header, Part::detail, detail_file, [&](Decoder& decoder, Detail& detail) {
        return read_rows(decoder, header.format, detail.rows) &&
               (decoder.rest().empty() ||
                (header.format != Format::v1 && decoder.read(detail.state_before.emplace())));
      });
}

Result<Evidence> read_evidence(const SealHeader& header, ByteView evidence_file) {
  return read_part<Evidence>(
      header, Part::evidence, evidence_file,
      [](Decoder& decoder, Evidence& evidence) { return decoder.read(evidence); });
}

Result<Seal> read_seal(const SealFiles& files) {
  const auto& [scan_file, detail_file, evidence_file] = files;
  const auto header = read_header(scan_file);
  PLEDGER_TRY(header);
  auto scan = read_scan(*header, scan_file);
  PLEDGER_TRY(scan);
  auto detail = read_detail(*header, detail_file);
  PLEDGER_TRY(detail);
  auto evidence = read_evidence(*header, evidence_file);
  PLEDGER_TRY(evidence);
  return Seal{*header, std::move(*scan), std::move(*detail), std::move(*evidence)};
}

Result<std::vector<Record>> records_of(const Seal& seal) {
  const size_t rows = seal.scan.rows.size();
  const auto mismatch = [&] {
    return fail("damaged", fmt::format("the files of seal {} disagree", seal.header.number));
  };
  if (seal.detail.rows.size() != rows || rows > seal.header.end) return mismatch();
  std::vector<Record> records;
  records.reserve(seal.evidence.records.size());
  size_t row = 0;
  for (const auto& record : seal.evidence.records) {
    if (row >= rows) return mismatch();
    if (const auto* rest = std::get_if<Remainder>(&record)) {
      records.emplace_back(join(*rest, seal.scan.rows[row], seal.detail.rows[row]));
    } else {
      row += transactions_of(records.emplace_back(std::get<Act>(record))).size();
    }
    ++row;
  }
  if (!records.empty() && row != rows) return mismatch();
  return records;
}

}  // namespace pledger::ledger
