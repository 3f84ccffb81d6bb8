#include "net/proxy.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <boost/asio/ip/address.hpp>
#include <boost/asio/ip/network_v4.hpp>
#include <boost/asio/ip/network_v6.hpp>

#include "net/http.h"

namespace pledger::net {
namespace {

namespace ip = boost::asio::ip;

constexpr uint16_t kDefaultProxyPort = 1080;

bool is_in_network(const ip::address& address, const std::string& network) {
  boost::system::error_code error;
  if (address.is_v4()) {
    const ip::network_v4 parsed = ip::make_network_v4(network, error);
    return !error && parsed.canonical() ==
                         ip::network_v4(address.to_v4(), parsed.prefix_length()).canonical();
  }
  const ip::network_v6 parsed = ip::make_network_v6(network, error);
  return !error &&
         parsed.canonical() == ip::network_v6(address.to_v6(), parsed.prefix_length()).canonical();
}

bool is_reached_directly(const std::string& host, std::string_view exceptions) {
  const std::string name = absl::AsciiStrToLower(without_final_dot(name_to_resolve(host)));
  boost::system::error_code is_a_name;
  const ip::address address = ip::make_address(name, is_a_name);
  if (is_a_name ? name == "localhost" : address.is_loopback() || address.is_unspecified())
    return true;
  const std::vector<std::string> entries = absl::StrSplit(
      absl::AsciiStrToLower(std::string(exceptions)), absl::ByAnyChar(", "), absl::SkipEmpty());
  return std::ranges::any_of(entries, [&](const std::string& entry) {
    if (entry == "*" || entry == name) return true;
    if (!is_a_name) return is_in_network(address, entry);
    const std::string domain = without_final_dot(std::string(absl::StripPrefix(entry, ".")));
    return ("." + name).ends_with("." + domain);
  });
}

std::string_view setting(const std::string& name) {
  for (const std::string& spelling : {name, absl::AsciiStrToUpper(name)}) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment once threads run.
    const char* value = std::getenv(spelling.c_str());
    if (value != nullptr && *value != '\0') return value;
  }
  return "";
}

}  // namespace

Result<std::optional<Proxy>> choose_proxy(const std::string& host, std::string_view url,
                                          std::string_view exceptions) {
  if (url.empty() || is_reached_directly(host, exceptions)) return std::nullopt;
  static const LazyRE2 kUrl{R"((?i:http://)?(?:([^/]*)@)?(\[[^\]]+\]|[^:/]+)(?::(\d+))?/?)"};
  std::string credentials;
  std::string name;
  std::string port;
  const Result<Address> address =
      RE2::FullMatch(std::string(url), *kUrl, &credentials, &name, &port)
          ? parse_address(name + ":" + (port.empty() ? std::to_string(kDefaultProxyPort) : port))
          : fail("bad_proxy", "");
  // The setting is not quoted, since it may hold a password.
  if (!address) return fail("bad_proxy", "HTTPS_PROXY must be http://[USER:PASSWORD@]HOST[:PORT]");
  return Proxy{*address, percent_decode(credentials)};
}

Result<std::optional<Proxy>> proxy_for(const std::string& host) {
  return choose_proxy(host, setting("https_proxy"), setting("no_proxy"));
}

std::string tunnel_request(const Proxy& proxy, const Address& server) {
  const std::string authorization =
      proxy.credentials.empty()
          ? ""
          : "Proxy-Authorization: Basic " + absl::Base64Escape(proxy.credentials) + "\r\n";
  return fmt::format("CONNECT {0} HTTP/1.1\r\nHost: {0}\r\n{1}\r\n", to_string(server),
                     authorization);
}

}  // namespace pledger::net
