#include "ledger/seal_file.h"

namespace pledger::ledger {
namespace {

constexpr size_t kCountBytes = sizeof(uint32_t);

crypto::Hasher hasher_of(Part part) {
  crypto::Hasher hasher("pledger.part");
  encode_to(hasher, part);
  return hasher;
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
  hasher(content.data() + kCountBytes, content.size() - kCountBytes);
  hasher(content.data(), kCountBytes);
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
