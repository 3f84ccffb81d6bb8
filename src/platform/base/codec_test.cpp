#include "base/codec.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <rapidcheck/gtest.h>

namespace pledger {
namespace {

enum class Colour : uint8_t { red, green };
constexpr Colour last_value(Colour) { return Colour::green; }

struct Sample {
  uint16_t number = 0;
  Colour colour{};
  std::optional<bool> flag;
  std::vector<std::variant<uint8_t, std::string>> items;
  bool operator==(const Sample&) const = default;
};

const Sample kSample{0x0102, Colour::green, true, {uint8_t{7}, std::string("hi")}};

TEST(Codec, TheLayoutIsPinned) {
  EXPECT_EQ(to_hex(encode(kSample)), "020101010102000000000701020000006869");
  EXPECT_EQ(decode<Sample>(encode(kSample)).value(), kSample);
}

TEST(Codec, RefusesShortLongAndUnknownInput) {
  Bytes bytes = encode(kSample);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode<Sample>(ByteView(bytes).first(size)));
  }
  bytes.push_back(0);
  EXPECT_FALSE(decode<Sample>(bytes));
  EXPECT_FALSE(decode<std::vector<uint64_t>>(encode(UINT32_MAX, uint64_t{0})));
  EXPECT_EQ(decode_versioned<Sample>(1, encode_versioned(2, kSample)).error().code,
            "unknown_version");
}

RC_GTEST_PROP(Codec, NoValueHasTwoEncodings, (uint8_t at, uint8_t byte)) {
  Bytes bytes = encode(kSample);
  bytes[at % bytes.size()] = byte;
  if (const auto value = decode<Sample>(bytes)) RC_ASSERT(encode(*value) == bytes);
}

}  // namespace
}  // namespace pledger
