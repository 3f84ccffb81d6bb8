#include "sheets/sheet.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "sheets/doubt.h"
#include "sheets/rows.h"
#include "sheets/text.h"

namespace pledger::sheets {
namespace {

Result<Text> read_text(ByteView file, const ReadOptions& options) {
  PLEDGER_TRY(check_size(file.size()));
  if (file.empty()) return fail("no_rows", "the file is empty");
  if (as_text(file).starts_with("PK\x03\x04") || as_text(file).starts_with("\xD0\xCF\x11\xE0")) {
    return fail("unreadable_text", "this is a workbook: save the sheet as CSV UTF-8");
  }
  return decode_text(file, options.encoding);
}

tl::expected<Sheet, Refusal> read_table(const Text& text, const Layout& layout,
                                        const ReadOptions& options) {
  const auto refuse = [](Error error) { return tl::unexpected(Refusal{std::move(error)}); };
  if (const Result<> found = check(layout, options); !found) return refuse(found.error());
  const std::vector<Line> lines = read_lines(text.utf8, layout, kMaxRows);
  if (lines.empty()) return refuse({"no_rows", "there are no rows under the headings"});
  if (lines.size() > kMaxRows) {
    return refuse({"too_large", fmt::format("the file has over {} rows: split it", kMaxRows)});
  }
  auto sheet = read_rows(lines, options);
  if (sheet && options.encoding.empty()) sheet->ref_to_check = ref_in_doubt(lines, text.encoding);
  return sheet;
}

nlohmann::json json_of(const Sum& sum) {
  return {{"count", sum.count}, {"total", to_string(sum.total)}};
}

}  // namespace

Result<> check_size(size_t file_bytes) {
  if (file_bytes <= kMaxFileBytes) return {};
  return fail("too_large", fmt::format("the file is over {} MiB: split it", kMaxFileBytes >> 20));
}

tl::expected<Sheet, Refusal> read_sheet(ByteView file, const ReadOptions& options) {
  const Result<Text> text = read_text(file, options);
  if (!text) return tl::unexpected(Refusal{text.error()});
  const Layout layout = find_layout(text->utf8, options);
  auto sheet = read_table(*text, layout, options);
  if (sheet) {
    sheet->encoding = text->encoding;
  } else {
    sheet.error().headings = layout.headings;
  }
  return sheet;
}

Result<> check_encoding_is_sure(const Sheet& sheet) {
  if (!sheet.ref_to_check) return {};
  return fail("encoding_unclear",
              fmt::format("the encoding {0} is only a guess, and the reference {1} depends on it: "
                          "state {0} if that reference is right, or else the file's true encoding",
                          sheet.encoding, sheets::quoted(*sheet.ref_to_check)));
}

nlohmann::json totals_json(const Sum& draws, const Sum& repayments) {
  return {{"draws", json_of(draws)}, {"repayments", json_of(repayments)}};
}

}  // namespace pledger::sheets
