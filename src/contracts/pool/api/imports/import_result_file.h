// The file that gives each row of an import its status, as CSV or as a workbook.
#pragma once

#include <variant>

#include "contracts/pool/api/csv_reply.h"
#include "service/api/context.h"
#include "sheets/writer.h"

namespace pledger::service {

struct ResultColumn {
  Column column;
  double width_in_characters = 0;
  sheets::Cell::Type type = sheets::Cell::Type::text;
  nlohmann::json::json_pointer pointer{column.pointer};
};

class ResultFile {
 public:
  // It keeps the slot until the file is made.
  ResultFile(const Call::Ptr& call, std::string_view upload_name, bool is_workbook,
             std::span<const std::string> detail_names, Slots::Slot slot);

  // Takes a row as the API shows it.
  void add(nlohmann::json row);
  // Answers the call, now or later.
  void finish(Context& context, const Call::Ptr& call);

 private:
  std::vector<ResultColumn> columns_;
  std::string name_;
  Slots::Slot slot_;
  std::variant<CsvReply, sheets::WorkbookWriter> writer_;
};

}  // namespace pledger::service
