#include "sheets/csv.h"

#include <csv.h>

#include <algorithm>

namespace pledger::sheets {
namespace {

// Takes the first line off `text`, and returns it without its ending.
std::string_view take_line(std::string_view& text) {
  const auto is_break = [](char c) { return c == '\r' || c == '\n'; };
  const std::string_view line(text.begin(), std::ranges::find_if(text, is_break));
  text.remove_prefix(line.size());
  text.remove_prefix(std::min<size_t>(text.starts_with("\r\n") ? 2 : 1, text.size()));
  return line;
}

// Reads one record at a time, so that a bad one can be read again by other rules.
class Parser {
 public:
  Parser(char separator, unsigned char rules) {
    csv_init(&parser_, rules | CSV_STRICT_FINI | CSV_REPALL_NL);
    csv_set_delim(&parser_, separator);
    csv_set_blk_size(&parser_, 1 << 16);
  }
  Parser(const Parser&) = delete;
  Parser& operator=(const Parser&) = delete;
  ~Parser() { csv_free(&parser_); }

  // Takes a record's lines off `text`. After false, the parser must not be used again.
  bool read(std::string_view& text, std::vector<std::string>& cells) {
    cells.clear();
    cells_ = &cells;
    for (has_ended_ = false; !has_ended_;) {
      const std::string_view start = text;
      if (text.empty()) return false;
      take_line(text);
      if (!parse(start.substr(0, start.size() - text.size()))) return false;
      if (text.empty() && !has_ended_ && !parse("\n")) return false;
    }
    return true;
  }

 private:
  bool parse(std::string_view text) {
    return csv_parse(&parser_, text.data(), text.size(), on_cell, on_end, this) == text.size();
  }
  static void on_cell(void* data, size_t size, void* self) {
    auto& cells = *static_cast<Parser*>(self)->cells_;
    if (cells.size() <= kMaxColumns) cells.emplace_back(static_cast<const char*>(data), size);
  }
  static void on_end(int /*terminator*/, void* self) {
    static_cast<Parser*>(self)->has_ended_ = true;
  }

  csv_parser parser_{};
  std::vector<std::string>* cells_ = nullptr;
  bool has_ended_ = false;
};

std::optional<size_t> loose_cell_in(std::string_view record) {
  if (record.find(", ") == record.npos) return std::nullopt;
  std::optional<size_t> first;
  size_t cell = 0;
  int tight_less_loose = 0;
  bool is_quoted = false;
  for (size_t at = 0; at + 1 < record.size(); ++at) {
    is_quoted ^= record[at] == '"';
    if (is_quoted || record[at] != ',') continue;
    ++cell;
    tight_less_loose += record[at + 1] == ' ' ? -1 : 1;
    if (!first && record[at + 1] == ' ') first = cell;
  }
  return tight_less_loose > 0 ? first : std::nullopt;
}

}  // namespace

// Lenient rules would let one unclosed quote swallow the rows after it in silence. So they are
// tried only on a record that the strict ones refuse, and only on its first line.
void read_records(std::string_view text, char separator, const TakeRecord& take) {
  std::optional<Parser> strict(std::in_place, separator, CSV_STRICT);
  // Files that were joined keep their byte-order marks, and old programs end one with Ctrl-Z.
  const auto skip = [&](std::string_view mark) {
    if (text.starts_with(mark)) text.remove_prefix(mark.size());
  };
  for (Record record; !text.empty();) {
    skip("\x1A");
    skip("\uFEFF");
    if (text.empty()) return;
    ++record.row;
    record.misquoted = false;
    const std::string_view start = text;
    record.has_stray_quote = !strict->read(text, record.cells);
    if (record.has_stray_quote) {
      strict.emplace(separator, CSV_STRICT);
      text = start;
      std::string_view line = take_line(text);
      record.misquoted = !Parser(separator, 0).read(line, record.cells);
    }
    if (separator == ',') {
      record.loose_cell = loose_cell_in(start.substr(0, start.size() - text.size()));
    }
    if (!take(record)) return;
  }
}

void append_record(std::string& out, std::span<const std::string> cells) {
  for (const std::string& cell : cells) {
    const size_t start = out.size();
    out.resize(start + csv_write(nullptr, 0, cell.data(), cell.size()));
    csv_write(out.data() + start, out.size() - start, cell.data(), cell.size());
    out += &cell == &cells.back() ? "\r\n" : ",";
  }
}

}  // namespace pledger::sheets
