#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "contracts/pool/api/imports/import.h"
#include "service/testing/story.h"

namespace pledger::service {
namespace {

using Importing = Story;

TEST_F(Importing, AFileWithABadRowEntersNothing) {
  const json error = upload("a,draw,1\nb,draw,#N/A\nc,lend,1\n").json()["error"];
  EXPECT_EQ(error["code"], "bad_rows");
  EXPECT_EQ(error["rows"].size(), 2);
  EXPECT_EQ(drawn(), "300.00");
}

TEST_F(Importing, AFileInAnotherEncodingWaitsForTheClerksWord) {
  const std::string file = "reference,operation,amount\n\xC8-1,draw,5\n";
  EXPECT_EQ(send(request_by("enterer", "POST /v1/imports", file)).code(), "unreadable_text");
  const std::string in_gbk = "reference,operation,amount\n\xD6\xA7\xC6\xB1-1,draw,5\n";
  EXPECT_EQ(send(request_by("enterer", "POST /v1/imports", in_gbk)).code(), "encoding_unclear");
  EXPECT_EQ(drawn(), "300.00");
  send(request_by("enterer", "POST /v1/imports?encoding=windows-1250", file));
  EXPECT_EQ(drawn(), "305.00");
  EXPECT_EQ(get("/v1/history")["entries"][0]["ref"], "Č-1");
}

TEST_F(Importing, ARefusedRowThatLaterCommittedIsNoSetbackAfterARestart) {
  require_approval_above("800");
  const std::string id = upload("a,draw,750\nkeeps it open,draw,900\n").json()["id"];
  ASSERT_EQ(drawn(), "300.00");
  ASSERT_EQ(get("/v1/imports/" + id + "/setbacks")["rows"].size(), 1);
  enter({{"operation", "repay"}, {"ref", "r"}, {"amount", "100"}});
  json again = draw("a", "750");
  again["try_again"] = true;
  ASSERT_EQ(enter(again).json()["status"], "committed");
  cut_power_and_restart();
  loop.run_for(20s);
  EXPECT_EQ(get("/v1/imports/" + id)["committed"], 1);
  EXPECT_EQ(get("/v1/imports/" + id + "/setbacks")["rows"], json::array());
}

// Each row is covered only in its turn, and the file is too long to be entered at once.
class ALongFile : public Story, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(NewRowsOnTop, ALongFile, ::testing::Values(0, 300));

TEST_P(ALongFile, KeepsItsOrderWhenALongerOneFollowsIt) {
  constexpr int kRows = 14000;
  std::string rows = "first,draw,0.01\n";
  for (int row = 0; row < kRows; ++row) {
    rows += fmt::format("r-{},{},{}\n", row, row % 2 == 0 ? "draw" : "repay", 600 + row / 2 % 50);
  }
  std::string on_top;
  for (int row = 0; row < GetParam(); ++row) on_top += fmt::format("new-{},draw,0.01\n", row);
  set_validators(wallet::FakeNetwork::Health::silent);
  const std::string id = upload(rows).json()["id"];
  loop.run_for(1s);
  const std::string longer = upload(on_top + rows + "last,draw,0.02\n").json()["id"];
  loop.run_for(1s);
  set_validators(wallet::FakeNetwork::Health::up);
  loop.run_for(600s);
  EXPECT_EQ(get("/v1/imports/" + id)["committed"], kRows + 1);
  EXPECT_EQ(get("/v1/imports/" + longer)["committed"], kRows + 2 + GetParam());
  EXPECT_EQ(drawn(), to_string(notes::Amount{30'003 + GetParam()}));
}

TEST_F(Importing, ANewRowWaitsForOneThatAnEarlierFileLeftAwaitingApproval) {
  require_approval_above("500");
  upload("a,draw,600\n");
  const std::string longer = upload("a,draw,600\nb,repay,400\n").json()["id"];
  loop.run_for(20s);
  decide("approver", "approve", draw("a", "600"));
  loop.run_for(20s);
  EXPECT_EQ(get("/v1/imports/" + longer)["pending"], 0);
  EXPECT_EQ(drawn(), "500.00");
  EXPECT_EQ(get("/v1/imports/" + longer)["committed"], 2);
}

TEST_F(Importing, ARowThatIsAddedAboveOneAwaitingApprovalRunsBeforeIt) {
  require_approval_above("500");
  upload("a,draw,750\n");
  const std::string longer = upload("r,repay,100\na,draw,750\n").json()["id"];
  EXPECT_EQ(drawn(), "200.00");
  decide("approver", "approve", draw("a", "750"));
  loop.run_for(20s);
  EXPECT_EQ(get("/v1/imports/" + longer)["committed"], 2);
}

TEST_F(Importing, ARowDoesNotWaitForOneThatOnlyAnotherFileHas) {
  require_approval_above("100");
  upload("a,draw,101\nbig,draw,590\n");
  const std::string other = upload("a,draw,101\nc,draw,50\n").json()["id"];
  decide("approver", "approve", draw("a", "101"));
  loop.run_for(20s);
  EXPECT_EQ(get("/v1/imports/" + other)["committed"], 2);
}

std::string draws(std::string_view prefix, int count, std::string_view amount) {
  std::string rows;
  for (int row = 0; row < count; ++row) rows += fmt::format("{}{},draw,{}\n", prefix, row, amount);
  return rows;
}

TEST_F(Importing, ALongFileThatRepeatsARowAwaitingApprovalKeepsItsOrderAcrossARestart) {
  require_approval_above("0.14");
  upload("h-1,draw,0.15\n");
  const json answer =
      upload(draws("a-", 200, "0.14") + "h-1,draw,0.15\n" + draws("b-", 8800, "0.14")).json();
  ASSERT_TRUE(answer.contains("id")) << answer;
  const std::string id = answer["id"];
  while (get("/v1/imports/" + id)["committed"] < 300) loop.run_for(1ms);
  set_validators(wallet::FakeNetwork::Health::silent);
  loop.run_for(5s);
  cut_power_and_restart();
  set_validators(wallet::FakeNetwork::Health::up);
  wait_until_ready();
  decide("approver", "reject", draw("h-1", "0.15"));
  loop.run_for(300s);
  EXPECT_EQ(get("/v1/imports/" + id)["committed"], 5000);
  EXPECT_EQ(get("/v1/imports/" + id + "/setbacks")["rows"][1]["ref"], "B-4800");
}

TEST_F(Importing, AnAddedRowRunsWhileALongFileIsStuckBehindTheOneBelowIt) {
  require_approval_above("500");
  upload("a,draw,700\n" + draws("b-", 7000, "0.01"));
  loop.run_for(5s);
  const std::string other = upload("r,repay,100\na,draw,700\n").json()["id"];
  loop.run_for(20s);
  EXPECT_EQ(get("/v1/imports/" + other)["committed"], 1);
}

TEST_F(Importing, ARowThatALongFileIsStuckBehindAwaitsApprovalInALaterFileToo) {
  require_approval_above("500");
  upload("a,draw,700\n" + draws("b-", 7000, "0.01"));
  loop.run_for(5s);
  const std::string other = upload("a,draw,700\nown,draw,600\n").json()["id"];
  loop.run_for(20s);
  EXPECT_EQ(get("/v1/imports/" + other)["awaiting_approval"], 2);
}

TEST_F(Importing, ThatRowAwaitsApprovalThereBelowOneThatIsStuckToo) {
  require_approval_above("500");
  upload("a,draw,700\n" + draws("b-", 7000, "0.01"));
  loop.run_for(5s);
  const std::string other = upload("b-5,draw,0.01\na,draw,700\n").json()["id"];
  loop.run_for(20s);
  EXPECT_EQ(get("/v1/imports/" + other)["awaiting_approval"], 1);
  decide("approver", "reject", draw("a", "700"));
  loop.run_for(300s);
  EXPECT_EQ(get("/v1/imports/" + other)["committed"], 1);
}

// The long file is stuck behind its first row, and B-5 is one of the rows that wait for it.
class BehindAStuckFile : public Story {
 protected:
  void get_stuck() {
    require_approval_above("500");
    upload("a,draw,700\n" + draws("b-", 7000, "0.01"));
    loop.run_for(5s);
  }
  std::string path_of(const Response& begun) {
    return "/v1/imports/" + begun.json().at("id").get<std::string>();
  }
  json counts_later(const std::string& path) {
    loop.run_for(5s);
    const json import = get(path);
    return {import["pending"], import["awaiting_approval"], import["awaiting_from_others"]};
  }
};

TEST_F(BehindAStuckFile, ARowAwaitsApprovalFarBelowNewOnesWhichDoNotWait) {
  get_stuck();
  const std::string path =
      path_of(upload("b-5,draw,0.01\n" + draws("new-", 900, "0.02") + "a,draw,700\n", "both"));
  EXPECT_EQ(counts_later(path), json({1, 1, 1}));
  cut_power_and_restart();
  wait_until_ready();
  EXPECT_EQ(counts_later(path), json({1, 1, 1}));
  decide("approver", "reject", draw("a", "700"));
  loop.run_for(300s);
  EXPECT_EQ(counts_later(path), json({0, 0, 0}));
  EXPECT_EQ(get(path)["committed"], 901);
}

TEST_F(BehindAStuckFile, TheCountFollowsHoldsThatBeginAndEndMeanwhile) {
  get_stuck();
  enter(draw("d", "602"));  // Not the row's request.
  const std::string path = path_of(upload("b-5,draw,0.01\nc,draw,600\nd,draw,601\n"));
  EXPECT_EQ(counts_later(path), json({1, 1, 0}));
  decide("approver", "reject", draw("c", "600"));
  EXPECT_EQ(counts_later(path), json({1, 0, 0}));
  json again = draw("c", "600");
  again["try_again"] = true;
  enter(again);
  EXPECT_EQ(counts_later(path), json({1, 1, 0}));

  decide("approver", "reject", draw("a", "700"));
  loop.run_for(300s);
  EXPECT_EQ(counts_later(path), json({0, 1, 0}));
  decide("approver", "approve", draw("c", "600"));
  EXPECT_EQ(counts_later(path), json({0, 0, 0}));
  EXPECT_EQ(get(path)["committed"], 2);
}

TEST_F(BehindAStuckFile, ADrawAndPayAwaitsApprovalAsOneRow) {
  get_stuck();
  const auto upload_with_pair = [&](const std::string& above) {
    const std::string file = "ref,type,amount,to\n" + above + "p,draw-and-pay,600,alder\n";
    return path_of(send(request_by("enterer", "POST /v1/imports", file)));
  };
  const std::string path = upload_with_pair("b-5,draw,0.01,\n");
  EXPECT_EQ(counts_later(path), json({1, 1, 0}));
  upload_with_pair("");
  EXPECT_EQ(counts_later(path), json({1, 1, 0}));
}

TEST_F(BehindAStuckFile, ARowInConflictWithOneOfItsRowsHasItsAnswerAtOnce) {
  get_stuck();
  const std::string path = path_of(upload("a,draw,70\nb-5,draw,0.02\nown,draw,1\n"));
  const json counts = counts_later(path);
  EXPECT_EQ(counts, json({0, 0, 0}));
  decide("approver", "reject", draw("a", "700"));
  loop.run_for(300s);
  EXPECT_EQ(get(path)["conflicts"], 2);
  EXPECT_EQ(get(path)["committed"], 1);
}

TEST_F(BehindAStuckFile, ARowThatIsTriedAgainWaitsForTheOpenRowsAboveIt) {
  ASSERT_EQ(enter({{"operation", "repay"}, {"ref", "z"}, {"amount", "400"}}).json()["status"],
            "refused");
  get_stuck();
  const std::string path = path_of(upload("a,draw,700\nnew,draw,200\nz,repay,400\n"));
  loop.run_for(5s);
  EXPECT_EQ(call("enterer", "POST " + path + "/retry", json::object()).status, 202);
  EXPECT_EQ(counts_later(path), json({2, 1, 0}));
  decide("approver", "reject", draw("a", "700"));
  loop.run_for(300s);
  EXPECT_EQ(get(path)["committed"], 2);
}

TEST_F(BehindAStuckFile, TheResultOfAFileThatIsNotEnteredWholeCanBeUploaded) {
  get_stuck();
  const std::string path = path_of(upload("b-5,draw,0.01\nnew,draw,200\n"));
  loop.run_for(5s);
  const Response result = call("viewer", "GET " + path + "/result?format=csv");
  ASSERT_EQ(result.status, 200);
  const std::string code = send(request_by("enterer", "POST /v1/imports", result.text)).code();
  EXPECT_EQ(code, "");
}

TEST_F(Importing, AnExtractOfAStuckFileDoesNotEnterItsLastRowEarly) {
  require_approval_above("500");
  const std::string id =
      upload("a,draw,700\n" + draws("b-", 7000, "0.01") + "z,repay,400\n").json()["id"];
  loop.run_for(5s);
  const std::string extract = upload("a,draw,700\nz,repay,400\n").json()["id"];
  loop.run_for(20s);
  EXPECT_EQ(get("/v1/imports/" + extract)["awaiting_approval"], 1);
  decide("approver", "approve", draw("a", "700"));
  loop.run_for(300s);
  const json committed = get("/v1/imports/" + extract)["committed"];
  EXPECT_EQ(committed, 2);
  EXPECT_EQ(get("/v1/imports/" + id)["pending"], 0);
}

// Each waits for rows of the other, which get their answers however far either has come.
TEST_F(Importing, TwoLongFilesThatHaveEachOthersRowsBothEnd) {
  constexpr int kRows = 6400;
  set_validators(wallet::FakeNetwork::Health::silent);
  const std::string one = draws("a-", kRows, "0.01");
  const std::string other = draws("b-", kRows, "0.02");
  const std::string ids[] = {upload(one + other).json()["id"], upload(other + one).json()["id"]};
  cut_power_and_restart();
  set_validators(wallet::FakeNetwork::Health::up);
  loop.run_for(600s);
  for (const std::string& id : ids) EXPECT_EQ(get("/v1/imports/" + id)["committed"], 2 * kRows);
}

TEST_F(Importing, TheSameRowsCountOnceHoweverTheyComeAgain) {
  const std::string id = upload("a,draw,1\nb,draw,2\n").json()["id"];
  EXPECT_EQ(upload("A,Draw,1.00\nB,DRAW,$2\n", "both").json()["id"], id);
  const std::string longer = upload("c,draw,4\nb,draw,2\na,draw,8\n").json()["id"];
  EXPECT_EQ(drawn(), "307.00");
  EXPECT_EQ(get("/v1/imports/" + id)["committed"], 2);
  EXPECT_EQ(get("/v1/imports/" + longer)["committed"], 2);
  EXPECT_EQ(get("/v1/imports/" + longer + "/setbacks")["rows"][0]["reason"]["code"], "conflict");
}

TEST_F(Importing, ARowThatHasMovedIsListedUnderItsNumberInEachFile) {
  std::string rows;
  for (int row = 0; row < 600; ++row) rows += fmt::format("r{},draw,0.01\n", row);
  const std::string files[] = {rows + "too much,draw,900\n", rows + ",,\ntoo much,draw,900\n"};
  const std::string ids[] = {upload(files[0]).json()["id"], upload(files[1]).json()["id"]};
  ASSERT_EQ(drawn(), "306.00");
  for (const int form : {0, 1}) {
    EXPECT_EQ(get("/v1/imports/" + ids[form] + "/setbacks")["rows"][0]["row"], 602 + form);
    const json again = upload(files[form]).json();
    EXPECT_EQ(again["id"], ids[form]);
    EXPECT_EQ(again["repeat"], true);
  }
  EXPECT_EQ(drawn(), "306.00");
}

TEST_F(Importing, ItCarriesOnAfterPowerCutsAndCountsEachRowOnce) {
  std::string rows;
  for (int row = 0; row < 1'200; ++row) rows += fmt::format("r{},draw,0.01\n", row);
  const std::string id = upload(rows + "too much,draw,699\n").json()["id"];
  for (const Duration life : {1ms, 30ms, 1500ms}) {
    cut_power_and_restart();
    wait_until_ready();
    loop.run_for(life);
  }
  for (int look = 0; look < 100 && get("/v1/imports/" + id)["pending"] != 0; ++look) {
    loop.run_for(1s);
  }
  EXPECT_EQ(drawn(), "312.00");
  cut_power_and_restart();
  wait_until_ready();
  const json import = get("/v1/imports/" + id);
  EXPECT_EQ(import["committed"], 1'200);
  EXPECT_EQ(import["refused"], 1);
  EXPECT_EQ(get("/v1/imports/" + id + "/setbacks")["rows"][0]["row"], 1'202);
}

TEST_F(Importing, ARestartNeverShowsAnAnsweredRowAsPending) {
  require_approval_above("10");
  std::string rows = "keeps it open,draw,20\n";
  for (int row = 0; row < 600; ++row) rows += fmt::format("r{},draw,0.01\n", row);
  const std::string path = "/v1/imports/" + upload(rows).json()["id"].get<std::string>();
  ASSERT_EQ(drawn(), "306.00");
  const json before = get(path);

  cut_power_and_restart();
  for (const std::string& target : {path, path + "/setbacks", std::string("/v1/imports")}) {
    EXPECT_EQ(call("viewer", "GET " + target).code(), "catching_up");
  }
  wait_until_ready();
  for (int look = 0; look < 20 && get(path).contains("error"); ++look) loop.run_for(5ms);
  EXPECT_EQ(get(path), before);
}

TEST_F(Importing, ARejectedRowIsNotPutForwardAgainByARestartOrAnUpload) {
  require_approval_above("10");
  const std::string rows = "a,draw,20\nb,draw,30\n";
  upload(rows);
  loop.run_for(1s);
  decide("approver", "reject", draw("a", "20"));
  cut_power_and_restart();
  loop.run_for(5s);
  EXPECT_EQ(upload(rows).json()["rejected"], 1);
  EXPECT_EQ(get("/v1/approvals")["count"], 1);
}

TEST_F(Importing, WithdrawingAFileLeavesAColleaguesRequestsWaiting) {
  require_approval_above("10");
  upload("a,draw,20\nshared,draw,30\n", "enterer");
  loop.run_for(1s);
  const std::string path =
      "/v1/imports/" +
      upload("shared,draw,30\nb,draw,40\n", "both").json()["id"].get<std::string>();
  loop.run_for(1s);
  EXPECT_EQ(get(path)["awaiting_from_others"], 1);
  const json rows = get(path + "/approvals")["rows"];
  ASSERT_EQ(rows.size(), 1);
  EXPECT_EQ(rows[0]["ref"], "B");
  EXPECT_EQ(decide("both", "withdraw", draw("shared", "30")).code(), "forbidden");
  EXPECT_EQ(decide("both", "withdraw", draw("b", "40")).status, 200);
  EXPECT_EQ(get("/v1/requests?operation=draw&ref=b")["reason"]["code"], "withdrawn");
  EXPECT_EQ(get("/v1/approvals")["count"], 2);
}

TEST_F(Importing, RejectedRowsAreRetriedOnlyWhenNamedAndAwaitApprovalAfresh) {
  require_approval_above("10");
  const std::string path = "/v1/imports/" + upload("a,draw,20\n").json()["id"].get<std::string>();
  loop.run_for(1s);
  decide("approver", "reject", draw("a", "20"));
  EXPECT_EQ(call("enterer", "POST " + path + "/retry").code(), "no_change");
  EXPECT_EQ(call("enterer", "POST " + path + "/retry?rows=all").code(), "bad_request");
  EXPECT_EQ(call("enterer", "POST " + path + "/retry?rows=rejected").status, 202);
  EXPECT_EQ(drawn(), "300.00");
  decide("approver", "approve", draw("a", "20"));
  EXPECT_EQ(drawn(), "320.00");
  EXPECT_EQ(get(path)["committed"], 1);
}

TEST_F(Importing, ACorrectedRowIsRetriedButNotOneWhoseReferenceCommitted) {
  upload("a,draw,900\nb,draw,1\n");
  ASSERT_EQ(drawn(), "301.00");
  const std::string path =
      "/v1/imports/" + upload("a,draw,90\nb,draw,2\n").json()["id"].get<std::string>();
  ASSERT_EQ(drawn(), "301.00");
  const json rows = get(path + "/setbacks")["rows"];
  EXPECT_EQ(rows[0].at("may_try_again"), true);
  EXPECT_EQ(rows[1].at("may_try_again"), false);
  call("enterer", "POST " + path + "/retry?rows=corrected");
  EXPECT_EQ(drawn(), "391.00");
  EXPECT_EQ(get(path)["conflicts"], 1);
}

TEST_F(Importing, ARowWhoseReferenceAnotherWaitingRequestHoldsIsAConflictAtOnce) {
  require_approval_above("10");
  enter(draw("a", "20"));
  const std::string id = upload("a,draw,5\n").json()["id"];
  loop.run_for(1s);
  EXPECT_EQ(get("/v1/imports/" + id)["conflicts"], 1);
}

TEST_F(Importing, AGuardOrAnOddDashNeverMakesASecondDraw) {
  enter(draw("004417", "1"));
  enter(draw("A\u20111", "2"));
  for (const json& again : {draw("'004417", "1"), draw("=\"004417\"", "1"), draw("A-1", "2")}) {
    EXPECT_EQ(enter(again).json()["repeat"], true) << again;
  }
  EXPECT_EQ(enter(draw("A\u20131", "3")).code(), "conflict");
  const std::string id = upload("=\"004417\",draw,1\n'A-1,draw,2\n").json()["id"];
  EXPECT_EQ(drawn(), "303.00");
  EXPECT_EQ(get("/v1/imports/" + id)["committed"], 2);
}

TEST_F(Importing, TheWalletsOwnStatementDrawsNothingAgain) {
  enter(draw("-7", "5"));
  std::string rows;
  const Response statement = call("viewer", "GET /v1/statement?format=csv");
  for (const absl::string_view line : absl::StrSplit(statement.text, '\n')) {
    if (!absl::StrContains(line, "opening") && !absl::StrContains(line, "closing")) {
      rows += std::string(line) + "\n";
    }
  }
  ASSERT_THAT(rows, ::testing::HasSubstr("'-7"));
  EXPECT_EQ(send(request_by("enterer", "POST /v1/imports?operation_column=entry", rows)).status,
            202);
  EXPECT_EQ(drawn(), "305.00");
}

TEST_F(Importing, TheAnswerToAFileOfBadRowsIsShort) {
  std::string rows;
  for (int row = 0; row < 5'000; ++row) rows += "x,y,z\n";
  const json error = upload(rows).json()["error"];
  EXPECT_EQ(error["rows"].size(), 1'000);
  EXPECT_EQ(error["bad_rows"], 5'000);
}

TEST_F(Importing, ThePreviewTellsRowsEnteredBeforeFromNewOnes) {
  upload("a,draw,1\nb,draw,2\n");
  ASSERT_EQ(drawn(), "303.00");
  const json preview = send(request_by("enterer", "POST /v1/import-previews",
                                       "ref,type,amount\na,draw,1\nb,draw,9\nc,draw,4\n"))
                           .json();
  EXPECT_EQ(preview["entered_before"], 1);
  EXPECT_EQ(preview["conflicts"], 1);
  EXPECT_EQ(preview["new_totals"]["draws"], json({{"count", 1}, {"total", "4.00"}}));
}

TEST_F(Importing, RefusedRowsAreRetriedOnceAndInOrderAndTheFilesCountFollows) {
  const std::string path =
      "/v1/imports/" +
      upload("a,repay,400\nb,draw,1000\nc,draw,100\n").json()["id"].get<std::string>();
  ASSERT_EQ(drawn(), "400.00");
  ASSERT_EQ(get(path)["refused"], 2);
  EXPECT_EQ(get(path + "/setbacks?after=2&limit=1")["rows"][0]["ref"], "B");
  EXPECT_EQ(call("enterer", "POST " + path + "/retry").status, 202);
  cut_power_and_restart();
  EXPECT_EQ(drawn(), "1000.00");
  EXPECT_EQ(get(path)["committed"], 3);
  EXPECT_EQ(get(path)["refused"], 0);
  EXPECT_EQ(call("enterer", "POST " + path + "/retry").code(), "no_change");
  const std::string newest = get("/v1/imports?limit=1")["imports"][0]["id"];
  EXPECT_EQ(get("/v1/imports?before=" + newest)["imports"][0]["rows"], 3);
}

TEST_F(Importing, ARowWaitsForAnEarlierOneThatItDependsOnAndThatAwaitsApproval) {
  require_approval_above("450");
  const std::string path =
      "/v1/imports/" + upload("a,draw,500\nb,repay,400\n").json()["id"].get<std::string>();
  ASSERT_EQ(drawn(), "300.00");
  cut_power_and_restart();
  ASSERT_EQ(drawn(), "300.00");
  decide("approver", "approve", draw("a", "500"));
  EXPECT_EQ(drawn(), "400.00");
  EXPECT_EQ(get(path)["committed"], 2);
}

class Retrying : public Story, public ::testing::WithParamInterface<bool> {};

// Release 0.3 saved a retry without its rounds.
TEST_P(Retrying, ARestoredWalletDoesNotTryRowsOnceMore) {
  constexpr size_t kRows = 7'000;  // More than the wallet takes at once.
  std::string rows;
  for (size_t row = 0; row < kRows; ++row) rows += fmt::format("r{},draw,0.01\n", row);
  const auto refused_in = [&](const std::string& id) {
    const auto count = [&](const char* name) { return get("/v1/imports/" + id)[name]; };
    for (int look = 0; look < 300 && count("pending") != 0; ++look) loop.run_for(1s);
    return count("refused");
  };
  enter(draw("all", "700"));
  const std::string first = upload(rows).json()["id"];
  ASSERT_EQ(refused_in(first), kRows);
  const std::string retry = call("enterer", "POST /v1/imports/" + first + "/retry").json()["id"];
  const auto backup = storage->after_power_cut();
  if (GetParam()) {
    wallet::WriteBatch erased;
    for (size_t chunk = 0; chunk * 256 < kRows; ++chunk) {
      erased.tables["import_rounds.1"][encode(decode<ImportId>(from_hex(retry).value()).value(),
                                              wallet::ordered_key(chunk))] = std::nullopt;
    }
    ASSERT_TRUE(backup->apply_and_sync(erased));
  }
  ASSERT_EQ(refused_in(retry), kRows);
  enter({{"operation", "repay"}, {"ref", "r"}, {"amount", "100"}});

  put_back(backup);
  wait_until_ready();
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);
  loop.run_for(2min);
  EXPECT_EQ(drawn(), "900.00");
  EXPECT_EQ(call("admin", "GET /v1/imports/" + retry).json()["refused"], kRows);
}
INSTANTIATE_TEST_SUITE_P(FromBeforeTheUpgrade, Retrying, ::testing::Bool());

class Pairs : public Story {
 protected:
  Response upload_with_banks(const std::string& rows) {
    return send(request_by("enterer", "POST /v1/imports", "ref,type,amount,to\n" + rows));
  }
  std::string path_of(const Response& begun) {
    return "/v1/imports/" + begun.json().at("id").get<std::string>();
  }
};

TEST_F(Pairs, AVeryLongFileIsAnsweredWhileItIsEnteredAndStaysAheadOfTheNext) {
  require_approval_above("0.50");
  std::string rows;
  for (int row = 0; row < 20'000; ++row) rows += fmt::format("r{},draw-and-pay,1,alder\n", row);
  const Response begun = upload_with_banks(rows + "z,draw,2,\n");
  EXPECT_EQ(begun.json()["rows"], 20'001);
  EXPECT_GT(begun.json()["pending"], 10'000);
  EXPECT_EQ(begun.json()["committed"], 0);
  const std::string extract =
      path_of(send(request_by("both", "POST /v1/imports", "ref,type,amount,to\nz,draw,2,\n")));
  loop.run_for(1s);
  EXPECT_EQ(get(extract)["awaiting_from_others"], 1);
  EXPECT_EQ(get(path_of(begun))["awaiting_approval"], 20'001);
}

// The line at alder is 1,000.00, and the party has 700.00 of room and 300.00 of cash.
TEST_F(Pairs, ADrawThatTheLineWouldNotPayOutIsNotMadeEvenAtTheEdgeOfASlice) {
  std::string rows = "first,draw,0.01,\n";
  for (int row = 0; row < 255; ++row) rows += fmt::format("r{},draw-and-pay,0.01,alder\n", row);
  const std::string path = path_of(upload_with_banks(rows + "no line,draw-and-pay,5,birch\n"));
  for (int look = 0; look < 300 && get(path)["pending"] != 0; ++look) loop.run_for(1s);
  EXPECT_EQ(drawn(), "302.56");
  EXPECT_EQ(get(path)["payments_awaiting"], 255);
  const json failed = get(path + "/setbacks?limit=1")["rows"];
  ASSERT_EQ(failed.size(), 1);
  EXPECT_EQ(failed[0]["reason"]["code"], "no_room");
  EXPECT_EQ(failed[0]["operation"], "draw-and-pay");
}

TEST_F(Pairs, ARefusedDrawPaysNothingOutOfOtherCashAndIsRetriedWithItsPayment) {
  enter(draw("nearly all", "650"));
  const std::string path = path_of(upload_with_banks("a,draw-and-pay,100,alder\n"));
  EXPECT_EQ(drawn(), "950.00");
  EXPECT_EQ(to_string(on_ledger().cash), "950.00");
  enter({{"operation", "repay"}, {"ref", "r"}, {"amount", "650"}});
  call("enterer", "POST " + path + "/retry");
  EXPECT_EQ(drawn(), "400.00");
  EXPECT_EQ(get(path)["payments_awaiting"], 1);
}

TEST_F(Pairs, AResultHasOneRowForEachAndIsTriedAgainWhole) {
  const std::string first = path_of(upload_with_banks(
      "a,draw-and-pay,5,birch\nb,draw-and-pay,90,birch\nc,draw-and-pay,1,alder\n"));
  ASSERT_EQ(drawn(), "301.00");
  const std::string result = call("viewer", "GET " + first + "/result").text;
  EXPECT_EQ(std::ranges::count(result, '\n'), 4);
  EXPECT_EQ(get(first)["refused"], 2);
  const std::string corrected = absl::StrReplaceAll(result, {{R"("A","birch")", R"("A","alder")"}});
  ASSERT_NE(corrected, result);
  const std::string second = path_of(send(request_by("enterer", "POST /v1/imports", corrected)));
  loop.run_for(1s);
  ASSERT_EQ(json({get(second)["refused"], get(second)["conflicts"]}), json({1, 1}));
  set_validators(Validator::unavailable);
  call("enterer", "POST " + second + "/retry?rows=refused,corrected");
  loop.run_for(1s);
  EXPECT_EQ(get(second)["pending"], 2);
  set_validators(Validator::up);
  loop.run_for(1min);
  EXPECT_EQ(drawn(), "306.00");
  EXPECT_EQ(to_string(on_ledger().cash), "300.00");
  EXPECT_EQ(get(second)["committed"], 2);
}

TEST_F(Pairs, HalfOfOneIsNeverEnteredBesideAReferenceThatWasUsedOtherwise) {
  enter(draw("other amount", "1"));
  enter(draw("refused", "900"));
  enter(draw("drawn", "2"));
  enter({{"operation", "pay"}, {"ref", "paid"}, {"amount", "3"}, {"counterparty", "alder"}});
  const json error = upload_with_banks(
                         "other amount,draw-and-pay,5,alder\nrefused,draw-and-pay,900,alder\n"
                         "drawn,draw-and-pay,2,alder\npaid,draw-and-pay,3,alder\n")
                         .json()["error"];
  std::vector<int> bad_rows;
  for (const json& row : error["rows"]) bad_rows.push_back(row["row"]);
  EXPECT_THAT(bad_rows, ::testing::ElementsAre(2, 3, 5));
}

TEST_F(Pairs, APaymentOverItsLineCountsAsReturnedAsSoonAsTheFileHasFinished) {
  const std::string path = path_of(upload_with_banks("a,pay,5,birch\n"));
  json import = get(path);
  for (int look = 0; look < 1'000 && import["pending"] != 0; ++look) {
    loop.run_for(10ms);
    import = get(path);
  }
  EXPECT_EQ(import["payments_returned"], 1);
  EXPECT_THAT(call("viewer", "GET " + path + "/result").text,
              ::testing::HasSubstr("\"returning\""));
}

TEST_F(Importing, RowsKeepTheirOrderAcrossSlicesAndRestarts) {
  std::string rows;
  for (int pair = 0; pair < 300; ++pair) {
    rows += fmt::format("r{0},draw,700\nr{0},repay,700\n", pair);
  }
  const std::string path =
      "/v1/imports/" + upload("first,repay,301\n" + rows).json()["id"].get<std::string>();
  for (const Duration life : {10ms, 1500ms, 2500ms}) {
    loop.run_for(life);
    cut_power_and_restart();
    wait_until_ready();
  }
  for (int look = 0; look < 300 && get(path)["pending"] != 0; ++look) loop.run_for(1s);
  EXPECT_EQ(get(path)["committed"], 600);
  EXPECT_EQ(get(path + "/setbacks")["rows"][0]["ref"], "FIRST");
}

TEST_F(Importing, AnUploadThatIsSentAgainUnderOtherAnswersDoesNotDenyItsFirstTry) {
  const auto post = [&](const std::string& path, const std::string& rows) {
    return send(request_by("enterer", "POST /v1/" + path, "Ref,Type,Amount,Status\n" + rows))
        .json();
  };
  const auto confirm = [&](const std::string& rows, const std::string& answers) {
    const std::string code = post("imports?profile=new", rows)["error"]["confirm"];
    return post(fmt::format("imports?profile=new&confirm={}&answers={}", code, answers), rows);
  };
  ASSERT_TRUE(confirm("a,draw,1,Open\nb,draw,2,Held\n", "1=enter,2=skip").contains("id"));
  const std::string rows = "c,draw,3,Open\nd,draw,4,Held\n";
  const std::string path =
      "imports?reading=" + post("import-previews", rows)["reading"].get<std::string>();
  ASSERT_TRUE(post(path, rows).contains("id"));
  ASSERT_TRUE(confirm("e,draw,5,Open\nf,draw,6,Held\n", "1=enter,2=enter").contains("id"));
  EXPECT_THAT(post(path, rows).dump(), ::testing::HasSubstr("entered before"));
  EXPECT_EQ(post("import-previews", rows)["entered_before"], 1);
  EXPECT_EQ(drawn(), "315.00");
}

}  // namespace
}  // namespace pledger::service
