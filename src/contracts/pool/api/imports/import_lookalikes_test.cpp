#include <fmt/format.h>

#include "service/testing/story.h"

namespace pledger::service {
namespace {

class Lookalike : public Story {
 protected:
  // These files mix series of references and have unused columns. The clerk says that all is well.
  Response vouch_for(const std::string& line, const std::string& file) {
    Response reply = send(request_by("enterer", line, file));
    if (reply.code() != "needs_confirmation") return reply;
    const json error = reply.json()["error"];
    std::string query =
        fmt::format("{}confirm={}&answers=", line.find('?') == std::string::npos ? '?' : '&',
                    error["confirm"].get<std::string>());
    for (size_t number = 1; number <= error["questions"].size(); ++number) {
      if (error["questions"][number - 1]["choices"][0] == "enter")
        query += fmt::format("{}=enter,", number);
    }
    reply = send(request_by("enterer", line + query, file));
    EXPECT_NE(reply.code(), "needs_confirmation") << reply.text;
    return reply;
  }
  Response send_file(const std::string& file, const std::string& query = "") {
    return vouch_for("POST /v1/imports" + query, file);
  }
  Response upload(const std::string& rows) {
    return send_file("reference,operation,amount\n" + rows);
  }
  // The rows that a preview takes for known requests.
  std::string alike_in(const std::string& rows) {
    const std::string file = "reference,operation,amount,other\n" + rows;
    const json reply = vouch_for("POST /v1/import-previews", file).json();
    return reply.contains("error") ? reply["error"].value("lookalikes", "?") : "";
  }
};

TEST_F(Lookalike, AReferenceThatWasRespeltIsNotDrawnAgain) {
  const std::vector<std::pair<std::string, std::string>> spellings = {
      {"000417", "417"},  {"418", "000418"},     {"2027.10", "2027.1"},
      {"4417", "4417.0"}, {"\"5,417\"", "5417"}, {"INV-0042", "inv 42"},
      {"SO-0900", "900"}, {"支票-77", "?\?-77"}, {"123456789012345678", "123456789012345000"}};
  std::string before;
  std::string after;
  for (const auto& [first, second] : spellings) {
    before += first + ",draw,1\n";
    after += second + ",draw,1\n";
  }
  upload(before);
  ASSERT_EQ(drawn(), "309.00");
  EXPECT_EQ(alike_in(after), "2-10");
  EXPECT_EQ(upload(after).code(), "bad_rows");
  EXPECT_EQ(drawn(), "309.00");
}

TEST_F(Lookalike, AReferenceThatASpreadsheetGarbledOrCutIsNotDrawnAgain) {
  const std::vector<std::pair<std::string, std::string>> spellings = {
      {"Müller-17", "MÃ¼ller-17"}, {"GÃ³mez-19", "Gómez-19"},
      {"Straße-20", "StraÃŸe-20"}, {"合同编号-21", "åˆåŒç¼–å·-21"},
      {"2027.001", "2027001"},     {"INV-2027-0417", "417"},
      {"518/2027", "518"}};
  std::string before = "450001234567,draw,1\n";
  std::string after = "PO-1,draw,1,4.50001E+11\n";
  for (const auto& [first, second] : spellings) {
    before += first + ",draw,1\n";
    after += second + ",draw,1\n";
  }
  send_file("ref,type,amount\n" + before, "?encoding=UTF-8");
  ASSERT_EQ(drawn(), "308.00");
  EXPECT_EQ(alike_in(after), "2-9");
  EXPECT_EQ(alike_in("Möller-18,draw,1\nINV-2028-0417,draw,1\n450001234567-2,draw,1\n"), "");
}

// Read as Windows-1252, these gained digits or letters of ASCII.
TEST_F(Lookalike, AReferenceThatWasFirstReadInTheWrongEncodingIsNotDrawnAgain) {
  for (const char* ref : {"³4010", "¹-4020", "¼4030", "ƒ\\ƒj4040", "¹4050"}) enter(draw(ref, "1"));
  ASSERT_EQ(drawn(), "305.00");
  EXPECT_EQ(alike_in("ł4010,draw,1\ną-4020,draw,1\nĽ4030,draw,1\nソニ4040,draw,1\n№4050,draw,1\n"),
            "2-6");
  EXPECT_EQ(alike_in("ł4011,draw,1\nż4010,draw,1\n"), "");
}

TEST_F(Lookalike, AReferenceThatIsLaterReadInTheWrongEncodingIsNotDrawnAgain) {
  for (const char* ref : {"İST-202", "發票303", "N¼ 404"}) enter(draw(ref, "1"));
  ASSERT_EQ(drawn(), "303.00");
  EXPECT_EQ(alike_in("ÝST-202,draw,1\nµo²¼303,draw,1\nNº 404,draw,1\n"), "2-4");
}

TEST_F(Lookalike, AReferenceThatLostItsPunctuationPrefixOrAccentIsNotDrawnAgain) {
  const std::vector<std::pair<std::string, std::string>> spellings = {
      {"2027-0417", "20270417"},  {"20270418", "2027-0418"},     {"INV-2027-0419", "INV20270419"},
      {"INV-17", "17"},           {"12-345-678", "12345678"},    {"4420", "\"4,420.00\""},
      {"Müller-18", "Muller-18"}, {"INV-2027-0421", "20270421"}, {"Счёт №22", "?\?\?\? ?22"}};
  std::string before;
  std::string after;
  for (const auto& [first, second] : spellings) {
    before += first + ",draw,1\n";
    after += second + ",draw,1\n";
  }
  send_file("ref,type,amount\n" + before, "?different_rows=10");
  ASSERT_EQ(drawn(), "309.00");
  EXPECT_EQ(alike_in(after), "2-10");
  EXPECT_EQ(alike_in("SO-17,draw,1\n202-70417,draw,1\n"), "");
}

TEST_F(Lookalike, AReferenceThatLostOnlyItsPrefixIsNotDrawnAgainEvenFromOneFile) {
  upload("INV-2027-0419,draw,1\n2027-0420,draw,1\nINV-4417-2,draw,1\nINV-A517,draw,1\n");
  ASSERT_EQ(drawn(), "304.00");
  EXPECT_EQ(alike_in("2027-0419,draw,1\nINV-2027-0420,draw,1\n4417-2,draw,1\nA517,draw,1\n"),
            "2-5");
  EXPECT_EQ(alike_in("2027-0517,draw,8\n20270517,draw,8\n20270518,draw,8\n2027-0518,draw,8\n"),
            "3,5");
  EXPECT_EQ(alike_in("SO-2027-0419,draw,1\n4417,draw,8\n4417-2,draw,8\n4417-3,draw,8\n"), "");
}

TEST_F(Lookalike, AnotherAmountOperationOrNumberIsNoRepeat) {
  upload("000417,draw,1\n1-11,draw,1\n2027.01,draw,1\nINV-900,draw,1\n123456789012345678,draw,1\n");
  ASSERT_EQ(drawn(), "305.00");
  EXPECT_EQ(alike_in("417,draw,2\n417,repay,1\n11-1,draw,1\n2027.10,draw,1\nSO-900,draw,1,900\n"
                     "123456789012345679,draw,1\nINV-900,draw,1,000417\n"),
            "");
}

TEST_F(Lookalike, AKnownReferenceInAnotherColumnWaitsForTheClerksWord) {
  upload("I-1,draw,1\nI-2,draw,2\n");
  const std::string file =
      "Document,Ref,Type,Amount\nI-1,PO-1,draw,1\nI-2,PO-2,draw,2\nI-3,PO-3,draw,4\n";
  EXPECT_EQ(send_file(file).json()["error"]["lookalikes"], "2-3");
  EXPECT_EQ(send_file(file, "?different_rows=3").json()["error"]["lookalikes"], "2");
  EXPECT_EQ(send_file(file, "?different_rows=3-2").code(), "bad_request");
  EXPECT_EQ(drawn(), "303.00");
  send_file(file, "?different_rows=3&bad_rows=leave_out");
  EXPECT_EQ(drawn(), "309.00");
}

TEST_F(Lookalike, ListsThatWerePastedTogetherAreComparedUntilBothAreEntered) {
  const std::string file = "ref,type,amount\n007,draw,1\n7,draw,1\n";
  EXPECT_EQ(send_file(file).json()["error"]["lookalikes"], "3");
  send_file(file, "?different_rows=3");
  EXPECT_EQ(send_file(file).json()["repeat"], true);
  EXPECT_EQ(drawn(), "302.00");
}

TEST_F(Lookalike, TwoRowsOfOneFileAreAlikeIfTwoRequestsWouldBe) {
  EXPECT_EQ(alike_in("2027/417,draw,1\n2027-417,draw,1\nSI-417-A,draw,2\nSI 417 A,draw,2\n"
                     "24EXP/417,draw,3\n24EXP-417,draw,3\nSI#417,draw,4\nSI 417,draw,4\n"),
            "3,5,7,9");
  EXPECT_EQ(alike_in("1/11 A,draw,1\n11/1 A,draw,1\n11-1-A,draw,1\n1-11-A,draw,2\n"), "4");
}

TEST_F(Lookalike, ACorrectedRowIsNotTriedAgainIfAColleagueHasEnteredItMeanwhile) {
  upload("INV-7,draw,125000000\nINV-8,draw,125000000\n");
  ASSERT_EQ(drawn(), "300.00");
  const std::string id = upload("INV-7,draw,5\nINV-8,draw,6\n").json().at("id");
  enter(draw("INV 7", "5"));
  EXPECT_EQ(alike_in("INV-7,draw,5\nINV-8,draw,6\n"), "2");
  ASSERT_EQ(call("enterer", "POST /v1/imports/" + id + "/retry?rows=corrected").status, 202);
  loop.run_for(10s);
  EXPECT_EQ(drawn(), "311.00");
}

TEST_F(Lookalike, EveryDoorHasTheSameTest) {
  const std::vector<std::pair<std::string, std::string>> alike = {
      {"417", "000417"},          {"INV-0042", "INV 42"},
      {"2027.10", "2027.1"},      {"2027.20", "2027-20"},
      {"SO-0900", "900"},         {"INV-2027-0518", "518"},
      {"C12-619", "619"},         {"2027-0720", "20270720"},
      {"Müller-18", "Muller-18"}, {"123456789012345678", "123456789012345000"}};
  int amount = 0;
  for (const bool is_reversed : {false, true}) {
    for (auto [first, second] : alike) {
      if (is_reversed) std::swap(first, second);
      SCOPED_TRACE(fmt::format("{} and {}", first, second));
      // Each way round has an operation of its own, so that its references are free.
      const char* operation = is_reversed ? "repay" : "draw";
      const auto order = [&, sum = std::to_string(++amount)](const std::string& ref) {
        return json{{"operation", operation}, {"ref", ref}, {"amount", sum}};
      };
      const auto row = [&](const std::string& ref) {
        return fmt::format("{},{},{}\n", ref, operation, amount);
      };
      EXPECT_EQ(alike_in(row(first) + row(second)), "3");
      const Response both =
          call("enterer", "POST /v1/requests/many", {{"requests", {order(first), order(second)}}});
      EXPECT_THAT(both.text, ::testing::HasSubstr("lookalike"));
      EXPECT_EQ(enter(order(second)).code(), "lookalike");
      loop.run_for(5s);
      EXPECT_EQ(enter(order(second)).code(), "lookalike");
      EXPECT_EQ(alike_in(row(second)), "2");
    }
    EXPECT_EQ(drawn(), is_reversed ? "200.00" : "355.00");
  }
}

TEST_F(Lookalike, ARetryTurnsAwayARowWhoseZerosAColleagueHasEnteredMeanwhile) {
  upload("417,draw,125000000\n");
  ASSERT_EQ(drawn(), "300.00");
  const std::string id = upload("417,draw,5\n").json().at("id");
  enter(draw("000417", "5"));
  ASSERT_EQ(call("enterer", "POST /v1/imports/" + id + "/retry?rows=corrected").status, 202);
  EXPECT_EQ(drawn(), "305.00");
}

TEST_F(Lookalike, ARetryHeedsTheClerksWordForWhatHadBeenEnteredByThen) {
  upload(
      "INV-7,draw,125000000\nINV-8,draw,125000001\nINV-9,draw,125000002\nINV-09,draw,125000003\n");
  enter(draw("INV 7", "1"));
  const std::string file =
      "ref,type,amount\nINV-7,draw,1\nINV-8,draw,10\nINV-9,draw,100\nINV-09,draw,100\n";
  const std::string id = send_file(file, "?different_rows=2,3,5").json().at("id");
  loop.run_for(5s);
  enter(draw("INV-008", "10"));
  cut_power_and_restart();
  wait_until_ready();
  ASSERT_EQ(call("enterer", "POST /v1/imports/" + id + "/retry?rows=corrected").status, 202);
  EXPECT_EQ(drawn(), "512.00");
}

TEST_F(Lookalike, TwoFormsOfARowThatAreUploadedAtOneMomentAreDrawnOnce) {
  const auto one = begin(request_by("enterer", "POST /v1/imports", "ref,type,amount\n0517,draw,1"));
  const auto two = begin(request_by("enterer", "POST /v1/imports", "ref,type,amount\n517,draw,1"));
  const auto other = begin(request_by("enterer", "POST /v1/imports", "ref,type,amount\n9,draw,2"));
  loop.run_for(60s);
  EXPECT_THAT((std::array{one->status, two->status}), ::testing::UnorderedElementsAre(202, 422));
  EXPECT_EQ(other->status, 202);
  EXPECT_EQ(drawn(), "303.00");
}

TEST_F(Lookalike, ARequestCountsAtEachStageOfItsLife) {
  require_approval_above("10");
  enter(draw("0001", "20"));
  std::string rows;
  for (int row = 0; row < 7'000; ++row) rows += fmt::format("r{},draw,0.01\n", row);
  upload(rows);
  const std::string again = "1,draw,20\nr-0,draw,0.01\nr-6999,draw,0.01\n";
  EXPECT_EQ(alike_in(again), "2-4");
  loop.run_for(60s);
  ASSERT_EQ(drawn(), "370.00");
  EXPECT_EQ(alike_in(again), "2-4");
}

// The error's code for a file whose only row is an earlier one's without its zeros, once the line
// has been switched back.
std::string code_for_respelt(const std::string& operation, const std::string& opposite) {
  TestService bank(consortium::kAlder);
  const auto upload = [&](const std::string& ref, const std::string& type) {
    const std::string file = fmt::format("ref,type,amount,to\n{},{},,mill\n", ref, type);
    std::string code = bank.send(bank.request_by("enterer", "POST /v1/imports", file)).code();
    bank.loop.run_for(10s);
    return code;
  };
  EXPECT_EQ(upload("first", opposite), "");
  EXPECT_EQ(upload("000417", operation), "");
  EXPECT_EQ(upload("back", opposite), "");
  return upload("417", operation);
}

TEST(LookalikeSwitch, AResumptionThatWasRespeltDoesNotLiftALaterStop) {
  EXPECT_EQ(code_for_respelt("resume", "stop"), "bad_rows");
}

TEST(LookalikeSwitch, AStopThatWasRespeltDoesNotStopTheLineAgain) {
  EXPECT_EQ(code_for_respelt("stop", "resume"), "bad_rows");
}

TEST(LookalikeSwitch, AResultWhoseStopWasResumedSinceSaysSo) {
  TestService bank(consortium::kAlder);
  const auto upload = [&](const std::string& file) {
    Response reply = bank.send(bank.request_by("enterer", "POST /v1/imports", file));
    bank.loop.run_for(10s);
    return reply;
  };
  const std::string file = "ref,type,amount,to\ns,stop,,mill\n";
  const std::string id = upload(file).json().at("id");
  const Response result = bank.call("enterer", "GET /v1/imports/" + id + "/result");
  ASSERT_THAT(result.text, ::testing::HasSubstr("committed"));
  ASSERT_EQ(upload("ref,type,amount,to\nr,resume,,mill\n").code(), "");
  EXPECT_EQ(upload(file).code(), "bad_rows");
  const nlohmann::json again = upload(result.text).json();
  EXPECT_EQ(again.at("lines_switched_back"), 1);
  const Response listed =
      bank.call("enterer", "GET /v1/imports/" + again.at("id").get<std::string>() + "/setbacks");
  EXPECT_EQ(listed.json().at("rows").at(0).at("undone").at("code"), "resumed");

  const std::string both = "ref,type,amount,to\nfirst,stop,,mill\nthen,resume,,mill\n";
  upload(both);
  EXPECT_EQ(upload(both).json().at("lines_switched_back"), 0);
}

}  // namespace
}  // namespace pledger::service
