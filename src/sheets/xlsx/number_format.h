// How a workbook shows a number. The format is part of what a cell says: it may make 4417 into
// 004417, a date, or an amount in yen.
#pragma once

#include <string>
#include <string_view>

namespace pledger::sheets::xlsx {

class ShownAs {
 public:
  ShownAs() = default;
  // `code` is empty for one of the formats that are built in.
  ShownAs(size_t id, std::string_view code);

  // The text around the number is kept, but the number is neither rounded nor grouped.
  std::string text_of(double value) const;

 private:
  void add_text(std::string_view text) { (has_digits_ ? suffix_ : prefix_) += text; }

  std::string prefix_;
  std::string suffix_;
  size_t least_digits_ = 0;
  bool has_digits_ = false;
  bool has_text_among_digits_ = false;
  bool is_date_ = false;
};

}  // namespace pledger::sheets::xlsx
