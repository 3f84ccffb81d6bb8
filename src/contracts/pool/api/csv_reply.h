// A download that spreadsheets open, with a row for each JSON object.
#pragma once

#include <nlohmann/json.hpp>

#include "net/http.h"

namespace pledger::service {

struct Column {
  std::string heading;
  std::string pointer;  // To the value in a row's object. An absent one leaves the cell empty.
  bool is_users_text = false;
};

// A million rows are hundreds of megabytes, so the text leaves for the reply in parts, and is never
// a single string.
void pass_on_if_long(std::string& text, net::HttpReply& reply);

// The Content-Disposition that saves a reply under this name, which may be a user's text.
std::string as_attachment(std::string_view file_name);

// The value as a cell shows it.
std::string text_at(const nlohmann::json& row, const nlohmann::json::json_pointer& pointer);

class CsvReply {
 public:
  explicit CsvReply(std::vector<Column> columns);

  void add(const nlohmann::json& row);
  net::HttpReply finish(std::string_view file_name) &&;

 private:
  std::vector<Column> columns_;
  std::vector<nlohmann::json::json_pointer> pointers_;
  std::string text_;
  net::HttpReply reply_;
};

}  // namespace pledger::service
