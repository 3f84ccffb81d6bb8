#include "net/detail/congestion.h"

#include "net/detail/tcp_info.h"

namespace pledger::net {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReviewGap = 100ms;
// A route may change. The kernel forgets its least round trip after five minutes.
constexpr Duration kReviewGapIfShort = 10s;
// Below this, a loss is mended so soon that the machine's own choice does as well as any.
constexpr Duration kLongRoundTrip = 10ms;
// Less than the ten seconds before BBR first stops, so that a single loss does not cost that too.
constexpr Duration kLossRemembered = 8s;

bool ask_for_congestion_control(int socket, std::string_view name) {
  return ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

}  // namespace

void CongestionChoice::choose(int socket, Instant now) {
  const TcpInfo info = tcp_info_of(socket);
  const bool is_short = Duration(info.min_rtt_us) < kLongRoundTrip;
  review_at_ = now + (is_short ? kReviewGapIfShort : kReviewGap);
  if (is_short) return;
  if (std::exchange(retransmitted_, info.first.tcpi_total_retrans) != info.first.tcpi_total_retrans)
    lossy_until_ = now + kLossRemembered;
  const bool is_lossy = now < lossy_until_;
  if (std::exchange(is_for_losses_, is_lossy) == is_lossy) return;
  // Of these, a kernel need offer only Reno, which differs from CUBIC only after a loss.
  if (!ask_for_congestion_control(socket, is_lossy ? "bbr" : "cubic") && !is_lossy)
    ask_for_congestion_control(socket, "reno");
}

}  // namespace pledger::net
