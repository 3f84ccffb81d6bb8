// A download that spreadsheets open, with a row for each JSON object.
#pragma once

#include "service/api/download.h"

namespace pledger::service {

struct Column {
  std::string heading;
  std::string pointer;  // To the value in a row's object. An absent one leaves the cell empty.
  bool is_users_text = false;
};

// The Content-Disposition that saves a reply under this name, which may be a user's text.
std::string as_attachment(std::string_view file_name);

// The value as a cell shows it.
std::string text_at(const nlohmann::json& row, const nlohmann::json::json_pointer& pointer);

// One whose records are yet to be added.
Download csv_download(Call::Ptr call, std::string_view file_name);

// As a Download.
class CsvReply {
 public:
  CsvReply(Call::Ptr call, std::string_view file_name, std::vector<Column> columns);

  void add(const nlohmann::json& row);
  void finish() { download_.finish(); }

 private:
  void add_record(std::span<const std::string> cells);

  std::vector<Column> columns_;
  std::vector<nlohmann::json::json_pointer> pointers_;
  Download download_;
};

}  // namespace pledger::service
