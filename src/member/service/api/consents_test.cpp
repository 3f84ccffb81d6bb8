// What one administrator can and cannot get with the consents that an approver gives.
#include <random>

#include "service/testing/story.h"
#include "testing/seeds.h"

namespace pledger::service {
namespace {

using ::testing::HasSubstr;

class ConsentOffice : public TestService {
 public:
  ConsentOffice() {
    EXPECT_EQ(administer("PUT /v1/policy", {{"approval_above", "100"}}).status, 200);
  }

  Response administer(std::string_view line, const json& body = {}) {
    return call("administrator", line, body);
  }
  json asked() { return call("approver", "GET /v1/consents").json()["changes"]; }
  // Returns the words that the approver agreed to.
  std::string consent_to(const json& change) {
    EXPECT_EQ(call("approver", "POST /v1/consents", change).status, 200);
    return change["change"];
  }
};

class Consenting : public ::testing::Test, public ConsentOffice {};

TEST_F(Consenting, AConsentToARoleDoesNotOutlastNewCredentials) {
  const json promotion = {{"roles", {"approve"}}};
  ASSERT_EQ(administer("PATCH /v1/clerks/enterer", promotion).code(), "needs_consent");
  consent_to(asked().back());
  ASSERT_EQ(administer("PATCH /v1/clerks/enterer", {{"roles", {"view"}}}).status, 200);
  ASSERT_EQ(administer("POST /v1/clerks/enterer/token").status, 200);

  const Response refused = administer("PATCH /v1/clerks/enterer", promotion);
  ASSERT_EQ(refused.code(), "needs_consent");
  EXPECT_THAT(consent_to(asked().back()), HasSubstr("keeping the token that an administrator"));
  ASSERT_EQ(administer("POST /v1/clerks/enterer/token").status, 200);
  EXPECT_EQ(administer("PATCH /v1/clerks/enterer", promotion).code(), "needs_consent");
}

class ALapsedConsent : public Consenting {
 protected:
  void SetUp() override {
    ASSERT_EQ(raise().code(), "needs_consent");
    consent_to(asked().back());
  }
  Response raise(const std::string& clerk = "administrator") {
    return call(clerk, "PUT /v1/policy", {{"approval_above", "900000"}});
  }
  // Makes a change with the consent of another approver, if it needs one.
  Response change(std::string_view line, const json& body = {}) {
    Response first = call("almighty", line, body);
    if (first.code() != "needs_consent") return first;
    const json changes = call("both", "GET /v1/consents").json()["changes"];
    EXPECT_EQ(call("both", "POST /v1/consents", changes.back()).status, 200);
    return call("almighty", line, body);
  }
  void expect_to_be_asked_again() {
    cut_power_and_restart();
    wait_until_ready();
    const json changes = call("both", "GET /v1/consents").json()["changes"];
    ASSERT_EQ(changes.size(), 1);
    EXPECT_EQ(raise().code(), "needs_consent");
    ASSERT_EQ(call("both", "POST /v1/consents", changes.back()).status, 200);
    EXPECT_EQ(raise().status, 200);
  }
};

TEST_F(ALapsedConsent, EndsWithItsApprover) {
  ASSERT_EQ(change("DELETE /v1/clerks/approver").status, 200);
  expect_to_be_asked_again();
}

TEST_F(ALapsedConsent, DoesNotComeBackWithTheRole) {
  ASSERT_EQ(change("PATCH /v1/clerks/approver", {{"roles", {"view"}}}).status, 200);
  ASSERT_EQ(change("PATCH /v1/clerks/approver", {{"roles", {"approve"}}}).status, 200);
  expect_to_be_asked_again();
}

TEST_F(ALapsedConsent, EndsWithTheTokenThatGaveIt) {
  ASSERT_EQ(change("POST /v1/clerks/approver/token").status, 200);
  expect_to_be_asked_again();
}

TEST_F(ALapsedConsent, DoesNotPassToTheAdministratorsNamesake) {
  ASSERT_EQ(change("DELETE /v1/clerks/administrator").status, 200);
  ASSERT_EQ(
      change("POST /v1/clerks", {{"name", "administrator"}, {"roles", {"administer"}}}).status,
      201);
  const std::string token = change("POST /v1/clerks/administrator/token").json()["token"];
  EXPECT_EQ(raise(token).code(), "needs_consent");
}

TEST_F(ALapsedConsent, IsNotOneThatOutlastsARestartAndAColleaguesRemoval) {
  ASSERT_EQ(change("DELETE /v1/clerks/enterer").status, 200);
  cut_power_and_restart();
  wait_until_ready();
  EXPECT_EQ(raise().status, 200);
}

TEST(ConsentsAlone, AConsentLastsADayFromWhenItWasGiven) {
  testing::VirtualLoop loop;
  wallet::Store store(loop, loop, std::make_shared<wallet::MemoryStorage>());
  Staff staff(store);
  ASSERT_TRUE(staff.add({"olga", {Role::approve}, "", hash_token("olga")}));
  Consents consents(loop, staff);
  for (const auto& [delay, holds] : {std::pair(23h, true), std::pair(25h, false)}) {
    ASSERT_FALSE(consents.require("ada", "remove the approval amount"));
    loop.run_for(22h);
    ASSERT_TRUE(consents.give("olga", "ada", "remove the approval amount"));
    loop.run_for(delay);
    EXPECT_EQ(consents.require("ada", "remove the approval amount").has_value(), holds);
  }
}

TEST_F(Consenting, ACallThatIsRefusedUsesUpNoConsent) {
  const json joiner = {{"name", "joiner"}, {"roles", {"enter"}}};
  ASSERT_EQ(administer("POST /v1/clerks", joiner).code(), "needs_consent");
  consent_to(asked().back());
  ASSERT_EQ(administer("POST /v1/clerks", {{"name", "joiner"}}).status, 201);
  ASSERT_EQ(administer("POST /v1/clerks", joiner).code(), "name_taken");
  ASSERT_EQ(administer("DELETE /v1/clerks/joiner").status, 200);
  EXPECT_EQ(administer("POST /v1/clerks", joiner).status, 201);
}

TEST_F(Consenting, FurtherQuestionsNeverPushOutAConsent) {
  const auto add = [&](size_t number) {
    return administer("POST /v1/clerks",
                      {{"name", "joiner-" + std::to_string(number)}, {"roles", {"enter"}}});
  };
  ASSERT_EQ(add(0).code(), "needs_consent");
  consent_to(asked().back());
  for (size_t number = 1; number < Consents::kMaxAsked; ++number) {
    ASSERT_EQ(add(number).code(), "needs_consent");
  }
  EXPECT_EQ(add(Consents::kMaxAsked).code(), "too_many_pending");
  EXPECT_EQ(add(0).status, 201);
  EXPECT_EQ(add(Consents::kMaxAsked).code(), "needs_consent");
}

// The approver consents to anything about the colleague, unless it mentions a token.
TEST(ConsentingAtRandom, NoOrderOfChangesGivesAnAdministratorAColleaguesPower) {
  const std::vector<json> role_lists = {{"view"}, {"enter"}, {"approve"}, {"enter", "approve"}};
  for (const uint32_t seed : test_seeds(1, 12)) {
    std::mt19937 dice(seed);
    ConsentOffice office;
    std::vector<std::string> tokens;
    for (int step = 0; step < 40; ++step) {
      const json& roles = role_lists[dice() % role_lists.size()];
      const uint32_t move = dice() % 10;
      if (move < 4) {
        office.administer("PATCH /v1/clerks/enterer", {{"roles", roles}});
      } else if (move < 6) {
        const Response issued = office.administer("POST /v1/clerks/enterer/token");
        if (issued.status == 200) tokens.push_back(issued.json()["token"]);
      } else if (move == 6) {
        office.administer("DELETE /v1/clerks/enterer");
        office.administer("POST /v1/clerks", {{"name", "enterer"}, {"roles", roles}});
      } else {
        for (const json& change : office.asked()) {
          const std::string words = change["change"];
          if (words.find("token") == std::string::npos) office.consent_to(change);
        }
      }
      if (tokens.empty()) continue;
      const Response session = office.call(tokens.back(), "GET /v1/session");
      if (session.status != 200) continue;
      ASSERT_EQ(session.json()["roles"], json({"view"})) << "seed " << seed << ", step " << step;
    }
  }
}

}  // namespace
}  // namespace pledger::service
