// Each line of hard_files.txt is one table of six invoices with one thing added.
#include <absl/strings/str_split.h>

#include "base/files.h"
#include "contracts/pool/files/reading_test.h"

namespace pledger::sheets::hard_files_test {
namespace {

using Strings = std::vector<std::string>;

std::string file_with(const std::string& place, const std::string& text, bool names_operations) {
  const Strings amounts{"1250.00", "410.25", "900.00", "77.10", "3600.00", "815.40"};
  const Strings cells = absl::StrSplit(text, '|');
  const auto extra = [&](size_t row) {
    return place == "column" ? fmt::format(",\"{}\"\n", cells.at(row)) : "\n";
  };
  std::string file = place == "title" ? fmt::format("\"{}\"\n", text) : "";
  file += (names_operations ? "Reference,Amount,Operation" : "Reference,Amount") + extra(0);
  for (size_t row = 0; row < amounts.size(); ++row) {
    file += place == "references" ? cells.at(row) : fmt::format("INV-{}", 1041 + row);
    file += "," + amounts[row] + (names_operations ? ",draw" : "") + extra(row + 1);
  }
  return place == "footer" ? fmt::format("{}\"{}\"\n", file, text) : file;
}

TEST(HardFiles, EachPassesOrAsksAsListed) {
  const std::map<std::string, std::string> codes{
      {"passes", "accepted"}, {"asks", kAsks}, {"refuses", "bad_rows"}};
  const std::string list(as_text(read_file(PLEDGER_HARD_FILES).value()));
  const Strings lines = absl::StrSplit(list, '\n', absl::SkipEmpty());
  ASSERT_GT(lines.size(), 100);
  for (const std::string& line : lines) {
    if (line.starts_with('#')) continue;
    const Strings parts = absl::StrSplit(line, absl::MaxSplits(' ', 4));
    for (const bool names_operations : {true, false}) {
      const std::string file = file_with(parts.at(3), parts.at(4), names_operations);
      const ReadOptions options = names_operations ? ReadOptions{} : kAllDraws;
      const std::string& code = codes.at(parts[names_operations ? 1 : 2]);
      EXPECT_EQ(code_of(file, options), code) << line;
      if (parts[0] != "ordinary" || code == "bad_rows") continue;
      const auto sheet = read_sheet(as_bytes(file), answering({kEnter, "dollars"}, file, options));
      ASSERT_TRUE(sheet) << line;
      EXPECT_EQ(to_string(sheet->sums.at(0).total), "7052.75") << line;
    }
  }
}

}  // namespace
}  // namespace pledger::sheets::hard_files_test
