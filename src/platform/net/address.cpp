#include "net/address.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace pledger::net {
namespace {

bool is_host(std::string_view host, std::string_view punctuation) {
  return !host.empty() && std::ranges::all_of(host, [&](unsigned char letter) {
    return std::isalnum(letter) != 0 || punctuation.find(letter) != std::string_view::npos;
  });
}

}  // namespace

Result<Address> parse_address(std::string_view text) {
  const auto bad = [&] {
    return fail("bad_address", fmt::format("'{}' is not HOST:PORT, such as 10.0.0.7:7400", text));
  };
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return bad();

  std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  if (!is_host(host, bracketed ? ":." : "-._")) return bad();

  uint16_t port = 0;
  const char* end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data() + colon + 1, end, port);
  if (parsed.ec != std::errc() || parsed.ptr != end) return bad();
  return Address{std::string(host), port};
}

std::string to_string(const Address& address) {
  if (address.host.find(':') == std::string::npos) {
    return fmt::format("{}:{}", address.host, address.port);
  }
  return fmt::format("[{}]:{}", address.host, address.port);
}

std::string without_final_dot(std::string host) {
  if (host.ends_with('.')) host.pop_back();
  return host;
}

std::string name_to_resolve(const std::string& host) {
  return ("." + without_final_dot(host)).ends_with(".localhost") ? "localhost" : host;
}

}  // namespace pledger::net
