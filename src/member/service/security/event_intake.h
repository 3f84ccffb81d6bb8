// Takes the events that callers can cause at any rate, and passes on a bounded number of lines.
#pragma once

#include <map>
#include <mutex>

#include "service/security/event_log.h"

namespace pledger::service {

// In each period, the first events of a kind get a line each, at once. The rest are only counted,
// which costs the wallet's loop nothing, and their counts get lines when the period ends.
// Any thread may use it, and it may outlive its log.
class EventIntake : public std::enable_shared_from_this<EventIntake> {
 public:
  static constexpr std::chrono::seconds kPeriod{10};
  static constexpr size_t kLinesAtOnce = 30;
  static constexpr size_t kTallies = 20;  // Further events are counted by their type alone.
  static constexpr std::chrono::hours kTokenMemory{1};
  static constexpr size_t kMaxTokensInMemory = 10'000;

  EventIntake(Loop& loop, wallet::Store& store, EventLog& log)
      : loop_(loop), store_(store), log_(log) {}
  // The log's owner calls it on the loop, before the log goes.
  void close();

  void note(SecurityEvent event);
  // A program has no sign-in, so its first call from an address in each hour stands for one.
  void note_use_of_token(const std::string& clerk, const std::string& address, const char* method);
  // On the loop. It keeps a change from overtaking the events before it.
  void write_waiting();
  // Whether some events have no line yet. A host keeps the wallet open meanwhile.
  bool has_unwritten() const;

 private:
  struct Tally {
    SecurityEvent event;
    uint64_t count = 0;
  };
  struct Period {
    Instant end;
    size_t lines = 0;
    std::vector<Tally> tallies;
  };

  void write_tallies_at_end(EventKind kind);
  void write(SecurityEvent event, uint64_t count);

  Loop& loop_;
  wallet::Store& store_;
  EventLog& log_;

  mutable std::mutex mutex_;
  bool is_closed_ = false;
  std::vector<SecurityEvent> waiting_;  // For the loop.
  std::map<EventKind, Period> periods_;
  std::map<std::pair<std::string, std::string>, Instant> tokens_noted_;  // By clerk and address.
};

}  // namespace pledger::service
