#include "contracts/pool/api/csv_reply.h"

#include "sheets/csv.h"
#include "sheets/damage.h"

namespace pledger::service {

using nlohmann::json;

// Some clients, curl among them, read only the plain form.
std::string as_attachment(std::string_view file_name) {
  const std::string encoded = net::percent_encode(file_name);
  return (encoded == file_name ? "attachment; filename=" : "attachment; filename*=UTF-8''") +
         encoded;
}

std::string text_at(const json& row, const json::json_pointer& pointer) {
  if (!row.contains(pointer) || row[pointer].is_null()) return "";
  const json& value = row[pointer];
  return value.is_string() ? value.get<std::string>() : value.dump();
}

Download csv_download(Call::Ptr call, std::string_view file_name) {
  Download download(std::move(call), {{"Content-Type", "text/csv; charset=utf-8"},
                                      {"Content-Disposition", as_attachment(file_name)}});
  download.add("\uFEFF");  // Without it, Excel reads the file in a local code page.
  return download;
}

CsvReply::CsvReply(Call::Ptr call, std::string_view file_name, std::vector<Column> columns)
    : columns_(std::move(columns)), download_(csv_download(std::move(call), file_name)) {
  std::vector<std::string> headings;
  for (const Column& column : columns_) {
    headings.push_back(column.heading);
    pointers_.emplace_back(column.pointer);
  }
  add_record(headings);
}

void CsvReply::add(const json& row) {
  std::vector<std::string> cells(columns_.size());
  for (size_t index = 0; index < cells.size(); ++index) {
    cells[index] = text_at(row, pointers_[index]);
    if (columns_[index].is_users_text) cells[index] = sheets::as_text_cell(cells[index]);
  }
  add_record(cells);
}

void CsvReply::add_record(std::span<const std::string> cells) {
  std::string text;
  sheets::append_record(text, cells);
  download_.add(text);
}

}  // namespace pledger::service
