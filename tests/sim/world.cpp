#include "sim/world.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

namespace pledger::sim {
namespace {

// Hears everything that any part logs, at every level.
class LogTap final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit LogTap(World& world) : world_(world) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const std::string_view line(message.payload.data(), message.payload.size());
    world_.leaks.scan_text(line, "a log");
    world_.trace("{}", line);
    if (line.ends_with("another is better placed")) world_.lead_moved_at = world_.now();
  }
  void flush_() override {}

  World& world_;
};

}  // namespace

World::World(uint64_t seed, const Founding& given, bool is_traced, bool with_light_wallets)
    : founding(given),
      has_light_wallets(with_light_wallets),
      distances(given.founders(), seed),
      dice(seed),
      is_traced_(is_traced) {
  spdlog::default_logger()->sinks() = {std::make_shared<LogTap>(*this)};
  spdlog::set_level(spdlog::level::trace);
}

World::~World() {
  for (Process& process : processes_) process.kill();
  scheduler.clear();
  spdlog::default_logger()->sinks().clear();
}

Process& World::start_process(std::string name) {
  return processes_.emplace_back(scheduler, dice, std::move(name));
}

void World::carry_once(const Weather& weather, Task deliver) {
  if (!dice.percent(weather.straggler_percent)) {
    return scheduler.after(weather.delay + dice.up_to(weather.jitter), std::move(deliver));
  }
  // Lost at the calm, or one could change the ledger after the books are closed.
  scheduler.after(dice.up_to(weather.longest_straggle),
                  [this, deliver = std::move(deliver)]() mutable {
                    if (!is_calm) deliver();
                  });
}

void World::print(std::string_view line) const {
  const Process* process = scheduler.running();
  fmt::print("{:10.3f} {:4} {}\n", now() / 1.0ms, process != nullptr ? process->name() : "", line);
  std::fflush(stdout);
}

}  // namespace pledger::sim
