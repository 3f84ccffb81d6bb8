#include "net/proxy.h"

#include <gtest/gtest.h>

namespace pledger::net {
namespace {

std::string way_to(const std::string& host, std::string_view url,
                   std::string_view exceptions = "") {
  const auto proxy = choose_proxy(host, url, exceptions);
  return !proxy ? proxy.error().code : *proxy ? to_string((*proxy)->address) : "direct";
}

TEST(Proxy, ReadsTheFormsThatCurlTakes) {
  EXPECT_EQ(way_to("relay.example", ""), "direct");
  EXPECT_EQ(way_to("relay.example", "http://gate.example:3128/"), "gate.example:3128");
  EXPECT_EQ(way_to("relay.example", "gate.example"), "gate.example:1080");
  EXPECT_EQ(way_to("relay.example", "HTTP://[2001:db8::1]:8080"), "[2001:db8::1]:8080");
  for (const char* url : {"socks5://gate.example", "https://gate.example", "gate:99999", "a:b"})
    EXPECT_EQ(way_to("relay.example", url), "bad_proxy") << url;
}

TEST(Proxy, SendsItsCredentialsAndQuotesThemInNoError) {
  const auto proxy = choose_proxy("relay.example", "http://ana:p%40ss@gate.example:3128", "");
  EXPECT_EQ(tunnel_request(proxy.value().value(), {"relay.example", 443}),
            "CONNECT relay.example:443 HTTP/1.1\r\nHost: relay.example:443\r\n"
            "Proxy-Authorization: Basic YW5hOnBAc3M=\r\n\r\n");
  const auto bad = choose_proxy("relay.example", "ftp://ana:hidden@gate.example", "");
  EXPECT_EQ(bad.error().message.find("hidden"), std::string::npos);
}

TEST(Proxy, LeavesOutThisMachineAndTheExceptions) {
  const char* exceptions = "Bank.example, .inside.example,192.0.2.0/25,2001:db8::/32,198.51.100.7";
  for (const char* host :
       {"localhost", "mill.localhost", "127.0.0.9", "::1", "bank.example.", "a.bank.example",
        "inside.example", "192.0.2.5", "2001:db8::5", "198.51.100.7"}) {
    EXPECT_EQ(way_to(host, "gate:1", exceptions), "direct") << host;
  }
  for (const char* host : {"otherbank.example", "192.0.2.200", "198.51.100.70", "2001:db9::5"})
    EXPECT_EQ(way_to(host, "gate:1", exceptions), "gate:1") << host;
  EXPECT_EQ(way_to("relay.example", "gate:1", "*"), "direct");
}

}  // namespace
}  // namespace pledger::net
