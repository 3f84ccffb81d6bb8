#include "net/detail/occupancy.h"

#include <gtest/gtest.h>

namespace pledger::net {
namespace {

TEST(Occupancy, NoFewAddressesTakeEveryConnection) {
  const auto occupancy = std::make_shared<Occupancy>(1000, 0);
  std::vector<std::unique_ptr<Occupancy::Seat>> seats;
  for (const char* address : {"a", "b", "c"}) {
    while (auto seat = occupancy->admit(address, [] { FAIL(); })) {
      seats.emplace_back(std::move(seat))->keep();
    }
  }
  EXPECT_EQ(seats.size(), 500U + 250 + 125);
  EXPECT_TRUE(occupancy->admit("clerk", [] {}));
}

TEST(Occupancy, OneAddressGetsHalfOfTheMemory) {
  const auto occupancy = std::make_shared<Occupancy>(10, 1000);
  const auto greedy = occupancy->admit("a", [] {});
  const auto clerk = occupancy->admit("b", [] {});
  EXPECT_TRUE(greedy->resize(0, 500));
  EXPECT_FALSE(greedy->resize(0, 1));
  EXPECT_TRUE(greedy->resize(1, 0));
  EXPECT_TRUE(clerk->resize(0, 250));
  EXPECT_TRUE(greedy->resize(500, 0) && clerk->resize(250, 0));
}

}  // namespace
}  // namespace pledger::net
