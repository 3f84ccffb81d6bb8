// Open bugs by which one person does what needs two.
#include "service/api/test_sign_on.h"
#include "testing/known_bug.h"

namespace pledger::service::open_bugs_of_the_second_clerk {
namespace {

using testing::KnownBug;

class OpenBugOfTheSecondClerk : public SigningOn {
 protected:
  // She enters a draw with an access token that has these claims, and approves it on the page.
  Response enter_and_approve(const json& claims, const char* ref) {
    enter(draw(ref, "50"), token("ann", "clerks", claims));
    const Response page = sign_in();
    const std::string cookie(net::find_header(page.headers, "Set-Cookie").value());
    net::HttpRequest approval =
        request_by("", "POST /v1/approvals/approve", json{{"requests", {draw(ref, "50")}}}.dump());
    approval.headers.emplace_back("Cookie", cookie.substr(0, cookie.find(';')));
    approval.headers.emplace_back("X-CSRF-Token", page.json().at("csrf_token"));
    return send(std::move(approval));
  }
  Response sign_in() { return sign_on_as("ann", "heads", {{"sub", "page"}, {"oid", "7d1f"}}); }
};

TEST_F(OpenBugOfTheSecondClerk, SheApprovesNothingThatHerTokenEnteredThoughItHasNoIdOfHers) {
  ASSERT_EQ(set({{"keep_passwords", true}}).status, 200);
  require_approval_above("10");
  ASSERT_EQ(sign_in().status, 200);
  const json tied{{"sub", "one tool"}, {"oid", "7d1f"}, {"preferred_username", nullptr}};
  ASSERT_EQ(enter_and_approve(tied, "A").code(), "own_request");
  enter_and_approve({{"sub", "another-tool"}, {"preferred_username", nullptr}}, "B");
  const std::string afterwards = drawn();
  const KnownBug mark("CLERK-1");
  EXPECT_EQ(afterwards, "300.00");
}

TEST_F(OpenBugOfTheSecondClerk, ARestoredWalletsAdminMakesNoApproverAlone) {
  const json approver{{"password", password_}};
  ASSERT_EQ(call("administrator", "PATCH /v1/clerks/approver", approver).status, 200);
  require_approval_above("10");
  const json promotion{{"roles", {"enter", "approve"}}};
  ASSERT_EQ(call("administrator", "PATCH /v1/clerks/enterer", promotion).code(), "needs_consent");
  loop.run_for(2s);
  put_back(storage->after_power_cut());
  wait_until_ready();
  call("admin", "PATCH /v1/clerks/enterer", promotion);
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);
  // The approver has her password back, and with it her say.
  ASSERT_EQ(call("admin", "PATCH /v1/clerks/viewer", promotion).code(), "needs_consent");
  const bool may_approve = context().staff.find("enterer")->may(Role::approve);
  const KnownBug mark("CLERK-2");
  EXPECT_FALSE(may_approve);
}

}  // namespace
}  // namespace pledger::service::open_bugs_of_the_second_clerk
