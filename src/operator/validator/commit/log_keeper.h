#pragma once

#include "store/log_writer.h"
#include "validator/commit/logged_bodies.h"
#include "validator/commit/logged_updates.h"
#include "validator/commit/replay.h"

namespace pledger::validator {

// Writes the consensus log together with the bodies that it names, and keeps the body store in
// step.
class LogKeeper {
 public:
  LogKeeper(Context& context, BodyStore& bodies, std::shared_ptr<store::OrderLog> log,
            const LogContents& contents, store::LogWriter::Done on_synced);

  void write(order::Write write);
  // With their bodies, which the log must still hold.
  std::vector<CommittedEntry> to_replay(std::span<const order::Committed> committed);

  order::Index base() const { return base_; }
  const LoggedUpdates& updates() const { return updates_; }
  bool overloaded() const { return writer_.overloaded(); }
  size_t body_bytes() const { return bodies_.bytes() - bodies_.loose_bytes(); }

 private:
  Context& context_;
  BodyStore& bodies_;
  order::Index base_;
  LoggedUpdates updates_;
  store::LogWriter writer_;
};

}  // namespace pledger::validator
