#include "sheets/xlsx/cells.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

namespace pledger::sheets::xlsx {
namespace {

constexpr size_t kMaxRowBytes = 4 << 20;

// The column of an address such as "AB7", from 0. A cell with no address follows the one before.
size_t column_of(std::string_view address, size_t next) {
  size_t number = 0;
  for (const char letter : address.substr(0, 4)) {
    if (absl::ascii_isupper(letter)) number = (number * 26) + (letter - 'A' + 1);
  }
  return number > 0 ? number - 1 : next;
}

bool is_true(std::string_view text) { return text == "1" || text == "true"; }

}  // namespace

void Cells::RichText::on_start(const Element& element) {
  is_struck_out |= strikes_out(element);
  is_in_phonetic_guide |= element.name == "rPh";
}

void Cells::RichText::on_end(std::string_view name, const std::string& run) {
  if (name == "t" && !is_in_phonetic_guide && text.size() <= kMaxRowBytes) text += run;
  if (name == "rPh") is_in_phonetic_guide = false;
}

Result<> Cells::load_styles(const std::string& part) {
  return read_styles(package_, part).map([&](std::vector<Style> styles) {
    styles_ = std::move(styles);
  });
}

Result<> Cells::load_shared_strings(const std::string& part) {
  RichText string;
  size_t bytes = 0;
  const auto on_end = [&](std::string_view name, const std::string& text) {
    string.on_end(name, text);
    if (name == "si") {
      bytes += sizeof string + string.text.size();
      shared_.push_back(std::exchange(string, {}));
    }
    return bytes <= kMaxSharedBytes;
  };
  PLEDGER_TRY(package_.read(part, {std::bind_front(&RichText::on_start, &string), on_end}));
  if (bytes > kMaxSharedBytes) return too_large();
  return {};
}

Result<> Cells::read_sheet(const std::string& part, const TakeRecord& take) {
  Record record;
  Cell cell;
  size_t next_column = 0;
  size_t bytes_before_row = cell_bytes_;
  Result<> outcome;
  const auto on_start = [&](const Element& element) {
    if (element.name == "row") {
      record = {.row = std::max(index_in(element["r"]), record.row + 1),
                .is_hidden = is_true(element["hidden"])};
      next_column = 0;
      bytes_before_row = cell_bytes_;
    } else if (element.name == "c") {
      cell = {column_of(element["r"], next_column), std::string(element["t"]),
              index_in(element["s"])};
      next_column = cell.column + 1;
    }
    cell.has_formula |= element.name == "f";
    cell.inline_text.on_start(element);
  };
  const auto on_end = [&](std::string_view name, const std::string& text) {
    cell.inline_text.on_end(name, text);
    if (name == "v") cell.value = text;
    if (name == "c") outcome = add_to(record, std::exchange(cell, {}));
    if (cell_bytes_ > std::min(kMaxCellBytes, bytes_before_row + kMaxRowBytes)) {
      outcome = too_large();
    }
    return outcome && (name != "row" || take(record));
  };
  PLEDGER_TRY(package_.read(part, {on_start, on_end}));
  return outcome;
}

Result<> Cells::add_to(Record& record, Cell cell) {
  static const Style kPlain{std::make_shared<ShownAs>()};
  const Style& style = cell.style < styles_.size() ? styles_[cell.style] : kPlain;
  RichText shown = std::move(cell.inline_text);
  bool is_number = false;
  if (cell.value.empty()) {
    // A program that writes formulas may leave them for the spreadsheet to work out.
    if (cell.has_formula && cell.type != "str" && shown.text.empty()) shown.text = "#N/A";
  } else if (cell.type == "s") {
    if (index_in(cell.value) >= shared_.size()) return damaged();
    shown = shared_[index_in(cell.value)];
  } else if (cell.type == "b") {
    shown.text = is_true(cell.value) ? "TRUE" : "FALSE";
  } else if (cell.type == "d") {
    shown.text = cell.value.substr(0, cell.value.find('T'));
  } else if (double number = 0; cell.type.empty() || cell.type == "n") {
    if (!absl::SimpleAtod(cell.value, &number)) return damaged();
    shown.text = style.shown_as->text_of(number);
    is_number = true;
  } else {
    shown.text = std::move(cell.value);
  }
  if (shown.text.empty()) return {};
  if (cell.column >= kMaxColumns || cell.column < record.cells.size()) return damaged();
  // Empty cells that are passed over cost a little too.
  cell_bytes_ += shown.text.size() + (4 * (cell.column + 1 - record.cells.size()));
  record.cells.resize(cell.column);
  record.looks.resize(cell.column);
  record.cells.push_back(std::move(shown.text));
  record.looks.push_back({is_number});
  record.looks.back().flaws.add(Flaw::struck_out, style.is_struck_out || shown.is_struck_out);
  return {};
}

}  // namespace pledger::sheets::xlsx
