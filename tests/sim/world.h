// What every part of one simulated run shares.
#pragma once

#include <fmt/format.h>

#include "sim/distances.h"
#include "sim/founding.h"
#include "sim/leak_check.h"
#include "sim/scheduler.h"

namespace pledger::sim {

// How a network treats each message.
struct Weather {
  Duration delay = 500us;
  Duration jitter = 500us;
  unsigned loss_percent = 0;
  unsigned duplicate_percent = 0;
  unsigned straggler_percent = 0;
  Duration longest_straggle = 2s;

  Weather over(Duration distance) const {
    Weather further = *this;
    further.delay += distance;
    return further;
  }
};

class World {
 public:
  World(uint64_t seed, const Founding& given, bool is_traced, bool with_light_wallets = false);
  ~World();

  Duration now() const { return scheduler.elapsed(); }
  Process& start_process(std::string name);

  // Runs `deliver` when each copy of a message arrives, if any does.
  template <class Deliver>
  void carry(const Weather& weather, Deliver deliver) {
    if (dice.percent(weather.loss_percent)) return;
    if (dice.percent(weather.duplicate_percent)) carry_once(weather, deliver);
    carry_once(weather, std::move(deliver));
  }

  template <class... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (is_traced_) print(fmt::format(format, std::forward<Args>(args)...));
  }

  const Founding& founding;
  const bool has_light_wallets;
  const Distances distances;
  Dice dice;
  // Whose wallet ran in two copies or was restored, so that it may not have known all in flight.
  std::array<bool, kMembers> was_copied{};
  Report report;
  LeakCheck leaks{report};
  Scheduler scheduler;
  Weather between_validators;
  Weather to_wallets;
  bool is_calm = false;
  std::optional<Duration> lead_moved_at;  // When a sound leader last left for a better place.

 private:
  void carry_once(const Weather& weather, Task deliver);
  void print(std::string_view line) const;

  bool is_traced_;
  std::deque<Process> processes_;
};

}  // namespace pledger::sim
