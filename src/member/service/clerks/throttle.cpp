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

std::chrono::seconds pause_after(unsigned attempts) {
  if (attempts < Throttle::kFreeAttempts) return {};
  const unsigned doublings = std::min(attempts - Throttle::kFreeAttempts, 10U);
  return std::min(std::chrono::seconds(2 << doublings), Throttle::kLongestPause);
}

bool is_familiar(const std::string& source) { return source.starts_with(Throttle::kFamiliar); }

}  // namespace

std::chrono::seconds Throttle::admit(const std::string& name, const std::string& source) {
  forget_old();
  const auto time_until = [&](Instant end) {
    return std::chrono::ceil<std::chrono::seconds>(end - loop_.now());
  };
  if (const Instant end = end_of_pause_for(source); loop_.now() < end) return time_until(end);
  Attempts& attempts = attempts_of(name, source);
  if (loop_.now() < attempts.next) return time_until(attempts.next);
  note_change();
  attempts.next = loop_.now() + pause_after(++attempts.count);
  return {};
}

void Throttle::on_success(const std::string& name, const std::string& source) {
  attempts_[name].erase(source);
  failures_[source].erase(name);
  note_change();
}

void Throttle::on_failure(const std::string& name, const std::string& source) {
  if (is_familiar(source)) return;
  Attempts& failures = failures_[source][name];
  failures = {failures.count + 1, loop_.now()};
}

uint64_t Throttle::number_sign_in(const std::string& name) {
  uint64_t& last = last_sign_ins_[name];
  return last = std::max(last + 1, loop_.unix_time_ms());
}

std::string Throttle::source_of_browser(const std::string& name, uint64_t sign_in) {
  uint64_t& last = last_sign_ins_[name];
  last = std::max(last, sign_in);  // This process may not have seen that sign-in.
  return std::string(kFamiliar) + (sign_in == last ? std::to_string(sign_in) : "");
}

Instant Throttle::end_of_pause_for(const std::string& address) const {
  const auto found = failures_.find(address);
  if (found == failures_.end()) return {};
  Attempts all;
  for (const auto& [name, failures] : found->second) {
    all = {all.count + failures.count, std::max(all.next, failures.next)};
  }
  return all.next + pause_after(all.count);
}

Throttle::Attempts& Throttle::attempts_of(const std::string& name, const std::string& source) {
  BySource& sources = attempts_[name];
  const bool has_own_count =
      is_familiar(source) || sources.contains(source) || sources.size() < kMaxAddressesPerName;
  return sources[has_own_count ? source : "others"];
}

void Throttle::forget_old() {
  if (loop_.now() - swept_ < std::chrono::minutes(1)) return;
  swept_ = loop_.now();
  for (auto* table : {&attempts_, &failures_}) {
    for (auto& [key, counts] : *table) {
      std::erase_if(counts,
                    [&](const auto& entry) { return swept_ - entry.second.next > kMemory; });
    }
    std::erase_if(*table, [](const auto& entry) { return entry.second.empty(); });
  }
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
