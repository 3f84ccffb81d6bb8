// Telling an amount that an unquoted comma cut in two from one that has a number beside it.
#pragma once

#include <set>

#include "sheets/layout.h"

namespace pledger::sheets {

// A cell that could be the rest of the amount is taken for that, unless other rows show that its
// column holds such numbers.
class SplitFinder {
 public:
  // `next_is_text` if the heading of the column after the amounts says so.
  SplitFinder(const Layout& layout, size_t amount, bool next_is_text)
      : layout_(layout), amount_(amount), next_is_text_(next_is_text) {}

  void look_at(const Record& record);
  std::vector<size_t> split_rows() const;

 private:
  enum class Shape : uint8_t { whole, padded, decimal };
  struct Suspect {
    size_t row = 0;
    Shape shape{};
    bool is_short = false;    // As in 980,50. Days and quantities look the same.
    bool is_certain = false;  // The row has a cell too many.
  };

  const Layout& layout_;
  size_t amount_;
  bool next_is_text_;
  std::vector<Suspect> suspects_;
  // These are from the other rows.
  std::set<Shape> shapes_;
  bool has_longer_numbers_ = false;
  bool some_have_cents_ = false;
  bool some_lack_cents_ = false;
};

}  // namespace pledger::sheets
