// Uploaded spreadsheets. Whatever is accepted must be a request that a wallet would take.
// A vertical tab starts the next file, which is read with the profiles that earlier ones saved. An
// input that begins with a dollar sign is a bank's.
#include <absl/strings/str_split.h>

#include "base/check.h"
#include "contracts/pool/files/sheet.h"
#include "sheets/xlsx/zipped_test.h"

namespace {

using namespace pledger;

constexpr size_t kMaxFiles = 4;

// A mutated archive fails its checksums before most of its XML is read. So an input that begins
// with a tag is taken as a sheet, styles and strings, with a form feed after each.
std::string file_of(const std::string& input) {
  if (!input.starts_with('<')) return input;
  std::vector<std::string> parts = absl::StrSplit(input, '\f');
  parts.resize(3);
  return sheets::zipped(
      {{"_rels/.rels", R"(<r><Relationship Type="officeDocument" Target="book"/></r>)"},
       {"_rels/book.rels", R"(<r><Relationship Id="1" Type="worksheet" Target="1"/>
          <Relationship Id="2" Type="styles" Target="2"/>
          <Relationship Id="3" Type="sharedStrings" Target="3"/></r>)"},
       {"book", R"(<w><sheet id="1"/></w>)"},
       {"1", parts[0]},
       {"2", parts[1]},
       {"3", parts[2]}});
}

sheets::Members at_a_bank() {
  return {.is_bank = true,
          .look_up =
              [](std::string_view name) {
                return name == "mill" ? sheets::Named::another : sheets::Named::nobody;
              },
          .address = [](pool::LedgerRequest& request, std::string_view name) -> Result<> {
            if (!pool::has_counterparty(request.operation))
              return pool::check_request({}, nullptr, request);
            if (name != "mill") return fail("unknown_member", "no member has that name");
            request.to = 1;
            return {};
          }};
}

void read_one(const std::string& file, const std::optional<sheets::Members>& members,
              std::vector<sheets::Profile>& profiles) {
  sheets::ReadOptions options{.profiles = profiles};
  auto sheet = sheets::read_sheet(as_bytes(file), options, members);
  if (!sheet && !sheet.error().questions.list.empty()) {
    options.confirmation.code = sheet.error().questions.code;
    for (size_t number = 0; const sheets::Question& question : sheet.error().questions.list) {
      ++number;
      options.confirmation.answers[number] =
          question.choices[file.size() / number % question.choices.size()];
    }
    sheet = sheets::read_sheet(as_bytes(file), options, members);
    PLEDGER_CHECK(sheet || sheet.error().questions.list.empty());  // One round settles them all.
  }
  if (!sheet) return;
  size_t counted = 0;
  for (const sheets::Sum& sum : sheet->sums) counted += sum.count;
  PLEDGER_CHECK(sheet->rows.size() == counted);
  for (const auto& [number, request] : sheet->rows) {
    // There is no registry, so a counterparty cannot be checked.
    PLEDGER_CHECK(pool::has_counterparty(request.operation) ||
                  pool::check_request({}, nullptr, request).has_value());
    PLEDGER_CHECK(notes::normalise_ref(request.ref) == request.ref);
  }
  profiles.insert(profiles.begin(), sheet->profile);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::string input(data, data + size);
  std::optional<sheets::Members> members;
  if (input.starts_with('$')) {
    members = at_a_bank();
    input.erase(0, 1);
  }
  std::vector<sheets::Profile> profiles;
  const std::vector<std::string> files =
      absl::StrSplit(input, absl::MaxSplits('\v', input.starts_with("PK") ? 0 : kMaxFiles - 1));
  for (const std::string& file : files) read_one(file_of(file), members, profiles);
  return 0;
}
