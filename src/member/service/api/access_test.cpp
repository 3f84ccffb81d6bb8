#include "service/api/routes.h"
#include "service/testing/story.h"

namespace pledger::service {
namespace {

using ::testing::HasSubstr;

const std::string kPassword = "a long enough password";

class Access : public Story {
 protected:
  Response set_password(const std::string& password) {
    return call("administrator", "PATCH /v1/clerks/enterer", {{"password", password}});
  }
  Response sign_in(const std::string& name, const std::string& password) {
    return call("", "POST /v1/session", {{"name", name}, {"password", password}});
  }
  // As the page calls, or without `csrf_token`, as another site could make a browser call.
  Response call_in(const Response& session, std::string_view line, const json& body = {},
                   const std::string& csrf_token = "") {
    const std::string cookie(net::find_header(session.headers, "Set-Cookie").value());
    net::HttpRequest request = request_by("", line, body.dump());
    request.headers.emplace_back("Cookie", "other=1; " + cookie.substr(0, cookie.find(';')));
    request.headers.emplace_back("X-CSRF-Token", csrf_token);
    return send(std::move(request));
  }
};

TEST_F(Access, EveryRouteRefusesStrangersAndClerksWithoutItsRole) {
  const std::map<Role, std::vector<std::string>> lacking = {
      {Role::view, {"nobody", "administrator"}},
      {Role::enter, {"nobody", "administrator", "viewer", "approver"}},
      {Role::approve, {"nobody", "administrator", "viewer", "enterer"}},
      {Role::administer, {"nobody", "viewer", "both"}},
      {Role::settle, {"nobody", "administrator", "viewer", "both"}},
      {Role::audit, {"nobody", "administrator", "viewer", "both"}}};
  std::vector<std::string> open;
  for (const Route& route : routes()) {
    const std::string line = route.method + " " + route.path;
    if (std::holds_alternative<Anyone>(route.need)) {
      open.push_back(line);
      continue;
    }
    EXPECT_EQ(call("", line).code(), "not_signed_in") << line;
    EXPECT_EQ(call("no such token", line).code(), "not_signed_in") << line;
    if (const Role* role = std::get_if<Role>(&route.need)) {
      for (const auto& clerk : lacking.at(*role)) EXPECT_EQ(call(clerk, line).code(), "forbidden");
    }
  }
  EXPECT_THAT(open, ::testing::UnorderedElementsAre(
                        "GET /", "GET /web/{file}", "GET /livez", "GET /readyz", "POST /v1/session",
                        "DELETE /v1/session", "GET /v1/session/provider",
                        "POST /v1/session/provider/begin", "POST /v1/session/provider/finish"));
}

TEST_F(Access, ACookieChangesNothingWithoutThePagesToken) {
  set_password(kPassword);
  const Response session = sign_in("Enterer", kPassword);
  EXPECT_THAT(std::string(*net::find_header(session.headers, "Set-Cookie")),
              HasSubstr("Secure; HttpOnly; SameSite=Strict"));
  EXPECT_EQ(call_in(session, "GET /v1/balances").status, 200);
  EXPECT_EQ(call_in(session, "POST /v1/requests", draw("a", "1")).code(), "bad_csrf_token");
  const std::string token = session.json()["csrf_token"];
  EXPECT_EQ(call_in(session, "POST /v1/requests", draw("b", "2"), token).status, 202);
  EXPECT_EQ(drawn(), "302.00");
  call_in(session, "DELETE /v1/session", {}, token);
  EXPECT_EQ(call_in(session, "GET /v1/balances").code(), "not_signed_in");
}

TEST_F(Access, SigningOutNeedsThePagesTokenAndMayBeDoneTwice) {
  set_password(kPassword);
  const Response session = sign_in("enterer", kPassword);
  const std::string token = session.json()["csrf_token"];
  EXPECT_EQ(call_in(session, "DELETE /v1/session").code(), "bad_csrf_token");
  EXPECT_EQ(call_in(session, "GET /v1/balances").status, 200);
  for (int sent = 0; sent < 2; ++sent) {
    EXPECT_EQ(call_in(session, "DELETE /v1/session", {}, token).status, 200);
    EXPECT_EQ(call_in(session, "GET /v1/balances").code(), "not_signed_in");
  }
}

TEST_F(Access, ASessionFollowsItsClerksRolesAndEndsWithThePasswordOrTheClerk) {
  set_password(kPassword);
  Response session = sign_in("enterer", kPassword);
  call("administrator", "PATCH /v1/clerks/enterer", {{"roles", json::array()}});
  EXPECT_EQ(call_in(session, "GET /v1/balances").code(), "forbidden");
  set_password(kPassword + "2");
  EXPECT_EQ(call_in(session, "GET /v1/session").code(), "not_signed_in");

  session = sign_in("enterer", kPassword + "2");
  call("administrator", "DELETE /v1/clerks/enterer");
  call("administrator", "POST /v1/clerks", {{"name", "enterer"}, {"roles", {"view"}}});
  EXPECT_EQ(call_in(session, "GET /v1/session").code(), "not_signed_in");
  EXPECT_EQ(call("enterer", "GET /v1/session").code(), "not_signed_in");
}

TEST_F(Access, ASessionThatIsNotUsedEndsAndSaysWhy) {
  set_password(kPassword);
  const Response session = sign_in("enterer", kPassword);
  for (int visit = 0; visit < 2; ++visit) {
    loop.run_for(Sessions::kIdleLimit - 1min);
    EXPECT_EQ(call_in(session, "GET /v1/balances").status, 200);
  }
  loop.run_for(Sessions::kIdleLimit + 1min);
  const Response late =
      call_in(session, "POST /v1/requests", draw("a", "1"), session.json()["csrf_token"]);
  EXPECT_EQ(late.code(), "not_signed_in");
  EXPECT_THAT(late.text, ::testing::HasSubstr("not in use for 30 minutes"));
  EXPECT_EQ(drawn(), "300.00");
}

TEST_F(Access, GuessingIsSlowedForKnownAndUnknownNamesAlike) {
  set_password(kPassword);
  for (const char* name : {"enterer", "stranger"}) {
    for (unsigned guess = 0; guess < Throttle::kFreeAttempts; ++guess) {
      EXPECT_EQ(sign_in(name, "a wrong guess").code(), "bad_credentials");
    }
    EXPECT_EQ(sign_in(name, kPassword).code(), "throttled");
    loop.run_for(2s);
    EXPECT_EQ(sign_in(name, kPassword).status, name == std::string("enterer") ? 200 : 401);
  }
  loop.run_for(4s);
  EXPECT_EQ(sign_in("enterer", kPassword).status, 200);
}

TEST_F(Access, GuessingDoesNotKeepOutAnotherAddressOrTheClerksOwnBrowser) {
  set_password(kPassword);
  const Response earlier = sign_in("enterer", kPassword);
  cut_power_and_restart();
  for (const char* name : {"enterer", "viewer"}) {
    while (sign_in(name, "a wrong guess").code() != "throttled") continue;
  }
  const auto attempt = [](const std::string& name) {
    return request_by("", "POST /v1/session", json{{"name", name}, {"password", kPassword}}.dump());
  };
  const auto from_own_browser = [&](net::HttpRequest request) {
    for (const auto& [header, value] : earlier.headers) {
      if (header != "Set-Cookie" || value.find("Max-Age") == std::string::npos) continue;
      request.headers.emplace_back("Cookie", value.substr(0, value.find(';')));
    }
    return send(std::move(request));
  };
  EXPECT_EQ(from_own_browser(attempt("enterer")).status, 200);
  EXPECT_EQ(from_own_browser(attempt("viewer")).code(), "throttled");
  net::HttpRequest from_elsewhere = attempt("enterer");
  from_elsewhere.client_host = "127.0.0.2";
  EXPECT_EQ(send(from_elsewhere).status, 200);
  EXPECT_EQ(send(attempt("enterer")).code(), "throttled");
}

TEST_F(Access, NoPasswordSignsInAClerkThatHasNone) {
  EXPECT_EQ(sign_in("viewer", "").code(), "bad_credentials");
  EXPECT_EQ(set_password("short").code(), "weak_password");
}

TEST_F(Access, TheLastAdministratorStays) {
  const std::string path = "/v1/clerks/administrator";
  ASSERT_EQ(call("administrator", "DELETE /v1/clerks/almighty").status, 200);
  EXPECT_EQ(call("administrator", "DELETE " + path).code(), "last_administrator");
  EXPECT_EQ(call("administrator", "DELETE " + path + "/token").code(), "last_administrator");
  EXPECT_EQ(call("administrator", "PATCH " + path, {{"roles", {"view"}}}).code(),
            "last_administrator");
  EXPECT_EQ(call("administrator", "POST /v1/clerks", {{"name", "Viewer"}}).code(), "name_taken");
}

TEST_F(Access, ARemovalSurvivesAPowerCut) {
  call("administrator", "DELETE /v1/clerks/viewer");
  cut_power_and_restart();
  EXPECT_EQ(call("viewer", "GET /v1/session").code(), "not_signed_in");
  EXPECT_EQ(call("enterer", "GET /v1/session").status, 200);
}

}  // namespace
}  // namespace pledger::service
