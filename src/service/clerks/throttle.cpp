#include "service/clerks/throttle.h"

namespace pledger::service {
namespace {

// Each counted attempt costs a password hash, which bounds how many names this span can hold.
constexpr std::chrono::minutes kMemory{15};

struct SavedAttempts {
  std::string name;
  std::string source;
  uint32_t count = 0;
  int64_t next_ms = 0;
};

}  // namespace

std::chrono::seconds Throttle::admit(const std::string& name, const std::string& source) {
  forget_old();
  Attempts& attempts = attempts_of(name, source);
  if (loop_.now() < attempts.next) {
    return std::chrono::ceil<std::chrono::seconds>(attempts.next - loop_.now());
  }
  note_change();
  attempts.next = loop_.now();
  if (++attempts.count >= kFreeAttempts) {
    const unsigned doublings = std::min(attempts.count - kFreeAttempts, 10U);
    attempts.next += std::min(std::chrono::seconds(2 << doublings), kLongestPause);
  }
  return {};
}

void Throttle::on_success(const std::string& name, const std::string& source) {
  attempts_[name].erase(source);
  note_change();
}

Throttle::Attempts& Throttle::attempts_of(const std::string& name, const std::string& source) {
  BySource& sources = attempts_[name];
  const bool has_own_count =
      source == kFamiliar || sources.contains(source) || sources.size() < kMaxAddressesPerName;
  return sources[has_own_count ? source : "others"];
}

void Throttle::forget_old() {
  if (loop_.now() - swept_ < std::chrono::minutes(1)) return;
  swept_ = loop_.now();
  for (auto& [name, sources] : attempts_) {
    std::erase_if(sources, [&](const auto& entry) { return swept_ - entry.second.next > kMemory; });
  }
  std::erase_if(attempts_, [](const auto& entry) { return entry.second.empty(); });
}

HandoverPart::Rows Throttle::rows(const Calendar& calendar) {
  Rows rows;
  for (const auto& [name, sources] : attempts_) {
    for (const auto& [source, attempts] : sources) {
      rows[encode(name, source)] =
          encode(SavedAttempts{name, source, attempts.count, calendar.to_unix_ms(attempts.next)});
    }
  }
  return rows;
}

Result<> Throttle::take_row(ByteView, ByteView value, const Calendar& calendar) {
  return decode<SavedAttempts>(value).map([&](const SavedAttempts& saved) {
    // The last leader's clock may have been ahead of this one's.
    const Instant next = std::min(calendar.to_instant(saved.next_ms), loop_.now() + kLongestPause);
    attempts_[saved.name][saved.source] = {saved.count, next};
  });
}

}  // namespace pledger::service
