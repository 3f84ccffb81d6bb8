#include "sheets/splits.h"

#include <re2/re2.h>

#include "sheets/text.h"

namespace pledger::sheets {

void SplitFinder::look_at(const Record& record) {
  static const RE2 kWhole(R"(\D*\d+(?:[. ']\d{3})*)");
  static const RE2 kFirstGroup(R"(\D*\d{1,3})");
  static const RE2 kGroup(R"(\d{3}(?:\.\d+)?(?: ?(?:USD|\$))?)");
  static const RE2 kCents(R"(\d{1,2}(?: ?(?:USD|\$))?)");
  static const RE2 kNumber(R"(-?\$?\d[\d,]*(?:\.\d+)?%?)");
  static const RE2 kHasCents(R"(.*\.\d\d\D*)");
  const size_t column = amount_ + 1;
  const std::string amount(record.cell(amount_));
  const std::string next(record.cell(column));
  const Shape shape = next.find('.') != next.npos                ? Shape::decimal
                      : next.size() > 1 && next.starts_with('0') ? Shape::padded
                                                                 : Shape::whole;
  const bool is_short = RE2::FullMatch(next, kCents);
  const bool may_be_split =
      (is_short || RE2::FullMatch(next, kGroup)) && RE2::FullMatch(amount, kWhole);
  const bool is_certain = may_be_split && (record.cells.size() > layout_.headings.size() ||
                                           layout_.headings[column].empty());
  const bool is_grouped = RE2::FullMatch(amount, kFirstGroup) || shape != Shape::whole;
  if (is_certain || (may_be_split && (is_short ? next.size() > 1 : is_grouped))) {
    suspects_.push_back({record.row, shape, is_short, is_certain});
    if (!is_short) return;
  } else if (has_digit(amount)) {
    (RE2::FullMatch(amount, kHasCents) ? some_have_cents_ : some_lack_cents_) = true;
  }
  if (RE2::FullMatch(next, kNumber)) {
    shapes_.insert(shape);
    has_longer_numbers_ |= !is_short;
  } else if (has_digit(next) || next.size() > 3) {  // "-" and "n/a" stand in for numbers too.
    next_is_text_ = true;
  }
}

std::vector<size_t> SplitFinder::split_rows() const {
  const bool all_have_cents = some_have_cents_ && !some_lack_cents_;
  std::vector<size_t> rows;
  for (const Suspect& suspect : suspects_) {
    const bool is_explained =
        suspect.is_short ? !next_is_text_ || has_longer_numbers_
                         : !next_is_text_ && shapes_.contains(suspect.shape) && !all_have_cents;
    if (suspect.is_certain || !is_explained) rows.push_back(suspect.row);
  }
  return rows;
}

}  // namespace pledger::sheets
