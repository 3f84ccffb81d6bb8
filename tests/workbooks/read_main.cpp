// Prints a line of JSON for each file named: the requests that it holds, or why it is refused.
// Each question gets its first choice, so that no question hides a cell that would be misread.
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <span>

#include "base/files.h"
#include "contracts/pool/files/sheet.h"

int main(int count, char** arguments) {
  using namespace pledger;
  for (const char* file : std::span(arguments, count).subspan(1)) {
    const Bytes content = read_file(file).value();
    auto sheet = sheets::read_sheet(content, {});
    if (!sheet && !sheet.error().questions.list.empty()) {
      sheets::Confirmation reply{sheet.error().questions.code};
      for (size_t number = 0; const sheets::Question& question : sheet.error().questions.list) {
        reply.answers[++number] = question.choices.at(0);
      }
      sheet = sheets::read_sheet(content, {.confirmation = reply});
    }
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
