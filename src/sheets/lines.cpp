#include "sheets/lines.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sheets/csv.h"
#include "sheets/damage.h"
#include "sheets/text.h"

namespace pledger::sheets {
namespace {

constexpr std::string_view kMisquoted =
    "a quotation mark is out of place or never closed: put the cell in quotes, and double those "
    "inside it";
constexpr std::string_view kTooWide =
    "there are more cells than headings: put a cell that holds the separator in quotes";
constexpr std::string_view kSplit =
    "the amount seems to be split at a comma: put it in quotes, or give it two decimals";

bool is_blank(const std::string& cell) { return cell.empty() || fold(cell).empty(); }

std::string cell_at(const std::vector<std::string>& cells, size_t index) {
  return index < cells.size() ? cells[index] : "";
}

// Tells an amount that an unquoted comma cut in two from one that has a number beside it.
class SplitFinder {
 public:
  explicit SplitFinder(const Layout& layout) : layout_(layout), next_(*layout.amount + 1) {}

  void look_at(const Record& record, size_t line_index) {
    if (layout_.separator != ',' || next_ >= record.cells.size()) return;
    const std::string& next = record.cells[next_];
    if (!looks_split(record.cells[*layout_.amount], next)) {
      next_holds_numbers_ |= std::ranges::any_of(next, absl::ascii_isdigit);
    } else if (record.cells.size() > layout_.headings.size() ||
               cell_at(layout_.headings, next_).empty()) {
      certain_.push_back(line_index);
    } else if (next.size() >= 3) {
      possible_.push_back(line_index);
    }
  }

  void mark(std::vector<Line>& lines) const {
    for (const size_t index : certain_) lines[index].flaw = kSplit;
    if (next_holds_numbers_) return;
    for (const size_t index : possible_) lines[index].flaw = kSplit;
  }

 private:
  const Layout& layout_;
  size_t next_;
  bool next_holds_numbers_ = false;
  std::vector<size_t> certain_;
  std::vector<size_t> possible_;
};

std::string_view flaw_in(const Record& record, const Layout& layout) {
  if (record.misquoted) return kMisquoted;
  const size_t named = std::min(record.cells.size(), layout.headings.size());
  return std::all_of(record.cells.begin() + named, record.cells.end(), is_blank) ? "" : kTooWide;
}

// A remark in another column does not make a row a request.
bool is_empty(const Line& line) {
  return line.flaw.empty() && is_blank(line.reference) && is_blank(line.operation) &&
         is_blank(line.amount);
}

}  // namespace

std::vector<Line> read_lines(std::string_view text, const Layout& layout, size_t max_rows) {
  std::vector<Line> lines;
  SplitFinder splits(layout);
  read_records(text, layout.separator, [&](const Record& record) {
    if (record.row <= layout.heading_row) return true;
    Line line{.number = static_cast<uint32_t>(record.row),
              .reference = cell_at(record.cells, *layout.reference),
              .operation = cell_at(record.cells, *layout.operation),
              .amount = cell_at(record.cells, *layout.amount),
              .flaw = flaw_in(record, layout)};
    if (is_empty(line)) return true;
    splits.look_at(record, lines.size());
    lines.push_back(std::move(line));
    return lines.size() <= max_rows;
  });
  splits.mark(lines);
  return lines;
}

}  // namespace pledger::sheets
