#include "protocol/detours.h"

#include <algorithm>
#include <vector>

namespace pledger::protocol {
namespace {

constexpr std::string_view kSteps = "0123456789abcdefghijklmnopqrstuvwxyz";
constexpr Duration kUnknownDetour = kAsNear * std::ssize(kSteps);

Duration detour_in(char digit) {
  const size_t steps = kSteps.find(digit);
  return steps == std::string_view::npos ? kUnknownDetour : kAsNear * static_cast<int64_t>(steps);
}

}  // namespace

std::string write_detours(std::span<const std::optional<Duration>> round_trips) {
  Duration nearest = Duration::max();
  for (const auto& round_trip : round_trips)
    nearest = std::min(nearest, round_trip.value_or(nearest));
  std::string word;
  for (const auto& round_trip : round_trips) {
    word += round_trip
                ? kSteps[std::min<size_t>((*round_trip - nearest) / kAsNear, kSteps.size() - 1)]
                : '-';
  }
  return word.find_first_not_of("0-") == std::string::npos ? "" : word;
}

Detours::Detours(std::string word) : word_(std::move(word)) {
  std::vector<Duration> known;
  for (const char digit : word_) {
    if (detour_in(digit) < kUnknownDetour) known.push_back(detour_in(digit));
  }
  std::ranges::sort(known);
  if (!known.empty()) to_majority_ = known[known.size() / 2];
}

void Detours::leave_out(uint32_t validator) {
  if (validator < word_.size()) word_[validator] = '-';
}

Duration Detours::of(uint32_t validator) const {
  if (word_.empty()) return {};
  return validator < word_.size() ? detour_in(word_[validator]) : kUnknownDetour;
}

}  // namespace pledger::protocol
