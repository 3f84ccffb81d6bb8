#include "wallet/sync/spool.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/statvfs.h>

#include "base/descriptor.h"
#include "crypto/cipher.h"

namespace pledger::wallet {

// Blocking, and used by one worker at a time. It only grows, so an offset is a fresh nonce.
class Spool::File {
 public:
  Result<Chunk> append(const std::filesystem::path& folder, ByteView plain) {
    if (!descriptor_) PLEDGER_TRY(create(folder));
    const Bytes sealed = crypto::encrypt(key_, end_, plain);
    PLEDGER_TRY(check_room(sealed.size()));
    errno = ENOSPC;  // A short write sets none.
    if (::pwrite(descriptor_->get(), sealed.data(), sealed.size(), end_) != std::ssize(sealed)) {
      end_ += sealed.size();  // Part of it may be on the disk, so its nonce is used.
      freed_bytes_ += sealed.size();
      return system_error();
    }
    return Chunk{std::exchange(end_, end_ + sealed.size()), sealed.size()};
  }

  // Chunks are taken in order.
  std::optional<Bytes> take(const Chunk& chunk) {
    Bytes sealed(chunk.size);
    if (::pread(descriptor_->get(), sealed.data(), chunk.size, chunk.offset) !=
        std::ssize(sealed)) {
      return std::nullopt;
    }
    // Where this is not supported, the room comes back when the file is closed.
    if (::fallocate(descriptor_->get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, chunk.offset,
                    chunk.size) == 0) {
      freed_bytes_ += chunk.size;
    }
    return crypto::decrypt(key_, chunk.offset, sealed);
  }

 private:
  static tl::unexpected<Error> system_error() {
    return fail("io", std::generic_category().message(errno));
  }

  Result<> create(const std::filesystem::path& folder) {
    std::string name = folder / "spool-XXXXXX";
    const int number = ::mkostemp(name.data(), O_CLOEXEC);
    if (number < 0) return system_error();
    descriptor_.emplace(number);
    if (::unlink(name.c_str()) != 0) return system_error();
    return {};
  }

  // The store needs room for what it makes of these values, so the file takes only half.
  Result<> check_room(size_t bytes) const {
    struct statvfs disk{};
    if (::fstatvfs(descriptor_->get(), &disk) != 0) return system_error();
    if (disk.f_bavail * disk.f_frsize < end_ - freed_bytes_ + 2 * bytes) {
      return fail("io", "it would take over half of the room on the disk");
    }
    return {};
  }

  const crypto::Key key_ = crypto::random_key();
  std::optional<Descriptor> descriptor_;
  uint64_t end_ = 0;
  uint64_t freed_bytes_ = 0;
};

Spool::Spool(Loop& loop, Workers& workers, Scratch scratch, Task on_change)
    : loop_(loop),
      workers_(workers),
      scratch_(std::move(scratch)),
      on_change_(std::move(on_change)) {}

bool Spool::has_oldest() {
  if (unread_.empty() && !is_file_ahead()) unread_ = oldest_ = std::exchange(newest_, {});
  return !unread_.empty();
}

void Spool::use_file() {
  if (is_file_busy_ || is_lost_) return;
  if (chunks_.empty()) file_.reset();
  if (empty()) has_write_failed_ = has_warned_ = false;
  if (unread_.empty() && !chunks_.empty()) return read_oldest();
  if (newest_.size() >= scratch_.chunk_bytes && may_write()) write_newest();
}

void Spool::write_newest() {
  if (!file_) file_ = std::make_shared<File>();
  is_file_busy_ = true;
  writing_bytes_ = newest_.size();
  const auto plain = std::make_shared<Bytes>(std::exchange(newest_, {}));
  offload(
      workers_, loop_,
      [file = file_, folder = scratch_.folder, plain] { return file->append(folder, *plain); },
      lifetime_.guard([this, plain](const Result<Chunk>& chunk) {
        writing_bytes_ = 0;
        if (chunk) {
          chunks_.push_back(*chunk);
        } else {
          pause_writing(chunk.error());
          newest_.insert(newest_.begin(), plain->begin(), plain->end());
        }
        on_file_used();
      }));
}

void Spool::pause_writing(const Error& error) {
  constexpr std::chrono::seconds kPause{10};
  if (!std::exchange(has_warned_, true)) {
    spdlog::warn("cannot write a scratch file in {}: {}; the feed may wait for the disk",
                 scratch_.folder.string(), error.message);
  }
  has_write_failed_ = true;
  loop_.after(kPause, lifetime_.guard([this] {
    has_write_failed_ = false;
    use_file();
  }));
}

void Spool::read_oldest() {
  is_file_busy_ = true;
  offload(
      workers_, loop_, [file = file_, chunk = chunks_.front()] { return file->take(chunk); },
      lifetime_.guard([this](std::optional<Bytes> plain) {
        if (plain) {
          chunks_.pop_front();
          unread_ = oldest_ = std::move(*plain);
        } else {
          spdlog::error("a scratch file in {} is damaged; check the disk",
                        scratch_.folder.string());
          is_lost_ = true;
        }
        on_file_used();
      }));
}

void Spool::on_file_used() {
  is_file_busy_ = false;
  use_file();
  on_change_();
}

}  // namespace pledger::wallet
