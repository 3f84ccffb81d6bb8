#include "wallet/store/backup_checksum.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>

#include "base/descriptor.h"
#include "base/file_errors.h"
#include "base/settle.h"
#include "crypto/hash.h"
#include "wallet/store/pages.h"
#include "wallet/store/storage.h"

namespace pledger::wallet {
namespace {

// A trailer is this label, and then the hash.
constexpr std::string_view kTrailerLabel = "pledger-backup/1";
constexpr size_t kTrailerBytes = kTrailerLabel.size() + SHA256_DIGEST_LENGTH;

enum class Checksum { absent, right, wrong };

tl::unexpected<Error> cannot(std::string_view action, const std::filesystem::path& file) {
  return fail("storage",
              fmt::format("cannot {} {}: {}", action, file.string(), explain_file_error(errno)));
}

class BackupFile {
 public:
  BackupFile(const std::filesystem::path& path, int flags)
      : path_(path), file_(::open(path.c_str(), flags | O_CLOEXEC)) {}

  int descriptor() const { return file_.get(); }

  Result<Bytes> read(off_t offset, size_t size) const {
    Bytes bytes(size);
    for (size_t done = 0; done < size;) {
      const ssize_t count = ::pread(file_.get(), &bytes[done], size - done, offset + done);
      if (count < 0) return cannot("read", path_);
      if (count == 0) return fail("storage", path_.string() + " ends too soon");
      done += count;
    }
    return bytes;
  }

  Result<off_t> size() const {
    const off_t size = ::lseek(file_.get(), 0, SEEK_END);
    if (size < 0) return cannot("read", path_);
    return size;
  }

  Result<Bytes> trailer_for(off_t content_bytes) const {
    constexpr off_t kReadBytes = 1 << 18;
    crypto::Hasher hasher("pledger.wallet.backup");
    for (off_t at = 0; at < content_bytes; at += kReadBytes) {
      const auto part = read(at, std::min(kReadBytes, content_bytes - at));
      PLEDGER_TRY(part);
      hasher(part->data(), part->size());
    }
    Bytes trailer(kTrailerBytes);
    std::ranges::copy(hasher.finish(), std::ranges::copy(kTrailerLabel, trailer.begin()).out);
    return trailer;
  }

  Result<Checksum> judge() const {
    const auto bytes = size();
    PLEDGER_TRY(bytes);
    if (*bytes % kPageBytes != kTrailerBytes) return Checksum::absent;
    const auto found = read(*bytes - kTrailerBytes, kTrailerBytes);
    PLEDGER_TRY(found);
    if (!as_text(*found).starts_with(kTrailerLabel)) return Checksum::absent;
    return trailer_for(*bytes - kTrailerBytes).map([&](const Bytes& expected) {
      return expected == *found ? Checksum::right : Checksum::wrong;
    });
  }

 private:
  std::filesystem::path path_;
  Descriptor file_;
};

std::string mismatch_in(const std::filesystem::path& file) {
  return file.string() + " does not match its checksum, so this backup is damaged. Use another";
}

}  // namespace

Result<> add_checksum(const std::filesystem::path& file) {
  const BackupFile backup(file, O_RDWR);
  if (backup.descriptor() < 0) return cannot("write", file);
  const auto size = backup.size();
  PLEDGER_TRY(size);
  const auto trailer = backup.trailer_for(*size);
  PLEDGER_TRY(trailer);
  if (::pwrite(backup.descriptor(), trailer->data(), kTrailerBytes, *size) < 0 ||
      ::fsync(backup.descriptor()) != 0 || settle_on_disk(backup.descriptor()) != 0) {
    return cannot("write", file);
  }
  const auto checksum = backup.judge();
  PLEDGER_TRY(checksum);
  if (*checksum != Checksum::right) return fail("storage", dropped_write(file).message);
  return {};
}

Result<> check_checksum(const std::filesystem::path& file, const crypto::Key& key) {
  const BackupFile backup(file, O_RDONLY);
  if (backup.descriptor() < 0) return cannot("read", file);
  const auto checksum = backup.judge();
  PLEDGER_TRY(checksum);
  if (*checksum == Checksum::right) return {};
  if (*checksum == Checksum::wrong) return fail("storage", mismatch_in(file));
  // The releases that made no checksum also left the stamp at 0.
  const auto first_page = backup.read(0, kPageBytes);
  PLEDGER_TRY(first_page);
  if (PageKeys(key, *first_page).application_id(*first_page) == 0U) return {};
  return fail("storage", file.string() +
                             " lacks its checksum, so it is not a whole backup that the wallet "
                             "made. Use another");
}

bool has_checksum(const std::filesystem::path& file) {
  std::error_code missing;
  return std::filesystem::file_size(file, missing) % kPageBytes == kTrailerBytes;
}

Result<> check_and_remove_checksum(const std::filesystem::path& file) {
  // A store in use is whole pages. It must not be opened here, since closing it would end a lock.
  if (!has_checksum(file)) return {};

  const BackupFile backup(file, O_RDWR);
  // Without the lock, the slower of two commands could cut a store that the other has begun to use.
  if (backup.descriptor() < 0 || ::flock(backup.descriptor(), LOCK_EX) != 0 ||
      settle_on_disk(backup.descriptor()) != 0) {
    return cannot("open", file);
  }
  const auto checksum = backup.judge();
  if (!checksum) return fail(unreadable_store());
  if (*checksum == Checksum::absent) return {};
  if (*checksum == Checksum::wrong) {
    spdlog::error("{}", mismatch_in(file));
    return fail(damaged_store());
  }
  const auto size = backup.size();
  PLEDGER_TRY(size);
  if (::ftruncate(backup.descriptor(), *size - off_t{kTrailerBytes}) != 0 ||
      ::fsync(backup.descriptor()) != 0) {
    return cannot("write", file);
  }
  return {};
}

}  // namespace pledger::wallet
