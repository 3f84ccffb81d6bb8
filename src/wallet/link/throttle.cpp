#include "wallet/link/throttle.h"

#include <algorithm>

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

constexpr double kSmallestWindow = 2;
constexpr double kLargestWindow = 2048;
constexpr Duration kCautionLasts = 3s;

}  // namespace

bool Window::was_cut_lately(Instant now) const {
  return last_cut_ && now - *last_cut_ < kCautionLasts;
}

void Window::on_answer(Instant now, Instant sent, bool is_full) {
  if (now - sent > kLate) return on_congestion(now, sent);
  if (was_cut_lately(now)) {
    if (is_full) size_ += 1 / size_;
  } else if (is_full || size_ < kUsual) {
    size_ = std::min(size_ + 1, kLargestWindow);
  }
}

void Window::on_congestion(Instant now, Instant sent) {
  if (last_cut_ && sent <= *last_cut_) return;
  size_ = std::max(std::min<double>(size_, out_) / 2, kSmallestWindow);
  last_cut_ = now;
}

void Budget::on_answer() { copies_ = std::min(copies_ + terms_.for_each_answer, terms_.most); }

bool Budget::spend(Instant now) {
  const double earned = 1.0 * (now - std::exchange(as_of_, now)) / terms_.interval;
  copies_ = std::max(copies_, std::min(copies_ + earned, terms_.allowance));
  if (copies_ < 1) return false;
  --copies_;
  return true;
}

}  // namespace pledger::wallet
