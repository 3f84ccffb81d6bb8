#include "contracts/pool/api/imports/import_result_file.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include "contracts/pool/files/sheet.h"
#include "contracts/pool/rules/details_json.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using Type = sheets::Cell::Type;

// sheets::OwnFile knows a result by these headings when it is uploaded again.
std::vector<ResultColumn> result_columns(std::span<const std::string> detail_names) {
  std::vector<ResultColumn> columns = {{{"row", "/row"}, 8, Type::integer},
                                       {{"operation", "/operation"}, 12},
                                       {{"reference", "/ref", true}, 24},
                                       {{"counterparty", "/counterparty", true}, 24},
                                       {{"amount", "/amount"}, 20, Type::amount},
                                       {{"status", "/status"}, 18},
                                       {{"reason", "/reason/message", true}, 50},
                                       {{"receipt", "/receipt/position"}, 16, Type::integer},
                                       {{"payment", "/payment/status"}, 12},
                                       {{"payment id", "/payment/id"}, 18}};
  for (const std::string& name : detail_names) {
    columns.push_back({{absl::StrReplaceAll(name, {{"_", " "}}), "/details/" + name, true}, 14});
  }
  return columns;
}

// As the file had it, so that the result can be uploaded again even if a wire left no principal.
sheets::Order show_as_entered(pool::Operation operation, json& row) {
  sheets::Order order{operation};
  if (!row.contains("details")) return order;
  json& details = row["details"];
  order.is_opening = details.contains("opening");
  if (details.contains("loans"))
    details["loans"] = absl::StrJoin(details["loans"].get<std::vector<std::string>>(), "; ");
  for (const pool::Cause cause : pool::kCauses) {
    if (!details.contains(name_of_sum(cause))) continue;
    if (row["status"] == "committed") details[sheets::kPrincipalOfWire] = row["amount"];
    row["amount"] = details[name_of_sum(cause)];
    order = {operation, false, /*is_wire=*/true, cause, details.contains("hold_surplus")};
  }
  return order;
}

std::string name_for(std::string_view upload_name, bool is_workbook) {
  const std::string stem(upload_name.substr(0, upload_name.rfind('.')));
  return (stem.empty() ? "upload" : stem) + (is_workbook ? "-result.xlsx" : "-result.csv");
}

std::variant<CsvReply, sheets::WorkbookWriter> make_writer(const Call::Ptr& call,
                                                           const std::string& name,
                                                           bool is_workbook,
                                                           std::span<const ResultColumn> columns) {
  std::vector<Column> of_csv;
  std::vector<sheets::WorkbookWriter::Heading> of_workbook;
  for (const ResultColumn& each : columns) {
    of_csv.push_back(each.column);
    of_workbook.push_back({each.column.heading, each.width_in_characters});
  }
  if (is_workbook) return sheets::WorkbookWriter(std::move(of_workbook));
  return CsvReply(call, name, std::move(of_csv));
}

}  // namespace

ResultFile::ResultFile(const Call::Ptr& call, std::string_view upload_name, bool is_workbook,
                       std::span<const std::string> detail_names, Slots::Slot slot)
    : columns_(result_columns(detail_names)),
      name_(name_for(upload_name, is_workbook)),
      slot_(std::move(slot)),
      writer_(make_writer(call, name_, is_workbook, columns_)) {}

void ResultFile::add(json row) {
  const auto operation = pool::parse_operation(row["operation"].get_ref<std::string&>());
  if (operation && row["status"] != "left_out")
    row["operation"] = sheets::word_for(show_as_entered(*operation, row));
  if (auto* csv = std::get_if<CsvReply>(&writer_)) return csv->add(row);
  std::vector<sheets::Cell> cells;
  cells.reserve(columns_.size());
  for (const ResultColumn& each : columns_)
    cells.push_back({text_at(row, each.pointer), each.type});
  std::get<sheets::WorkbookWriter>(writer_).add(cells);
}

void ResultFile::finish(Context& context, const Call::Ptr& call) {
  if (auto* csv = std::get_if<CsvReply>(&writer_)) return csv->finish();
  context.setup.workers.run([call, name = name_, slot = slot_,
                             writer = std::get<sheets::WorkbookWriter>(std::move(writer_))] {
    Result<Bytes> file = writer.finish([&] { return !call->is_wanted(); });
    if (!file) return call->send_error(file.error());
    call->send({.headers = {{"Content-Type",
                             "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet"},
                            {"Content-Disposition", as_attachment(name)}},
                .body = {net::share(std::move(*file))}});
  });
}

}  // namespace pledger::service
