#include "wallet/requests/spellings.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <random>

#include "notes/likeness.h"
#include "notes/ref.h"
#include "testing/virtual_loop.h"
#include "wallet/store/memory_storage.h"

namespace pledger::wallet::spellings_test {
namespace {

// Few parts and small numbers, so that many references are alike in one way or another.
std::string some_ref(std::mt19937& random) {
  const auto any = [&](std::initializer_list<const char*> parts) {
    return std::string(*(parts.begin() + (random() % parts.size())));
  };
  const auto number = [&] {
    return any({"417",
                "0417",
                "000417",
                "17",
                "017",
                "1",
                "11",
                "10",
                "0",
                "00",
                "420",
                "4",
                "4420",
                "2027",
                "20270417",
                "2027417",
                "111",
                "123456789012345678",
                "123456789012345000",
                "123456789012346000"});
  };
  std::string ref = any({"", "", "", "INV", "INV-", "A ", "SO-INV", "MÜ", "MU", "M", "发票", "??"});
  for (uint32_t count = 1 + (random() % 3); count > 0; --count) {
    ref += number();
    if (count > 1) ref += any({"-", "/", ".", ",", " ", "A", "年"});
  }
  return notes::normalise_ref(ref + any({"", "", "", "", "-A", "+", "\u2013B"})).value_or("X");
}

TEST(SpellingsTest, ItFindsJustTheReferencesThatAreAlike) {
  size_t pairs = 0;
  for (uint32_t seed = 0; seed < 6; ++seed) {
    std::mt19937 random(seed);
    testing::VirtualLoop loop;
    Store store{loop, loop, std::make_shared<MemoryStorage>()};
    std::map<std::string, notes::Forms> used;
    for (Spellings writer(store); used.size() < 400;) {
      const std::string ref = some_ref(random);
      used.emplace(ref, notes::forms_of(notes::plain_ref(ref)));
      writer.remember({}, ref);
    }
    const auto seek = [&](const std::string& from) -> Result<std::optional<std::string>> {
      const auto next = used.lower_bound(from);
      return next != used.end() ? std::optional(next->first) : std::nullopt;
    };
    const Spellings spellings(store);
    for (int count = 0; count < 300; ++count) {
      const std::string ref = some_ref(random);
      const notes::Forms forms = notes::forms_of(notes::plain_ref(ref));
      std::vector<std::string> alike;
      for (const auto& [other, its_forms] : used) {
        if (other != ref && forms.is_like(its_forms)) alike.push_back(other);
      }
      auto found = spellings.like({}, ref, std::array<Spellings::Seek, 1>{seek}).value();
      std::erase_if(found, [&](const std::string& each) { return !used.contains(each); });
      std::vector<std::string> differing;
      std::ranges::set_symmetric_difference(found, alike, std::back_inserter(differing));
      EXPECT_EQ(fmt::format("{}", fmt::join(differing, " and ")), "")
          << ref << " with seed " << seed;
      pairs += alike.size();
    }
  }
  EXPECT_GT(pairs, 1'000);
}

TEST(SpellingsTest, ASeriesHasFewPatternsAndItsNextReferenceNeedsNoLookUp) {
  testing::VirtualLoop loop;
  Store store{loop, loop, std::make_shared<MemoryStorage>()};
  Spellings spellings(store);
  for (int number = 1; number < 20'000; ++number) {
    const std::string ref = fmt::format("INV-2027-{:05}", number);
    ASSERT_THAT(spellings.like({}, ref).value(), ::testing::IsEmpty());
    spellings.remember({}, ref);
  }
  EXPECT_LE(store.list("ref_patterns.2").value().size(), 10);
}

TEST(SpellingsTest, RandomCodesShareAPatternAndAreFoundWithOtherPunctuation) {
  testing::VirtualLoop loop;
  Store store{loop, loop, std::make_shared<MemoryStorage>()};
  Spellings spellings(store);
  std::mt19937_64 random(1);
  for (int count = 0; count < 1'000; ++count)
    spellings.remember({}, fmt::format("{:016X}-{:016X}", random(), random()));
  EXPECT_LT(store.list("ref_patterns.2").value().size(), 100);
  const std::string code = "3F2504E04F8941D3-9A0C0305E82C3301";
  spellings.remember({}, "'" + code);
  EXPECT_THAT(spellings.like({}, "3F2504E04F8941D39A0C0305E82C3301").value(),
              ::testing::Contains(code));
  EXPECT_THAT(spellings.guarded_forms_of({}, code).value(), ::testing::ElementsAre("'" + code));
}

}  // namespace
}  // namespace pledger::wallet::spellings_test
