#include "sheets/csv.h"

#include <csv.h>

#include "sheets/text.h"

namespace pledger::sheets {
namespace {

class Reader {
 public:
  Reader(char separator, const std::function<bool(const Record&)>& take)
      : separator_(separator), take_(take) {}

  // Reads up to the end or the first misplaced quote, and returns the text after that line.
  std::string_view read(std::string_view text) {
    csv_parser parser;
    // A lenient parser would let one unclosed quote swallow the rows after it in silence.
    csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
    csv_set_delim(&parser, separator_);
    csv_set_blk_size(&parser, kBlockBytes);
    size_t done = 0;
    bool sound = true;
    while (sound && wanted_ && done < text.size()) {
      const std::string_view block = text.substr(done, kBlockBytes);
      const size_t read = csv_parse(&parser, block.data(), block.size(), on_cell, on_end, this);
      sound = read == block.size();
      done += read;
    }
    sound = sound && csv_fini(&parser, on_cell, on_end, this) == 0;
    csv_free(&parser);
    if (sound) return {};
    record_.misquoted = true;
    const size_t line_end = text.find_first_of("\r\n", done);
    if (line_end == std::string_view::npos) {
      end_record(EOF);
      return {};
    }
    end_record(text[line_end]);
    return wanted_ ? text.substr(line_end + 1) : std::string_view();
  }

 private:
  static constexpr size_t kBlockBytes = 1 << 16;

  static void on_cell(void* data, size_t size, void* self) {
    auto& cells = static_cast<Reader*>(self)->record_.cells;
    if (cells.size() <= kMaxColumns) cells.emplace_back(static_cast<const char*>(data), size);
  }
  static void on_end(int terminator, void* self) {
    static_cast<Reader*>(self)->end_record(terminator);
  }

  void end_record(int terminator) {
    const bool second_half_of_crlf = terminator == '\n' && last_terminator_ == '\r' &&
                                     record_.cells.empty() && !record_.misquoted;
    last_terminator_ = terminator;
    if (second_half_of_crlf) return;
    ++record_.row;
    wanted_ = wanted_ && take_(record_);
    record_.cells.clear();
    record_.misquoted = false;
  }

  char separator_;
  const std::function<bool(const Record&)>& take_;
  Record record_;
  int last_terminator_ = 0;
  bool wanted_ = true;
};

}  // namespace

void read_records(std::string_view text, char separator,
                  const std::function<bool(const Record&)>& take) {
  Reader reader(separator, take);
  while (!text.empty()) text = reader.read(text);
}

std::string as_text_cell(std::string_view text) {
  // Folded, since spreadsheets in East Asian locales also run a full-width "＝".
  const bool runs = fold(text.substr(0, 64)).find_first_of("=+-@") == 0;
  return (runs ? "'" : "") + std::string(text);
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
