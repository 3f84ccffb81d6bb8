#include "service/api/search.h"

#include <fmt/format.h>

#include "service/testing/story.h"

namespace pledger::service {
namespace {

using ::testing::ElementsAre;

class Searches : public Story {
 protected:
  std::vector<std::string> refs_at(const std::string& target) {
    const json page = get(target);
    std::vector<std::string> refs;
    for (const json& row : page.at(page.contains("entries") ? "entries" : "requests")) {
      refs.push_back(row["ref"]);
    }
    return refs;
  }

  void hold_rows(int count) {
    require_approval_above("0.50");
    std::string rows;
    for (int row = 0; row < count; ++row) rows += fmt::format("R{},draw,1\n", row);
    ASSERT_EQ(upload(rows).status, 202);
    loop.run_for(5s);
  }
};

TEST_F(Searches, TextAndNamesAreReadAsAnEntryReadsThem) {
  require_approval_above("5");
  enter(draw("inv–1", "1"));
  enter(draw("inv–2", "9"));
  enter(draw("other", "1"), "both");
  enter(draw("another", "9"), "both");
  for (const std::string query :
       {"search=inv%E2%80%93", "search=%27INV-", "search=+%EF%BD%89nv-+", "clerk=Enterer+"}) {
    EXPECT_THAT(refs_at("/v1/history?" + query), ElementsAre("INV-1")) << query;
    EXPECT_THAT(refs_at("/v1/approvals?" + query), ElementsAre("INV-2")) << query;
  }
  EXPECT_THAT(refs_at("/v1/approvals?clerk=enter"), ElementsAre());
}

TEST(Search, AMembersNameIsFoundInAnyCase) {
  auto members = consortium::sample_consortium();
  members.members.at(consortium::kCedar).name = "Müller–Bank";
  TestService service(consortium::kMill, consortium::TestLedger(members).genesis());
  service.call(
      "enterer", "POST /v1/requests?wait=30",
      {{"operation", "release"}, {"ref", "a"}, {"amount", "1"}, {"counterparty", "Müller–Bank"}});
  for (const std::string text : {"m%C3%BCller", "M%C3%9CLLER", "ller-bank"}) {
    EXPECT_EQ(service.call("viewer", "GET /v1/history?search=" + text).json()["entries"].size(), 1);
  }
}

// Otherwise each entry of a clerk whose name only holds the text would be read and decoded.
TEST_F(Searches, TheStoreAloneRulesOutAPartOfAClerksName) {
  const wallet::HistoryRow row = wallet::to_row(
      {.what = wallet::Decision{{.ref = "A"}}, .clerk = "joanna", .approver = "admin"},
      *notes::Registry::read(ledger.fields()).value());
  const auto is_given = [&](const std::string& clerk) {
    return Search{.clerk = clerk}.to_query().accepts(row.labels, row.text);
  };
  EXPECT_TRUE(is_given("joanna") && is_given("admin"));
  for (const char* part : {"a", "jo", "anna", "adm", "min"}) EXPECT_FALSE(is_given(part)) << part;
}

TEST_F(Searches, EveryWaitingRequestCanBeReachedByPagesOrByItsReference) {
  hold_rows(4500);
  for (const std::string order : {"oldest", "newest"}) {
    std::set<std::string> seen;
    for (std::string after; after != "&after=null";) {
      const json page = get(fmt::format("/v1/approvals?limit=900&order={}{}", order, after));
      ASSERT_EQ(page["requests"].size(), 900);
      for (const json& request : page["requests"]) seen.insert(request["ref"].get<std::string>());
      after = "&after=" + page["next_after"].dump();
    }
    EXPECT_EQ(seen.size(), 4500);
  }
  EXPECT_THAT(refs_at("/v1/approvals?search=r4499"), ElementsAre("R4499"));
}

TEST_F(Searches, OneWhoseCallerHasGoneGivesUpItsPlace) {
  hold_rows(4500);
  for (int each = 0; each < 4; ++each) begin(request_by("viewer", "GET /v1/approvals?search=x"));
  loop.run_for(3ms);
  EXPECT_EQ(call("viewer", "GET /v1/history?search=x").status, 200);
}

TEST_F(Searches, OnlyEntriesAfterASequenceAreGiven) {
  enter(draw("a", "1"));
  const json last = get("/v1/history")["entries"][0]["sequence"];
  enter(draw("b", "1"));
  EXPECT_THAT(refs_at("/v1/history?after=" + last.dump()), ElementsAre("B"));
}

}  // namespace
}  // namespace pledger::service
