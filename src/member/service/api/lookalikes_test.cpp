#include "service/testing/second_copy.h"
#include "service/testing/story.h"

namespace pledger::service {
namespace {

using TypedAgain = Story;

TEST_F(TypedAgain, OtherSpacingOrPunctuationAsksWhetherTheFirstIsOpenOrSealed) {
  const auto expect_questions = [&] {
    for (const char* ref :
         {"INV  27-041", "inv27/041", "INV.27041", "(INV 27\u00B7041)", "I N V 27 041"}) {
      EXPECT_EQ(enter(draw(ref, "5")).code(), "lookalike") << ref;
    }
  };
  ASSERT_EQ(call("enterer", "POST /v1/requests", draw("INV 27-041", "5")).status, 202);
  expect_questions();
  loop.run_for(10s);
  cut_power_and_restart();
  loop.run_for(10s);
  expect_questions();
  EXPECT_EQ(drawn(), "305.00");
}

TEST_F(TypedAgain, OtherAmountsDigitsLettersAndGroupsAskNothing) {
  for (const char* ref :
       {"A 1-11", "A 11-1", "A 1-12", "B 1-11", "A 1B11", "\u5408-5", "\u540C-5"}) {
    EXPECT_EQ(enter(draw(ref, "5")).json()["status"], "committed") << ref;
  }
  EXPECT_EQ(enter(draw("A-1-11", "6")).json()["status"], "committed");
}

TEST_F(TypedAgain, OneThatWasStatedToBeDifferentIsAnOrdinaryRequestFromThenOn) {
  enter(draw("INV 7", "5"));
  nlohmann::json second = draw("INV-7", "5");
  second["different"] = true;
  EXPECT_EQ(enter(second).json()["status"], "committed");
  for (const char* ref : {"INV 7", "INV-7"})
    EXPECT_EQ(enter(draw(ref, "5")).json()["repeat"], true);
  EXPECT_EQ(drawn(), "310.00");
}

TEST_F(TypedAgain, ATryAgainAsksOnlyIfItsCorrectionMakesItALookalike) {
  ASSERT_EQ(enter(draw("INV-7", "125000000")).json()["status"], "refused");
  enter(draw("INV 7", "5"));
  nlohmann::json corrected = draw("INV-7", "5");
  EXPECT_EQ(enter(corrected).code(), "conflict");
  corrected["try_again"] = true;
  EXPECT_EQ(enter(corrected).code(), "lookalike");
  EXPECT_EQ(drawn(), "305.00");

  nlohmann::json too_large = draw("INV.7", "125000000");
  too_large["different"] = true;
  ASSERT_EQ(enter(too_large).json()["status"], "refused");
  too_large.erase("different");
  too_large["try_again"] = true;
  EXPECT_EQ(enter(too_large).json()["status"], "refused");
}

TEST_F(TypedAgain, AnApproverIsAskedAboutWhatAnotherCopyHasEnteredMeanwhile) {
  TestService copy(consortium::kMill, *this);
  start_as_a_copy(copy);
  require_approval_above("1");
  ASSERT_EQ(enter(draw("417", "5")).json()["status"], "awaiting_approval");
  ASSERT_EQ(copy.call("enterer", "POST /v1/requests?wait=30", draw("000417", "5")).status, 200);
  ASSERT_EQ(drawn(), "305.00");
  nlohmann::json held = draw("417", "5");
  EXPECT_EQ(decide("approver", "approve", held).code(), "lookalike");
  EXPECT_EQ(drawn(), "305.00");
  held["different"] = true;
  EXPECT_EQ(decide("approver", "approve", held).status, 200);
  EXPECT_EQ(drawn(), "310.00");
}

TEST_F(TypedAgain, NorIsAFailureTriedAgainOnceAnotherCopyHasEnteredItsLookalike) {
  TestService copy(consortium::kMill, *this);
  start_as_a_copy(copy);
  require_approval_above("1");
  enter(draw("417", "5"));
  ASSERT_EQ(copy.call("enterer", "POST /v1/requests?wait=30", draw("000417", "5")).status, 200);
  ASSERT_EQ(decide("approver", "reject", draw("417", "5")).status, 200);
  ASSERT_EQ(drawn(), "305.00");
  nlohmann::json again = draw("417", "5");
  again["try_again"] = true;
  EXPECT_EQ(enter(again).code(), "lookalike");
}

TEST_F(TypedAgain, ButAnotherCopysFailureIsNoLookalikeOfItself) {
  TestService copy(consortium::kMill, *this);
  start_as_a_copy(copy);
  ASSERT_EQ(enter(draw("OTHER", "5")).status, 200);
  const auto refused = copy.call("enterer", "POST /v1/requests?wait=30", draw("417", "9000000"));
  ASSERT_EQ(refused.json()["status"], "refused");
  ASSERT_EQ(drawn(), "305.00");
  nlohmann::json again = draw("'417", "9000000");  // As a spreadsheet guards it.
  again["try_again"] = true;
  EXPECT_LT(enter(again).status, 300);
}

}  // namespace
}  // namespace pledger::service
