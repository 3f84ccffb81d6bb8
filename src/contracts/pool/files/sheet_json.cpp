// A sheet, and why one is refused, as the API shows them.
#include <nlohmann/json.hpp>

#include "contracts/pool/files/own_files.h"
#include "contracts/pool/files/sheet.h"
#include "sheets/damage.h"

namespace pledger::sheets {
namespace {

std::string plural_of(pool::Operation operation) {
  constexpr std::array kPlurals{"draws",       "repayments",  "grants",    "releases",
                                "payments",    "acceptances", "returns",   "returned_releases",
                                "stops",       "resumptions", "cuts",      "write_offs",
                                "terms",       "extensions",  "reversals", "cancellations",
                                "write_backs", "refunds",     "repricings"};
  static_assert(kPlurals.size() == size_t(last_value(pool::Operation{})) + 1);
  return kPlurals.at(size_t(operation));
}

nlohmann::json rows_json(std::span<const uint32_t> rows) {
  constexpr size_t kMaxListed = 20;
  const std::string first = list_rows(rows.first(std::min(rows.size(), kMaxListed)));
  return {{"count", rows.size()}, {"rows", rows.size() > kMaxListed ? first + ",…" : first}};
}

}  // namespace

nlohmann::json totals_json(const std::vector<Sum>& sums) {
  nlohmann::json totals;
  const auto add = [&](const Sum& sum) {
    totals[plural_of(sum.operation)] = {{"count", sum.count}, {"total", to_string(sum.total)}};
  };
  add({pool::Operation::draw});
  add({pool::Operation::repay});
  std::ranges::for_each(sums, add);
  return totals;
}

nlohmann::json bad_rows_json(std::span<const BadRow> rows) {
  nlohmann::json listed = nlohmann::json::array();
  for (const BadRow& row : rows) listed.push_back({{"row", row.number}, {"problem", row.problem}});
  return listed;
}

// A result guards its references and names. Its operations and amounts are a user's text only here.
nlohmann::json left_out_json(const BadRow& row) {
  const auto& [operation, reference, counterparty, amount, stated] = row.cells;
  nlohmann::json details;
  for (const auto& [name, value] : stated) details[name] = value;
  const std::string advice = operation == kSeeSource ? std::string("; ") + kCorrectTheSource : "";
  return {{"row", row.number},
          {"operation", as_text_cell(operation)},
          {"ref", reference},
          {"counterparty", counterparty},
          {"amount", notes::parse_amount(amount) ? amount : as_text_cell(amount)},
          {"details", details},
          {"status", "left_out"},
          {"reason", {{"message", row.problem + advice}}}};
}

nlohmann::json preview_json(const Sheet& sheet) {
  const auto or_null = [](const std::string& text) {
    return text.empty() ? nlohmann::json() : nlohmann::json(text);
  };
  nlohmann::json view = totals_json(sheet.sums);
  size_t rows = 0;
  for (size_t index = 0; index < sheet.rows.size(); ++index)
    rows += begins_pair(sheet.rows, index) ? 0 : 1;
  view.update({{"rows", rows},
               {"encoding", sheet.encoding.empty() ? "xlsx" : sheet.encoding},
               {"sheet", or_null(sheet.name)},
               {"ref_to_check", or_null(sheet.ref_to_check.value_or(""))},
               {"decimal", name_of(sheet.number_format)},
               {"ignored_columns", sheet.ignored_columns},
               {"skipped_rows", sheet.notes},
               {"left_out", bad_rows_json(sheet.left_out)},
               {"remembered", nullptr}});
  for (const auto& [option, value] : sheet.known.mapping) view["remembered"][option] = value;
  if (sheet.known.keeps_operation) view["remembered"]["operation"] = sheet.known.operation;
  view["was_confirmed"] = !sheet.known.answers.empty();
  view["unit"] = name_of(sheet.unit);
  view["date_orders"] = sheet.date_orders;
  view["not_requests"] = nlohmann::json::array();
  for (const auto& [reason, rows] : sheet.skipped) {
    view["not_requests"].emplace_back(rows_json(rows))["reason"] = reason;
  }
  return view;
}

nlohmann::json read_error_json(const ReadError& error, size_t most_rows) {
  const std::span<const BadRow> rows = error.bad_rows;
  nlohmann::json view = {{"rows", bad_rows_json(rows.first(std::min(rows.size(), most_rows)))},
                         {"bad_rows", rows.size()},
                         {"may_leave_out", error.may_leave_out},
                         {"lookalikes", list_rows(error.lookalikes)},
                         {"headings", error.headings},
                         {"unit", name_of(error.unit)},
                         {"was_confirmed", error.was_confirmed}};
  if (error.questions.is_only_of_unit) view["needs_only_unit"] = true;
  for (const Question& question : error.questions.list) {
    view["confirm"] = error.questions.code;
    nlohmann::json& shown = view["questions"].emplace_back(rows_json(question.rows));
    shown.update({{"text", question.text}, {"choices", question.choices}, {"proposal", nullptr}});
    if (!question.proposal.empty()) shown["proposal"] = question.proposal;
  }
  return view;
}

}  // namespace pledger::sheets
