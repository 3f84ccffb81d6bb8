#include "contracts/pool/api/import_result_file.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using Type = sheets::Cell::Type;

struct ResultColumn {
  Column column;
  double width_in_characters = 0;
  Type type = Type::text;
  json::json_pointer pointer{column.pointer};
};

// sheets::Qualifiers knows a result by these headings when it is uploaded again.
const std::vector<ResultColumn>& columns() {
  static const std::vector<ResultColumn> kColumns = {
      {{"row", "/row"}, 8, Type::integer},
      {{"operation", "/operation"}, 12},
      {{"reference", "/ref", true}, 24},
      {{"counterparty", "/counterparty", true}, 24},
      {{"amount", "/amount"}, 20, Type::amount},
      {{"status", "/status"}, 18},
      {{"reason", "/reason/message", true}, 50},
      {{"receipt", "/receipt/position"}, 16, Type::integer},
      {{"payment", "/payment/status"}, 12},
      {{"payment id", "/payment/id"}, 18}};
  return kColumns;
}

std::variant<CsvReply, sheets::WorkbookWriter> make_writer(bool is_workbook) {
  std::vector<Column> of_csv;
  std::vector<sheets::WorkbookWriter::Heading> of_workbook;
  for (const ResultColumn& each : columns()) {
    of_csv.push_back(each.column);
    of_workbook.push_back({each.column.heading, each.width_in_characters});
  }
  if (is_workbook) return sheets::WorkbookWriter(std::move(of_workbook));
  return CsvReply(std::move(of_csv));
}

}  // namespace

ResultFile::ResultFile(bool is_workbook) : writer_(make_writer(is_workbook)) {}

void ResultFile::add(const json& row) {
  if (auto* csv = std::get_if<CsvReply>(&writer_)) return csv->add(row);
  std::vector<sheets::Cell> cells;
  cells.reserve(columns().size());
  for (const ResultColumn& each : columns())
    cells.push_back({text_at(row, each.pointer), each.type});
  std::get<sheets::WorkbookWriter>(writer_).add(std::move(cells));
}

Result<net::HttpReply> ResultFile::finish(std::string_view upload_name) && {
  const std::string stem(upload_name.substr(0, upload_name.rfind('.')));
  const std::string name = (stem.empty() ? "upload" : stem) + "-result";
  if (auto* csv = std::get_if<CsvReply>(&writer_)) return std::move(*csv).finish(name + ".csv");
  return std::get<sheets::WorkbookWriter>(writer_).finish().map([&](const Bytes& file) {
    return net::HttpReply{
        .headers = {{"Content-Type",
                     "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet"},
                    {"Content-Disposition", as_attachment(name + ".xlsx")}},
        .body = {net::share(as_text(file))}};
  });
}

}  // namespace pledger::service
