#include "fanout/readers_behind.h"

#include "base/fading.h"

namespace pledger::fanout {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRateMemory = 2s;
// A reader that is refused, or waits for a reply, asks again within this time.
constexpr Duration kCountingSpan = 5s;

}  // namespace

void ReadersBehind::note_file(ledger::Part part, size_t bytes, Instant now) {
  Files& files = parts_[index_of(part)];
  files.bytes_per_s *= fading(now - std::exchange(files.added_at, now), kRateMemory);
  files.bytes_per_s += bytes / (1.0 * kRateMemory / 1s);
}

void ReadersBehind::note_reader(ledger::Part part, uint64_t name, Instant now) {
  Files& files = parts_[index_of(part)];
  if (const Duration age = now - files.counted_since; age >= kCountingSpan) {
    files.earlier_readers = age < 2 * kCountingSpan ? files.readers.size() : 0;
    files.readers.clear();
    files.counted_since = now;
  }
  files.readers.insert(name);
}

double ReadersBehind::bytes_per_s(Instant now) const {
  double sum = 0;
  for (const Files& files : parts_) {
    if (now - files.counted_since >= 2 * kCountingSpan) continue;
    sum += std::max(files.readers.size(), files.earlier_readers) * files.bytes_per_s *
           fading(now - files.added_at, kRateMemory);
  }
  return sum;
}

}  // namespace pledger::fanout
