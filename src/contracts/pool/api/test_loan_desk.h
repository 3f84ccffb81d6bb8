// For tests: a bank and its borrower, with a line whose rate comes to 0.1% a day.
#pragma once

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "service/testing/story.h"

namespace pledger::service {

// On a new store, since its first start may have saved that it was restored from the seed.
inline void start_as_a_copy(TestService& copy) {
  copy.storage = std::make_shared<wallet::MemoryStorage>();
  for (const auto& [name, role] : {std::pair("viewer", Role::view), {"enterer", Role::enter}})
    ASSERT_TRUE(Staff::install(*copy.storage, {name, {role}, "", hash_token(name)}));
  ASSERT_TRUE(Provenance{.has_place = true}.save(*copy.storage));
  copy.cut_power_and_restart();
  copy.wait_until_ready();
}

// Virtual time begins at 08:00 UTC on 2027-01-15.
struct LoanDesk {
  using CsvRow = std::map<std::string, std::string>;

  explicit LoanDesk(ledger::Format format = ledger::kCurrentFormat)
      : bank(consortium::kAlder, consortium::TestLedger(format).genesis()) {
    commit(draw("CASH", "2000"));
    set_terms("+00:00");
  }

  std::string day(int later) const {
    return to_string(pool::date_at(bank.loop.unix_time_ms(), {}) + later);
  }
  json on(int later) const { return {{"value_date", day(later)}}; }
  void skip_days(int days) {
    bank.loop.set_clock_error(skipped += days * 24h);
    bank.loop.run_for(5s);
  }

  json order(const char* operation, const std::string& amount, json details = json::object()) {
    json whole{{"operation", operation},
               {"ref", "ORDER-" + std::to_string(++refs)},
               {"counterparty", "mill"},
               {"details", std::move(details)}};
    if (!amount.empty()) whole["amount"] = amount;
    return whole;
  }
  json wire(const std::string& wired, json details = json::object()) {
    details["wired"] = wired;
    return order("pay", "", std::move(details));
  }
  Response enter(const json& request) {
    Response answer = bank.call("enterer", "POST /v1/requests?wait=30", request);
    bank.loop.run_for(3s);
    return answer;
  }
  json commit(const json& request) {
    json answer = enter(request).json();
    EXPECT_EQ(answer.value("status", ""), "committed") << answer;
    return answer;
  }
  void set_terms(const char* offset) {
    commit(order("terms", "", {{"rate", "36"}, {"utc_offset", offset}}));
  }
  // Each payment is of 100.00.
  std::string ask(int due) {
    const json pair{{"ref", "INVOICE-" + std::to_string(++refs)},
                    {"amount", "100"},
                    {"counterparty", "alder"},
                    {"details", {{"due", day(due)}}}};
    const json answer = mill.call("enterer", "POST /v1/draw-and-pay?wait=30", pair).json();
    bank.loop.run_for(2s);
    return answer.at("pay").at("payment").at("id");
  }
  static json acceptance(const std::string& id, json details = json::object()) {
    return {{"operation", "accept"}, {"ref", id}, {"details", std::move(details)}};
  }
  std::string lend(int paid_out, int due) {
    std::string id = ask(due);
    commit(acceptance(id, on(paid_out)));
    return id;
  }

  json get(const std::string& target) { return bank.call("viewer", "GET /v1/" + target).json(); }
  // No cell of it may have a comma.
  std::vector<CsvRow> table(const std::string& target) {
    const Response reply = bank.call("viewer", "GET /v1/" + target);
    EXPECT_EQ(reply.status, 200) << reply.text;
    const std::vector<std::string> lines =
        absl::StrSplit(absl::StrReplaceAll(reply.text, {{"\"", ""}, {"\xEF\xBB\xBF", ""}}), "\r\n",
                       absl::SkipEmpty());
    const std::vector<std::string> headings = absl::StrSplit(lines.at(0), ',');
    std::vector<CsvRow> rows(lines.size() - 1);
    for (size_t row = 0; row < rows.size(); ++row) {
      const std::vector<std::string> cells = absl::StrSplit(lines[row + 1], ',');
      for (size_t cell = 0; cell < cells.size(); ++cell) rows[row][headings.at(cell)] = cells[cell];
    }
    return rows;
  }
  // Its borrower must have the same.
  std::string outstanding(const std::string& id) {
    const json lent = get("loans/" + id);
    const json borrowed = mill.call("viewer", "GET /v1/loans/" + id).json();
    EXPECT_EQ(lent.at("instalments"), borrowed.at("instalments"));
    return lent.at("outstanding");
  }

  TestService bank;
  TestService mill{consortium::kMill, bank};
  Duration skipped{};
  int refs = 0;
};

}  // namespace pledger::service
