#include "store/attester_log.h"

#include "store/checked_file.h"
#include "store/names.h"

namespace pledger::store {
namespace {

constexpr uint8_t kAttestersVersion = 1;
constexpr ledger::SealNumber kSealsInAttestersFile = 4096;
constexpr ledger::SealNumber kSealsForOneSync = 16;

struct AttestedSeal {
  ledger::SealHash hash;
  std::vector<AttestedBatch> batches;
};

std::optional<AttestedSeal> find_attested(ByteView file, const ledger::SealHash& hash) {
  Decoder decoder(file);
  for (Bytes record; decoder.read(record);) {
    const auto content = without_checksum(record);
    auto seal = decode_versioned<AttestedSeal>(kAttestersVersion, content.value_or(ByteView{}));
    if (seal && seal->hash == hash) return std::move(*seal);
  }
  return std::nullopt;
}

}  // namespace

Result<> AttesterLog::add(const ledger::SealHeader& seal,
                          const std::vector<AttestedBatch>& batches) {
  std::unique_ptr<File> file = std::move(file_);
  if (!file || seal.number - first_ >= kSealsInAttestersFile) {
    auto created = disk_.open(numbered_name(kAttestersPrefix, seal.number), Open::create);
    PLEDGER_TRY(created);
    PLEDGER_TRY(disk_.sync_names());
    file = std::move(*created);
    first_ = seal.number;
    bytes_ = 0;
  }
  const Bytes record = encode(
      with_checksum(encode_versioned(kAttestersVersion, AttestedSeal{hash_of(seal), batches})));
  PLEDGER_TRY(file->write(bytes_, record));
  if (seal.number % kSealsForOneSync == 0) PLEDGER_TRY(file->sync());
  bytes_ += record.size();
  file_ = std::move(file);
  return {};
}

std::vector<ledger::ValidatorId> attesters_of(FileSystem& disk, const ledger::SealHeader& seal,
                                              size_t row) {
  const auto files = list_numbers(disk, kAttestersPrefix).value_or(std::vector<uint64_t>{});
  for (const ledger::SealNumber first : files) {
    if (first > seal.number || seal.number - first >= kSealsInAttestersFile) continue;
    const Bytes file = read_whole(disk, numbered_name(kAttestersPrefix, first)).value_or(Bytes{});
    const std::optional<AttestedSeal> found = find_attested(file, hash_of(seal));
    if (!found) continue;
    for (const AttestedBatch& batch : found->batches) {
      if (row < batch.rows) return batch.attesters;
      row -= batch.rows;
    }
    break;
  }
  return {};
}

}  // namespace pledger::store
