// The last stop, resumption or terms entered on a line decides, whenever each is approved.
#include "service/testing/story.h"

namespace pledger::service {
namespace {

class HeldSwitches : public ::testing::Test, public TestService {
 protected:
  HeldSwitches() : TestService(consortium::kAlder) {
    call("administrator", "PUT /v1/policy", {{"approval_above", "1"}});
  }

  static json on_line(const std::string& operation, const std::string& ref) {
    json whole{{"operation", operation}, {"ref", ref}, {"counterparty", "mill"}};
    if (operation == "terms") whole["details"] = {{"rate", "5"}};
    return whole;
  }
  void enter(const json& whole) { ASSERT_EQ(call("both", "POST /v1/requests", whole).status, 202); }
  void upload(const std::string& row) {
    const Response begun =
        send(request_by("enterer", "POST /v1/imports", "ref,type,amount,to,rate\n" + row));
    ASSERT_EQ(begun.json()["awaiting_approval"], 1) << begun.text;
  }
  int approve(const std::vector<json>& all) {
    const int status = call("approver", "POST /v1/approvals/approve", {{"requests", all}}).status;
    loop.run_for(10s);
    return status;
  }
  json ending_of(const json& whole) {
    json view = call("both", "POST /v1/requests", whole).json();
    return view["status"] == "rejected" ? view["reason"]["code"] : view["status"];
  }
};

TEST_F(HeldSwitches, AnApprovalWithdrawsNoRowThatWasEnteredLater) {
  for (const auto& [earlier, later, row] :
       {std::tuple(on_line("stop", "OLD"), on_line("resume", "NEW"), "NEW,resume,,mill,\n"),
        {on_line("terms", "OLD"), on_line("terms", "NEW"), "NEW,set-terms,,mill,5%\n"}}) {
    enter(earlier);
    upload(row);
    ASSERT_EQ(approve({earlier}), 200);
    EXPECT_EQ(approve({later}), 200);
    EXPECT_EQ(ending_of(later), "committed");
  }
}

TEST_F(HeldSwitches, OneApprovalOfBothLeavesTheLastWordToTheLaterRow) {
  enter(on_line("stop", "OLD"));
  upload("NEW,resume,,mill,\n");
  ASSERT_EQ(approve({on_line("stop", "OLD"), on_line("resume", "NEW")}), 200);
  EXPECT_EQ(call("viewer", "GET /v1/lines").json().at("lines").at(0).at("stopped"), false);
}

TEST_F(HeldSwitches, ALateApprovalCannotUndoALaterOne) {
  for (const auto& [earlier, later] : {std::pair(on_line("resume", "OLD"), on_line("stop", "NEW")),
                                       {on_line("terms", "OLD"), on_line("terms", "NEW")}}) {
    enter(earlier);
    enter(later);
    cut_power_and_restart();
    wait_until_ready();
    ASSERT_EQ(approve({later}), 200);
    EXPECT_EQ(approve({earlier}), 409);
    EXPECT_EQ(json({ending_of(earlier), ending_of(later)}), json({"withdrawn", "committed"}));
  }
}

}  // namespace
}  // namespace pledger::service
