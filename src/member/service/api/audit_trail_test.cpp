#include "service/testing/story.h"

namespace pledger::service {
namespace {

using ::testing::ElementsAre;

class Trail : public Story {
 protected:
  // The oldest first, read two at a time.
  std::vector<std::string> trail() {
    std::vector<std::string> lines;
    for (json before = 1000; !before.is_null();) {
      const json page =
          call("administrator", "GET /v1/audit-trail?limit=2&before=" + before.dump()).json();
      for (const json& entry : page.at("entries")) {
        lines.insert(lines.begin(), entry.value("clerk", "") + " " + entry.value("action", ""));
      }
      before = page.at("next_before");
    }
    return lines;
  }
};

TEST_F(Trail, HasEachChangeThatWasMadeAndOutlastsAPowerCut) {
  call("administrator", "POST /v1/clerks", {{"name", "ann"}, {"roles", {"view"}}});
  call("administrator", "POST /v1/clerks", {{"name", "ann"}});
  call("almighty", "PATCH /v1/clerks/ann", {{"roles", {"view", "enter"}}});
  call("administrator", "POST /v1/clerks/ann/token");
  call("administrator", "DELETE /v1/clerks/ann/token");
  call("administrator", "DELETE /v1/clerks/ann");
  cut_power_and_restart();
  wait_until_ready();
  require_approval_above("10");
  EXPECT_THAT(trail(),
              ElementsAre("administrator added ann with the roles (view) and no password",
                          "almighty changed the roles of ann from (view) to (view, enter)",
                          "administrator issued a new token to ann",
                          "administrator revoked the token of ann", "administrator removed ann",
                          "administrator changed the approval amount from none to 10.00"));
  EXPECT_EQ(call("both", "GET /v1/audit-trail").status, 403);
}

TEST_F(Trail, NamesTheApproverWhoConsented) {
  require_approval_above("10");
  const json none{{"approval_above", nullptr}};
  EXPECT_EQ(call("administrator", "PUT /v1/policy", none).code(), "needs_consent");
  call("approver", "POST /v1/consents",
       {{"administrator", "administrator"}, {"change", "stop requiring approvals"}});
  call("administrator", "PUT /v1/policy", none);
  EXPECT_THAT(
      trail(),
      ElementsAre(::testing::_, "approver consented to let administrator stop requiring approvals",
                  "administrator changed the approval amount from 10.00 to none"));
}

}  // namespace
}  // namespace pledger::service
