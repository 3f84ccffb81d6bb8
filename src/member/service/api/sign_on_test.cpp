// Against a provider in memory. tests/security has a real one.
#include "service/api/test_sign_on.h"

namespace pledger::service {
namespace {

TEST_F(SigningOn, GroupsGiveRolesAndFollowTheProvider) {
  ASSERT_EQ(set().status, 200);
  const Response first = sign_on_as("Ann", "heads");
  EXPECT_EQ(session_of(first).json()["roles"], json({"view", "enter", "approve"}));
  EXPECT_EQ(sign_on_as("ann", "clerks", {{"sub", "id of Ann"}}).json()["name"], "ann");
  EXPECT_EQ(session_of(first).json()["roles"], json({"view", "enter"}));
  EXPECT_EQ(sign_on_as("Ann", "leavers").code(), "forbidden");
  EXPECT_EQ(session_of(first).code(), "not_signed_in");
  EXPECT_EQ(sign_on_as("stranger", "others").code(), "forbidden");
  EXPECT_EQ(context().staff.find("stranger"), nullptr);
}

TEST_F(SigningOn, NoWrongTokenPassesEitherWay) {
  set();
  const uint64_t now_s = loop.unix_time_ms() / 1000;
  for (const json& wrong : std::vector<json>{{{"iss", kIssuer + "2"}},
                                             {{"aud", "another"}},
                                             {{"aud", nullptr}},
                                             {{"exp", now_s - 1}},
                                             {{"exp", nullptr}},
                                             {{"exp", "never"}},
                                             {{"nbf", now_s + 300}},
                                             {{"iat", now_s + 300}},
                                             {{"sub", nullptr}},
                                             {{"sub", 7}}}) {
    EXPECT_EQ(sign_on_as("ann", "clerks", wrong).code(), "bad_credentials") << wrong;
    EXPECT_EQ(call(token("ann", "clerks", wrong), "GET /v1/session").code(), "not_signed_in")
        << wrong;
  }
  EXPECT_EQ(sign_on_as("ann", "clerks", {{"nonce", "another"}}).code(), "bad_credentials");
  EXPECT_EQ(sign_on_as("ann", "clerks", {{"aud", {"pledger", "another"}}}).code(),
            "bad_credentials");

  const std::string good = token("ann", "clerks");
  const auto encoded = [](const json& part) {
    return sign_on::to_base64url(as_bytes(part.dump()));
  };
  const std::string after_header = good.substr(good.find('.'));
  visit_provider("ann", "clerks");
  for (const std::string& forged :
       {SigningKey("first").sign(claims("ann", "clerks")), id_token_, std::string(".."),
        good.substr(0, good.rfind('.') + 1), good.substr(0, good.size() - 8),
        good.substr(0, good.rfind('.')) + ".A===", good.substr(0, good.find('.')) + ".A===.AAAA",
        encoded({{"alg", "none"}}) + "." + encoded(claims("ann", "clerks")) + ".",
        encoded({{"alg", "HS256"}, {"kid", "first"}}) + after_header,
        encoded(json::array()) + after_header,
        good.substr(0, good.find('.') + 1) + encoded(claims("ann", "heads")) +
            good.substr(good.rfind('.'))}) {
    EXPECT_EQ(call(forged, "GET /v1/session").code(), "not_signed_in") << forged;
  }
  EXPECT_EQ(context().staff.find("ann"), nullptr);
  EXPECT_EQ(call(good, "GET /v1/session").status, 200);
}

TEST_F(SigningOn, ASignInOutlastsARestartButFitsOnlyItsOwnTicketTimeAndSettings) {
  set();
  const json other = visit_provider("ann", "clerks");
  json body = visit_provider("ann", "clerks");
  restart();
  EXPECT_EQ(finish(body).status, 200);
  body["ticket"] = other["ticket"];
  EXPECT_EQ(finish(body).code(), "bad_credentials");
  body = visit_provider("ann", "clerks");
  set({{"scopes", {"email"}}});
  EXPECT_EQ(finish(body).code(), "bad_credentials");
  body = visit_provider("ann", "clerks", {{"exp", 9'000'000'000}});
  loop.run_for(11min);
  EXPECT_EQ(finish(body).code(), "bad_credentials");
}

TEST_F(SigningOn, AProgramsTokenLastsUntilItExpiresOrItsClerkIsRemoved) {
  set();
  const std::string first = token("erp", "clerks");
  EXPECT_EQ(enter(draw("a", "1"), first).json()["entered_by"], "erp");
  loop.run_for(2s);
  call("administrator", "DELETE /v1/clerks/erp");
  loop.run_for(62s);  // The provider's clock may be a minute ahead.
  const std::string second = token("erp", "clerks");
  EXPECT_EQ(call(second, "GET /v1/session").status, 200);
  EXPECT_EQ(call(first, "GET /v1/session").code(), "not_signed_in");
  loop.run_for(10min);
  EXPECT_EQ(call(second, "GET /v1/session").code(), "not_signed_in");
}

TEST_F(SigningOn, NewKeysAreFetchedButNotForEveryStranger) {
  set();
  loop.run_for(10s);
  key_ = SigningKey("second");
  EXPECT_EQ(call(token("erp", "clerks"), "GET /v1/session").status, 200);
  const size_t fetches = fetched_.size();
  const std::string unknown = SigningKey("third").sign(claims("erp", "clerks"));
  for (int round = 0; round < 50; ++round) EXPECT_EQ(call(unknown, "GET /v1/session").status, 401);
  EXPECT_EQ(fetched_.size(), fetches);
  is_down_ = true;
  loop.run_for(20min);
  EXPECT_EQ(call(token("erp", "clerks"), "GET /v1/session").status, 200);
}

TEST_F(SigningOn, ApproversShowASecondFactorAndOnlyAdminKeepsAPassword) {
  call("administrator", "PATCH /v1/clerks/enterer", {{"password", password_}});
  const Response local =
      call("", "POST /v1/session", {{"name", "enterer"}, {"password", password_}});
  set({{"approvers_amr", {"mfa"}}});
  const Response weak = sign_on_as("ann", "clerks");
  EXPECT_EQ(sign_on_as("ann", "heads", {{"amr", {"pwd"}}}).code(), "forbidden");
  EXPECT_EQ(call(token("ann", "heads"), "GET /v1/consents").code(), "forbidden");
  EXPECT_EQ(sign_on_as("ann", "heads", {{"amr", {"pwd", "mfa"}}}).status, 200);
  EXPECT_EQ(session_of(weak).code(), "not_signed_in");
  EXPECT_EQ(call("approver", "GET /v1/consents").code(), "forbidden");

  is_down_ = true;
  EXPECT_EQ(session_of(local).code(), "not_signed_in");
  for (const std::string name : {"enterer", "ann", "admin"}) {
    EXPECT_EQ(call("", "POST /v1/session", {{"name", name}, {"password", password_}}).status,
              name == "admin" ? 200 : 401);
  }
  EXPECT_EQ(call("administrator", "DELETE /v1/clerks/admin").code(), "last_administrator");
}

TEST_F(SigningOn, NobodyTakesAnothersNameOrGetsASecondOne) {
  set();
  sign_on_as("ann", "heads");
  for (const char* name : {"admin", "approver", "ann", "no spaces"}) {
    EXPECT_EQ(sign_on_as(name, "heads", {{"sub", "another"}}).code(), "forbidden") << name;
  }
  call("administrator", "DELETE /v1/clerks/ann");
  EXPECT_EQ(sign_on_as("anne", "heads", {{"sub", "id of ann"}}).json()["name"], "ann");
  EXPECT_EQ(call("administrator", "PATCH /v1/clerks/ann", {{"password", password_}}).code(),
            "not_allowed");
  EXPECT_EQ(call("administrator", "POST /v1/clerks/ann/token").code(), "not_allowed");
}

TEST_F(SigningOn, NoAdministratorChangesItAlone) {
  require_approval_above("10");
  EXPECT_EQ(set().code(), "not_allowed");
  const json keeping{{"keep_passwords", true}};
  EXPECT_EQ(set(keeping).code(), "needs_consent");
  consent_as("approver");
  EXPECT_EQ(set({{"keep_passwords", true}, {"issuer", "https://own.example"}}).code(),
            "needs_consent");
  ASSERT_EQ(set(keeping).status, 200);
  ASSERT_EQ(sign_on_as("ann", "heads").status, 200);

  // With no approver left among the clerks, the provider still has some.
  remove_local_approvers();
  ASSERT_EQ(sign_on_as("ann", "clerks").json()["roles"], json({"view", "enter"}));
  loop.run_for(2s);  // A sign-in does not wait for the disk.
  restart();
  for (const auto& [name, clerk] : context().staff.all()) ASSERT_FALSE(clerk.may(Role::approve));
  for (json change : std::vector<json>{{{"issuer", "https://own.example"}},
                                       {{"authority", "own"}},
                                       {{"client_id", "own"}},
                                       {{"audience", "own"}},
                                       {{"name_claim", "nickname"}},
                                       {{"groups_claim", "nickname"}},
                                       {{"token_groups_claim", "scope"}},
                                       {{"scopes", {"x"}}},
                                       {{"approvers_acr", {"0"}}},
                                       {{"groups", {{"clerks", {"approve"}}}}}}) {
    change.update(keeping);
    EXPECT_EQ(set(change).code(), "needs_consent") << change;
  }
  EXPECT_EQ(
      call("administrator", "POST /v1/clerks", {{"name", "own"}, {"roles", {"approve"}}}).code(),
      "needs_consent");
  EXPECT_EQ(set({{"keep_passwords", true}, {"client_secret", "a new one"}}).status, 200);
  EXPECT_EQ(call("administrator", "DELETE /v1/sign-on").code(), "needs_consent");
  loop.run_for(2s);
  const std::string ann = token("ann", "heads");
  consent_as(ann);
  EXPECT_EQ(call("administrator", "DELETE /v1/sign-on").status, 200);
  EXPECT_EQ(call(ann, "GET /v1/session").code(), "not_signed_in");
}

TEST_F(SigningOn, NoApproversWordOutlastsTheMappingThatAllowedIt) {
  set();
  sign_on_as("ann", "heads");
  const Warrant vote = Warrant::of(*context().staff.find("ann"), Role::approve);
  set({{"client_secret", "a new one"}});
  EXPECT_TRUE(vote.holds(context().staff));
  set({{"groups", {{"heads", {"view"}}, {"board", {"approve"}}}}});
  EXPECT_FALSE(vote.holds(context().staff));
  EXPECT_EQ(sign_on_as("ann", "heads").json()["roles"], json({"view"}));
}

TEST_F(SigningOn, AnOldStoreLetsNobodyInUntilItsSettingsAreSavedAgain) {
  set();
  const std::string ann = token("ann", "heads");
  sign_on_as("ann", "heads");
  ASSERT_EQ(call(ann, "GET /v1/session").status, 200);
  require_approval_above("10");
  const json begun = visit_provider("ann", "heads");
  put_back(storage->after_power_cut());
  connect();
  wait_until_ready();
  EXPECT_EQ(finish(begun).code(), "restored");
  EXPECT_EQ(call(ann, "GET /v1/session").code(), "not_signed_in");
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);
  EXPECT_EQ(call(ann, "GET /v1/session").code(), "not_signed_in");
  EXPECT_EQ(set({{"client_id", "own"}}, "admin").code(), "needs_consent");
  EXPECT_EQ(set(json::object(), "admin").json()["paused"], false);
  EXPECT_EQ(sign_on_as("ann", "heads").status, 200);
}

TEST_F(SigningOn, AnImageThatWasPutBackEnrolsNobody) {
  set();
  const auto image = storage->after_power_cut();
  call("administrator", "DELETE /v1/sign-on");
  loop.run_for(5s);
  storage = image;
  cut_power_and_restart();
  connect();
  const std::string ann = token("ann", "heads");
  EXPECT_NE(call(ann, "GET /v1/session").status, 200);
  wait_until_ready();
  EXPECT_EQ(call(ann, "GET /v1/session").code(), "not_signed_in");
  EXPECT_EQ(context().staff.find("ann"), nullptr);
}

TEST_F(SigningOn, AHostedWalletReachesOnlyWhatIsListed) {
  const auto discover = [&](const std::string& issuer, std::vector<std::string> listed) {
    const auto found =
        sign_on::Conversation({.issuer = issuer}, sign_on::ProviderList{std::move(listed)}, link())
            .discover();
    return found ? "" : found.error().code;
  };
  for (const char* issuer :
       {"https://login.example/other", "https://login.example/tenant/../other",
        "https://login.example.own.example/tenant", "https://login.example@own.example/tenant",
        "https://login.example:8/tenant", "http://login.example/tenant"}) {
    EXPECT_NE(discover(issuer, {kIssuer, kIssuer + "/*"}), "") << issuer;
  }
  EXPECT_EQ(discover(kIssuer, {}), "not_allowed");
  EXPECT_TRUE(fetched_.empty());
  EXPECT_EQ(discover(kIssuer, {"https://login.example/*"}), "");
  keys_url_ = "https://keys.example/all";
  EXPECT_EQ(discover(kIssuer, {kIssuer}), "not_allowed");
  EXPECT_THAT(fetched_, ::testing::Not(::testing::Contains(keys_url_)));
  EXPECT_EQ(discover(kIssuer, {kIssuer, "https://keys.example"}), "");
}

}  // namespace
}  // namespace pledger::service
