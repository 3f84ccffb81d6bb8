#include "net/line.h"

#include "net/detail/tcp_info.h"

namespace pledger::net {
namespace {

void add_counts_of(int socket, Line::Carried& carried) {
  constexpr uint64_t kHeaderBytes = 52;  // Of IPv4, and of TCP with its timestamps.
  const TcpInfo counts = tcp_info_of(socket);
  carried.received_bytes += counts.bytes_received + kHeaderBytes * counts.segs_in;
  carried.sent_bytes += counts.bytes_acked + kHeaderBytes * counts.segs_out;
}

}  // namespace

uint64_t bytes_moved_on(int socket) {
  const TcpInfo counts = tcp_info_of(socket);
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
