#include "ledger/seal_file.h"

#include "ledger/leaf.h"

namespace pledger::ledger {
namespace {

constexpr size_t kCountBytes = sizeof(uint32_t);

crypto::Hasher hasher_of(Part part) {
  crypto::Hasher hasher("pledger.part");
  encode_to(hasher, part);
  return hasher;
}

// Fails if there are fewer rows.
[[nodiscard]] bool hash_detail_rows(crypto::Hasher& hasher, Format format, Decoder& rows,
                                    uint32_t count) {
  for (DetailRow row; count > 0; --count) {
    if (!read_unmarked(rows, format, row)) return false;
    encode_to(hasher, hash_of(row));
    encode_to(hasher, row.contract);
  }
  return true;
}

}  // namespace

size_t preamble_size(Format format, Part part) {
  return sizeof format + (part == Part::scan ? encoded_size(SealHeader{.format = format}) : 0);
}

std::optional<ByteView> checked_content(const SealHeader& header, Part part, ByteView file) {
  const size_t preamble = preamble_size(header.format, part);
  if (file.size() < preamble + kCountBytes || Format{file[0]} != header.format) return {};
  const ByteView content = file.subspan(preamble);
  crypto::Hasher hasher = hasher_of(part);
  Decoder decoder(content);
  uint32_t count = 0;
  const bool is_by_row = part == Part::detail && header.format >= Format::v3;
  if (!decoder.read(count) ||
      (is_by_row && !hash_detail_rows(hasher, header.format, decoder, count))) {
    return {};
  }
  hasher(decoder.rest().data(), decoder.rest().size());
  encode_to(hasher, count);
  if (PartHash{hasher.finish()} != header.parts[index_of(part)]) return {};
  return content;
}

SealFileWriter::SealFileWriter(Format format, Part part, size_t expected_bytes)
    : format_(format), part_(part), hasher_(hasher_of(part)) {
  const size_t start = preamble_size(format, part) + kCountBytes;
  file_.reserve(start + expected_bytes + 2 * kCountBytes);  // Empty lists may follow.
  file_.resize(start);
  file_.front() = static_cast<uint8_t>(format);
}

template <class Row>
ByteView SealFileWriter::append_row(const Row& row) {
  const size_t start = file_.size();
  auto copy = [&](const void* data, size_t size) {
    const auto* bytes = static_cast<const uint8_t*>(data);
    file_.insert(file_.end(), bytes, bytes + size);
  };
  encode_unmarked(copy, format_, row);
  ++count_;
  return ByteView(file_).subspan(start);
}

void SealFileWriter::add_row(const ScanRow& row) {
  const ByteView bytes = append_row(row);
  hasher_(bytes.data(), bytes.size());
}

void SealFileWriter::add_row(const DetailRow& row, const std::optional<RowHash>& known_hash) {
  Decoder written(append_row(row));
  if (format_ < Format::v3) {
    hasher_(written.rest().data(), written.rest().size());
  } else if (known_hash) {
    encode_to(hasher_, *known_hash);
    encode_to(hasher_, row.contract);
  } else {
    PLEDGER_CHECK(hash_detail_rows(hasher_, format_, written, 1));
  }
}

Bytes SealFileWriter::close(SealHeader& header) {
  PLEDGER_CHECK(header.format == format_);
  std::memcpy(&file_[preamble_size(format_, part_)], &count_, kCountBytes);
  encode_to(hasher_, count_);
  header.parts[index_of(part_)] = {hasher_.finish()};
  return std::move(file_);
}

Bytes finish_scan(SealFileWriter writer, SealHeader& header,
                  const std::vector<FieldChange>& changes, const std::vector<ActNotice>& acts,
                  const RunningSums& running_sums) {
  if (header.format == Format::v1) return std::move(writer).finish(header, changes);
  if (header.format == Format::v2) return std::move(writer).finish(header, changes, acts);
  return std::move(writer).finish(header, changes, acts, running_sums);
}

Bytes finish_detail(SealFileWriter writer, SealHeader& header,
                    const std::optional<PublicState>& state_before) {
  return state_before ? std::move(writer).finish(header, *state_before)
                      : std::move(writer).finish(header);
}

}  // namespace pledger::ledger
