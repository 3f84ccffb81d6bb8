// TURN-1: the test of likeness holds in a large wallet, with other details, and between copies.
#include <fmt/format.h>

#include "service/testing/second_copy.h"
#include "service/testing/story.h"

namespace pledger::service::lookalike_doors_test {
namespace {

class LikenessAtDoors : public Story {
 protected:
  void enter_many(int first, int count, const std::function<std::string(int)>& ref_of) {
    json orders = json::array();
    for (int at = first; at < first + count; ++at) orders.push_back(draw(ref_of(at), "0.01"));
    call("enterer", "POST /v1/requests/many?wait=60", {{"requests", orders}});
  }
};

TEST_F(LikenessAtDoors, ANumberIsFoundAmongManyCustomers) {
  const auto ref_of = [](int at) { return fmt::format("{}-{}", 2'500 + at, 60'000 + at); };
  for (const int first : {0, 1'000}) enter_many(first, 1'000, ref_of);
  ASSERT_EQ(drawn(), "320.00");
  EXPECT_EQ(enter(draw("61999", "0.01")).code(), "lookalike");
  EXPECT_EQ(enter(draw("61999", "0.02")).json()["status"], "committed");
}

TEST_F(LikenessAtDoors, TooManyLookalikesAreStillAQuestionButNotForARepeat) {
  enter_many(0, 300, [](int at) { return fmt::format("{}-777", 1'000 + at); });
  json order = draw("777", "0.01");
  EXPECT_EQ(enter(order).code(), "lookalike");
  order["different"] = true;
  EXPECT_EQ(enter(order).json()["status"], "committed");
  EXPECT_EQ(enter(draw("777", "0.01")).json()["repeat"], true);
}

TEST_F(LikenessAtDoors, OtherDetailsMakeNoOtherRequest) {
  const auto pay = [&](const char* ref, int days) {
    const std::chrono::sys_time<std::chrono::milliseconds> now{
        std::chrono::milliseconds(loop.unix_time_ms())};
    const std::chrono::year_month_day due(floor<std::chrono::days>(now) + std::chrono::days(days));
    const std::string date =
        fmt::format("{}-{:02}-{:02}", int(due.year()), unsigned(due.month()), unsigned(due.day()));
    return enter({{"operation", "pay"},
                  {"ref", ref},
                  {"amount", "7"},
                  {"counterparty", "alder"},
                  {"details", {{"due", date}}}});
  };
  const Response first = pay("INV-0042", 30);
  ASSERT_EQ(first.status, 200) << first.text;
  EXPECT_EQ(pay("INV 42", 31).code(), "lookalike");
}

class LikenessAtCopies : public Story {
 protected:
  void SetUp() override {
    for (TestService* each : std::array<TestService*, 2>{this, &copy}) {
      start_as_a_copy(*each);
      // As after a declaration by the other.
      const Provenance met{.has_place = true, .succession = {.has_met_other_copy = true}};
      ASSERT_TRUE(met.save(*each->storage));
      each->cut_power_and_restart();
      each->wait_until_ready();
      ASSERT_FALSE(each->context().restore.is_only_copy());
    }
    ASSERT_EQ(enter(draw("FIRST", "0.50")).status, 200);
    ASSERT_EQ(at_copy(draw("SECOND", "0.50")), "committed");
    ASSERT_EQ(drawn(), "301.00");
  }

  json at_copy(const json& order) {
    return copy.call("enterer", "POST /v1/requests?wait=30", order).json()["status"];
  }
  void delay_the_feed(Duration delay) {
    for (auto& relay : network.relays) relay.feed_delay = delay;
  }
  // The copy commits INV-0042, which this wallet reads only seconds after it has taken the order.
  json enter_unaware(const json& order, Duration lag = 3s) {
    const auto first = copy.begin(
        request_by("enterer", "POST /v1/requests?wait=30", draw("INV-0042", "70").dump()));
    delay_the_feed(lag);
    EXPECT_TRUE(loop.run_until([&] { return first->is_whole; }, 30s));
    EXPECT_EQ(first->json()["status"], "committed");
    const auto second = begin(request_by("enterer", "POST /v1/requests?wait=60", order.dump()));
    loop.run_for(2 * lag);
    delay_the_feed({});
    EXPECT_TRUE(loop.run_until([&] { return second->is_whole; }, 60s));
    return second->json();
  }

  TestService copy{consortium::kMill, *this};
};

TEST_F(LikenessAtCopies, ALookalikeOfAnUnreadCommitIsWithdrawnAndCanBeStatedToBeDifferent) {
  json order = draw("INV 42", "70");
  json answer = enter_unaware(order);
  EXPECT_EQ(answer["reason"]["code"], "withdrawn") << answer;
  EXPECT_THAT(answer["reason"].dump(), ::testing::HasSubstr("nearly the same"));
  EXPECT_EQ(drawn(), "371.00");
  order["try_again"] = true;
  EXPECT_EQ(enter(order).code(), "lookalike");
  order["different"] = true;
  EXPECT_EQ(enter(order).json()["status"], "committed");
}

// Requests that spend other notes do not fail each other on the ledger.
TEST_F(LikenessAtCopies, NothingLeavesBeforeTheOtherCopysCommitsAreRead) {
  delay_the_feed(5s);
  loop.run_for(1s);
  ASSERT_EQ(at_copy(draw("INV-0042", "70")), "committed");
  const auto records = [&] {
    return std::ranges::count_if(network.envelopes, [](const auto& envelope) {
      return !std::holds_alternative<protocol::Confirm>(envelope.call);
    });
  };
  const auto before = records();
  ASSERT_EQ(call("enterer", "POST /v1/requests", draw("INV 42", "70")).status, 202);
  loop.run_for(2s);
  EXPECT_EQ(records(), before);
}

TEST_F(LikenessAtCopies, ADrawAndPayIsWithdrawnWhole) {
  json answer = enter_unaware(
      {{"operation", "draw-and-pay"}, {"ref", "42"}, {"amount", "70"}, {"counterparty", "alder"}});
  EXPECT_THAT(answer.dump(), ::testing::HasSubstr("withdrawn"));
  EXPECT_EQ(drawn(), "371.00");
}

TEST_F(LikenessAtCopies, OneThatWasStatedToBeDifferentGoes) {
  json order = draw("INV 42", "70");
  order["different"] = true;
  EXPECT_EQ(enter_unaware(order)["status"], "committed");
}

TEST_F(LikenessAtCopies, SoDoesAnotherAmount) {
  EXPECT_EQ(enter_unaware(draw("INV 42", "71"))["status"], "committed");
}

// Whichever is on its way when the other is read may commit, and both must end.
TEST_F(LikenessAtCopies, TwoThatRaceBothEndAndOneCommits) {
  for (int lag = 0; lag < 40; ++lag) {
    const std::string number = std::to_string(100 + lag);
    const auto order = [&](const std::string& ref) {
      return request_by("enterer", "POST /v1/requests?wait=60", draw(ref, "1").dump());
    };
    network.commit_time = 20ms + (lag % 2) * 400ms;
    const auto first = copy.begin(order("INV-" + number));
    loop.run_for(lag * 25ms);
    const auto second = begin(order(number));
    ASSERT_TRUE(loop.run_until([&] { return first->is_whole && second->is_whole; }, 50s));
    EXPECT_THAT(first->text + second->text, ::testing::HasSubstr("\"committed\""));
    EXPECT_THAT((std::array{first->status, second->status}), ::testing::Each(::testing::Ne(202)));
    loop.run_for(2s);
  }
}

TEST_F(LikenessAtCopies, ARowThatWaitedInItsFileIsNotDrawnAfterACopysLookalike) {
  max_pending = 500;
  cut_power_and_restart();
  wait_until_ready();
  std::string rows;
  for (int row = 0; row < 6'000; ++row) rows += fmt::format("INV-{},draw,0.01\n", 10'000 + row);
  ASSERT_EQ(upload(rows).status, 202);
  ASSERT_EQ(at_copy(draw("15999", "0.01")), "committed");
  ASSERT_TRUE(
      loop.run_until([&] { return context().wallet.find({}, "15999").value().has_value(); }, 5s));
  ASSERT_FALSE(context().wallet.find({}, "INV-15999").value()) << "the row must still be waiting";
  loop.run_for(120s);
  EXPECT_EQ(drawn(), "361.00");
}

}  // namespace
}  // namespace pledger::service::lookalike_doors_test
