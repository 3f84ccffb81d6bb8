#include "order/latency_probe.h"

#include <algorithm>

namespace pledger::order {

LatencyProbe::LatencyProbe(Local& local, uint64_t trial, Instant now)
    : local_(local), trial_(trial), started_(now), answered_{local.config.self} {
  local.send_to_all(Ping{trial});
}

void LatencyProbe::on_pong(const Sender& from, const Pong& pong, Instant now) {
  if (result_ || pong.trial != trial_ || from.standing != Standing::trusted) return;
  answered_.insert(from.id);
  if (!local_.quorum().margin([&](NodeId id) { return answered_.contains(id); })) return;
  result_ = std::max(now - started_, local_.log.sync_time(now)) + local_.cost_of_lag();
}

}  // namespace pledger::order
