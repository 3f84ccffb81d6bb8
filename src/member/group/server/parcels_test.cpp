#include "group/server/parcels.h"

#include <gtest/gtest.h>

#include "testing/virtual_loop.h"

namespace pledger::group {
namespace {

Bytes joined(const Parcel& parcel) {
  Bytes all;
  for (const auto& part : parcel.body) all.insert(all.end(), part->begin(), part->end());
  return all;
}

TEST(ParcelLink, ALargeAnswerHoldsUpOnlyItsOwnCall) {
  testing::VirtualLoop loop;
  ParcelLink far(loop, {});
  std::vector<Parcel> arrived;
  bool has_room = false;
  ParcelLink near(loop, [&](const Slice& slice) {
    if (!has_room) return false;
    if (auto parcel = far.receive(slice)) arrived.push_back(std::move(*parcel));
    return true;
  });
  const Parcel large{
      1,
      StreamData{},
      {net::share(Bytes(300'001, 1)), net::share(""), net::share(Bytes(700'000, 2))}};
  near.send(large);
  near.send({1, Ended{}});
  near.send({2, Reply{200}, {net::share("small")}});
  has_room = true;
  loop.run_for(std::chrono::seconds(1));

  ASSERT_EQ(arrived.size(), 3);
  EXPECT_EQ(as_text(joined(arrived[0])), "small");
  EXPECT_EQ(joined(arrived[1]), joined(large));
  EXPECT_TRUE(std::holds_alternative<Ended>(arrived[2].head));
}

}  // namespace
}  // namespace pledger::group
