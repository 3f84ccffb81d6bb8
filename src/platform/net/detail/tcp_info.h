// What the kernel has measured of a TCP connection.
#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <cstddef>
#include <cstdint>

namespace pledger::net {

// The C library's tcp_info ends before the counts that Linux has added.
struct TcpInfo {
  tcp_info first;
  uint64_t pacing_rate, max_pacing_rate, bytes_acked, bytes_received;
  uint32_t segs_out, segs_in, notsent_bytes, min_rtt_us;
  std::array<uint8_t, 76> others;
  uint32_t peers_window_bytes;  // Zero before Linux 5.4.
};
static_assert(sizeof(tcp_info) == 104 && offsetof(TcpInfo, peers_window_bytes) == 228);

// All zeros for a socket that is not TCP.
inline TcpInfo tcp_info_of(int socket) {
  TcpInfo info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace pledger::net
