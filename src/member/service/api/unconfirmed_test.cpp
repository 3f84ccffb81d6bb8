// A wallet that was restored, and whose clerks and policy nobody has confirmed yet.
#include <fmt/format.h>

#include <regex>
#include <set>

#include "service/testing/story.h"

namespace pledger::service {
namespace {

class Unconfirmed : public Story {
 protected:
  void restore(std::shared_ptr<wallet::MemoryStorage> backup) {
    put_back(std::move(backup));
    wait_until_ready();
  }
  void confirm() {
    const Response confirmed = send(confirmation_of_restore());
    ASSERT_EQ(confirmed.status, 200) << confirmed.text;
  }
  // A backup that has the file, and none of its rows entered.
  std::shared_ptr<wallet::MemoryStorage> backup_during(net::HttpRequest request, size_t rows) {
    const auto reply = begin(std::move(request));
    EXPECT_TRUE(loop.run_until([&] { return reply->is_over; }, 10s));
    EXPECT_EQ(reply->json()["rows"], rows);
    return storage->after_power_cut();
  }
  static std::string draws(size_t rows, const std::string& amount) {
    std::string file = "reference,operation,amount\n";
    for (size_t row = 0; row < rows; ++row) file += fmt::format("R-{},draw,{}\n", row, amount);
    return file;
  }
};

TEST_F(Unconfirmed, EveryRouteThatWritesIsRefusedUnlessItIsKnownToBeHarmless) {
  const std::set<std::string> open = {
      // Signing in, and putting the clerks and the policy right.
      "POST /v1/session", "DELETE /v1/session", "PUT /v1/session/password", "POST /v1/clerks",
      "PATCH /v1/clerks/{name}", "DELETE /v1/clerks/{name}", "POST /v1/clerks/{name}/token",
      "DELETE /v1/clerks/{name}/token", "PUT /v1/policy", "POST /v1/restore/confirm",
      "POST /v1/consents", "POST /v1/consents/decline", "PUT /v1/import-policy",
      "PUT /v1/loan-policy",
      // A leaked seed cannot wait.
      "POST /v1/governance/lock", "POST /v1/governance/consents",
      // These only work something out.
      "POST /v1/totals/{seal}/open", "POST /v1/governance/proposals", "POST /v1/governance/reviews",
      "POST /v1/disclosure/statements", "POST /v1/disclosure/statement-checks",
      "POST /v1/disclosure/receipts", "POST /v1/disclosure/receipt-checks",
      "POST /v1/disclosure/extracts", "POST /v1/disclosure/extract-checks"};
  require_approval_above("100");
  ASSERT_EQ(enter(draw("held", "200")).status, 202);
  ASSERT_EQ(enter(draw("own", "200"), "almighty").status, 202);
  loop.run_for(2s);
  restore(storage->after_power_cut());

  for (const Route& route : routes()) {
    const std::string line = route.method + " " + route.path;
    if (route.method == "GET" || open.contains(line) || line == "POST /v1/approvals/withdraw") {
      continue;  // Withdrawing takes the path of rejecting, and `admin` has nothing of its own.
    }
    const json body =
        line == "POST /v1/requests" ? draw("new", "1") : json{{"requests", {draw("held", "200")}}};
    const std::string target = std::regex_replace(line, std::regex("\\{[a-z]+\\}"), "1");
    EXPECT_EQ(call("admin", target, body).code(), "restored") << line;
  }
  EXPECT_EQ(drawn(), "300.00");
  EXPECT_EQ(call("admin", "GET /v1/approvals").json()["count"], 2);
}

TEST_F(Unconfirmed, AnApproverWithNewCredentialsCanConsentToAColleagues) {
  require_approval_above("100");
  restore(storage->after_power_cut());
  const std::string token = call("admin", "POST /v1/clerks/approver/token").json()["token"];
  ASSERT_EQ(call("admin", "POST /v1/clerks/enterer/token").code(), "needs_consent");
  const json asked = call("admin", "GET /v1/consents").json()["changes"].back();
  EXPECT_EQ(call(token, "POST /v1/consents", asked).status, 200);
  EXPECT_TRUE(call("admin", "POST /v1/clerks/enterer/token").json().contains("token"));
}

TEST_F(Unconfirmed, TheConfirmationRestatesWhetherPaybacksRepayUnasked) {
  restore(storage->after_power_cut());
  json stated = json::parse(confirmation_of_restore().body);
  stated["repay_unasked"] = true;
  EXPECT_EQ(call("admin", "POST /v1/restore/confirm", stated).code(), "conflict");
  stated["repay_unasked"] = false;
  EXPECT_EQ(call("admin", "POST /v1/restore/confirm", stated).status, 200);
}

TEST_F(Unconfirmed, AFileWaitsForTheConfirmationAndThenFollowsThePolicyOfThatDay) {
  set_validators(Validator::unavailable);
  const auto upload = begin(request_by("enterer", "POST /v1/imports", draws(7000, "0.02")));
  ASSERT_TRUE(loop.run_until([&] { return !storage->list("imports.2", {})->empty(); }, 10s));
  const auto backup = storage->after_power_cut();  // It is saved, and not yet entered whole.
  set_validators(Validator::up);
  restore(backup);
  EXPECT_EQ(drawn(), "300.00");
  ASSERT_EQ(call("admin", "PUT /v1/policy", {{"approval_above", "0.01"}}).status, 200);
  loop.run_for(2min);
  const std::string before = drawn();
  ASSERT_NE(before, "440.00");

  confirm();
  loop.run_for(1min);
  EXPECT_EQ(drawn(), before);
  EXPECT_GT(call("admin", "GET /v1/approvals").json()["count"], 0);
}

}  // namespace
}  // namespace pledger::service
