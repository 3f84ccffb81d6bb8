// What a bank's clerks see, and may book, while a correction is on its way into the loan book.
#include <fmt/format.h>

#include "service/testing/story.h"

namespace pledger::service::corrections_test {
namespace {

using consortium::kAlder;
using consortium::kMill;
using enum pool::Operation;

// The mill's line has a fee of 1%.
class Corrections : public ::testing::Test, public TestService {
 protected:
  Corrections() : TestService(kAlder) {
    EXPECT_TRUE(Provenance{.has_place = true}.save(*storage));  // Another copy acts too.
    cut_power_and_restart();
    wait_until_ready();
    const pool::Details details{.terms = pool::LineTerms{.fee = {10'000}}};
    ledger.commit(kAlder, {terms, "T", {}, kMill, 0, pack(details)});
  }

  std::string ask_for(const std::string& ref, int64_t cents, const pool::Details& details = {}) {
    ledger.commit(kMill, {pay, ref, {cents}, kAlder, 0, pack(details)});
    loop.run_for(2s);
    return call("viewer", "GET /v1/payments").json().at("payments").at(0).at("id");
  }
  std::string lend(const std::string& ref, int64_t cents) {
    std::string id = ask_for(ref, cents);
    ledger.commit(kAlder, {accept, id, {}, kMill});
    loop.run_for(2s);
    return id;
  }
  Response enter(const json& order) { return call("enterer", "POST /v1/requests?wait=30", order); }
  Response wire(const std::string& ref, const std::string& wired) {
    return enter({{"operation", "pay"},
                  {"ref", ref},
                  {"counterparty", "mill"},
                  {"details", {{"wired", wired}}}});
  }
  std::string principal_of_wire(const std::string& ref, const std::string& wired) {
    const Response answer = wire(ref, wired);
    return answer.json().value("amount", answer.text);
  }

  std::shared_ptr<Response> begin_to_get(const std::string& target) {
    net::HttpRequest request = request_by("viewer", "GET " + target);
    request.headers.emplace_back("Cache-Control", "max-stale=1");
    return begin(std::move(request));
  }
  bool has_saved_a_backlog() { return !storage->list("loan_backlogs.1", {})->empty(); }
};

TEST_F(Corrections, AWireThatFollowsAReversalAtOnceIsSplitWithoutTheMistake) {
  lend("A", 10'000);
  ASSERT_EQ(principal_of_wire("SLIP", "15.00"), "14.00");
  loop.run_for(2s);
  const json reversal{{"operation", "reverse"}, {"ref", "SLIP"}};
  ASSERT_EQ(call("enterer", "POST /v1/requests?wait=0", reversal).status, 202);
  EXPECT_EQ(principal_of_wire("RIGHT", "51.00"), "50.00");
}

TEST_F(Corrections, AWireThatFollowsItsLoansAcceptanceAtOncePaysTheFee) {
  const json ids = json::array({ask_for("A", 10'000)});
  ASSERT_EQ(call("enterer", "POST /v1/payments/accept?wait=0", {{"ids", ids}}).status, 202);
  EXPECT_EQ(principal_of_wire("W", "51.00"), "50.00");
}

TEST_F(Corrections, EveryScreenShowsAllOfALongCorrectionOrNoneOfItEvenAcrossARestart) {
  lend("A", 1'000);
  const std::string second = lend("B", 10'000);
  for (int payback = 0; payback < 300; ++payback) {
    ledger.commit(kAlder, {pay, fmt::format("W{}", payback), {payback < 2 ? 490 : 1}, kMill});
  }
  loop.run_for(5s);
  const std::vector<std::string> screens{"/v1/loans", "/v1/loans?status=open&limit=10",
                                         "/v1/loans/" + second, "/v1/ageing"};
  const auto look = [&] {
    std::vector<json> shown;
    shown.reserve(screens.size());
    for (const auto& one : screens) shown.push_back(call("viewer", "GET " + one).json());
    return shown;
  };
  for (const std::string mistake : {"W0", "W1"}) {
    const std::vector<json> before = look();
    ASSERT_EQ(enter({{"operation", "reverse"}, {"ref", mistake}}).json()["status"], "committed");
    ASSERT_TRUE(loop.run_until([&] { return has_saved_a_backlog(); }, 5s));
    if (mistake == "W1") {
      storage->set_full(true);
      for (const json& shown : look()) EXPECT_TRUE(shown.contains("error")) << shown;
      cut_power_and_restart();
    }
    std::vector<std::pair<size_t, std::shared_ptr<Response>>> answers;
    while (has_saved_a_backlog() && answers.size() < 100) {
      for (size_t screen = 0; screen < screens.size(); ++screen)
        answers.emplace_back(screen, begin_to_get(screens[screen]));
      loop.run_for(500us);
    }
    loop.run_for(5s);
    const std::vector<json> after = look();
    ASSERT_NE(before, after);
    for (const auto& [screen, answer] : answers) {
      if (answer->status == 503) continue;
      ASSERT_EQ(answer->json(), after[screen]) << mistake;
    }
  }
}

TEST_F(Corrections, LinesAtEachPastTimeAreAsTheScreenShowedThemThen) {
  std::map<uint64_t, json> shown;
  const auto look = [&] {
    loop.run_for(2s);
    const uint64_t now_ms = loop.unix_time_ms();
    shown[now_ms] = call("viewer", "GET /v1/lines").json();
    loop.run_for(1s);
    ledger.set_time(loop.unix_time_ms());
  };
  look();
  lend("A", 10'000);
  look();
  ledger.commit(kAlder, {grant, "G", {700}, consortium::kBirch});
  look();
  ASSERT_EQ(principal_of_wire("SLIP", "15.00"), "14.00");
  look();
  ASSERT_EQ(enter({{"operation", "reverse"}, {"ref", "SLIP"}}).json()["status"], "committed");
  look();
  for (const auto& [time_ms, then] : shown) {
    json past = call("viewer", "GET /v1/lines?until=" + time_text(time_ms)).json();
    EXPECT_EQ(past.erase("until") + past.erase("complete"), 2U);
    EXPECT_EQ(past, then);
  }
}

// The loans are chosen in memory, and read from the disk.
TEST_F(Corrections, APageOfOpenLoansIsOfOneMomentWheneverASealArrives) {
  lend("A", 1'000);
  lend("B", 10'000);
  ledger.commit(kAlder, {pay, "W", {1'500}, kMill});
  std::vector<std::shared_ptr<Response>> answers;
  // At each millisecond, a call begins in each of the first few turns of the loop.
  std::function<void(int)> ask = [&](int more) {
    answers.push_back(begin(request_by("viewer", "GET /v1/loans?status=open&limit=10")));
    if (more > 0) loop.post([&ask, more] { ask(more - 1); });
  };
  for (auto delay = 0ms; delay < 700ms; ++delay) loop.after(delay, [&] { ask(8); });
  loop.run_for(2s);
  std::set<std::string> seen;
  for (const auto& answer : answers) {
    std::string page;
    for (const json& loan : answer->json().value("loans", json::array()))
      page += loan.value("outstanding", "") + ' ';
    if (answer->status == 200) seen.insert(page);
  }
  EXPECT_THAT(seen, ::testing::ElementsAre("10.00 100.00 ", "95.00 "));
}

}  // namespace
}  // namespace pledger::service::corrections_test
