#include "relay/member_limits.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "protocol/envelope.h"

namespace pledger::relay {
namespace {

using namespace std::chrono_literals;

// Counts that are not said to be per second, or at once, are over this period.
constexpr Duration kPeriod = 10s;
constexpr uint32_t kWastedHandshakes = 1000;
constexpr uint32_t kUsualHandshakes = 100;
constexpr int kConnectionsAtOnce = 64;
constexpr uint32_t kInvalidCallsAtOneValidator = 5;
constexpr uint32_t kReadsPerSecond = 100;
constexpr int kReadsAtOnce = 24;
// Only an act is larger. The relay cannot see what one will cost, so it counts them apart.
constexpr size_t kLargeCallBytes = 16 << 10;
constexpr uint32_t kCallsForEachLargeCall = 100;
// A Fetch follows each verdict. This leaves room for the slots of a few copies of a light wallet.
constexpr uint32_t kSlotsPerSecond = 8;
constexpr uint32_t kSecondsOfFeedAtOnce = 4;

// A certificate's name may hold anything, and must not break the log's lines.
std::string printable(const std::string& name) {
  const std::string quoted =
      nlohmann::json(name).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return quoted.substr(1, quoted.size() - 2);
}

}  // namespace

MemberLimits::Member::Member(const Options& options, double weight)
    : weight(weight),
      handshakes(kUsualHandshakes, kPeriod),
      requests(2 * weight * (2.0 * options.calls_per_second + kReadsPerSecond) * (kPeriod / 1s),
               kPeriod),
      calls(weight * options.calls_per_second, 1s),
      fetches(weight * options.calls_per_second + kSlotsPerSecond, 1s),
      large_calls(1 + std::floor(1.0 * options.calls_per_second / kCallsForEachLargeCall), 1s),
      reads(weight * kReadsPerSecond, 1s),
      bytes_read(0x1p20 * weight * options.feed_mib_per_second * kSecondsOfFeedAtOnce,
                 kSecondsOfFeedAtOnce * 1s),
      log_lines(1, kPeriod) {}

MemberLimits::Member& MemberLimits::find(const std::string& name) {
  if (const auto known = members_.find(name); known != members_.end()) return known->second;
  const bool is_host = std::ranges::count(options_.hosts, name) > 0;
  return members_
      .try_emplace(name, options_, is_host ? std::max(options_.members_in_a_host, 1U) : 1)
      .first->second;
}

bool MemberLimits::report(const std::string& name, Member& member, std::string_view offence) {
  if (!member.log_lines.has_room(clock_.now())) return false;
  member.log_lines.use(clock_.now());
  spdlog::warn("member {} {}", printable(name), offence);
  return false;
}

// A handshake costs the relay more than its sender. Each counts as wasted until it has proved a
// member in good standing, so any number of members may share an address.
bool MemberLimits::admits_network(const std::string& network) {
  const std::scoped_lock lock(mutex_);
  const Instant now = clock_.now();
  if (now >= next_sweep_) {
    next_sweep_ = now + kPeriod;
    absl::erase_if(wasted_handshakes_,
                   [&](const auto& entry) { return entry.second.is_unused(now); });
  }
  Allowance& wasted =
      wasted_handshakes_.try_emplace(network, kWastedHandshakes, kPeriod).first->second;
  if (!wasted.has_room(now)) return false;
  wasted.use(now);
  return true;
}

std::shared_ptr<void> MemberLimits::admit_client(const std::string& name,
                                                 const std::string& network) {
  const std::scoped_lock lock(mutex_);
  const Instant now = clock_.now();
  Member& member = find(name);
  if (!member.requests.has_room(now)) return nullptr;
  if (member.connections.use_count() > std::lround(member.weight * kConnectionsAtOnce)) {
    report(name, member, "is limited: too many connections");
    return nullptr;
  }
  const auto wasted = wasted_handshakes_.find(network);
  if (wasted != wasted_handshakes_.end() && member.handshakes.has_room(now))
    wasted->second.give_back();
  member.handshakes.use(now);
  return member.connections;
}

// Even refusals take time, so a member that ignores them loses its connections for a while.
bool MemberLimits::admits_request(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const Instant now = clock_.now();
  Member& member = find(name);
  if (member.requests.has_room(now)) {
    member.requests.use(now);
    return true;
  }
  member.requests.use(now, HUGE_VAL);
  return report(name, member, "is cut off: it floods the relay");
}

bool MemberLimits::admits_call(const std::string& name, uint32_t validator, size_t bytes) {
  const std::scoped_lock lock(mutex_);
  const Instant now = clock_.now();
  Member& member = find(name);
  const bool is_large = bytes > kLargeCallBytes;
  const auto invalid = member.invalid_calls.find(validator);
  if (invalid != member.invalid_calls.end() && !invalid->second.has_room(now))
    return report(name, member, "is limited: too many invalid calls");
  if (is_large && !member.large_calls.has_room(now))
    return report(name, member, "is limited: too many large calls");
  Allowance& calls = bytes == protocol::size_of_fetch_envelope() ? member.fetches : member.calls;
  if (!calls.has_room(now)) return report(name, member, "is limited: too many calls");
  calls.use(now);
  if (is_large) member.large_calls.use(now);
  return true;
}

void MemberLimits::on_invalid_call(const std::string& name, uint32_t validator) {
  const std::scoped_lock lock(mutex_);
  Member& member = find(name);
  member.invalid_calls.try_emplace(validator, kInvalidCallsAtOneValidator, kPeriod)
      .first->second.use(clock_.now());
  report(name, member, "sent an invalid call");
}

std::shared_ptr<void> MemberLimits::admit_read(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const Instant now = clock_.now();
  Member& member = find(name);
  if (!member.bytes_read.has_room(now)) {
    report(name, member, "is limited: too many bytes of the feed");
  } else if (member.open_reads.use_count() > std::lround(member.weight * kReadsAtOnce)) {
    report(name, member, "is limited: too many feed requests at once");
  } else if (!member.reads.has_room(now)) {
    report(name, member, "is limited: too many feed requests");
  } else {
    member.reads.use(now);
    return member.open_reads;
  }
  return nullptr;
}

void MemberLimits::on_read(const std::string& name, size_t bytes) {
  const std::scoped_lock lock(mutex_);
  find(name).bytes_read.use(clock_.now(), static_cast<double>(bytes));
}

}  // namespace pledger::relay
