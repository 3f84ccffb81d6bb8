#include "service/api/routes.h"
#include "service/testing/story.h"

namespace pledger::service {
namespace {

using Requests = Story;

TEST_F(Requests, ARepeatGetsTheFirstAnswerAndOtherContentIsAConflict) {
  json first = enter(draw("inv-1", "40")).json();
  EXPECT_EQ(first["status"], "committed");
  EXPECT_EQ(first["repeat"], false);
  first["repeat"] = true;
  EXPECT_EQ(enter(draw(" ＩＮＶ-1", "40.00"), "both").json(), first);

  const Response conflict = enter(draw("inv-1", "41"));
  EXPECT_EQ(conflict.code(), "conflict");
  EXPECT_EQ(conflict.json()["error"]["request"]["amount"], "40.00");
  EXPECT_EQ(drawn(), "340.00");
}

TEST_F(Requests, RunningOutOfTimeIsPendingAndNeverAFailure) {
  set_validators(Validator::silent);
  const Response waited = enter(draw("slow", "5"));
  EXPECT_EQ(waited.status, 202);
  EXPECT_EQ(waited.json()["status"], "pending");
  EXPECT_EQ(get("/v1/balances")["in_flight"], "5.00");
  EXPECT_EQ(get("/v1/requests/pending")["requests"][0]["ref"], "SLOW");
  set_validators(Validator::up);
  EXPECT_EQ(status_of_draw("slow"), "committed");
}

TEST(Flood, SixHundredCallsAtOnceDoNotHoldUpAColleague) {
  TestService service(consortium::kMill,
                      consortium::TestLedger(consortium::sample_consortium(8)).genesis(), 8);
  for (int number = 0; number < 600; ++number) {
    service.begin(TestService::request_by("enterer", "POST /v1/requests?wait=60",
                                          draw(std::to_string(number), "1").dump()));
  }
  service.loop.run_for(50ms);
  const Instant entered = service.loop.now();
  EXPECT_EQ(service.call("both", "POST /v1/requests?wait=60", draw("own", "1")).json()["status"],
            "committed");
  EXPECT_LT(service.loop.now() - entered, 1500ms);
}

TEST_F(Requests, AnAcknowledgedRequestSurvivesAPowerCut) {
  ASSERT_EQ(call("enterer", "POST /v1/requests", draw("kept", "5")).status, 202);
  cut_power_and_restart();
  EXPECT_EQ(call("viewer", "GET /v1/balances").code(), "catching_up");
  EXPECT_EQ(call("", "GET /readyz").status, 503);
  wait_until_ready();
  EXPECT_EQ(status_of_draw("kept"), "committed");
  EXPECT_EQ(drawn(), "305.00");
}

TEST_F(Requests, ARefusalStandsUntilAClerkTriesAgain) {
  json order = draw("big", "800");
  EXPECT_EQ(enter(order).json()["reason"]["code"], "no_room");
  enter({{"operation", "repay"}, {"ref", "r"}, {"amount", "100"}});
  EXPECT_EQ(enter(order).json()["status"], "refused");
  order["try_again"] = true;
  EXPECT_EQ(enter(order).json()["status"], "committed");
  EXPECT_EQ(enter(order).json()["repeat"], true);
  EXPECT_EQ(drawn(), "1000.00");
}

class CallsMadeAgain : public Story {
 protected:
  json post(const std::string& id, const std::string& target, const std::string& body) {
    net::HttpRequest request = request_by("enterer", "POST " + target, body);
    request.headers.emplace_back(kCallHeader, id);
    return send(std::move(request)).json();
  }
  json post(const std::string& id, const json& order) {
    return post(id, "/v1/requests?wait=30", order.dump());
  }
  void take_over() {
    cut_power_and_restart();
    wait_until_ready();
  }
};

TEST_F(CallsMadeAgain, OnlyTheCallThatEnteredARequestOrAFileIsNoRepeat) {
  const auto expect_repeat = [&](const std::string& id, bool is_repeat) {
    EXPECT_EQ(post(id, draw("a", "5"))["repeat"], is_repeat);
    EXPECT_EQ(post(id, "/v1/imports", "ref,operation,amount\nb,draw,2\n")["repeat"], is_repeat);
  };
  expect_repeat("first", false);
  expect_repeat("second", true);
  take_over();
  expect_repeat("first", false);
  expect_repeat("second", true);
  EXPECT_EQ(drawn(), "307.00");
}

TEST_F(CallsMadeAgain, TryingAgainMakesOneRound) {
  json order = draw("big", "800");
  ASSERT_EQ(post("first", order)["status"], "refused");
  order["try_again"] = true;
  const json receipt = post("second", order)["receipt"];
  take_over();
  EXPECT_EQ(post("second", order)["receipt"], receipt);
  EXPECT_NE(post("third", order)["receipt"], receipt);
}

TEST_F(CallsMadeAgain, OldCallsLeaveTheStore) {
  for (const char* ref : {"a", "b", "c"}) post(ref, draw(ref, "1"));
  loop.run_for(RecentCalls::kMemory);
  post("d", draw("d", "1"));
  EXPECT_EQ(storage->list("recent_calls.1", {}).value().size(), 1);
}

TEST_F(Requests, BadInputGetsItsCodeAndChangesNothing) {
  const auto with = [](const char* name, const json& value) {
    json order = draw("a", "1");
    order[name] = value;
    return order.dump();
  };
  const std::string deep = std::string(100'000, '[') + std::string(100'000, ']');
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "bad_request"},
      {"[]", "bad_request"},
      {"{\"ref\":\"\xFF\"}", "bad_request"},
      {R"({"operation":"draw","ref":"a","amount":"1","amount":"2"})", "bad_request"},
      {"{\"ref\":" + deep + "}", "bad_request"},
      {with("amount", 1.5), "bad_request"},
      {with("amout", "1"), "bad_request"},
      {with("try_again", "yes"), "bad_request"},
      {with("amount", "0"), "bad_amount"},
      {with("amount", "-1"), "bad_amount"},
      {with("amount", "1.005"), "bad_amount"},
      {with("operation", "mint"), "bad_operation"},
      {with("ref", std::string(65, 'x')), "bad_ref"},
      {with("counterparty", "stranger"), "bad_counterparty"},
      {with("operation", "pay"), "bad_counterparty"},
      {std::string(kMaxJsonBytes + 1, ' '), "body_too_large"}};
  for (const auto& [body, code] : cases) {
    EXPECT_EQ(send(request_by("enterer", "POST /v1/requests", body)).code(), code)
        << body.substr(0, 80);
  }
  for (const std::string target :
       {"/v1/history?limit=0", "/v1/history?serch=a", "/v1/history?from=yesterday",
        "/v1/history?status=%FF", "/v1/statement?from=2027-02-01&until=2027-01-01"}) {
    EXPECT_EQ(call("viewer", "GET " + target).code(), "bad_request") << target;
  }
  EXPECT_EQ(call("enterer", "PUT /v1/requests").code(), "method_not_allowed");
  EXPECT_EQ(call("viewer", "GET /v1/imports/nonsense").code(), "not_found");
  EXPECT_EQ(drawn(), "300.00");
  EXPECT_EQ(get("/v1/history")["entries"].size(), get("/v1/statement")["entries"].size());
}

TEST(Body, IsReadAsStrictlyOnEveryRoute) {
  TestService service;
  const auto code_for = [&](const std::string& body) {
    return service.send(service.request_by("viewer", "POST /v1/governance/proposals", body)).code();
  };
  EXPECT_EQ(code_for(R"({"action":"freeze"})"), "");
  EXPECT_EQ(code_for(R"({"action":"reopen","action":"freeze"})"), "bad_document");
  const std::string deep = std::string(100'000, '[') + std::string(100'000, ']');
  EXPECT_EQ(code_for(R"({"action":"freeze","more":)" + deep + "}"), "bad_document");
}

}  // namespace
}  // namespace pledger::service
