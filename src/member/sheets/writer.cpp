#include "sheets/writer.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <re2/re2.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <xlsxwriter.h>

#include <cmath>

#include "base/codec.h"
#include "base/descriptor.h"
#include "base/files.h"
#include "sheets/damage.h"
#include "sheets/xlsx/workbook.h"

namespace pledger::sheets {
namespace {

// A spreadsheet keeps 15 digits, and an amount also has its point.
constexpr size_t kLongestExactNumber = 16;

std::string stored_form(std::string text) {
  // The format takes _x0041_ for an escape, and the library does not escape it in turn.
  static const RE2 kEscape("_(x[[:xdigit:]]{4})");
  RE2::GlobalReplace(&text, kEscape, R"(_x005F_\1)");
  // XML cannot hold these two.
  absl::StrReplaceAll({{"\uFFFE", "_xFFFE_"}, {"\uFFFF", "_xFFFF_"}}, &text);
  // An upload would refuse such text as a spreadsheet's damage, unless it has a guard.
  return damage_to(text) ? "'" + text : text;
}

class Formats {
 public:
  explicit Formats(lxw_workbook* book) {
    for (size_t index = 0; const char* pattern : {"@", "0", "0.00"}) {
      by_type_.at(index) = workbook_add_format(book);
      format_set_num_format(by_type_.at(index++), pattern);
    }
  }
  lxw_format* of(Cell::Type type) const { return by_type_.at(static_cast<size_t>(type)); }

 private:
  std::array<lxw_format*, 3> by_type_{};
};

lxw_error write_cell(lxw_worksheet* sheet, lxw_row_t row, lxw_col_t column, const Cell& cell,
                     const Formats& formats) {
  double number = 0;
  if (cell.type != Cell::Type::text && cell.text.size() <= kLongestExactNumber &&
      absl::SimpleAtod(cell.text, &number) && std::isfinite(number)) {
    return worksheet_write_number(sheet, row, column, number, formats.of(cell.type));
  }
  if (cell.text.empty()) return LXW_NO_ERROR;
  return worksheet_write_string(sheet, row, column, stored_form(cell.text).c_str(),
                                formats.of(Cell::Type::text));
}

Result<size_t> count_rows(ByteView file) {
  const auto tabs = xlsx::open_workbook(file);
  PLEDGER_TRY(tabs);
  size_t rows = 0;
  PLEDGER_TRY(tabs->at(0).records([&](const Record& /*record*/) { return ++rows > 0; }));
  return rows;
}

// If the library cannot make a file in the folder that it is given, it quietly takes one on a disk.
bool takes_files_in_memory(const std::string& folder) {
  const Descriptor file(::open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  struct statfs kind{};
  return file.get() >= 0 && ::fstatfs(file.get(), &kind) == 0 && kind.f_type == TMPFS_MAGIC;
}

// Asking again would not help, so its code is not one that callers wait out.
auto unwritten(std::string_view why) {
  return fail("too_large",
              fmt::format("the workbook could not be written ({}): ask for CSV, or give "
                          "the wallet more room in /dev/shm",
                          why));
}

}  // namespace

void WorkbookWriter::add(const std::vector<Cell>& row) {
  rows_.push_back(encode(row));
  rows_.back().shrink_to_fit();
}

// The library writes only to files. All of them are kept in memory and have no lasting name, since
// a party's requests may reach a disk only in encrypted form.
Result<Bytes> WorkbookWriter::finish(const std::function<bool()>& is_abandoned,
                                     std::string scratch) const {
  if (!takes_files_in_memory(scratch)) return unwritten("no file could be made in memory");
  const Descriptor file(::memfd_create("workbook", MFD_CLOEXEC));
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  lxw_workbook_options options{.constant_memory = LXW_TRUE, .tmpdir = scratch.data()};
  lxw_workbook* book = file.get() < 0 ? nullptr : workbook_new_opt(path.c_str(), &options);
  lxw_worksheet* sheet = book == nullptr ? nullptr : workbook_add_worksheet(book, nullptr);
  if (sheet == nullptr) {
    lxw_workbook_free(book);
    return unwritten("no file could be made");
  }

  const Formats formats(book);
  lxw_error error = LXW_NO_ERROR;
  const auto write = [&](size_t row, size_t column, const Cell& cell) {
    if (error == LXW_NO_ERROR) error = write_cell(sheet, row, column, cell, formats);
  };
  worksheet_freeze_panes(sheet, 1, 0);
  for (size_t column = 0; column < headings_.size(); ++column) {
    worksheet_set_column(sheet, column, column, headings_[column].width_in_characters, nullptr);
    write(0, column, {headings_[column].text});
  }
  for (size_t row = 0; row < rows_.size() && error == LXW_NO_ERROR; ++row) {
    if (is_abandoned && is_abandoned()) error = LXW_ERROR_PARAMETER_VALIDATION;
    const auto cells = decode<std::vector<Cell>>(rows_[row]).value();
    for (size_t column = 0; column < headings_.size(); ++column)
      write(row + 1, column, cells.at(column));
  }
  if (const lxw_error closed = workbook_close(book); error == LXW_NO_ERROR) error = closed;
  if (error != LXW_NO_ERROR) return unwritten(lxw_strerror(error));

  // The library does not notice a scratch file that ran out of room.
  Result<Bytes> bytes = read_file(path);
  if (!bytes || count_rows(*bytes) != rows_.size() + 1) return unwritten("it came out incomplete");
  return bytes;
}

}  // namespace pledger::sheets
