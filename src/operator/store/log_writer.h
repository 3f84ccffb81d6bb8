#pragma once

#include "base/loop.h"
#include "store/order_log.h"

namespace pledger::store {

// Writes the log on its own thread. Changes that arrive during one sync share the next.
class LogWriter {
 public:
  // Told the sequence up to which writes are durable, or that one failed and will be tried again.
  using Done = Callback<std::optional<uint64_t>>;

  // `on_sync`, if given, is told how long each write took.
  LogWriter(Loop& loop, Workers& thread, std::shared_ptr<OrderLog> log, Done done,
            Callback<Duration> on_sync = {})
      : loop_(loop),
        thread_(thread),
        log_(std::move(log)),
        done_(std::move(done)),
        on_sync_(std::move(on_sync)) {}

  void write(LogChange change);
  // Whether so much is waiting that no more should be accepted.
  bool overloaded() const;

 private:
  using Changes = std::vector<LogChange>;

  void write_waiting();
  void attempt(std::shared_ptr<const Changes> changes);
  void retry_later(std::shared_ptr<const Changes> changes, const Error& error);

  Loop& loop_;
  Workers& thread_;
  std::shared_ptr<OrderLog> log_;
  Done done_;
  Callback<Duration> on_sync_;
  Changes waiting_;
  size_t waiting_bytes_ = 0;
  bool writing_ = false;
  bool failing_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::store
