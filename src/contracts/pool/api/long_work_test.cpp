// Whatever a clerk asks for, no one task does much of it, and a reply waits for its reader.
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "service/testing/story.h"

namespace pledger::service {
namespace {

constexpr size_t kRows = 3'000;

class LongWork : public Story {
 protected:
  static std::string rows_of(const char* rest, char prefix = 'R') {
    std::string rows = "reference,operation,amount,to\n";
    for (size_t row = 0; row < kRows; ++row) rows += fmt::format("{}{},{}\n", prefix, row, rest);
    return rows;
  }

  // Returns the import's path once all its rows are counted under `until`.
  std::string upload_all(const char* rest, const char* until, char prefix = 'R') {
    const Response begun = send(request_by("enterer", "POST /v1/imports", rows_of(rest, prefix)));
    const std::string path = "/v1/imports/" + begun.json()["id"].get<std::string>();
    for (int look = 0; look < 60 && get(path)[until] != kRows; ++look) loop.run_for(1s);
    EXPECT_EQ(get(path)[until], kRows);
    loop.run_for(1s);
    return path;
  }

  std::shared_ptr<Response> begin_unread(const std::string& target) {
    auto response = begin(request_by("viewer", "GET " + target));
    response->unread.emplace();
    loop.run_for(5s);
    return response;
  }

  // Checks each task until the reply is whole.
  void expect_small_tasks(const std::string& line, const std::string& body = "") {
    storage->take_work();
    const auto response = begin(request_by("almighty", line, body));
    size_t most_gets = 0;
    size_t most_bytes = 0;
    size_t bytes = 0;
    const auto is_whole = [&] {
      most_gets = std::max(most_gets, storage->take_work().gets);
      most_bytes =
          std::max(most_bytes, response->text.size() - std::exchange(bytes, response->text.size()));
      return response->is_whole;
    };
    ASSERT_TRUE(loop.run_until(is_whole, 30s)) << line;
    EXPECT_EQ(response->status, 200) << line;
    EXPECT_LT(most_gets, kRows / 3) << line;
    EXPECT_LT(most_bytes, 350'000) << line;
  }
};

TEST_F(LongWork, AReplyWaitsForItsReaderAndStopsWhenItLeaves) {
  upload_all("draw,0.01,", "committed");
  const std::string target = "/v1/statement?until=" + time_text(loop.unix_time_ms());
  const std::string whole = call("viewer", "GET " + target).text;
  ASSERT_EQ(json::parse(whole)["entries"].size(), kRows + 1);

  const auto slow = begin_unread(target);
  auto leaving = begin_unread(target);
  EXPECT_LT(slow->text.size(), whole.size() / 2);
  EXPECT_FALSE(slow->is_whole);
  slow->unread.reset();
  loop.run_for(5s);
  EXPECT_TRUE(slow->is_whole);
  EXPECT_TRUE(slow->text == whole);

  storage->take_work();
  leaving->unread.reset();
  leaving.reset();
  loop.run_for(5s);
  EXPECT_EQ(storage->take_work().history_rows, 0);
}

TEST_F(LongWork, AReplyThatFailsMidwayDoesNotPassForWhole) {
  upload_all("draw,0.01,", "committed");
  const auto slow = begin_unread("/v1/statement");
  storage->set_full(true);
  begin(request_by("enterer", "POST /v1/requests", draw("unsaved", "1").dump()));
  loop.run_for(1s);
  slow->unread.reset();
  loop.run_for(5s);
  EXPECT_TRUE(slow->is_over);
  EXPECT_FALSE(slow->is_whole);
}

TEST_F(LongWork, AnEventStreamWaitsForItsReaderAndMissesNothing) {
  const auto slow = begin_unread("/v1/events");
  const auto quick = begin(request_by("viewer", "GET /v1/events"));
  upload_all("draw,0.01,", "committed");
  EXPECT_LT(slow->text.size(), quick->text.size() / 5);
  slow->unread.reset();
  loop.run_for(2s);
  const auto without_beats = [](const Response& stream) {
    return absl::StrReplaceAll(stream.text, {{":\n\n", ""}});
  };
  EXPECT_TRUE(without_beats(*slow) == without_beats(*quick));
}

TEST_F(LongWork, PaymentsAreListedAndExportedInSmallTasks) {
  const std::string file = upload_all("pay,0.01,alder", "committed");
  for (const std::string& target :
       std::vector<std::string>{"/v1/statement", "/v1/statement?format=csv",
                                "/v1/history?limit=1000", "/v1/payments?format=csv",
                                "/v1/payments?limit=1000", file + "/result", file + "/setbacks"}) {
    expect_small_tasks("GET " + target);
  }
  EXPECT_EQ(get(file)["payments_awaiting"], kRows);
}

TEST_F(LongWork, ASlowExportOfPaymentsShowsThemAsTheyStoodWhenItBegan) {
  const json oldest =
      enter({{"operation", "pay"}, {"ref", "oldest"}, {"amount", "9"}, {"counterparty", "alder"}})
          .json()["payment"]["id"];
  upload_all("pay,0.01,alder", "committed");
  upload_all("pay,0.01,alder", "committed", 'S');
  std::vector<std::pair<std::string, std::shared_ptr<Response>>> exports;
  for (const std::string filter : {"", "&status=awaiting"}) {
    const std::string target = "/v1/payments?format=csv" + filter;
    std::string whole = call("viewer", "GET " + target).text;
    exports.emplace_back(std::move(whole), begin_unread(target));
    ASSERT_FALSE(exports.back().second->is_whole);
  }
  using consortium::kAlder, consortium::kBirch, consortium::kMill;
  ledger.commit(kAlder, {pool::Operation::accept, oldest.get<std::string>(), {}, kMill});
  ledger.commit(kBirch, {pool::Operation::draw, "CASH", {500}});
  ledger.commit(kBirch, {pool::Operation::pay, "BACK", {500}, kMill});
  loop.run_for(5s);
  ASSERT_EQ(get("/v1/lines")["borrowed"][0]["paid_out"], "9.00");
  for (const auto& [whole, slow] : exports) {
    slow->unread.reset();
    loop.run_for(5s);
    EXPECT_TRUE(slow->text == whole);
  }
}

TEST_F(LongWork, WaitingRowsAreSavedAndListedInSmallTasks) {
  require_approval_above("0");
  expect_small_tasks("POST /v1/import-previews", rows_of("draw,0.01,"));
  const std::string file = upload_all("draw,0.01,", "awaiting_approval");
  EXPECT_LT(storage->take_work().largest_batch, kRows / 3);
  for (const std::string& target : {file + "/approvals", file + "/result"})
    expect_small_tasks("GET " + target);

  const auto slow = begin_unread(file + "/approvals");
  EXPECT_FALSE(slow->is_whole);
  slow->unread.reset();
  loop.run_for(1s);
  EXPECT_EQ(slow->json()["rows"].size(), kRows);
}

TEST_F(LongWork, ARebuildWaitsForItsDisk) {
  for (const char file : {'A', 'B', 'C', 'D'}) upload_all("draw,0.01,", "committed", file);
  put_back(std::make_shared<wallet::MemoryStorage>());
  storage->set_full(true);
  loop.run_for(20s);
  storage->set_full(false);
  wait_until_ready();
  loop.run_for(2s);
  // Each request has a row of history and an answer, so all four files have 8 times `kRows`.
  EXPECT_LT(storage->take_work().largest_batch, 5 * kRows);
  EXPECT_EQ(call("admin", "GET /v1/balances").json()["drawn"], "420.00");
}

TEST_F(LongWork, AnUploadThatIsCutShortOrSentTwiceAtOnceIsEnteredOnce) {
  require_approval_above("0");
  const auto request = request_by("enterer", "POST /v1/imports", rows_of("draw,0.01,"));
  const auto lost = begin(request);
  storage->cut_power_after(0);
  ASSERT_TRUE(loop.run_until([&] { return !storage->has_power(); }, 5s));
  cut_power_and_restart();
  wait_until_ready();

  const std::array twins{begin(request), begin(request)};
  loop.run_for(5s);
  EXPECT_EQ(twins[0]->status, 202);
  EXPECT_EQ(twins[1]->status, 200);
  EXPECT_EQ(get("/v1/approvals")["count"], kRows);
}

}  // namespace
}  // namespace pledger::service
