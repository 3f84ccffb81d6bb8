// The file that gives each row of an import its status, as CSV or as a workbook.
#pragma once

#include <variant>

#include "contracts/pool/api/csv_reply.h"
#include "sheets/writer.h"

namespace pledger::service {

class ResultFile {
 public:
  explicit ResultFile(bool is_workbook);

  // Takes a row as the API shows it.
  void add(const nlohmann::json& row);
  // It may take seconds, so keep it off the loop.
  Result<net::HttpReply> finish(std::string_view upload_name) &&;

 private:
  std::variant<CsvReply, sheets::WorkbookWriter> writer_;
};

}  // namespace pledger::service
