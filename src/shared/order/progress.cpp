#include "order/progress.h"

#include <algorithm>

#include "base/codec.h"

namespace pledger::order {

void Progress::acknowledge(const Ack& ack, const Log& log, uint64_t next_serial) {
  acked_serial = std::max(acked_serial, ack.serial);
  matched = std::max(matched, ack.matched);
  window_start = std::max(window_start, matched);
  sent = std::max(sent, matched);
  if (ack.serial < rewound_at) return;
  probing = false;
  if (!ack.resume) return;

  Point guess = log.latest_within(*ack.resume);
  probing = guess != *ack.resume;
  if (ack.resume->index > std::max(sent, guess.index)) {
    // It has committed and dropped what this log lacks. This log's own entry there will show it so.
    guess = log.point_at(std::min(ack.resume->index, log.last().index));
  } else {
    has_notice |= guess.index != sent;
  }
  window_start = sent = std::max(guess.index, matched);
  rewound_at = next_serial;
}

bool Progress::can_take_entries(const Log& log, const Config& config) const {
  return !probing && sent < std::min(log.last().index, window_start + config.max_in_flight);
}

std::vector<Entry> Progress::take_entries(const Log& log, const Config& config) {
  std::vector<Entry> entries;
  for (size_t bytes = 0; bytes < config.max_append_bytes && can_take_entries(log, config);) {
    bytes += encoded_size(entries.emplace_back(log.at(++sent)));
  }
  return entries;
}

}  // namespace pledger::order
