#include "contracts/pool/cli/import_report.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "service/cli/wallet_calls.h"

namespace pledger::cli {

using nlohmann::json;

namespace {

void print_bad_rows(const json& refusal) {
  const json rows = refusal.value("rows", json::array());
  std::string listing;
  for (const json& row : rows) {
    listing += fmt::format("row {}: {}\n", text_of(row, "row"), text_of(row, "problem"));
  }
  if (const size_t all = refusal.value("bad_rows", size_t{0}); all > rows.size()) {
    listing += fmt::format("and {} more\n", all - rows.size());
  }
  fmt::print(stderr, "{}", listing);
}

// Returns the options that answer them.
std::string print_questions(const json& refusal) {
  std::vector<std::string> needed;
  size_t number = 0;
  for (const json& question : refusal["questions"]) {
    const std::vector<std::string> choices = question["choices"];
    fmt::print(stderr, "{}. {}\n", ++number, text_of(question, "text"));
    if (question["count"] != 0) fmt::print(stderr, "   Rows: {}\n", text_of(question, "rows"));
    const std::string proposal = text_of(question, "proposal");
    fmt::print(stderr, "   Choices: {}. {}.\n", fmt::join(choices, ", "),
               proposal.empty() ? "You must choose" : "Proposed: " + proposal);
    if (proposal.empty()) needed.push_back(fmt::format("{}=CHOICE", number));
  }
  return fmt::format("--confirm {}{}{}", text_of(refusal, "confirm"),
                     needed.empty() ? "" : " --answers ", fmt::join(needed, ","));
}

Error with_hint(Error error) {
  static const std::map<std::string, std::string> kHints = {
      {"columns_unclear",
       " (--reference-column, --operation-column, --amount-column, --operation, --draw-column, "
       "--repay-column)"},
      {"figures_needed", " (--expect-rows and --expect-total)"},
      {"encoding_unclear", " (--encoding)"},
      {"number_format_unclear", " (--decimal point or --decimal comma)"},
      {"sheet_unclear", " (--sheet)"},
      {"unreadable_text", " (--encoding)"}};
  if (kHints.contains(error.code)) error.message += kHints.at(error.code);
  return error;
}

}  // namespace

Error report_unread(Error error, const json& refusal) {
  print_bad_rows(refusal);
  if (refusal.contains("questions")) {
    error.message += ". Run the command again with " + print_questions(refusal);
  }
  if (refusal.value("needs_only_unit", false)) error.message += ", or with --unit";
  if (const std::string unit = refusal.value("unit", "dollars"); unit != "dollars") {
    error.message += fmt::format(". The amounts were read as {}", unit);
  }
  if (refusal.value("may_leave_out", false)) {
    error.message += " (--leave-out-bad-rows enters the others)";
  }
  if (const std::string rows = refusal.value("lookalikes", ""); !rows.empty()) {
    error.message += fmt::format(
        " (--different-rows {} enters those that look like others, if you are sure that they are "
        "new)",
        rows);
  }
  return with_hint(std::move(error));
}

void print_reading(std::FILE* out, const json& preview) {
  if (preview["sheet"].is_null()) {
    fmt::print(out, "Read as {}, with a decimal {}.\n", text_of(preview, "encoding"),
               text_of(preview, "decimal"));
  } else {
    fmt::print(out, "Read from the sheet {:?}.\n", text_of(preview, "sheet"));
  }
  for (const auto& [name, value] : preview["remembered"].items()) {
    fmt::print(out, "Remembered for these headings: --{} {:?}\n",
               absl::StrReplaceAll(name, {{"_", "-"}}), value.get<std::string>());
  }
  if (const std::vector<std::string> ignored = preview["ignored_columns"]; !ignored.empty()) {
    fmt::print(out, "Ignored columns: {:?}.\n", fmt::join(ignored, ", "));
  }
  if (preview.value("skipped_rows", 0) != 0) {
    fmt::print(out, "Rows taken for titles or remarks: {}.\n", text_of(preview, "skipped_rows"));
  }
  if (preview.value("unit", "dollars") != "dollars") {
    fmt::print(out, "The file's amounts are in {}.\n", text_of(preview, "unit"));
  }
  const json date_orders = preview.value("date_orders", json::object());
  for (const auto& [column, order] : date_orders.items()) {
    fmt::print(out, "The dates under {} are read {}.\n", column, order.get<std::string>());
  }
  if (preview.value("past_due", 0) != 0) {
    fmt::print(out, "Rows whose due date has already passed: {}.\n", text_of(preview, "past_due"));
  }
  for (const json& rows : preview.value("not_requests", json::array())) {
    fmt::print(out, "Skipped {} {}: {}.\n", rows["count"] == 1 ? "row" : "rows",
               text_of(rows, "rows"), text_of(rows, "reason"));
  }
  for (const json& row : preview.value("left_out", json::array())) {
    fmt::print(out, "Left out row {}: {}\n", text_of(row, "row"), text_of(row, "problem"));
  }
  if (!preview["ref_to_check"].is_null()) {
    fmt::print(out, "To enter it, check the reference {:?} and state the --encoding.\n",
               text_of(preview, "ref_to_check"));
  }
}

json totals_in(const json& preview) {
  json totals;
  for (const auto& [name, value] : preview.items()) {
    if (value.is_object() && value.contains("total")) totals[name] = value;
  }
  return totals;
}

void print_totals(const json& preview) {
  const json totals = totals_in(preview);
  for (const auto& [name, sum] : totals.items()) {
    fmt::print("{:<11}{:>7}{:>22}\n", name, text_of(sum, "count"), text_of(sum, "total"));
  }
  if (preview.contains("new") && preview["new"] != preview["rows"]) {
    const std::string conflicts = ", " + text_of(preview, "conflicts") + " in conflict";
    fmt::print("{} entered before, {} new{}\n", text_of(preview, "entered_before"),
               text_of(preview, "new"), preview["conflicts"] == 0 ? "" : conflicts);
  }
  std::fflush(stdout);
}

std::string progress_line(const json& import) {
  std::string line = text_of(import, "committed") + " of " + text_of(import, "rows") + " committed";
  for (const char* kind :
       {"pending", "awaiting_approval", "refused", "rejected", "conflicts", "left_out"}) {
    if (import.value(kind, 0) != 0) line += fmt::format(", {} {}", text_of(import, kind), kind);
  }
  for (const auto& [name, words] :
       {std::pair{"payments_awaiting", "Payments that await the bank"},
        {"payments_accepted", "Payments accepted"},
        {"payments_returned", "Payments returned"},
        {"releases_not_kept", "Releases that the bank did not keep"},
        {"undone", "Paybacks and write-offs that have been undone since"},
        {"lines_switched_back", "Lines that have been switched back since"},
        {"accepted_by_others", "Accepted, but not yours to wire"},
        {"accepted_for_hub", "Of those, for the payment hub"}}) {
    if (import.value(name, 0) != 0) line += fmt::format(". {}: {}", words, text_of(import, name));
  }
  return absl::StrReplaceAll(line, {{"_", " "}});
}

}  // namespace pledger::cli
