#include "net/line.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "base/check.h"

namespace pledger::net {
namespace {

// The C library's tcp_info ends before the counts that Linux has added.
struct TcpCounts {
  std::array<uint8_t, 104> start;
  uint64_t pacing_rate, max_pacing_rate, bytes_acked, bytes_received;
  uint32_t segs_out, segs_in;
};

TcpCounts counts_of(int socket) {
  TcpCounts counts{};
  socklen_t size = sizeof counts;
  PLEDGER_CHECK(::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &counts, &size) == 0);
  return counts;
}

void add_counts_of(int socket, Line::Carried& carried) {
  constexpr uint64_t kHeaderBytes = 52;  // Of IPv4, and of TCP with its timestamps.
  const TcpCounts counts = counts_of(socket);
  carried.received_bytes += counts.bytes_received + kHeaderBytes * counts.segs_in;
  carried.sent_bytes += counts.bytes_acked + kHeaderBytes * counts.segs_out;
}

}  // namespace

uint64_t bytes_moved_on(int socket) {
  const TcpCounts counts = counts_of(socket);
  return counts.bytes_acked + counts.bytes_received;
}

Line::Carried Line::carried() const {
  Carried all = by_closed_;
  for (const int socket : sockets_) add_counts_of(socket, all);
  return all;
}

void Line::add(int socket) {
  sockets_.insert(socket);
  // Or the kernel would take megabytes ahead of the line, and the sender would not feel it.
  constexpr int kBufferBytes = 128 << 10;
  if (is_limited()) ::setsockopt(socket, SOL_SOCKET, SO_RCVBUF, &kBufferBytes, sizeof kBufferBytes);
}

void Line::remove(int socket) {
  if (sockets_.erase(socket) > 0) add_counts_of(socket, by_closed_);
}

Instant Line::arrival_of(size_t bytes, Instant now) {
  // A line goes on carrying while its reader is briefly at other work.
  constexpr Duration kSlack = std::chrono::milliseconds(5);
  const std::chrono::duration<double, std::micro> passage(8 * bytes / mbit_);
  return free_at_ = std::max(free_at_, now - kSlack) + std::chrono::ceil<Duration>(passage);
}

}  // namespace pledger::net
