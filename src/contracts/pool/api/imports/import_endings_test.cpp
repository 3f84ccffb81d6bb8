// Every row of a saved file ends, and the file's counts say what its result says.
#include <fmt/format.h>

#include "contracts/pool/api/imports/imports.h"
#include "contracts/pool/api/plugin.h"
#include "service/testing/story.h"

namespace pledger::service::import_endings_test {
namespace {

using consortium::kAlder;
using consortium::kMill;

struct Filer : TestService {
  using TestService::TestService;

  json get(const std::string& path) { return call("viewer", "GET " + path).json(); }
  static std::string path_of(const Response& begun) {
    return "/v1/imports/" + begun.json().value("id", begun.text);
  }
  std::string upload(const std::string& rows, const std::string& more_headings = "") {
    const auto post = [&](const std::string& query) {
      return send(request_by("enterer", "POST /v1/imports" + query,
                             "ref,type,amount,to" + more_headings + "\n" + rows));
    };
    const Response begun = post("");
    if (begun.code() != "needs_confirmation") return path_of(begun);
    return path_of(
        post("?answers=1%3Dyes&confirm=" + std::string(begun.json()["error"]["confirm"])));
  }
  // It is answered before its last row, INV-39999, has been entered.
  void upload_a_very_long_file() {
    call("administrator", "PUT /v1/policy", {{"approval_above", "0.50"}});
    std::string rows = "ref,type,amount,to\n";
    for (int row = 20'000; row < 40'000; ++row)
      rows += fmt::format("INV-{},draw-and-pay,1,alder\n", row);
    ASSERT_GT(send(request_by("enterer", "POST /v1/imports", rows)).json()["pending"], 1'000);
  }
  std::string receive_a_payment() {
    ledger.commit(kMill, {pool::Operation::pay, "P", {5'000}, kAlder});
    loop.run_for(2s);
    return get("/v1/payments").at("payments").at(0).at("id");
  }
};

TEST(RowEndings, ALookalikeOfARowThatIsNotEnteredYetIsTurnedDown) {
  Filer mill;
  mill.upload_a_very_long_file();
  EXPECT_EQ(mill.call("enterer", "POST /v1/requests", draw("INV 39999", "1")).code(), "lookalike");
  EXPECT_EQ(mill.call("enterer", "POST /v1/requests", draw("INV 39998", "2")).status, 202);
}

TEST(RowEndings, ARetrysRowIsPendingUntilItIsEntered) {
  Filer mill;
  const std::string file = mill.upload("A,draw,5000,\n");
  mill.loop.run_for(5s);
  ASSERT_EQ(mill.get(file)["refused"], 1);
  mill.upload_a_very_long_file();
  const Response retry = mill.call("enterer", "POST " + file + "/retry");
  EXPECT_EQ(retry.json()["pending"], 1);
  EXPECT_EQ(retry.json()["refused"], 0);
}

TEST(RowEndings, AStopOutranksAResumptionAtTheEndOfAVeryLongFile) {
  Filer bank(kAlder);
  bank.call("administrator", "PUT /v1/policy", {{"approval_above", "0.50"}});
  std::string rows = "ref,type,amount,to\n";
  for (int row = 20'000; row < 45'000; ++row) rows += fmt::format("R-{},draw,1,\n", row);
  bank.send(Filer::request_by("enterer", "POST /v1/imports", rows + "R-45000,resume,,mill\n"));
  const json stop{{"operation", "stop"}, {"ref", "S"}, {"counterparty", "mill"}};
  const auto resumption = [&] { return bank.get("/v1/requests?operation=resume&ref=R-45000"); };
  ASSERT_EQ(resumption()["status"], "awaiting_approval");
  bank.call("both", "POST /v1/requests", stop);
  bank.call("approver", "POST /v1/approvals/approve", {{"requests", json::array({stop})}});
  bank.loop.run_for(10s);
  EXPECT_EQ(resumption()["reason"]["code"], "withdrawn");
}

TEST(RowEndings, ARowThatHasGrownTooOldEndsAloneAndHoldsUpNoFile) {
  Filer bank(kAlder);
  const pool::Date old = pool::date_at(bank.loop.unix_time_ms() - (360 * 86'400'000ULL), {});
  const std::string file =
      bank.upload("OLD,pay,1,mill," + to_string(old) + "\nNEXT,repay,1,,\n", ",value date");
  bank.loop.run_for(10s);
  ASSERT_EQ(bank.get(file)["refused"], 2);
  bank.call("enterer", "POST /v1/requests?wait=30", draw("DEBT", "1"));
  bank.loop.set_clock_error(40 * 24h);
  bank.call("enterer", "POST /v1/requests?wait=30", draw("LATER", "1"));
  bank.loop.run_for(2s);
  const std::string retry = Filer::path_of(bank.call("enterer", "POST " + file + "/retry"));
  bank.cut_power_and_restart();
  bank.wait_until_ready();
  const std::string stops = bank.upload("S,stop,,mill\n");
  bank.loop.run_for(10s);
  EXPECT_EQ(bank.get(stops)["committed"], 1);
  EXPECT_EQ(json({bank.get(retry)["refused"], bank.get(retry)["committed"]}), json({1, 1}));
  EXPECT_EQ(bank.get(retry + "/setbacks")["rows"][0]["reason"]["code"], "not_entered");
}

// The row is saved behind the checks of an upload, as if a recovery had then lost its payment.
TEST(RowEndings, ARetryTakesARowThatWasNotEnteredOnceItsCauseHasGone) {
  const std::string id = "P20-0";
  Filer bank(kAlder);
  Import import{{}, "accept.csv", "enterer", bank.loop.unix_time_ms()};
  const std::vector<sheets::Row> rows{{2, {pool::Operation::accept, id, {5'000}, kMill}}};
  add_to(import.sums, rows[0].request);
  imports_of(bank.context()).tables().put_rows(import.id, rows, 0);
  imports_of(bank.context()).tables().put(import);
  imports_of(bank.context()).tables().put_source(import.id, {});
  bank.call("administrator", "PUT /v1/policy", {{"approval_above", "1000"}});  // It saves all.
  bank.cut_power_and_restart();
  bank.wait_until_ready();
  bank.loop.run_for(2s);
  const std::string file =
      "/v1/imports/" + std::string(bank.get("/v1/imports")["imports"][0]["id"]);
  const auto retry = [&] {
    const std::string path = Filer::path_of(bank.call("enterer", "POST " + file + "/retry"));
    bank.loop.run_for(10s);
    return path;
  };
  EXPECT_EQ(bank.get(retry() + "/setbacks")["rows"][0]["reason"]["code"], "not_entered");

  while (bank.ledgers_end() < 20)
    bank.ledger.commit(kMill, {pool::Operation::draw, std::to_string(bank.ledgers_end()), {1}});
  ASSERT_EQ(bank.receive_a_payment(), id);
  EXPECT_EQ(bank.get(retry())["committed"], 1);
  EXPECT_EQ(json({bank.get(file)["refused"], bank.get(file)["committed"]}), json({0, 1}));
  EXPECT_EQ(bank.call("enterer", "POST " + file + "/retry").code(), "no_change");
}

TEST(RowEndings, AFileEndsInAWalletThatHasRoomForFewRows) {
  Filer mill;
  mill.max_pending = 3;
  mill.cut_power_and_restart();
  mill.wait_until_ready();
  std::string rows;
  for (int row = 100; row < 130; ++row) rows += fmt::format("R-{},draw-and-pay,1,alder\n", row);
  const std::string file = mill.upload(rows);
  mill.loop.run_for(60s);
  EXPECT_EQ(mill.get(file)["committed"], 30);
}

TEST(RowEndings, APaymentWhoseAcceptanceIsCancelledCountsAsReturned) {
  Filer mill;
  const std::string file = mill.upload("A,draw-and-pay,50,alder\n");
  mill.loop.run_for(5s);
  const std::string id = mill.get("/v1/requests?operation=pay&ref=A")["payment"]["id"];
  mill.ledger.commit(kAlder, {pool::Operation::accept, id, {}, kMill});
  mill.loop.run_for(2s);
  ASSERT_EQ(mill.get(file)["payments_accepted"], 1);
  mill.ledger.commit(kAlder, {pool::Operation::cancel, id, {5'000}, kMill});
  mill.loop.run_for(2s);
  EXPECT_EQ(mill.get(file)["payments_accepted"], 0);
  EXPECT_EQ(mill.get(file)["payments_returned"], 1);
}

TEST(RowEndings, APaybackThatIsReversedCountsAsUndone) {
  Filer bank(kAlder);
  const std::string file =
      bank.upload(bank.receive_a_payment() + ",accept,50,mill\nW,pay,20,mill\n");
  bank.loop.run_for(20s);
  ASSERT_EQ(bank.get(file)["committed"], 2);
  const Response reversal =
      bank.call("enterer", "POST /v1/requests?wait=30", {{"operation", "reverse"}, {"ref", "W"}});
  ASSERT_EQ(reversal.status, 200) << reversal.text;
  for (int run = 0; run < 2; ++run) {
    bank.loop.run_for(5s);
    EXPECT_EQ(bank.get(file)["undone"], 1);
    bank.cut_power_and_restart();
    bank.wait_until_ready();
  }
}

TEST(RowEndings, ARefusedAcceptanceStaysRefusedOnceItsPaymentIsReturned) {
  Filer bank(kAlder);
  const std::string id = bank.receive_a_payment();
  const std::string file = bank.upload("S,stop,,mill\n" + id + ",accept,50,mill\n");
  bank.loop.run_for(30s);
  ASSERT_EQ(bank.get("/v1/payments/" + id)["status"], "returned");
  EXPECT_EQ(bank.get(file)["refused"], 1);
  EXPECT_TRUE(bank.get(file + "/setbacks")["rows"][0]["receipt"].is_object());
  EXPECT_EQ(bank.call("enterer", "POST " + file + "/retry").code(), "no_change");
}

}  // namespace
}  // namespace pledger::service::import_endings_test
