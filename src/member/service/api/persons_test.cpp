// One person is one clerk, whatever tokens her provider gives her, and no longer than it vouches.
#include "service/api/test_sign_on.h"

namespace pledger::service {
namespace {

// The claims of one person's ID token and of her access token.
struct TwoFaces {
  json page;
  json tool;
};
const TwoFaces kEntra{{{"sub", "for the page"}, {"oid", "7d1f"}},
                      {{"sub", "for the tool"}, {"oid", "7d1f"}, {"preferred_username", nullptr}}};
const TwoFaces kOkta{{{"sub", "00u1"}},
                     {{"sub", "alee"}, {"uid", "00u1"}, {"preferred_username", nullptr}}};

class Persons : public SigningOn {
 protected:
  void SetUp() override {
    SigningOn::SetUp();
    ASSERT_EQ(set({{"keep_passwords", true}}).status, 200);
  }

  Response approve_on_page(const Response& signed_in, const json& request) {
    const std::string cookie(net::find_header(signed_in.headers, "Set-Cookie").value());
    net::HttpRequest approval =
        request_by("", "POST /v1/approvals/approve", json{{"requests", {request}}}.dump());
    approval.headers.emplace_back("Cookie", cookie.substr(0, cookie.find(';')));
    approval.headers.emplace_back("X-CSRF-Token", signed_in.json().at("csrf_token"));
    return send(std::move(approval));
  }
  json name_of(const std::string& bearer) {
    return call(bearer, "GET /v1/session").json().value("name", json());
  }
  // Release 0.7 knew a person only by `sub`, and saved no ties.
  void enrol_as_in_0_7(const std::string& name, const json& claims) {
    ASSERT_EQ(name_of(token(name, "clerks", {{"sub", claims["sub"]}})), name);
  }
};

class EachProvider : public Persons, public ::testing::WithParamInterface<TwoFaces> {};
INSTANTIATE_TEST_SUITE_P(Persons, EachProvider, ::testing::Values(kEntra, kOkta),
                         [](const auto& info) { return info.index == 0 ? "Entra" : "Okta"; });

TEST_P(EachProvider, SheApprovesNothingThatHerTokenEntered) {
  require_approval_above("10");
  const Response page = sign_on_as("ann", "heads", GetParam().page);
  const std::string tool = token("ann", "heads", GetParam().tool);
  EXPECT_EQ(enter(draw("a", "500"), tool).json()["entered_by"], "ann");
  EXPECT_EQ(approve_on_page(page, draw("a", "500")).code(), "own_request");
  enter(draw("b", "20"));
  EXPECT_EQ(decide(tool, "approve", draw("b", "20")).status, 200);
}

TEST_P(EachProvider, HerTokenWaitsForHerFirstSignInAndTakesNoName) {
  json named = GetParam().tool;
  named.erase("preferred_username");
  const std::string tool = token("ann", "clerks", named);
  EXPECT_EQ(call(tool, "GET /v1/session").code(), "forbidden");
  EXPECT_EQ(sign_on_as("ann", "clerks", GetParam().page).status, 200);
  loop.run_for(2s);
  restart();
  EXPECT_EQ(name_of(tool), "ann");
}

TEST_P(EachProvider, TwoClerksOfAnEarlierReleaseGoOnAndBecomeOne) {
  enrol_as_in_0_7("ann", GetParam().page);
  enrol_as_in_0_7("twin", GetParam().tool);
  require_approval_above("10");
  const std::string tool = token("twin", "clerks", GetParam().tool);
  ASSERT_EQ(enter(draw("a", "500"), tool).json()["entered_by"], "twin");
  const Response page = sign_on_as("ann", "heads", GetParam().page);
  EXPECT_EQ(approve_on_page(page, draw("a", "500")).code(), "own_request");
  EXPECT_EQ(name_of(tool), "ann");
  EXPECT_EQ(context().staff.find("twin"), nullptr);
  loop.run_for(2s);
  restart();
  EXPECT_EQ(approve_on_page(sign_on_as("ann", "heads", GetParam().page), draw("a", "500")).code(),
            "own_request");
}

TEST_F(Persons, ATokenWithNoTieIsRefusedIfItMayBeAnApprovers) {
  ASSERT_EQ(sign_on_as("ann", "heads", {{"sub", "for the page"}}).status, 200);
  for (const json& claims : {json{{"oid", "7d1f"}}, json{{"auth_time", 1}}, json{{"amr", {"pwd"}}}})
    EXPECT_EQ(call(token("tool", "clerks", claims), "GET /v1/session").code(), "forbidden");
  EXPECT_EQ(call(token("tool", "heads"), "GET /v1/session").code(), "forbidden");
  EXPECT_EQ(context().staff.find("tool"), nullptr);
}

TEST_F(Persons, AProgramEntersAndNeverApproves) {
  for (const char* claim : {"client_id", "cid", "azp", "oid"}) {
    const std::string program = token("erp", "heads", {{claim, "id of erp"}});
    EXPECT_EQ(call(program, "GET /v1/session").json()["roles"], json({"view", "enter"})) << claim;
  }
}

TEST_F(Persons, ALoginThatPassesToAColleagueBringsNoClerkWithIt) {
  sign_on_as("ann", "heads", kOkta.page);
  ASSERT_EQ(name_of(token("ann", "heads", kOkta.tool)), "ann");
  EXPECT_EQ(
      call(token("al", "heads", {{"sub", "alee"}, {"uid", "00u2"}}), "GET /v1/session").code(),
      "forbidden");
}

TEST_F(Persons, ASecondFactorBindsThoseWhoKeepTheirPasswords) {
  require_approval_above("10");
  const json strict{{"keep_passwords", true}, {"approvers_amr", {"mfa"}}};
  EXPECT_EQ(set(strict).code(), "not_allowed");  // Nobody could then consent to anything.
  sign_on_as("ann", "heads");
  ASSERT_EQ(set(strict).code(), "needs_consent");
  consent_as("approver");
  ASSERT_EQ(set(strict).status, 200);
  enter(draw("a", "20"));
  EXPECT_EQ(decide("approver", "approve", draw("a", "20")).code(), "forbidden");
  EXPECT_EQ(approve_on_page(sign_on_as("ann", "heads", {{"amr", {"mfa"}}}), draw("a", "20")).status,
            200);
}

TEST_F(Persons, SheStaysTheProvidersThroughARestore) {
  sign_on_as("ann", "heads");
  loop.run_for(2s);
  for (int restores = 0; restores < 2; ++restores) {
    put_back(storage->after_power_cut());
    connect();
    wait_until_ready();
    EXPECT_EQ(call("admin", "POST /v1/clerks/ann/token").code(), "not_allowed");
    EXPECT_EQ(call("admin", "PATCH /v1/clerks/ann", {{"password", password_}}).code(),
              "not_allowed");
    loop.run_for(5s);
  }
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);
  ASSERT_EQ(set({{"keep_passwords", true}}, "admin").status, 200);
  EXPECT_EQ(sign_on_as("ann", "heads").json()["name"], "ann");
}

TEST_F(Persons, ATokenThatAnEarlierReleaseGaveHerEnds) {
  sign_on_as("ann", "heads");
  Clerk ann = *context().staff.find("ann");
  ann.token = hash_token("lasting");
  ASSERT_TRUE(context().staff.update(ann));
  loop.run_for(2s);
  restart();
  EXPECT_EQ(call("lasting", "GET /v1/session").code(), "not_signed_in");
}

TEST_F(Persons, AnAdministratorWhoIsDemotedWhileTheProviderAnswersChangesNothing) {
  const auto response = begin(request_by("almighty", "PUT /v1/sign-on", settings_.dump()));
  ASSERT_TRUE(context().staff.update({"almighty", {Role::view}, "", hash_token("almighty")}));
  loop.run_for(5s);
  EXPECT_EQ(response->code(), "forbidden");
  EXPECT_TRUE(context().sign_on.settings()->keep_passwords);
}

TEST_F(Persons, ARemovalAllowsForTheProvidersClock) {
  const std::string early = token("erp", "clerks", {{"iat", loop.unix_time_ms() / 1000 + 45}});
  ASSERT_EQ(name_of(early), "erp");
  loop.run_for(10s);
  ASSERT_EQ(call("administrator", "DELETE /v1/clerks/erp").status, 200);
  EXPECT_EQ(call(early, "GET /v1/session").code(), "not_signed_in");
}

TEST_F(Persons, AWithdrawnKeyEndsItsTokens) {
  const json lasting{{"exp", 9'000'000'000}};
  const std::string known = token("erp", "clerks", lasting);
  const std::string unseen = token("hub", "clerks", lasting);
  ASSERT_EQ(name_of(known), "erp");
  key_ = SigningKey("second");
  loop.run_for(11min);
  EXPECT_EQ(call(unseen, "GET /v1/session").code(), "not_signed_in");
  EXPECT_EQ(call(known, "GET /v1/session").code(), "not_signed_in");

  const std::string only_one = token("erp", "clerks", lasting);
  ASSERT_EQ(name_of(only_one), "erp");
  key_ = SigningKey("third");
  loop.run_for(11min);
  EXPECT_EQ(call(only_one, "GET /v1/session").code(), "not_signed_in");
}

}  // namespace
}  // namespace pledger::service
