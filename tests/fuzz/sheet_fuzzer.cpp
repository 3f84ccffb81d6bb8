// Uploaded spreadsheets. Whatever is accepted must be a request that a wallet would take.
#include <absl/strings/str_split.h>

#include "base/check.h"
#include "contracts/pool/files/sheet.h"
#include "sheets/xlsx/zipped_test.h"

namespace {

// A mutated archive fails its checksums before most of its XML is read. So an input that begins
// with a tag is taken as a sheet, styles and strings, with a form feed after each.
std::string file_of(const std::string& input) {
  if (!input.starts_with('<')) return input;
  std::vector<std::string> parts = absl::StrSplit(input, '\f');
  parts.resize(3);
  return pledger::sheets::zipped(
      {{"_rels/.rels", R"(<r><Relationship Type="officeDocument" Target="book"/></r>)"},
       {"_rels/book.rels", R"(<r><Relationship Id="1" Type="worksheet" Target="1"/>
          <Relationship Id="2" Type="styles" Target="2"/>
          <Relationship Id="3" Type="sharedStrings" Target="3"/></r>)"},
       {"book", R"(<w><sheet id="1"/></w>)"},
       {"1", parts[0]},
       {"2", parts[1]},
       {"3", parts[2]}});
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  const std::string file = file_of({data, data + size});
  auto sheet = sheets::read_sheet(as_bytes(file), {});
  if (!sheet && !sheet.error().questions.list.empty()) {
    sheets::Confirmation reply{sheet.error().questions.code};
    for (size_t number = 0; const sheets::Question& question : sheet.error().questions.list) {
      ++number;
      reply.answers[number] = question.choices[size / number % question.choices.size()];
    }
    sheet = sheets::read_sheet(as_bytes(file), {.confirmation = reply});
    PLEDGER_CHECK(sheet || sheet.error().questions.list.empty());  // One round settles them all.
  }
  if (!sheet) return 0;
  size_t counted = 0;
  for (const sheets::Sum& sum : sheet->sums) counted += sum.count;
  PLEDGER_CHECK(sheet->rows.size() == counted);
  for (const auto& [number, request] : sheet->rows) {
    // With no wallet there are no members, so a counterparty cannot be checked.
    PLEDGER_CHECK(pool::has_counterparty(request.operation) ||
                  pool::check_request({}, nullptr, request).has_value());
    PLEDGER_CHECK(notes::normalise_ref(request.ref) == request.ref);
  }
  return 0;
}
