#include "net/lookup.h"

#include <gtest/gtest.h>

namespace pledger::net {
namespace {

TEST(Lookup, ANameGivesItsIpv4AddressAndAnAddressStays) {
  EXPECT_EQ(prefer_ipv4({"localhost", 7}), (Address{"127.0.0.1", 7}));
  for (const char* host : {"::1", "::", "0.0.0.0", "127.0.0.2"}) {
    EXPECT_EQ(prefer_ipv4({host, 7}), (Address{host, 7}));
  }
}

}  // namespace
}  // namespace pledger::net
