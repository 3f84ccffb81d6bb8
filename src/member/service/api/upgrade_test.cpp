// What becomes of the approvals that version 1 kept in the service's own tables.
#include "service/testing/story.h"
#include "wallet/upgrade/version1.h"

namespace pledger::service {
namespace {

class Upgrade : public Story {
 protected:
  void keep(const char* table, const wallet::version1::Held& held) {
    const Bytes key = encode(held.request.operation, held.request.ref);
    ASSERT_TRUE(storage->apply({.tables = {{table, {{key, encode(held)}}}}}) && storage->sync());
  }
  static wallet::version1::Held held(const std::string& ref, const std::string& rejected_by = "") {
    return {.request = {{}, ref, {20'000}},
            .clerk = "enterer",
            .entered_ms = 1'000,
            .rejected_by = rejected_by};
  }
};

TEST_F(Upgrade, WaitingRequestsGoOnWaitingAndRejectionsGoOnTheLedger) {
  enter(draw("entered since", "200"));
  loop.run_for(5s);
  keep("approvals_waiting.1", held("WAITS"));
  keep("approvals_rejected.1", held("WAITS", "approver"));
  keep("approvals_rejected.1", held("REJECTED", "approver"));
  keep("approvals_rejected.1", held("ENTERED SINCE", "approver"));
  for (int start = 0; start < 2; ++start) {
    cut_power_and_restart();
    wait_until_ready();
    EXPECT_EQ(status_of_draw("rejected"), "rejected");
    EXPECT_EQ(status_of_draw("entered%20since"), "committed");
    const json waiting = get("/v1/approvals")["requests"];
    ASSERT_EQ(waiting.size(), 1U);
    EXPECT_EQ(waiting[0]["entered_at"], "1970-01-01T00:00:01.000Z");
  }
  EXPECT_EQ(get("/v1/history")["entries"][0]["reason"]["message"], "Rejected by approver.");
  decide("approver", "approve", draw("waits", "200"));
  EXPECT_EQ(drawn(), "700.00");
}

}  // namespace
}  // namespace pledger::service
