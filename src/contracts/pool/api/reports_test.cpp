#include <fmt/format.h>

#include <regex>

#include "contracts/pool/api/plugin.h"
#include "service/testing/story.h"

namespace pledger::service {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Reports = Story;

int64_t cents(const json& amount) {
  std::string digits = amount;
  std::erase(digits, '.');
  return std::stoll(digits);
}

std::vector<std::string> refs_in(const std::string& text) {
  static const std::regex kRef(R"x("ref":"(\w+)")x");
  return {std::sregex_token_iterator(text.begin(), text.end(), kRef, 1), {}};
}

TEST_F(Reports, AScreenMayTakeBooksThatAreASecondOldButNoOlder) {
  const json before = get("/v1/lines");
  call("enterer", "POST /v1/requests?wait=0", draw("a", "1"));
  loop.run_for(900ms);
  ledger.set_time(loop.unix_time_ms());
  ledger.seal(true);
  for (auto& relay : network.relays) relay.stuck_at = ledger.seals().size();
  ASSERT_EQ(enter(draw("a", "1")).status, 200);
  net::HttpRequest screen = request_by("viewer", "GET /v1/lines");
  screen.headers.push_back({"Cache-Control", "max-stale=1"});
  EXPECT_EQ(send(screen).json(), before);
  EXPECT_EQ(call("viewer", "GET /v1/lines").code(), "catching_up");
  EXPECT_EQ(send(screen).code(), "catching_up");
}

TEST_F(Reports, OpeningPlusEntriesIsClosingForEveryPeriod) {
  std::vector<uint64_t> times = {0};
  for (const json& order :
       {draw("a", "50"),
        draw("refused", "5000"),
        {{"operation", "repay"}, {"ref", "b"}, {"amount", "20.05"}},
        {{"operation", "release"}, {"ref", "c"}, {"amount", "7"}, {"counterparty", "alder"}}}) {
    ASSERT_EQ(enter(order).status, 200);
    loop.run_for(2s);
    times.push_back(loop.unix_time_ms());
  }
  const auto statement = [&](uint64_t from, uint64_t until) {
    return get(fmt::format("/v1/statement?from={}&until={}", time_text(from), time_text(until)));
  };
  for (size_t first = 0; first < times.size(); ++first) {
    for (size_t last = first; last < times.size(); ++last) {
      const json period = statement(times[first], times[last]);
      EXPECT_EQ(period["opening"], statement(0, times[first])["closing"]);
      for (const char* name : {"limit", "drawn", "cash"}) {
        int64_t sum = cents(period["opening"][name]);
        for (const json& entry : period["entries"]) sum += cents(entry["change"][name]);
        EXPECT_EQ(sum, cents(period["closing"][name]));
      }
    }
  }
  EXPECT_THAT(refs_in(statement(times[1], times[4]).dump()), ElementsAre("B", "C"));
  EXPECT_EQ(statement(0, times[4])["closing"], balances_json(on_ledger()));
}

TEST_F(Reports, AStatementOfSomeDaysOpensWithWhatTheEarlierDaysLeft) {
  const auto today = [&] { return time_text(loop.unix_time_ms()).substr(0, 10); };
  std::vector<std::string> days;
  for (const char* amount : {"1", "20", "40", "300"}) {
    ASSERT_EQ(enter(draw(fmt::format("d{}", days.size()), amount)).status, 200);
    loop.run_for(2s);
    days.push_back(today());
    loop.clear();  // With no timers to run, the night passes at once.
    loop.run_for(24h);
    network.keep_sealing();
    cut_power_and_restart();
    wait_until_ready();
  }
  const std::string line = fmt::format("GET /v1/statement?from={}&until={}", days[1], days[3]);
  const json period = call("viewer", line).json();
  EXPECT_EQ(period["opening"]["drawn"], "301.00");
  EXPECT_THAT(refs_in(period.dump()), ElementsAre("D1", "D2"));
  EXPECT_EQ(period["closing"]["drawn"], "361.00");
  EXPECT_EQ(period["complete"], true);
  const Response file = call("viewer", line + "&format=csv");
  EXPECT_THAT(file.text, ::testing::ContainsRegex("opening balance[^\n]*301.00"));
  EXPECT_EQ(net::find_header(file.headers, "Content-Disposition"),
            fmt::format("attachment; filename=statement-mill-{}-to-{}.csv", days[1], days[2]));
}

TEST_F(Reports, StatementsTakenBackToBackHoldEveryEntryOnce) {
  std::vector<std::string> seen;
  std::vector<std::string> entered;
  std::string from = "1970-01-01";
  const auto take_statement = [&] {
    const json statement = get("/v1/statement?from=" + from);
    EXPECT_EQ(statement["complete"], false);
    std::ranges::move(refs_in(statement.dump()), std::back_inserter(seen));
    from = statement["until"];
  };
  for (auto& relay : network.relays) relay.extra_delay = 30ms;
  network.time_for_each_feed_byte = 100us;
  for (int number = 0; number < 20; ++number) {
    entered.push_back(fmt::format("R{}", number));
    begin(request_by("enterer", "POST /v1/requests", draw(entered.back(), "1").dump()));
    loop.run_for(170ms);
    take_statement();
  }
  loop.run_for(10s);
  take_statement();
  EXPECT_THAT(seen, ::testing::UnorderedElementsAreArray(entered));
}

TEST_F(Reports, AWalletThatIsCutOffGivesNoStatementOfTimeThatItHasNotRead) {
  enter(draw("a", "1"));
  const json earlier = get("/v1/statement");
  for (auto& relay : network.relays) relay.silent = true;
  loop.run_for(30s);
  const std::string ended = time_text(loop.unix_time_ms() - 20'000);
  EXPECT_EQ(call("viewer", "GET /v1/statement?until=" + ended).code(), "catching_up");
  EXPECT_EQ(call("viewer", "GET /v1/balances/series?until=" + ended).code(), "catching_up");
  const json again = get("/v1/statement?until=" + earlier["until"].get<std::string>());
  EXPECT_EQ(again["entries"], earlier["entries"]);
  EXPECT_EQ(again["complete"], true);
}

TEST_F(Reports, APeriodThatHasNotEndedSaysWhereItStops) {
  const json open = get("/v1/statement?until=9000-01-01");
  EXPECT_EQ(open["complete"], false);
  EXPECT_LE(open["until"], time_text(loop.unix_time_ms() + 1));
  EXPECT_EQ(call("viewer", "GET /v1/statement?from=9000-01-01").code(), "too_soon");
}

TEST_F(Reports, ACsvStatementKeepsReferencesAsText) {
  enter(draw("=1+1", "1"));
  enter(draw("a\",=2", "1"));
  const std::string csv = call("viewer", "GET /v1/statement?format=csv").text;
  EXPECT_THAT(csv, HasSubstr(R"("draw","'=1+1",)"));
  EXPECT_THAT(csv, HasSubstr(R"("draw","A"",=2",)"));
}

TEST_F(Reports, WhatEndsNowHasTheAnswerJustGiven) {
  enter(draw("a", "1"));
  EXPECT_EQ(get("/v1/statement")["closing"]["drawn"], "301.00");
  enter(draw("b", "1"));
  EXPECT_EQ(get("/v1/balances/series?points=2")["points"][1]["drawn"], "302.00");
}

TEST_F(Reports, TheHistoryIsSearchedAndPaged) {
  for (const char* ref : {"x1", "müller", "x2", "x3"}) enter(draw(ref, "1"));
  enter(draw("x4", "9999"));
  const json page = get("/v1/history?search=x&status=committed&limit=2");
  EXPECT_THAT(refs_in(page.dump()), ElementsAre("X3", "X2"));
  const json rest =
      get("/v1/history?search=x&status=committed&before=" + page["next_before"].dump());
  EXPECT_THAT(refs_in(rest.dump()), ElementsAre("X1"));
  EXPECT_EQ(rest["next_before"], nullptr);
  EXPECT_EQ(get("/v1/history?search=m%C3%BC")["entries"].size(), 1);
  EXPECT_EQ(get("/v1/history?operation=repay")["entries"].size(), 0);
}

TEST_F(Reports, AClerkAndACounterpartyAreMatchedWholeAndWithOtherFilters) {
  enter(draw("x1", "1"), "both");
  enter(draw("x2", "1"), "both");
  for (const char* ref : {"x-both-1", "x-both-2", "x-alder"}) enter(draw(ref, "1"));
  enter({{"operation", "release"}, {"ref", "r"}, {"amount", "7"}, {"counterparty", "alder"}});
  const json page = get("/v1/history?clerk=Both&limit=1");
  EXPECT_THAT(refs_in(page.dump()), ElementsAre("X2"));
  const json rest = get("/v1/history?clerk=both&limit=1&before=" + page["next_before"].dump());
  EXPECT_THAT(refs_in(rest.dump()), ElementsAre("X1"));
  EXPECT_EQ(rest["next_before"], nullptr);
  EXPECT_EQ(get("/v1/history?clerk=bot")["entries"].size(), 0);
  EXPECT_THAT(refs_in(get("/v1/history?clerk=both&search=1").dump()), ElementsAre("X1"));
  EXPECT_EQ(get("/v1/history?counterparty=alder&clerk=enterer")["entries"].size(), 1);
  EXPECT_EQ(call("viewer", "GET /v1/history?from=2027-02-01&until=2027-01-01").status, 400);
}

TEST_F(Reports, TooManySearchesAtOnceAreRefusedAndOtherCallsAreNot) {
  std::vector<std::shared_ptr<const Response>> searches(5);
  for (auto& search : searches) search = begin(request_by("viewer", "GET /v1/history?search=x"));
  EXPECT_EQ(searches.back()->code(), "busy");
  EXPECT_EQ(call("viewer", "GET /v1/history").status, 200);
  EXPECT_EQ(call("viewer", "GET /v1/history?search=x").status, 200);
}

TEST_F(Reports, TheEventStreamResumesAfterARestartWithNoGapOrRepeat) {
  const auto stream = begin(request_by("viewer", "GET /v1/events"));
  enter(draw("a", "1"));
  enter(draw("b", "1"));
  loop.run_for(1s);
  EXPECT_THAT(refs_in(stream->text), ElementsAre("A", "B"));

  call("enterer", "POST /v1/requests", draw("c", "1"));
  cut_power_and_restart();
  net::HttpRequest resume = request_by("viewer", "GET /v1/events?after=0");
  resume.headers.emplace_back(
      "Last-Event-ID",
      std::to_string(std::stoull(stream->text.substr(stream->text.rfind("id: ") + 4))));
  const auto resumed = begin(resume);
  loop.run_for(10s);
  EXPECT_THAT(refs_in(resumed->text), ElementsAre("C"));
}

TEST_F(Reports, ARemovedClerksStreamEndsBeforeTheNextEvent) {
  const auto stream = begin(request_by("viewer", "GET /v1/events"));
  call("administrator", "DELETE /v1/clerks/viewer");
  enter(draw("a", "1"));
  loop.run_for(1s);
  EXPECT_TRUE(stream->is_over);
  EXPECT_THAT(refs_in(stream->text), ElementsAre());
}

}  // namespace
}  // namespace pledger::service
