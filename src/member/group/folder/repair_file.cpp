#include "group/folder/repair_file.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/codec.h"
#include "base/files.h"
#include "crypto/random.h"
#include "group/entries.h"
#include "group/folder/member_file.h"

namespace pledger::group {
namespace {

using service::Repair;

// A file that release 0.4 left ends before the last two fields.
Result<Repair> decode_repair(const Bytes& bytes) {
  struct Shorter {
    decltype(Repair::id) id;
    std::optional<service::Clerk> administrator;
    bool is_restore = false;
    bool ends_approvals = false;
  };
  const auto old = decode<Shorter>(bytes);
  if (!old) return decode<Repair>(bytes);
  return Repair{old->id, old->administrator, old->is_restore, old->ends_approvals};
}

}  // namespace

RepairFile::RepairFile(const std::filesystem::path& data, const notes::Seed& seed)
    : path_(data / kRepairFile), sent_path_(data / "group.repair-sent"), key_(key_of_group(seed)) {}

Descriptor RepairFile::open() const {
  return Descriptor(::open(path_.c_str(), O_RDONLY | O_CLOEXEC));
}

bool RepairFile::is_there() const {
  std::error_code error;
  return std::filesystem::exists(path_, error) || error;
}

// The lock is tried first, so that a new command's lock never vouches for the file before it.
Result<std::optional<Repair>> RepairFile::load() const {
  const bool is_awaited = ::flock(open().get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  return read().map([&](std::optional<Repair> repair) -> std::optional<Repair> {
    if (is_awaited || !repair) return repair;
    if (!repair->is_restore) return std::nullopt;
    repair->ends_approvals = false;
    return repair;
  });
}

Result<std::optional<Repair>> RepairFile::read() const {
  const Result<Bytes> encrypted = read_file(path_);
  if (!encrypted && !is_there()) return std::nullopt;
  return encrypted.and_then([&](const Bytes& bytes) { return decrypt(key_, bytes); })
      .and_then(decode_repair);
}

Result<RepairFile::Asked> RepairFile::add(Repair repair) const {
  const auto waiting = load();
  PLEDGER_TRY(waiting);
  if (const std::optional<Repair>& earlier = *waiting) {
    if (!repair.administrator) {
      repair.administrator = earlier->administrator;
      repair.issued_at = earlier->issued_at;
    }
    if (!repair.new_copy) repair.new_copy = earlier->new_copy;
    repair.is_restore |= earlier->is_restore;
    repair.ends_approvals |= earlier->ends_approvals;
  } else {
    std::error_code leaves_doubt;
    std::filesystem::remove(sent_path_, leaves_doubt);
  }
  repair.id = crypto::random<decltype(repair.id)>();
  PLEDGER_TRY(write_file(path_, encrypt(key_, encode(repair)), Access::owner_only));
  Descriptor lock = open();
  if (::flock(lock.get(), LOCK_EX) != 0 && is_there()) {
    return fail("storage", "cannot lock " + path_.string());
  }
  return Asked{std::move(repair), std::move(lock)};
}

Result<> RepairFile::note_sending() const { return write_file(sent_path_, {}); }

bool RepairFile::may_be_sent() const {
  const auto waiting = load();  // Another command may have joined it to its own.
  std::error_code error;
  return !waiting || waiting->has_value() || std::filesystem::exists(sent_path_, error) || error;
}

Result<> RepairFile::remove(const Repair& made) const {
  const auto waiting = read();
  PLEDGER_TRY(waiting);
  std::error_code error;
  if (*waiting && (*waiting)->id == made.id) std::filesystem::remove(path_, error);
  if (error) return fail("storage", "cannot remove " + path_.string() + ": " + error.message());
  return {};
}

}  // namespace pledger::group
