#include "validator/calendar.h"

#include <spdlog/spdlog.h>

namespace pledger::validator {
namespace {

using namespace std::chrono_literals;

// The two clocks are not read at one instant, and a time service makes small steps.
constexpr int64_t kLeastJumpMs = 1000;
// Late messages can make the times of two sound validators differ by this much.
constexpr int64_t kAgreementMs = 5000;

}  // namespace

Calendar::Calendar(const Loop& loop, Duration longest_doubt)
    : loop_(loop), longest_doubt_(longest_doubt) {}

int64_t Calendar::steady_ms() const { return loop_.now().time_since_epoch() / 1ms; }

int64_t Calendar::machines_offset_ms() const {
  return static_cast<int64_t>(loop_.unix_time_ms()) - steady_ms();
}

int64_t Calendar::doubted_jump_ms() const {
  const int64_t jump_ms = machines_offset_ms() - offset_ms_;
  return std::abs(jump_ms) < kLeastJumpMs ? 0 : jump_ms;
}

uint64_t Calendar::unix_time_ms() const {
  const auto machines_ms = static_cast<int64_t>(loop_.unix_time_ms());
  const int64_t own_ms = steady_ms() + offset_ms_;
  return std::abs(machines_ms - own_ms) < kLeastJumpMs ? machines_ms : own_ms;
}

int64_t Calendar::lead_ms(int64_t offset_ms, uint64_t time_ms) const {
  return steady_ms() + offset_ms - static_cast<int64_t>(time_ms);
}

// A slow calendar that the majority needs holds their time back too, so only a seal can show it up.
// That seal does not show which later time is right, unless it is the one that this calendar left.
bool Calendar::is_correction(int64_t offset_ms, uint64_t majority_time_ms,
                             uint64_t sealed_time_ms) const {
  if (lead_ms(offset_ms_, sealed_time_ms) < -kAgreementMs && offset_ms > offset_ms_ &&
      std::abs(offset_ms - offset_before_ms_) < kLeastJumpMs) {
    return true;
  }
  return majority_time_ms != 0 &&
         std::abs(lead_ms(offset_ms, majority_time_ms)) <
             std::min(kAgreementMs, std::abs(lead_ms(offset_ms_, majority_time_ms)));
}

// The part of a forward jump that ends before the last seal's time cannot move the ledger's.
Duration Calendar::doubt_of(int64_t jump_ms, uint64_t sealed_time_ms) const {
  const int64_t size_ms =
      jump_ms < 0 ? -jump_ms
                  : std::clamp<int64_t>(lead_ms(offset_ms_ + jump_ms, sealed_time_ms), 0, jump_ms);
  return std::min(size_ms, longest_doubt_ / 1ms) * 1ms;
}

void Calendar::tick(uint64_t majority_time_ms, uint64_t sealed_time_ms) {
  const int64_t jump_ms = doubted_jump_ms();
  if (jump_ms == 0) return jump_.reset();
  const int64_t offset_ms = offset_ms_ + jump_ms;
  const bool is_new = !jump_ || std::abs(offset_ms - jump_->offset_ms) >= kLeastJumpMs;
  const Duration doubt = doubt_of(jump_ms, sealed_time_ms);
  if (is_new) jump_ = Jump{offset_ms, loop_.now() + doubt};
  if (loop_.now() >= jump_->doubted_until ||
      is_correction(offset_ms, majority_time_ms, sealed_time_ms)) {
    spdlog::info("following a jump of this machine's clock by {:+} s", jump_ms / 1000);
    offset_before_ms_ = std::exchange(offset_ms_, offset_ms);
    jump_.reset();
  } else if (is_new && std::abs(jump_ms) > kAgreementMs) {
    spdlog::warn(
        "this machine's clock has jumped by {:+} s, and the validator keeps to its old time for {} "
        "s. If the new time is right, restart the validator. If not, set the clock",
        jump_ms / 1000, doubt / 1s);
  }
}

}  // namespace pledger::validator
