// Prints a line of JSON for each file named: the requests that it holds, or why it is refused.
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <span>

#include "base/files.h"
#include "sheets/sheet.h"

int main(int count, char** arguments) {
  using namespace pledger;
  for (const char* file : std::span(arguments, count).subspan(1)) {
    const auto sheet = sheets::read_sheet(read_file(file).value(), {});
    nlohmann::json reading;
    if (sheet) {
      for (const auto& row : sheet->rows) {
        const pool::LedgerRequest& request = row.request;
        reading["requests"].push_back(
            {request.ref, to_string(request.operation), to_string(request.amount)});
      }
    } else {
      reading = sheets::read_error_json(sheet.error(), SIZE_MAX);
      reading["message"] = sheet.error().error.message;
    }
    fmt::print("{}\n", reading.dump());
  }
}
