// Other programs on this machine.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <vector>

#include "base/result.h"

namespace pledger::process {

enum class Tie { dies_with_us, detached };

// Names one process for good: Linux reuses ids, but not together with the start time.
class Process {
 public:
  // Its output is appended to `log`.
  static Result<Process> spawn(const std::vector<std::string>& command,
                               const std::filesystem::path& log, Tie tie);

  // The file lets another program find the process again.
  static std::optional<Process> load(const std::filesystem::path& file);
  Result<> save(const std::filesystem::path& file) const;

  int id() const { return id_; }
  bool is_alive() const;
  void signal(int number) const;
  // Returns whether it ended in time.
  bool await_end(std::chrono::steady_clock::time_point deadline) const;
  // Returns once it is gone.
  void kill() const;

 private:
  Process(int id, std::string started) : id_(id), started_(std::move(started)) {}

  int id_;
  std::string started_;
};

// Replaces this process with the command, and returns only if it cannot.
Error become(std::vector<std::string> command);

// The last lines of a log, for an error message.
std::string end_of_log(const std::filesystem::path& log);

}  // namespace pledger::process
