// What changes between two pages of a list hides nothing, and shows nothing twice.
#include "contracts/pool/api/test_loan_desk.h"

namespace pledger::service::report_pages_test {
namespace {

class ReportPages : public ::testing::Test, public LoanDesk {
 protected:
  // `meanwhile` runs after the first page.
  std::vector<std::string> listed(const std::string& target, const char* list, const char* field,
                                  const std::function<void()>& meanwhile) {
    std::vector<std::string> seen;
    json page = get(target);
    meanwhile();
    for (;; page = get(target + "&after=" + page["next_after"].get<std::string>())) {
      for (const json& one : page.at(list)) seen.push_back(one.at(field));
      if (page.at("next_after").is_null()) return seen;
    }
  }
  std::vector<std::string> open_loans(const std::function<void()>& meanwhile) {
    return listed("loans?status=open&limit=2", "loans", "id", meanwhile);
  }
  void extend(const std::string& id, int due) {
    commit(order("extend", "", {{"loan", id}, {"due", day(due)}}));
  }
  void grant(const char* member, const char* amount) {
    commit({{"operation", "grant"},
            {"ref", "G" + std::to_string(++refs)},
            {"counterparty", member},
            {"amount", amount}});
  }
};

TEST_F(ReportPages, OpenLoansKeepTheOrderOfTheFirstPage) {
  std::vector<std::string> ids;
  for (int due = 10; due < 16; ++due) ids.push_back(lend(0, due));
  extend(ids[5], 70);
  EXPECT_EQ(open_loans([&] {
              extend(ids[1], 60);
              extend(ids[0], 61);
              extend(ids[5], 15);
            }),
            ids);
}

TEST_F(ReportPages, TheLastLoanOfAPageMayBeRepaidAndALaterOneIsThenLeftOut) {
  std::vector<std::string> ids;
  for (int due = 10; due < 15; ++due) ids.push_back(lend(0, due));
  EXPECT_EQ(open_loans([&] { commit(wire("300.00")); }),
            (std::vector{ids[0], ids[1], ids[3], ids[4]}));
}

TEST_F(ReportPages, ACursorOfAnotherQueryIsRefused) {
  const std::string id = lend(0, 10);
  lend(0, 11);
  const std::string by_due_date = get("loans?status=open&limit=1")["next_after"];
  for (const std::string& query : {"status=open&after=" + id, "status=repaid&after=" + by_due_date,
                                   "status=open&after=" + by_due_date + "x"}) {
    EXPECT_EQ(bank.call("viewer", "GET /v1/loans?limit=1&" + query).code(), "bad_request");
  }
}

TEST_F(ReportPages, LinesKeepTheOrderOfTheFirstPageAndHaveTheirPresentFigures) {
  grant("press", "20");
  grant("birch", "10");
  const std::string target = "lines?order=limit&limit=1";
  const std::vector<std::string> before = listed(target, "lines", "member", [] {});
  ASSERT_EQ(before.size(), 3U);
  EXPECT_EQ(listed(target, "lines", "member", [&] { grant("birch", "2000"); }), before);
  EXPECT_EQ(listed(target, "lines", "limit", [&] { grant("press", "1"); }).at(0), "2010.00");
}

}  // namespace
}  // namespace pledger::service::report_pages_test
