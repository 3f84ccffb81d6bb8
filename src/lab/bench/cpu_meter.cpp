#include "bench/cpu_meter.h"

#include <unistd.h>

#include <ctime>
#include <fstream>

namespace pledger::bench {
namespace {

using namespace std::chrono_literals;

// Zero once the process is gone.
std::chrono::nanoseconds cpu_time_of(int id) {
  clockid_t clock{};
  timespec used{};
  if (clock_getcpuclockid(id, &clock) != 0 || clock_gettime(clock, &used) != 0) return {};
  return used.tv_sec * 1s + used.tv_nsec * 1ns;
}

uint64_t resident_bytes_of(int id) {
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/" + std::to_string(id) + "/statm") >> mapped_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

}  // namespace

CpuMeter::CpuMeter(const std::vector<int>& ids) {
  for (const int id : ids) {
    const auto used = cpu_time_of(id);
    processes_[id] = {used, used};
  }
}

CpuUse CpuMeter::read() {
  std::chrono::nanoseconds total{};
  uint64_t resident_bytes = 0;
  for (auto& [id, readings] : processes_) {
    resident_bytes += resident_bytes_of(id);
    readings.last = std::max(readings.last, cpu_time_of(id));
    total += readings.last - readings.first;
  }
  return {.cpu_ms = uint64_t(total / 1ms),
          .span_ms = uint64_t((std::chrono::steady_clock::now() - began_) / 1ms),
          .processes = processes_.size(),
          .resident_bytes = resident_bytes};
}

}  // namespace pledger::bench
