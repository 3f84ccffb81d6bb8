// What the threads of a running archive have in common. All of it is thread-safe.
#pragma once

#include <condition_variable>
#include <stop_token>

#include "archive/metrics.h"
#include "archive/notes.h"
#include "archive/survey.h"

namespace pledger::archive {

class Shared {
 public:
  Shared(Config given, ledger::Genesis founding, std::shared_ptr<Contents> opened);

  // That validator, and then the other archives.
  chain::Sources sources_with(ledger::ValidatorId validator, Duration longest_silence) const;

  Notes notes() const;
  // Saves them too. A failure costs only what the notes would have told.
  void change_notes(const std::function<void(Notes&)>& change);
  // What the newest seal that was judged records.
  ledger::CodedHistory coded() const;
  void set_coded(const ledger::CodedHistory& coded);

  const Config config;
  const ledger::Genesis genesis;
  const std::shared_ptr<Contents> contents;
  Survey survey;
  Metrics metrics;

 private:
  chain::Sources other_archives_;
  mutable std::mutex mutex_;
  Notes notes_;
  ledger::CodedHistory coded_;
};

// It ends early if the thread is asked to stop.
void rest(const std::stop_token& stop, Duration time);

// Logs an error when it is new, and then once a minute.
class Complaints {
 public:
  void note(std::string_view task, const Error& error);

 private:
  std::string last_code_;
  std::chrono::steady_clock::time_point next_at_;
};

}  // namespace pledger::archive
