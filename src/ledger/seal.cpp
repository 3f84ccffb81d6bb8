#include "ledger/seal.h"

#include <fmt/format.h>

#include "ledger/seal_file.h"

namespace pledger::ledger {
namespace {

template <class Content>
Result<Content> read_part(const SealHeader& header, Part part, ByteView file) {
  const auto content = checked_content(header, part, file);
  if (!content) {
    return fail("damaged", fmt::format("a file of seal {} does not match its hash", header.number));
  }
  return decode<Content>(*content);
}

template <class Item, class... Rest>
Bytes write_part(SealHeader& header, Part part, const std::vector<Item>& list,
                 const Rest&... rest) {
  SealFileWriter writer(part, preamble_size(part) + encoded_size(list, rest...));
  for (const Item& item : list) writer.add(item);
  return std::move(writer).finish(header, rest...);
}

Transaction join(const Remainder& rest, const ScanRow& scan, const DetailRow& detail) {
  return {{rest.contract, rest.anchor, rest.transcript, detail.nullifiers, rest.notes,
           scan.delivery, detail.own_box},
          rest.proof};
}

}  // namespace

SealHash hash_of(const SealHeader& header) {
  return crypto::hash<SealHash>("pledger.seal", header);
}

size_t size_of(const SealFiles& files) {
  size_t bytes = 0;
  for (const Bytes& file : files) bytes += file.size();
  return bytes;
}

SealFiles encode_seal(Seal& seal) {
  auto& [header, scan, detail, evidence] = seal;
  SealFiles files{write_part(header, Part::scan, scan.rows, scan.changes),
                  write_part(header, Part::detail, detail.rows),
                  write_part(header, Part::evidence, evidence.records, evidence.refusals)};
  write_header(header, files);
  return files;
}

void write_header(const SealHeader& header, SealFiles& files) {
  std::ranges::copy(encode(kSealVersion, header), files[index_of(Part::scan)].begin());
}

Result<SealHeader> read_header(ByteView scan_file) {
  const size_t size = std::min(scan_file.size(), preamble_size(Part::scan));
  return decode_versioned<SealHeader>(kSealVersion, scan_file.first(size));
}

Result<Scan> read_scan(const SealHeader& header, ByteView scan_file) {
  return read_part<Scan>(header, Part::scan, scan_file);
}

Result<Detail> read_detail(const SealHeader& header, ByteView detail_file) {
  return read_part<Detail>(header, Part::detail, detail_file);
}

Result<Seal> read_seal(const SealFiles& files) {
  const auto& [scan_file, detail_file, evidence_file] = files;
  const auto header = read_header(scan_file);
  PLEDGER_TRY(header);
  auto scan = read_scan(*header, scan_file);
  PLEDGER_TRY(scan);
  auto detail = read_detail(*header, detail_file);
  PLEDGER_TRY(detail);
  auto evidence = read_part<Evidence>(*header, Part::evidence, evidence_file);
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
