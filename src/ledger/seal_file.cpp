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

size_t preamble_size(Part part) {
  return part == Part::scan ? encoded_size(kSealVersion, SealHeader{}) : sizeof kSealVersion;
}

std::optional<ByteView> checked_content(const SealHeader& header, Part part, ByteView file) {
  if (file.size() < preamble_size(part) + kCountBytes || file[0] != kSealVersion) return {};
  const ByteView content = file.subspan(preamble_size(part));
  crypto::Hasher hasher = hasher_of(part);
  hasher(content.data() + kCountBytes, content.size() - kCountBytes);
  hasher(content.data(), kCountBytes);
  if (PartHash{hasher.finish()} != header.parts[index_of(part)]) return {};
  return content;
}

SealFileWriter::SealFileWriter(Part part, size_t expected_bytes)
    : part_(part), hasher_(hasher_of(part)) {
  file_.reserve(expected_bytes);
  file_.resize(preamble_size(part) + kCountBytes);
  file_.front() = kSealVersion;
}

Bytes SealFileWriter::close(SealHeader& header) {
  std::memcpy(&file_[preamble_size(part_)], &count_, kCountBytes);
  encode_to(hasher_, count_);
  header.parts[index_of(part_)] = {hasher_.finish()};
  return std::move(file_);
}

}  // namespace pledger::ledger
