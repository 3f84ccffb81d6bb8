#include "service/security/event_intake.h"

#include <algorithm>

namespace pledger::service {

void EventIntake::close() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
}

void EventIntake::note(SecurityEvent event) {
  const std::scoped_lock lock(mutex_);
  if (is_closed_) return;
  const EventKind kind = kind_of(event.type);
  Period& period = periods_[kind];
  std::vector<Tally>& tallies = period.tallies;
  if (tallies.empty() && loop_.now() >= period.end) period = {loop_.now() + kPeriod, 0, {}};
  if (period.lines < kLinesAtOnce) {
    ++period.lines;
    if (waiting_.empty()) loop_.post([self = shared_from_this()] { self->write_waiting(); });
    waiting_.push_back(std::move(event));
    return;
  }
  if (tallies.empty()) write_tallies_at_end(kind);
  auto tally = std::ranges::find(tallies, event, &Tally::event);
  if (tally == tallies.end() && tallies.size() >= kTallies) {
    event = {.type = event.type};
    tally = std::ranges::find(tallies, event, &Tally::event);
  }
  if (tally == tallies.end()) tally = tallies.insert(tally, {std::move(event)});
  ++tally->count;
}

void EventIntake::note_use_of_token(const std::string& clerk, const std::string& address,
                                    const char* method) {
  {
    const std::scoped_lock lock(mutex_);
    if (is_closed_) return;
    if (tokens_noted_.size() >= kMaxTokensInMemory) tokens_noted_.clear();
    const auto [noted, is_new] = tokens_noted_.try_emplace({clerk, address});
    if (!is_new && loop_.now() - noted->second < kTokenMemory) return;
    noted->second = loop_.now();
  }
  note({.type = EventType::token_used, .clerk = clerk, .address = address, .method = method});
}

bool EventIntake::has_unwritten() const {
  const std::scoped_lock lock(mutex_);
  return !waiting_.empty() || std::ranges::any_of(periods_, [](const auto& of_kind) {
    return !of_kind.second.tallies.empty();
  });
}

void EventIntake::write_waiting() {
  const std::scoped_lock lock(mutex_);
  if (is_closed_) return;
  for (SecurityEvent& event : std::exchange(waiting_, {})) write(std::move(event), 1);
}

void EventIntake::write_tallies_at_end(EventKind kind) {
  Task write_all = [self = shared_from_this(), kind] {
    const std::scoped_lock lock(self->mutex_);
    if (self->is_closed_) return;
    for (Tally& tally : std::exchange(self->periods_[kind], {}).tallies) {
      self->write(std::move(tally.event), tally.count);
    }
  };
  // Only a task of the loop may set a timer.
  loop_.post([self = shared_from_this(), end = periods_[kind].end,
              write_all = std::move(write_all)]() mutable {
    if (self->is_closed_) return;
    self->loop_.after(std::max(end - self->loop_.now(), Duration{}), std::move(write_all));
  });
}

// No call waits for the line, which shares a sync with whatever the wallet saves next.
void EventIntake::write(SecurityEvent event, uint64_t count) {
  log_.add(std::move(event), count);
  store_.when_durable([] {}, wallet::Store::kLinger);  // A hosted store would wait longer.
}

}  // namespace pledger::service
