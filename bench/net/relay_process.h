// A relay of any release, as a process of its own in front of the stand-ins.
#pragma once

#include "net/ports.h"
#include "process/process.h"
#include "stand_in_feed.h"

namespace pledger::net_bench {

struct RelayProcess {
  net::ReservedPorts ports;
  net::Address address;
  process::Process process;

  // Returns once it is ready.
  static Result<RelayProcess> start(const std::filesystem::path& program, uint32_t threads,
                                    const StandInFeed& feed, const net::Identity& office,
                                    const std::filesystem::path& folder);
  double cpu_seconds() const;
};

}  // namespace pledger::net_bench
