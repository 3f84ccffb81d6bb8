// A payback's value date is checked against the loans of its line.
#include <fmt/format.h>

#include "service/testing/story.h"

namespace pledger::service {
namespace {

using consortium::kAlder;
using consortium::kMill;

class PaybackDates : public ::testing::Test, public TestService {
 protected:
  PaybackDates() : TestService(kAlder) {}

  pool::Date day(int later) const { return pool::date_at(loop.unix_time_ms(), {}) + later; }

  void lend(const std::string& ref, int days_ago) {
    ledger.commit(kMill, {pool::Operation::pay, ref, {100}, kAlder});
    loop.run_for(2s);
    const json payment = call("viewer", "GET /v1/payments").json().at("payments").at(0);
    const json order{{"operation", "accept"},
                     {"ref", payment.at("id")},
                     {"details", {{"value_date", to_string(day(-days_ago))}}}};
    ASSERT_EQ(call("enterer", "POST /v1/requests?wait=30", order).json()["status"], "committed");
    loop.run_for(2s);
  }

  // Of a file of wires with these value dates.
  json bad_rows_among(const std::vector<int>& days_ago) {
    std::string file = "Reference,Operation,Counterparty,Amount,Value Date\n";
    for (size_t row = 0; row < days_ago.size(); ++row)
      file += fmt::format("W-{},pay-wired,mill,0.01,{}\n", row, to_string(day(-days_ago[row])));
    const std::string line = "POST /v1/import-previews";
    const std::string code = send(request_by("enterer", line, file)).json()["error"]["confirm"];
    const Response reply =
        send(request_by("enterer", line + "?answers=1=yes&confirm=" + code, file));
    EXPECT_EQ(reply.code(), "bad_rows") << reply.text;
    return reply.json()["error"]["rows"];
  }
};

TEST_F(PaybackDates, EachRowIsJudgedByTheFirstLoanWhateverTheRowsAboveFound) {
  for (const int days_ago : {2, 10, 5}) lend(fmt::format("INV-{}", days_ago), days_ago);
  const json bad = bad_rows_among({1, 5, 10, 11, 3, 10, 12});
  ASSERT_EQ(bad.size(), 2) << bad;
  EXPECT_EQ(bad[0]["row"], 5);
  EXPECT_EQ(bad[1]["row"], 8);
  EXPECT_THAT(bad[1].dump(), ::testing::HasSubstr("paid out, on " + to_string(day(-10))));
}

TEST_F(PaybackDates, AFileThatIsDatedTooEarlyDoesNotReadTheLoansForEachRow) {
  constexpr size_t kLoans = 40;
  constexpr size_t kRows = 200;
  for (size_t number = 0; number < kLoans; ++number) lend(fmt::format("INV-{}", number), 1);
  storage->take_work();
  EXPECT_EQ(bad_rows_among(std::vector(kRows, 5)).size(), kRows);
  EXPECT_LT(storage->take_work().gets, kRows * kLoans / 4);
}

}  // namespace
}  // namespace pledger::service
