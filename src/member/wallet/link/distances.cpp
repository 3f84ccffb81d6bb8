#include "wallet/link/distances.h"

#include "wallet/link/times.h"

namespace pledger::wallet {

Distances::Distances(Loop& loop, Transport& transport, Task on_measured)
    : loop_(loop),
      transport_(transport),
      on_measured_(std::move(on_measured)),
      round_trips_(transport.sources()) {
  loop_.post(lifetime_.guard([this] { measure_the_unknown(); }));
}

void Distances::measure_the_unknown() {
  // A wallet uses two relays anyway.
  if (round_trips_.size() <= 2 || loop_.now() < next_try_) return;
  next_try_ = loop_.now() + kShortMemory;
  for (uint32_t source = 0; source < round_trips_.size(); ++source) {
    if (round_trips_[source]) continue;
    transport_.measure(source, kTimeout,
                       lifetime_.guard(std::bind_front(&Distances::on_result, this, source)));
  }
}

// A result counts only after a moment. Otherwise the first to come would make all others look far.
void Distances::on_result(uint32_t source, Duration round_trip) {
  round_trips_[source] = round_trip;
  loop_.after(kAsNear, lifetime_.guard([this, source, round_trip] {
    std::optional<Duration>& nearest = nearest_[is_for_feed(source) ? 1 : 0];
    nearest = std::min(nearest.value_or(round_trip), round_trip);
    on_measured_();
  }));
}

Duration Distances::detour_of(uint32_t source) const {
  const std::optional<Duration>& nearest = nearest_[is_for_feed(source) ? 1 : 0];
  if (!nearest) return {};
  const Duration beyond = round_trips_[source].value_or(kTimeout + *nearest) - *nearest;
  return kAsNear * std::max<int64_t>(beyond / kAsNear, 0);
}

}  // namespace pledger::wallet
