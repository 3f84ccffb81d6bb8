// A file counts from its upload on, however long its rows take to reach the desk.
#include <fmt/format.h>

#include "service/testing/story.h"

namespace pledger::service::import_order_test {
namespace {

json about_mill(const std::string& operation, const std::string& ref) {
  return {{"operation", operation}, {"ref", ref}, {"counterparty", "mill"}};
}

// Rows that await approval fill it, and so keep the last row of their file from the desk.
struct FullBank : TestService {
  explicit FullBank(const std::string& last_operation) : TestService(consortium::kAlder) {
    max_pending = 2;
    restart();
    call("administrator", "PUT /v1/policy", {{"approval_above", "1000000000"}});
    std::string rows = "ref,type,amount,to\n";
    for (int row = 100; row < 104; ++row) rows += fmt::format("R-{},draw,2000000000,\n", row);
    const Response begun = send(
        request_by("enterer", "POST /v1/imports", rows + "R-104," + last_operation + ",,mill\n"));
    EXPECT_EQ(begun.status, 202) << begun.text;
    id = begun.json().value("id", "");
  }

  void restart() {
    cut_power_and_restart();
    wait_until_ready();
  }
  Response enter(const json& request) { return call("both", "POST /v1/requests?wait=30", request); }
  void make_room() {
    for (int row = 100; row < 104; ++row) {
      call("approver", "POST /v1/approvals/reject",
           {{"requests", json::array({draw(fmt::format("R-{}", row), "2000000000")})}});
    }
    loop.run_for(20s);
    EXPECT_EQ(call("viewer", "GET /v1/imports/" + id).json()["pending"], 0);
  }
  bool is_stopped() {
    for (const json all = call("viewer", "GET /v1/lines").json(); const json& line : all["lines"]) {
      if (line.at("stopped") == true) return true;
    }
    return false;
  }

  std::string id;
};

TEST(UnenteredRows, ALaterStopWithdrawsAResumptionThatTheDeskLacks) {
  for (const bool restarts : {false, true}) {
    FullBank bank("resume");
    if (restarts) bank.restart();
    ASSERT_EQ(bank.enter(about_mill("stop", "S")).json()["status"], "committed");
    bank.loop.run_for(5s);
    if (restarts) bank.restart();
    bank.make_room();
    EXPECT_TRUE(bank.is_stopped()) << restarts;
    ASSERT_EQ(bank.enter(about_mill("resume", "LAST")).json()["status"], "committed");
    EXPECT_FALSE(bank.is_stopped()) << restarts;
  }
}

TEST(UnenteredRows, AResumptionIsNotTakenAheadOfAStopThatTheDeskLacks) {
  FullBank bank("stop");
  EXPECT_EQ(bank.enter(about_mill("resume", "LAST")).code(), "busy");
  bank.make_room();
  ASSERT_TRUE(bank.is_stopped());
  EXPECT_EQ(bank.enter(about_mill("resume", "LAST")).status, 200);
  EXPECT_FALSE(bank.is_stopped());
}

// The request comes ever later, until the upload is answered first.
TEST(UnenteredRows, OfARequestAndAnUploadWithOneInvoiceOnlyOneIsTaken) {
  TestService mill;
  mill.call("administrator", "PUT /v1/policy", {{"approval_above", "0.50"}});
  bool was_answered_first = false;
  for (int delay = 0; !was_answered_first; ++delay) {
    const int first = 1'000'000 + (delay * 10'000);
    std::string rows = "ref,type,amount,to\n";
    for (int row = 0; row < 300; ++row)
      rows += fmt::format("INV-{},draw-and-pay,1,alder\n", first + row);
    const auto upload = mill.begin(TestService::request_by("enterer", "POST /v1/imports", rows));
    int turns = 0;
    mill.loop.run_until([&] { return turns++ >= delay || upload->status != 0; }, 10s);
    was_answered_first = upload->status != 0;
    const Response single =
        mill.call("both", "POST /v1/requests", draw(fmt::format("INV {}", first), "1"));
    ASSERT_TRUE(mill.loop.run_until([&] { return upload->status != 0; }, 10s));
    ASSERT_NE(single.status == 202, upload->status == 202) << delay << upload->text;
  }
}

}  // namespace
}  // namespace pledger::service::import_order_test
