// Reading a sheet's cells, with the strings and styles that all sheets of a workbook share.
#pragma once

#include "sheets/record.h"
#include "sheets/xlsx/styles.h"

namespace pledger::sheets::xlsx {

// Any number of cells may name one long string, so their text has a limit of its own.
inline constexpr size_t kMaxCellBytes = 256 << 20;
inline constexpr size_t kMaxSharedBytes = 64 << 20;

class Cells {
 public:
  explicit Cells(Package package) : package_(std::move(package)) {}

  Result<> load_styles(const std::string& part);
  Result<> load_shared_strings(const std::string& part);
  Result<> read_sheet(const std::string& part, const TakeRecord& take);

 private:
  // A string that may come in runs with different fonts.
  struct RichText {
    std::string text;
    bool is_struck_out = false;
    bool is_in_phonetic_guide = false;  // Japanese sheets keep readings beside the text.

    void on_start(const Element& element);
    void on_end(std::string_view name, const std::string& run);
  };
  struct Cell {
    size_t column = 0;
    std::string type;
    size_t style = 0;
    bool has_formula = false;
    std::string value;
    RichText inline_text;
  };

  Result<> add_to(Record& record, Cell cell);

  Package package_;
  std::vector<Style> styles_;
  std::vector<RichText> shared_;
  size_t cell_bytes_ = 0;
};

}  // namespace pledger::sheets::xlsx
