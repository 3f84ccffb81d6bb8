#include "net/detail/proxy_header.h"

#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <sys/socket.h>

#include <algorithm>

namespace pledger::net {
namespace {

using namespace std::literals;

constexpr std::string_view kTextSignature = "PROXY ";
constexpr std::string_view kBinarySignature = "\r\n\r\n\0\r\nQUIT\n"sv;
constexpr size_t kLongestTextHeader = 107;
constexpr size_t kLongestProxyHeader = 4096;  // Some proxies add fields of their own.
// A proxy sends its header at once, so the first or second look finds it.
constexpr Duration kFirstLookAtProxy = 250us;
constexpr Duration kLastLookAtProxy = 4s;

const Error kBadProxyHeader{"bad_http", "the PROXY header is malformed"};

// `bytes` has 4 or 16 of them.
ClientAddress client_at(ByteView bytes) {
  constexpr std::array<uint8_t, 12> kMapped{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
  constexpr size_t kPrefixBytes = 8;
  if (bytes.size() > kMapped.size() && std::ranges::equal(bytes.first(kMapped.size()), kMapped))
    bytes = bytes.subspan(kMapped.size());
  const bool is_v4 = bytes.size() == sizeof(in_addr);
  std::array<char, INET6_ADDRSTRLEN> text{};
  ::inet_ntop(is_v4 ? AF_INET : AF_INET6, bytes.data(), text.data(), text.size());
  return {text.data(), is_v4 ? text.data() : std::string(as_text(bytes.first(kPrefixBytes)))};
}

std::optional<ClientAddress> client_in(const std::string& text) {
  std::array<uint8_t, sizeof(in6_addr)> bytes{};
  if (::inet_pton(AF_INET, text.c_str(), bytes.data()) == 1)
    return client_at(ByteView(bytes).first(sizeof(in_addr)));
  if (::inet_pton(AF_INET6, text.c_str(), bytes.data()) == 1) return client_at(bytes);
  return std::nullopt;
}

Result<std::optional<ProxyHeader>> parse_text_header(std::string_view text) {
  const size_t end = text.substr(0, kLongestTextHeader).find("\r\n");
  if (end == std::string_view::npos && text.size() < kLongestTextHeader) return std::nullopt;
  if (end == std::string_view::npos) return fail(kBadProxyHeader);
  const std::vector<std::string> words = absl::StrSplit(std::string(text.substr(0, end)), ' ');
  if (words[1] == "UNKNOWN") return ProxyHeader{end + 2};
  const auto client = words.size() == 6 ? client_in(words[2]) : std::nullopt;
  if (!client) return fail(kBadProxyHeader);
  return ProxyHeader{end + 2, client};
}

Result<std::optional<ProxyHeader>> parse_binary_header(ByteView bytes) {
  constexpr size_t kFixedBytes = 16;
  constexpr uint8_t kOwn = 0x20;
  constexpr uint8_t kPassedOn = 0x21;
  if (bytes.size() < kFixedBytes) return std::nullopt;
  const size_t rest = bytes[14] << 8 | bytes[15];
  const uint8_t family = bytes[13] >> 4;
  const size_t address_bytes = family == 1 ? sizeof(in_addr) : family == 2 ? sizeof(in6_addr) : 0;
  if ((bytes[12] != kOwn && bytes[12] != kPassedOn) || kFixedBytes + rest > kLongestProxyHeader)
    return fail(kBadProxyHeader);
  if (bytes.size() < kFixedBytes + rest) return std::nullopt;
  if (bytes[12] == kOwn || address_bytes == 0) return ProxyHeader{kFixedBytes + rest};
  if (rest < 2 * address_bytes) return fail(kBadProxyHeader);
  return ProxyHeader{kFixedBytes + rest, client_at(bytes.subspan(kFixedBytes, address_bytes))};
}

void look_for_header(Loop& loop, Descriptor socket, Duration pause,
                     Callback<Descriptor, std::optional<ClientAddress>> done) {
  std::array<uint8_t, kLongestProxyHeader> bytes{};
  const ssize_t size = ::recv(socket.get(), bytes.data(), bytes.size(), MSG_PEEK | MSG_DONTWAIT);
  if (size == 0 || (size < 0 && errno != EAGAIN)) return;
  const auto header = parse_proxy_header(ByteView(bytes).first(std::max<ssize_t>(size, 0)));
  if (!header || (!*header && pause > kLastLookAtProxy)) return;
  if (!*header) {
    return loop.after(pause,
                      [&loop, socket = std::move(socket), pause, done = std::move(done)]() mutable {
                        look_for_header(loop, std::move(socket), 2 * pause, std::move(done));
                      });
  }
  const auto& [own_bytes, client] = **header;
  if (own_bytes == 0 || ::recv(socket.get(), bytes.data(), own_bytes, MSG_DONTWAIT) > 0)
    done(std::move(socket), client);
}

}  // namespace

Result<std::optional<ProxyHeader>> parse_proxy_header(ByteView start) {
  const std::string_view text = as_text(start);
  if (text.starts_with(kTextSignature)) return parse_text_header(text);
  if (text.starts_with(kBinarySignature)) return parse_binary_header(start);
  if (kTextSignature.starts_with(text) || kBinarySignature.starts_with(text)) return std::nullopt;
  return ProxyHeader{};
}

Result<std::string> canonical_ip(const std::string& text) {
  if (const auto address = client_in(text)) return address->host;
  return fail("bad_config", "`" + text + "` is no IP address");
}

std::string peer_of(const Descriptor& socket) {
  sockaddr_in6 peer{};
  socklen_t size = sizeof peer;
  if (::getpeername(socket.get(), reinterpret_cast<sockaddr*>(&peer), &size) != 0) return {};
  if (peer.sin6_family == AF_INET6) return client_at(peer.sin6_addr.s6_addr).host;
  const auto* bytes = reinterpret_cast<const uint8_t*>(&peer);
  return client_at({bytes + offsetof(sockaddr_in, sin_addr), sizeof(in_addr)}).host;
}

void take_proxy_header(Loop& loop, Descriptor socket,
                       Callback<Descriptor, std::optional<ClientAddress>> done) {
  look_for_header(loop, std::move(socket), kFirstLookAtProxy, std::move(done));
}

}  // namespace pledger::net
