#include <fmt/format.h>

#include "service/testing/story.h"

namespace pledger::service {
namespace {

using Retrying = Story;

TEST_F(Retrying, ARowThatIsBeingTriedAgainIsOpenAndItsRetryMayBeSentAgain) {
  const std::string path = "/v1/imports/" + upload("a,draw,750\n").json()["id"].get<std::string>();
  const auto counts = [&] {
    const json import = get(path);
    return fmt::format("{} refused, {} held, {} committed", import["refused"].dump(),
                       import["awaiting_approval"].dump(), import["committed"].dump());
  };
  enter({{"operation", "draw"}, {"ref", "settles it"}, {"amount", "1"}});
  ASSERT_EQ(drawn(), "301.00");
  ASSERT_EQ(counts(), "1 refused, 0 held, 0 committed");
  enter({{"operation", "repay"}, {"ref", "r"}, {"amount", "100"}});
  require_approval_above("10");
  const Response first = call("enterer", "POST " + path + "/retry");
  ASSERT_EQ(first.status, 202);
  loop.run_for(1s);
  for (int run = 0; run < 2; ++run) {
    EXPECT_EQ(counts(), "0 refused, 1 held, 0 committed");
    const Response again = call("enterer", "POST " + path + "/retry");
    EXPECT_EQ(again.status, 200);
    EXPECT_EQ(again.json()["id"], first.json()["id"]);
    cut_power_and_restart();
    wait_until_ready();
  }
  decide("approver", "approve", draw("a", "750"));
  ASSERT_EQ(drawn(), "951.00");
  EXPECT_EQ(counts(), "0 refused, 0 held, 1 committed");
  EXPECT_EQ(call("enterer", "POST " + path + "/retry").code(), "no_change");
}

TEST_F(Retrying, AReturnedRowThatIsTriedAgainStandsAsItsNewPayment) {
  const std::string file = "ref,type,amount,to\na,draw-and-pay,1,alder\nb,pay,50,birch\n";
  const std::string path =
      "/v1/imports/" +
      send(request_by("enterer", "POST /v1/imports", file)).json()["id"].get<std::string>();
  const auto expect_counts = [&](const std::string& of_rows) {
    const auto text_of = [](const json& counts) {
      return fmt::format("{} committed, {} held, {} rejected", counts["committed"].dump(),
                         counts["awaiting_approval"].dump(), counts["rejected"].dump());
    };
    loop.run_for(10s);
    for (int run = 0; run < 2; ++run) {
      const json import = get(path);
      EXPECT_EQ(text_of(import), of_rows);
      cut_power_and_restart();
      wait_until_ready();
    }
    get(path);  // The next counts are then worked out from these.
  };
  const json pay{{"operation", "pay"}, {"ref", "b"}, {"amount", "50"}, {"counterparty", "birch"}};
  loop.run_for(20s);
  const std::string id = get("/v1/requests?operation=pay&ref=b")["payment"]["id"];
  ledger.commit(consortium::kBirch,
                {pool::Operation::return_payment, id, {5'000}, consortium::kMill});
  expect_counts("2 committed, 0 held, 0 rejected");
  require_approval_above("10");
  const Response retry = call("enterer", "POST " + path + "/retry?rows=returned");
  ASSERT_EQ(retry.status, 202);
  expect_counts("1 committed, 1 held, 0 rejected");
  EXPECT_EQ(call("enterer", "POST " + path + "/retry?rows=returned").json()["id"],
            retry.json()["id"]);
  ASSERT_EQ(decide("approver", "reject", pay).status, 200);
  expect_counts("1 committed, 0 held, 1 rejected");
}

TEST_F(Retrying, ARowThatASingleCallTriesAgainIsCountedAsAwaitingApproval) {
  const std::string path = "/v1/imports/" + upload("a,draw,750\n").json()["id"].get<std::string>();
  enter(draw("settles it", "1"));
  ASSERT_EQ(drawn(), "301.00");
  ASSERT_EQ(get(path)["refused"], 1);
  require_approval_above("10");
  json again = draw("a", "750");
  again["try_again"] = true;
  ASSERT_EQ(call("enterer", "POST /v1/requests", again).json()["status"], "awaiting_approval");
  const auto expect_counts = [&](const std::string& counts) {
    for (int run = 0; run < 2; ++run) {
      const json import = get(path);
      EXPECT_EQ(fmt::format("{} refused, {} held, {} pending, {} conflicts",
                            import["refused"].dump(), import["awaiting_approval"].dump(),
                            import["pending"].dump(), import["conflicts"].dump()),
                counts);
      cut_power_and_restart();
      wait_until_ready();
    }
  };
  expect_counts("0 refused, 1 held, 0 pending, 0 conflicts");
  decide("approver", "approve", draw("a", "750"));
  loop.run_for(10s);
  expect_counts("1 refused, 0 held, 0 pending, 0 conflicts");
  again["amount"] = "20";
  ASSERT_EQ(call("enterer", "POST /v1/requests", again).json()["status"], "awaiting_approval");
  expect_counts("0 refused, 0 held, 0 pending, 1 conflicts");
}

TEST_F(Retrying, ARowIsAConflictAsSoonAsACorrectedFileTakesItsReference) {
  const std::string path = "/v1/imports/" + upload("a,draw,750\n").json()["id"].get<std::string>();
  loop.run_for(10s);
  ASSERT_EQ(get(path)["refused"], 1);
  require_approval_above("10");
  const std::string corrected = upload("a,draw,20\n").json().at("id");
  loop.run_for(1s);
  ASSERT_EQ(call("enterer", "POST /v1/imports/" + corrected + "/retry?rows=corrected").status, 202);
  for (int run = 0; run < 2; ++run) {
    loop.run_for(1s);
    EXPECT_EQ(get(path)["refused"], 0);
    EXPECT_EQ(get(path)["conflicts"], 1);
    EXPECT_EQ(get("/v1/imports/" + corrected)["awaiting_approval"], 1);
    cut_power_and_restart();
    wait_until_ready();
  }
}

TEST_F(Retrying, APairThatASingleCallTriesAgainIsCountedAsAwaitingApproval) {
  const std::string file = "ref,type,amount,to\na,draw-and-pay,800,alder\n";
  const std::string path =
      "/v1/imports/" +
      send(request_by("enterer", "POST /v1/imports", file)).json()["id"].get<std::string>();
  loop.run_for(20s);
  ASSERT_EQ(get(path)["refused"], 1);
  require_approval_above("10");
  const json again{{"ref", "a"}, {"amount", "800"}, {"counterparty", "alder"}, {"try_again", true}};
  ASSERT_EQ(call("enterer", "POST /v1/draw-and-pay", again).status, 202);
  const json import = get(path);
  EXPECT_EQ(import["awaiting_approval"], 1);
}

TEST_F(Retrying, ACallAboutAFileWaitsUntilItsRowsHaveBeenCountedAgain) {
  require_approval_above("10");
  std::string rows = "keeps it open,draw,20\n";
  for (int row = 0; row < 600; ++row) rows += fmt::format("r{},draw,0.01\n", row);
  const std::string path = "/v1/imports/" + upload(rows).json()["id"].get<std::string>();
  ASSERT_EQ(drawn(), "306.00");
  const json before = get(path);
  cut_power_and_restart();
  wait_until_ready();
  EXPECT_EQ(get(path), before);
}

TEST(RetryingAStop, ItsRowStandsAsTheNewTry) {
  TestService bank(consortium::kAlder);
  const std::string file = "ref,type,amount,to\ns,stop,,mill\n";
  const json begun = bank.send(bank.request_by("enterer", "POST /v1/imports", file)).json();
  const std::string path = "/v1/imports/" + begun.at("id").get<std::string>();
  const auto expect_counted_as = [&](std::string_view status) {
    bank.loop.run_for(10s);
    for (int run = 0; run < 3; ++run) {
      const json import = bank.call("viewer", "GET " + path).json();
      for (const char* each :
           {"committed", "pending", "awaiting_approval", "rejected", "conflicts"}) {
        EXPECT_EQ(import[each], each == status ? 1 : 0) << each << " while it is " << status;
      }
      if (run > 0) continue;
      bank.cut_power_and_restart();
      bank.wait_until_ready();
    }
  };
  const auto stop = [](const char* counterparty) {
    return json{{"operation", "stop"}, {"ref", "s"}, {"counterparty", counterparty}};
  };
  const auto try_again = [&](json order) {
    order["try_again"] = true;
    EXPECT_EQ(bank.call("enterer", "POST /v1/requests", order).code(), "");
  };
  const auto decide = [&](const std::string& decision, const json& order) {
    const json body{{"requests", json::array({order})}};
    EXPECT_EQ(bank.call("approver", "POST /v1/approvals/" + decision, body).status, 200);
  };
  expect_counted_as("committed");
  bank.call("enterer", "POST /v1/requests?wait=30",
            {{"operation", "resume"}, {"ref", "r"}, {"counterparty", "mill"}});
  expect_counted_as("committed");
  bank.call("administrator", "PUT /v1/policy", {{"approval_above", "10"}});
  try_again(stop("mill"));
  expect_counted_as("awaiting_approval");
  decide("reject", stop("mill"));
  expect_counted_as("rejected");
  ASSERT_EQ(bank.call("enterer", "POST " + path + "/retry?rows=rejected").status, 202);
  expect_counted_as("awaiting_approval");
  decide("approve", stop("mill"));
  expect_counted_as("committed");

  const json resumption{{"operation", "resume"}, {"ref", "r2"}, {"counterparty", "mill"}};
  bank.call("enterer", "POST /v1/requests", resumption);
  decide("approve", resumption);
  bank.loop.run_for(10s);
  try_again(stop("birch"));
  expect_counted_as("conflicts");
}

}  // namespace
}  // namespace pledger::service
