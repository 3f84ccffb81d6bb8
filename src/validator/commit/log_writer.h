#pragma once

#include "validator/commit/order_log.h"
#include "validator/context.h"

namespace pledger::validator {

// Writes the log on its own thread. Changes that arrive during one sync share the next.
class LogWriter {
 public:
  // Told the sequence up to which writes are durable, or that one failed and will be tried again.
  using Done = Callback<std::optional<uint64_t>>;

  LogWriter(Context& context, std::shared_ptr<OrderLog> log, Done done)
      : context_(context), log_(std::move(log)), done_(std::move(done)) {}

  void write(LogChange change);
  // Whether so much is waiting that no more should be accepted.
  bool overloaded() const;

 private:
  using Changes = std::vector<LogChange>;

  void write_waiting();
  void attempt(std::shared_ptr<const Changes> changes);
  void retry_later(std::shared_ptr<const Changes> changes, const Error& error);

  Context& context_;
  std::shared_ptr<OrderLog> log_;
  Done done_;
  Changes waiting_;
  size_t waiting_bytes_ = 0;
  bool writing_ = false;
  bool failing_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
