#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include "service/api/noted_answers.h"
#include "service/testing/story.h"

namespace pledger::service {
namespace {

class SecurityLog : public Story {
 protected:
  void SetUp() override {
    call("administrator", "POST /v1/clerks", {{"name", "siem"}, {"roles", {"audit"}}});
    token_ = call("administrator", "POST /v1/clerks/siem/token").json().at("token");
    call(token_, "GET /v1/session");
    new_events();
  }

  // Those that have come since the last call, read in small pages.
  std::vector<json> new_events() {
    loop.run_for(EventIntake::kPeriod + 2s);
    std::vector<json> events;
    while (true) {
      const json page = call(token_, "GET /v1/security-log?limit=7&after=" + after_.dump()).json();
      after_ = page.at("next_after");
      if (page.at("events").empty()) return events;
      for (const json& event : page.at("events")) events.push_back(event);
    }
  }
  // Each as its type and the values that it has of these fields, without the uses of tokens.
  std::vector<std::string> new_lines(const std::vector<std::string>& fields) {
    std::vector<std::string> lines;
    for (const json& event : new_events()) {
      std::vector<std::string> words{event.at("type")};
      for (const std::string& field : fields) {
        const json& value = event.at(field);
        if (value.is_null()) continue;
        words.push_back(value.is_string() ? value.get<std::string>() : value.dump());
      }
      if (words.front() != "token.used") lines.push_back(absl::StrJoin(words, " "));
    }
    return lines;
  }
  Response try_password(const std::string& name, const std::string& password) {
    return call("", "POST /v1/session", {{"name", name}, {"password", password}});
  }

  std::string token_;
  json after_ = 0;
};

TEST_F(SecurityLog, HasSignInsFailuresChangesAndExportsInOrder) {
  const std::string password = "a long enough password";
  call("administrator", "PATCH /v1/clerks/viewer", {{"password", password}, {"roles", {"enter"}}});
  try_password("viewer", "a wrong guess");
  try_password("my-password-in-the-wrong-box", "");
  try_password("viewer", password);
  call("no such token", "GET /v1/balances");
  call("", "GET /v1/session");
  call("viewer", "GET /v1/clerks");
  call("viewer", "GET /v1/balances");
  ASSERT_EQ(call("viewer", "GET /v1/statement?format=csv").status, 200);
  call("administrator", "POST /v1/disclosure/viewing-key");
  call("administrator", "DELETE /v1/clerks/viewer");
  EXPECT_THAT(
      new_lines({"clerk", "route", "subject", "roles", "reason"}),
      ::testing::ElementsAre(
          "password.changed administrator PATCH /v1/clerks/{name} viewer",
          R"(clerk.changed administrator PATCH /v1/clerks/{name} viewer ["enter"])",
          "sign_in.failed viewer POST /v1/session bad_credentials",
          "sign_in.failed POST /v1/session bad_credentials",
          "sign_in.succeeded viewer POST /v1/session",
          "credential.refused GET /v1/balances not_signed_in",
          "access.denied viewer GET /v1/clerks forbidden", "data.exported viewer GET /v1/statement",
          "key.exported administrator POST /v1/disclosure/viewing-key",
          "clerk.removed administrator DELETE /v1/clerks/{name} viewer"));
}

TEST_F(SecurityLog, HoldsNoAmountOrReference) {
  require_approval_above("77.53");
  enter(draw("INVOICE-ZQ", "41.97"));
  call("administrator", "PUT /v1/policy", {{"approval_above", "88.31"}});
  call("approver", "POST /v1/consents",
       {{"administrator", "administrator"}, {"change", "raise the approval amount to 88.31"}});
  call("administrator", "GET /v1/requests?operation=draw&ref=INVOICE-ZQ");
  call("administrator", "GET /v1/payments/INVOICE-ZQ");
  std::string all;
  for (json event : new_events()) {
    event.erase("time");
    all += event.dump();
  }
  EXPECT_THAT(all, ::testing::HasSubstr("consent.given"));
  EXPECT_THAT(all, ::testing::Not(::testing::ContainsRegex(R"(77\.53|41\.97|88\.31|INVOICE)")));
}

TEST_F(SecurityLog, ItsRoleReadsNothingElse) {
  for (const Route& route : routes()) {
    if (std::holds_alternative<Anyone>(route.need) || route.path.starts_with("/v1/session") ||
        route.path == "/v1/security-log") {
      continue;
    }
    EXPECT_EQ(call(token_, route.method + " " + route.path).code(), "forbidden") << route.path;
  }
}

TEST_F(SecurityLog, NamesOnlyRoutesThatExist) {
  for (const NotedRoute& noted : noted_routes()) {
    EXPECT_TRUE(std::ranges::any_of(routes(), [&](const Route& route) {
      return route.method + " " + route.path == noted.route;
    })) << noted.route;
  }
}

TEST_F(SecurityLog, AProgramHasOneLineAnHourForEachAddress) {
  for (const char* address : {"192.0.2.1", "192.0.2.1", "192.0.2.2", "192.0.2.1"}) {
    net::HttpRequest request = request_by("viewer", "GET /v1/session");
    request.client_host = address;
    send(request);
  }
  const std::vector<json> events = new_events();
  ASSERT_EQ(events.size(), 2U);
  EXPECT_EQ(events[0]["type"], "token.used");
  EXPECT_EQ(events[1]["address"], "192.0.2.2");
}

TEST_F(SecurityLog, AFloodIsCountedInFewLines) {
  constexpr uint64_t kCalls = 5'000;
  for (uint64_t index = 0; index < kCalls; ++index) {
    net::HttpRequest request = request_by("a guess", "GET /v1/balances");
    request.client_host = fmt::format("2001:db8::{:x}", index % 997);
    begin(request);
  }
  const std::vector<json> events = new_events();
  uint64_t counted = 0;
  for (const json& event : events) counted += event.at("count").get<uint64_t>();
  EXPECT_EQ(counted, kCalls);
  EXPECT_LE(events.size(), EventIntake::kLinesAtOnce + EventIntake::kTallies + 1);
}

TEST_F(SecurityLog, FailuresPushOutOnlyOlderFailures) {
  wallet::Store& store = context().wallet.store();
  EventLog log(loop, store);
  ASSERT_TRUE(log.load());
  const size_t before = log.list(0, SIZE_MAX).value().size();
  for (uint64_t index = 0; index < EventLog::kKeptFailures + 50; ++index) {
    log.add({EventType::sign_in_failed}, index);
  }
  const std::vector<EventLog::Line> lines = log.list(0, SIZE_MAX).value();
  ASSERT_EQ(lines.size(), before + EventLog::kKeptFailures);
  EXPECT_EQ(lines[before].count, 50U);
}

TEST_F(SecurityLog, AReaderGoesOnThroughAPowerCutAndARestore) {
  const std::shared_ptr<wallet::MemoryStorage> backup = storage->after_power_cut();
  for (int round = 0; round < 3; ++round) call("viewer", "GET /v1/clerks");
  loop.run_for(2s);
  cut_power_and_restart();
  wait_until_ready();
  EXPECT_EQ(new_lines({}).size(), 3U);

  put_back(backup);
  wait_until_ready();
  token_ = call("admin", "POST /v1/clerks/siem/token").json().at("token");
  // The operator's reset has a line too, but that is dated by the real clock.
  EXPECT_THAT(new_lines({"subject"}), ::testing::Contains("token.issued siem"));
}

}  // namespace
}  // namespace pledger::service
