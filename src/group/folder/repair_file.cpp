#include "group/folder/repair_file.h"

#include "base/codec.h"
#include "base/files.h"
#include "crypto/random.h"
#include "group/entries.h"
#include "group/folder/member_file.h"

namespace pledger::group {

using service::Repair;

RepairFile::RepairFile(const std::filesystem::path& data, const notes::Seed& seed)
    : path_(data / kRepairFile), key_(key_of_group(seed)) {}

Result<std::optional<Repair>> RepairFile::load() const {
  const Result<Bytes> encrypted = read_file(path_);
  std::error_code missing;
  if (!encrypted && !std::filesystem::exists(path_, missing)) return std::nullopt;
  return encrypted.and_then([&](const Bytes& bytes) { return decrypt(key_, bytes); })
      .and_then(decode<Repair>);
}

Result<> RepairFile::add(Repair repair) const {
  const auto waiting = load();
  PLEDGER_TRY(waiting);
  if (const std::optional<Repair>& earlier = *waiting) {
    if (!repair.administrator) repair.administrator = earlier->administrator;
    repair.is_restore |= earlier->is_restore;
    repair.ends_approvals |= earlier->ends_approvals;
  }
  repair.id = crypto::random<decltype(repair.id)>();
  return write_file(path_, encrypt(key_, encode(repair)), Access::owner_only);
}

Result<> RepairFile::remove(const Repair& made) const {
  const auto waiting = load();
  PLEDGER_TRY(waiting);
  std::error_code error;
  if (*waiting && (*waiting)->id == made.id) std::filesystem::remove(path_, error);
  if (error) return fail("storage", "cannot remove " + path_.string() + ": " + error.message());
  return {};
}

}  // namespace pledger::group
