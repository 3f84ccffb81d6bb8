// Passwords, and those who guess them.
#include <fmt/format.h>

#include "service/testing/story.h"

namespace pledger::service {
namespace {

class Guessing : public Story {
 protected:
  Response set_password(const std::string& name, const std::string& password) {
    return call("administrator", "PATCH /v1/clerks/" + name, {{"password", password}});
  }
  // `earlier` is a sign-in that the same browser made.
  Response sign_in(const std::string& name, const std::string& password,
                   const Response& earlier = {}) {
    net::HttpRequest request =
        request_by("", "POST /v1/session", json{{"name", name}, {"password", password}}.dump());
    for (const auto& [header, value] : earlier.headers) {
      if (header != "Set-Cookie" || value.find("Max-Age") == std::string::npos) continue;
      request.headers.emplace_back("Cookie", value.substr(0, value.find(';')));
    }
    return send(std::move(request));
  }

  const std::string right = "a long enough password";
};

TEST_F(Guessing, AnAddressWaitsThoughEachGuessIsForAnotherName) {
  set_password("viewer", right);
  const Response own_browser = sign_in("viewer", right);
  int checked = 0;
  for (int guess = 0; guess < 40; ++guess) {
    checked += sign_in(fmt::format("clerk-{}", guess), "a guess").code() == "bad_credentials";
    ASSERT_EQ(sign_in("viewer", right, own_browser).status, 200);  // That forgives no guess.
  }
  EXPECT_EQ(checked, Throttle::kFreeAttempts);
}

TEST_F(Guessing, AnOfficeWhoseClerksCorrectTheirSlipsNeverWaits) {
  const std::vector<std::string> names{"viewer", "enterer", "approver"};
  for (const std::string& name : names) set_password(name, right);
  for (int round = 0; round < 4; ++round) {
    for (const std::string& name : names) ASSERT_EQ(sign_in(name, "a slip").status, 401);
    for (const std::string& name : names) ASSERT_EQ(sign_in(name, right).status, 200);
  }
}

TEST_F(Guessing, BrowsersThatTheClerkUsedBeforeShareACountAndLeaveHersAlone) {
  set_password("viewer", "the first password");
  std::vector<Response> earlier;
  while (earlier.size() < 10) earlier.push_back(sign_in("viewer", "the first password"));
  const Response last = sign_in("viewer", "the first password");
  set_password("viewer", right);
  int checked = 0;
  for (const Response& browser : earlier) {
    checked += sign_in("viewer", "a guess", browser).code() == "bad_credentials";
  }
  EXPECT_EQ(checked, Throttle::kFreeAttempts);
  EXPECT_EQ(sign_in("viewer", right, last).status, 200);
}

TEST_F(Guessing, APasswordsLengthIsInCharacters) {
  const auto of_length = [&](size_t characters) {
    std::string password;
    while (characters-- > 0) password += "密";
    return set_password("viewer", password).status;
  };
  EXPECT_EQ(of_length(11), 400);
  EXPECT_EQ(of_length(12), 200);
  EXPECT_EQ(of_length(256), 200);
  EXPECT_EQ(of_length(257), 400);
}

}  // namespace
}  // namespace pledger::service
