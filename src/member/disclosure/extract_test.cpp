#include "disclosure/extract.h"

#include <gmock/gmock.h>

namespace pledger::disclosure {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

// The seal at each millisecond, from zero, has that many transactions.
Excess excess_of(const std::vector<size_t>& seals) {
  std::vector<uint64_t> times_ms;
  for (size_t seal = 0; seal < seals.size(); ++seal)
    times_ms.insert(times_ms.end(), seals[seal], seal);
  return Excess::of(times_ms);
}

TEST(Excess, IsCutBetweenSealsIntoPartsThatFit) {
  EXPECT_THAT(excess_of({200, 200}).cuts_ms, ElementsAre(1));
  const Excess excess = excess_of({150, 40, 20, 180, 1});
  EXPECT_THAT(excess.cuts_ms, ElementsAre(2, 4));
  EXPECT_THAT(excess.error().message, HasSubstr("391 transactions"));
  EXPECT_THAT(excess.error().message, HasSubstr(" 1970-01-01T00:00:00.002Z 1970"));
}

TEST(Excess, InOneSealNeedsACounterparty) {
  EXPECT_THAT(excess_of({5, 201}).error().message, HasSubstr("one counterparty at a time"));
}

}  // namespace
}  // namespace pledger::disclosure
