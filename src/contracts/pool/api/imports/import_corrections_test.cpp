// A file's retry enters what a clerk last stated under a reference, and nothing older.
#include <fmt/format.h>

#include "contracts/pool/api/imports/imports.h"
#include "service/testing/story.h"

namespace pledger::service::import_corrections_test {
namespace {

using consortium::kAlder;
using consortium::kMill;

struct Corrector : TestService {
  using TestService::TestService;

  json get(const std::string& path) { return call("viewer", "GET " + path).json(); }
  // It says yes to every question.
  Response post(const std::string& file) {
    const auto with = [&](const std::string& query) {
      return send(request_by("enterer", "POST /v1/imports" + query, file));
    };
    Response first = with("");
    if (first.code() != "needs_confirmation") return first;
    const json error = first.json()["error"];
    std::string query = "?confirm=" + std::string(error["confirm"]) + "&answers=1%3Dyes";
    for (size_t number = 2; number <= error["questions"].size(); ++number)
      query += fmt::format(",{}%3Dyes", number);
    return with(query);
  }
  std::string upload(const std::string& file) {
    const Response begun = post(file);
    loop.run_for(10s);
    return "/v1/imports/" + begun.json().value("id", begun.text);
  }
  // The limit is below any of these amounts.
  std::string state_draw(const char* amount) {
    return upload(fmt::format("ref,type,amount\nA,draw,{}\n", amount));
  }
  // The amount that the reference then has, or the error's code.
  std::string retry(const std::string& file, const std::string& kind) {
    const size_t listed = get(file + "/setbacks?rows=" + kind)["rows"].size();
    const Response begun = call("enterer", "POST " + file + "/retry?rows=" + kind);
    loop.run_for(10s);
    EXPECT_EQ(listed, begun.status == 202 ? 1 : 0);
    if (begun.status != 202) return begun.code();
    return get("/v1/requests?operation=draw&ref=A")["amount"];
  }
  // The wallet soon fills, so a file's later rows wait until `go_on`.
  void hold_up() {
    max_pending = 4;
    cut_power_and_restart();
    wait_until_ready();
    set_validators(Validator::refusing);
  }
  std::string state_draw_behind_others(const char* amount) {
    std::string file = "ref,type,amount\n";
    for (int row = 1; row <= 8; ++row) file += fmt::format("R{0},draw,{0}\n", row);
    std::string path = upload(fmt::format("{}A,draw,{}\n", file, amount));
    EXPECT_EQ(call("viewer", "GET /v1/requests?operation=draw&ref=A").status, 404);
    return path;
  }
  void go_on() {
    set_validators(Validator::up);
    loop.run_for(60s);
  }
  std::string state_pair(const char* amount) {
    return upload(fmt::format("ref,type,amount,to\nA,draw-and-pay,{},alder\n", amount));
  }
  std::string receive(const std::string& invoice) {
    ledger.commit(kMill, {pool::Operation::pay, invoice, {5'000}, kAlder});
    loop.run_for(2s);
    return get("/v1/payments?search=" + invoice).at("payments").at(0).at("id");
  }
  std::string lend(const std::string& invoice) {
    std::string id = receive(invoice);
    upload("ref,type,amount,to\n" + id + ",accept,50,mill\n");
    return id;
  }
};

TEST(CorrectedRows, TheUncorrectedRowIsNoCorrectionOfItsCorrection) {
  Corrector mill;
  const std::string first = mill.state_draw("50000");
  const std::string second = mill.state_draw("5000");
  ASSERT_EQ(mill.retry(second, "corrected"), "5000.00");
  EXPECT_EQ(mill.get(first + "/setbacks")["rows"][0]["may_try_again"], false);
  EXPECT_EQ(mill.retry(first, "corrected"), "no_change");
  EXPECT_EQ(mill.retry(second, "refused"), "5000.00");
}

TEST(CorrectedRows, ATryByHandOutranksTheFilesBeforeIt) {
  Corrector mill;
  const std::string first = mill.state_draw("50000");
  const std::string second = mill.state_draw("6000");
  json by_hand = draw("A", "5000");
  by_hand["try_again"] = true;
  mill.call("enterer", "POST /v1/requests?wait=30", by_hand);
  EXPECT_EQ(mill.retry(first, "corrected"), "no_change");
  EXPECT_EQ(mill.retry(second, "corrected"), "no_change");
}

TEST(CorrectedRows, OnlyTheLastOfSeveralVersionsIsTriedAlsoAfterARestart) {
  Corrector mill;
  const std::string first = mill.state_draw("50000");
  const std::string second = mill.state_draw("6000");
  const std::string third = mill.state_draw("5000");
  mill.cut_power_and_restart();
  mill.wait_until_ready();
  EXPECT_EQ(mill.retry(first, "refused"), "no_change");
  EXPECT_EQ(mill.retry(second, "corrected"), "no_change");
  EXPECT_EQ(mill.retry(third, "corrected"), "5000.00");
}

TEST(CorrectedRows, UploadingAnEarlierVersionAgainGoesBackToIt) {
  Corrector mill;
  const std::string first = mill.state_draw("50000");
  const std::string second = mill.state_draw("5000");
  ASSERT_EQ(mill.state_draw("50000"), first);
  EXPECT_EQ(mill.retry(second, "corrected"), "no_change");
  EXPECT_EQ(mill.retry(first, "refused"), "50000.00");
  mill.state_draw("5000");
  ASSERT_EQ(mill.retry(second, "corrected"), "5000.00");
  mill.state_draw("50000");
  EXPECT_EQ(mill.retry(first, "corrected"), "50000.00");
}

// ROW-5
TEST(CorrectedRows, ACorrectionCountsThoughItsRowStillWaitsInAnEarlierFile) {
  Corrector mill;
  mill.hold_up();
  const std::string first = mill.state_draw_behind_others("50000");
  const std::string second = mill.state_draw("6000");
  const std::string third = mill.state_draw("5000");
  mill.go_on();
  EXPECT_EQ(mill.retry(first, "refused"), "no_change");
  EXPECT_EQ(mill.retry(second, "corrected"), "no_change");
  EXPECT_EQ(mill.retry(third, "corrected"), "5000.00");
}

TEST(CorrectedRows, AFileThatStillWaitsCanBeUploadedAgainToGoBackToIt) {
  Corrector mill;
  mill.hold_up();
  const std::string first = mill.state_draw_behind_others("50000");
  const std::string second = mill.state_draw("5000");
  ASSERT_EQ(mill.state_draw_behind_others("50000"), first);
  mill.go_on();
  EXPECT_EQ(mill.retry(second, "corrected"), "no_change");
  EXPECT_EQ(mill.retry(first, "refused"), "50000.00");
}

// ROW-6
TEST(CorrectedRows, APairIsNotTriedOnceAFileHasCorrectedItsDraw) {
  Corrector mill;
  const std::string first = mill.state_pair("50000");
  const std::string second = mill.state_draw("5000");
  EXPECT_EQ(mill.retry(first, "refused"), "no_change");
  ASSERT_EQ(mill.state_pair("50000"), first);
  EXPECT_EQ(mill.retry(second, "corrected"), "no_change");
  EXPECT_EQ(mill.retry(first, "refused"), "50000.00");
}

TEST(CorrectedRows, APairIsNotTriedOnceItsDrawHasBeenTriedOtherwiseByHand) {
  Corrector mill;
  const std::string first = mill.state_pair("50000");
  json by_hand = draw("A", "25000");
  by_hand["try_again"] = true;
  mill.call("enterer", "POST /v1/requests?wait=30", by_hand);
  EXPECT_EQ(mill.retry(first, "refused,corrected"), "no_change");
}

TEST(CorrectedRows, APairCorrectsAPairAndTheDrawThatCorrectedIt) {
  Corrector mill;
  const std::string first = mill.state_pair("50000");
  const std::string second = mill.state_draw("6000");
  const std::string third = mill.state_pair("5000");
  EXPECT_EQ(mill.retry(first, "refused"), "no_change");
  EXPECT_EQ(mill.retry(second, "corrected"), "no_change");
  EXPECT_EQ(mill.retry(third, "corrected"), "5000.00");
  EXPECT_EQ(mill.retry(third, "refused"), "5000.00");
}

TEST(CorrectedRows, InvoicesThatAreNotThoseOfTheLoansBesideThemMakeABadRow) {
  Corrector bank(kAlder);
  std::string loans = bank.lend("INV-1");
  loans += "; " + bank.lend("INV-2");
  bank.lend("INV-3");
  const auto naming = [&](const char* invoices) {
    return bank.post(fmt::format("ref,type,amount,to,loans,invoices\nW,pay-wired,9,mill,{},{}\n",
                                 loans, invoices));
  };
  for (const char* others : {"INV-1; INV-3", "INV-3", "INV-1; INV-2; INV-3"})
    EXPECT_EQ(naming(others).code(), "bad_rows") << others;
  EXPECT_EQ(naming("INV-1; INV-2").status, 202);
}

}  // namespace
}  // namespace pledger::service::import_corrections_test
