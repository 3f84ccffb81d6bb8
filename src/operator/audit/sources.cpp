#include "audit/sources.h"

#include <fmt/format.h>

namespace pledger::audit {
namespace {

using ledger::SealFiles;
using ledger::SealNumber;

constexpr size_t kDecodedBytes = 16 << 20;

std::vector<store::FileSystem*> disks_of(std::span<const Copy> copies) {
  std::vector<store::FileSystem*> disks;
  disks.reserve(copies.size());
  for (const Copy& copy : copies) disks.push_back(copy.disk);
  return disks;
}

}  // namespace

Sources::Sources(std::span<const Copy> copies, FetchSeals fetch)
    : copies_(copies.begin(), copies.end()), shards_(disks_of(copies)), fetch_(std::move(fetch)) {}

Result<Sources> Sources::open(std::span<const Copy> copies, FetchSeals fetch) {
  if (copies.empty()) return fail(store::kNotFound, "name at least one validator's data folder");
  Sources sources(copies, std::move(fetch));
  for (const Copy& copy : copies) {
    auto archive = store::Archive::open(*copy.disk);
    PLEDGER_TRY(archive);
    if ((*archive)->last() == 0) {
      return fail(store::kNotFound, copy.name + " has no seals; name a validator's data folder");
    }
    sources.lengths_.push_back((*archive)->last());
    sources.archives_.push_back(std::move(*archive));
  }
  return sources;
}

Result<SealFiles> Sources::read(SealNumber number) {
  std::optional<SealFiles> agreed;
  std::string_view first_name;
  for (size_t copy = 0; copy < copies_.size(); ++copy) {
    if (lengths_[copy] < number) continue;
    const std::string& name = copies_[copy].name;
    auto files = read_whole(copy, number);
    if (!files) return fail(files.error().code, name + ": " + files.error().message);
    if (!*files) continue;
    if (!agreed) {
      agreed = std::move(*files);
      first_name = name;
    } else if (*files != agreed) {
      return fail("diverged", fmt::format("{} and {} differ at seal {}", first_name, name, number));
    }
  }
  return agreed ? std::move(*agreed) : read_coded(number);
}

Result<std::optional<SealFiles>> Sources::read_whole(size_t copy, SealNumber number) {
  std::unique_ptr<store::Archive>& archive = archives_[copy];
  if (number < archive->first()) return std::nullopt;
  auto files = archive->read(number);
  if (files) return std::move(*files);
  // A running validator may have dropped it since.
  auto reopened = store::Archive::open(*copies_[copy].disk);
  if (!reopened || number >= (*reopened)->first()) return fail(files.error());
  archive = std::move(*reopened);
  return std::nullopt;
}

Result<SealFiles> Sources::read_coded(SealNumber number) {
  if (number < first_decoded_ || number - first_decoded_ >= decoded_.size()) {
    auto seals = shards_.read(number, kDecodedBytes);
    if (!seals && seals.error().code == store::kNotFound) {
      return store::damaged(fmt::format("{}: seal {}", copies_.front().name, number));
    }
    if (!seals) {
      const Error error = seals.error();
      seals =
          fetch_ ? fetch_(number) : fail(error.code, "name more folders, or a running validator");
      if (!seals) return fail(error.code, error.message + "; " + seals.error().message);
    }
    first_decoded_ = number;
    decoded_ = std::move(*seals);
  }
  return decoded_.at(number - first_decoded_);
}

}  // namespace pledger::audit
