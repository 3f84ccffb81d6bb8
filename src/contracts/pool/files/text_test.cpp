#include "sheets/text.h"

#include "contracts/pool/files/reading_test.h"
#include "notes/ref.h"
#include "sheets/vocabulary.h"

namespace pledger::sheets {
namespace {

std::string repeated(std::string_view text, int times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

// Sorting the whole run would put every mark below before every mark above, in quadratic time.
TEST(Text, OnlyShortRunsOfCombiningMarksAreSorted) {
  const std::string above = "\u0301";
  const std::string below = "\u0316";
  EXPECT_EQ(fold("X" + repeated(above + below, 15)),
            "x" + repeated(below, 15) + repeated(above, 15));
  EXPECT_THAT(fold("X" + repeated(above + below, 100)), HasSubstr(above + below));
  EXPECT_EQ(fold(repeated("E" + above, 100)), repeated("é", 100));
}

TEST(Text, AReferenceThatFitsIsTakenHoweverLongItsSpelling) {
  EXPECT_EQ(notes::normalise_ref(repeated("u\u0308\u0304\u200B", 32) + repeated("\u3000", 500)),
            repeated("Ǖ", 32));
  EXPECT_FALSE(notes::normalise_ref(repeated("u\u0308\u0304", 33)));
}

TEST(Text, ARaisedDigitIsNotPartOfAnAmount) {
  EXPECT_THAT(failure(kHeadings + "A,draw,10²\nB,draw,①\n").bad_rows,
              ElementsAre(is_bad(2, "raised digit"), is_bad(3, "raised digit")));
}

TEST(Text, ANumberInANoteIsNoUnit) {
  EXPECT_FALSE(may_give_a_unit("0.0000"));
  EXPECT_FALSE(may_give_a_unit("-1250"));
  EXPECT_TRUE(may_give_a_unit("$'000"));
}

}  // namespace
}  // namespace pledger::sheets
