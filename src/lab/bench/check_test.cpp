#include "bench/check.h"

#include <gmock/gmock.h>

#include "base/files.h"
#include "base/temp_dir.h"
#include "bench/generate.h"

namespace pledger::bench {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

// An exporter with 100 of room. Each request is answered before the next, unless a test says so.
class CheckTest : public ::testing::Test {
 protected:
  void add(Operation operation, const std::string& ref, int64_t cents, Outcome outcome) {
    const double at_s = 10.0 * answers.size();
    workload.requests.push_back({at_s, operation, 1, "c1", ref, {cents}});
    answers.emplace_back(Answered{outcome, at_s, at_s + 1});
  }
  std::vector<std::string> problems(int64_t drawn_cents, pool::Balances returned = {}) {
    Results results(workload);
    results.answers = answers;
    results.closings[1] = Closing{{100}, {drawn_cents}, returned};
    return check(workload, results);
  }

  Workload workload{
      {.members = {{"bank", notes::Role::bank, {500}}, {"firm", notes::Role::exporter}},
       .limits = {{"firm", "bank", {100}, {0}}}}};
  std::vector<std::optional<Answered>> answers;
};

TEST_F(CheckTest, PassesRightAnswers) {
  add(Operation::draw, "A", 70, Outcome::committed);
  add(Operation::draw, "B", 31, Outcome::refused);
  add(Operation::repay, "C", 20, Outcome::committed);
  add(Operation::draw, " b", 31, Outcome::refused);
  add(Operation::draw, "A", 71, Outcome::conflict);
  EXPECT_THAT(problems(50), IsEmpty());
  EXPECT_THAT(problems(51), Contains(HasSubstr("do not add up")));
}

TEST_F(CheckTest, CountsWhatABankReturned) {
  add(Operation::release, "R", 60, Outcome::committed);
  workload.requests.back().to = 0;
  add(Operation::draw, "A", 100, Outcome::committed);
  EXPECT_THAT(problems(100, {.room = {60}}), IsEmpty());
  EXPECT_THAT(problems(100), Contains(HasSubstr("overdrew")));
  EXPECT_THAT(problems(100, {{60}, {}, {1}}), Contains(HasSubstr("got back more")));
}

TEST_F(CheckTest, CatchesAnOverdraftThatALaterRepaymentHides) {
  add(Operation::draw, "A", 101, Outcome::committed);
  add(Operation::repay, "B", 50, Outcome::committed);
  EXPECT_THAT(problems(51), Contains(HasSubstr("overdrew")));
}

TEST_F(CheckTest, ARefusalNeedsARivalThatOverlapsIt) {
  add(Operation::draw, "A", 60, Outcome::refused);
  add(Operation::draw, "B", 60, Outcome::committed);
  EXPECT_THAT(problems(60), Contains(HasSubstr("covered throughout")));
  answers[0]->answered_s = 12;
  EXPECT_THAT(problems(60), IsEmpty());
}

TEST_F(CheckTest, CatchesWrongRepeatsAndMissingAnswers) {
  add(Operation::draw, "A", 10, Outcome::committed);
  add(Operation::draw, "A", 10, Outcome::refused);
  add(Operation::draw, "A", 11, Outcome::committed);
  add(Operation::draw, "B", 10, Outcome::committed);
  answers[3].reset();
  EXPECT_THAT(problems(10), ::testing::ElementsAre(HasSubstr("another outcome"),
                                                   HasSubstr("conflict"), HasSubstr("no answer")));
}

TEST(WorkloadFile, ReadsWhatItWritesAndNamesABadLine) {
  const TempDir folder;
  const auto file = folder.path() / "workload.jsonl";
  const Workload made = generate({.banks = 2, .exporters = 9, .rate = 100, .seconds = 2});
  ASSERT_TRUE(write_workload(file, made));
  const Workload read = read_workload(file).value();
  ASSERT_EQ(read.requests.size(), made.requests.size());
  EXPECT_EQ(read.requests.back().amount, made.requests.back().amount);
  EXPECT_EQ(opening_balances(read), opening_balances(made));

  ASSERT_TRUE(write_file(file, as_bytes("\n{\"op\":\"member\",\"party\":\"a\"}\n")));
  EXPECT_THAT(read_workload(file).error().message, HasSubstr("line 2"));
}

}  // namespace
}  // namespace pledger::bench
