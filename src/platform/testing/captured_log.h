#pragma once

#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace pledger::testing {

// Takes the program's log for as long as it lives. Start it while no other thread logs.
class CapturedLog {
 public:
  CapturedLog() { spdlog::set_default_logger(std::make_shared<spdlog::logger>("", lines_)); }
  ~CapturedLog() { spdlog::set_default_logger(usual_); }

  // How many lines have these words.
  size_t count(std::string_view words) const {
    return std::ranges::count_if(lines_->last_formatted(), [&](const std::string& line) {
      return line.find(words) != std::string::npos;
    });
  }

 private:
  static constexpr size_t kMostLines = 10'000;

  const std::shared_ptr<spdlog::logger> usual_ = spdlog::default_logger();
  const std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> lines_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(kMostLines);
};

}  // namespace pledger::testing
