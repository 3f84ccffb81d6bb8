#include "validator/commit/log_writer.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"

namespace pledger::validator {
namespace {

constexpr Duration kRetryDelay = 250ms;
constexpr size_t kMaxWaitingBytes = 64 << 20;

}  // namespace

void LogWriter::write(LogChange change) {
  waiting_bytes_ += encoded_size(change);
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
      context_.threads.log, context_.threads.loop,
      [log = log_, changes] { return log->write(*changes); },
      lifetime_.guard([this, changes, started = context_.now()](const Result<>& written) {
        if (!written) return retry_later(changes, written.error());
        if (std::exchange(failing_, false)) spdlog::info("the log can be written again");
        context_.metrics.observe(Stage::log_sync, context_.now() - started);
        write_waiting();
        done_(changes->back().write.sequence);
      }));
}

void LogWriter::retry_later(std::shared_ptr<const Changes> changes, const Error& error) {
  if (!std::exchange(failing_, true)) {
    spdlog::error("cannot write the log, so this validator waits: {}", error.message);
  }
  context_.threads.loop.after(kRetryDelay, lifetime_.guard([this, changes] { attempt(changes); }));
  done_(std::nullopt);
}

}  // namespace pledger::validator
