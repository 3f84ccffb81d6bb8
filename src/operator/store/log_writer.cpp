#include "store/log_writer.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"

namespace pledger::store {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(250);
constexpr size_t kMaxWaitingBytes = 64 << 20;

}  // namespace

void LogWriter::write(LogChange change) {
  waiting_bytes_ += change.bodies_bytes + encoded_size(change.write);
  waiting_.push_back(std::move(change));
  if (!writing_) write_waiting();
}

bool LogWriter::overloaded() const { return waiting_bytes_ > kMaxWaitingBytes; }

void LogWriter::write_waiting() {
  waiting_bytes_ = 0;
  writing_ = !waiting_.empty();
  if (writing_) attempt(std::make_shared<const Changes>(std::exchange(waiting_, {})));
}

void LogWriter::attempt(std::shared_ptr<const Changes> changes) {
  offload(
      thread_, loop_, [log = log_, changes] { return log->write(*changes); },
      lifetime_.guard([this, changes, started = loop_.now()](const Result<>& written) {
        if (!written) return retry_later(changes, written.error());
        if (std::exchange(failing_, false)) spdlog::info("the log can be written again");
        if (on_sync_) on_sync_(loop_.now() - started);
        write_waiting();
        done_(changes->back().write.sequence);
      }));
}

void LogWriter::retry_later(std::shared_ptr<const Changes> changes, const Error& error) {
  if (!std::exchange(failing_, true)) {
    spdlog::error("cannot write the log, so this node waits: {}", error.message);
  }
  loop_.after(kRetryDelay, lifetime_.guard([this, changes] { attempt(changes); }));
  done_(std::nullopt);
}

}  // namespace pledger::store
