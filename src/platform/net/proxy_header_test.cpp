#include "net/detail/proxy_header.h"

#include <gtest/gtest.h>

namespace pledger::net {
namespace {

using namespace std::literals;

const std::string kBinaryStart = "\r\n\r\n\0\r\nQUIT\n"s;
const std::string kHello = "\x16\x03\x01"s;

std::string client_behind(const std::string& header) {
  for (size_t size = 0; size < header.size(); ++size)
    EXPECT_FALSE(parse_proxy_header(as_bytes(header.substr(0, size))).value()) << size;
  const ProxyHeader whole = parse_proxy_header(as_bytes(header + kHello)).value().value();
  EXPECT_EQ(whole.size, header.size());
  return whole.client ? whole.client->host : "the proxy";
}

TEST(ProxyHeader, BothVersionsGiveTheClientOnlyOnceTheyAreWhole) {
  EXPECT_EQ(client_behind("PROXY TCP4 192.0.2.7 10.0.0.1 5000 443\r\n"), "192.0.2.7");
  EXPECT_EQ(client_behind("PROXY TCP6 2001:0db8::1 ::1 5000 443\r\n"), "2001:db8::1");
  EXPECT_EQ(client_behind("PROXY TCP6 ::ffff:192.0.2.7 ::1 5000 443\r\n"), "192.0.2.7");
  EXPECT_EQ(client_behind("PROXY UNKNOWN\r\n"), "the proxy");
  EXPECT_EQ(client_behind(kBinaryStart + "\x21\x11\0\x0f\xc0\0\x02\x07"s + std::string(11, 'x')),
            "192.0.2.7");
  EXPECT_EQ(client_behind(kBinaryStart + "\x21\x21\0\x24\x20\x01"s + std::string(34, '\0')),
            "2001::");
  EXPECT_EQ(client_behind(kBinaryStart + "\x20\0\0\0"s), "the proxy");
  EXPECT_EQ(parse_proxy_header(as_bytes(kHello)).value().value().size, 0U);
}

TEST(ProxyHeader, AMalformedOneIsRefused) {
  for (const std::string& header :
       {"PROXY TCP4 example.org 10.0.0.1 5000 443\r\n"s, "PROXY \r\n"s, "PROXY TCP4 192.0.2.7\r\n"s,
        "PROXY " + std::string(200, '1'), kBinaryStart + "\x11\x11\0\0"s,
        kBinaryStart + "\x21\x11\0\x03xyz"s, kBinaryStart + "\x21\x11\xff\xff"s}) {
    EXPECT_FALSE(parse_proxy_header(as_bytes(header))) << header;
  }
}

}  // namespace
}  // namespace pledger::net
