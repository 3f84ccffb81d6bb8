#include "sheets/moved_cells.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <re2/re2.h>

#include <algorithm>
#include <utility>

#include "sheets/text.h"
#include "sheets/vocabulary.h"

namespace pledger::sheets {
namespace {

bool holds_days(const Layout& layout, size_t column) {
  const std::string& key = layout.key_of(column);
  return key.ends_with("days") || key.ends_with("terms") ||
         std::ranges::any_of(layout.form->details, [&](const Detail& detail) {
           return detail.kind == Detail::days && std::ranges::count(detail.headings, key) > 0;
         });
}

}  // namespace

SplitFinder::SplitFinder(const Layout& layout, size_t amount)
    : layout_(layout),
      amount_(amount),
      next_is_days_(holds_days(layout, amount + 1)),
      next_is_text_(what_heading_says(layout.key_of(amount + 1)) == Headed::remarks) {}

void SplitFinder::look_at(const Record& record) {
  static const RE2 kWhole(R"(\D*\d+(?:[. ']\d{3})*)");
  static const RE2 kFirstGroup(R"(\D*\d{1,3})");
  static const RE2 kGroup(R"(\d{3}(?:\.\d+)?(?: ?(?:USD|\$))?)");
  static const RE2 kCents(R"(\d{1,2}(?: ?(?:USD|\$))?)");
  static const RE2 kNumber(R"(-?\$?\d[\d,]*(?:\.\d+)?%?)");
  static const RE2 kHasCents(R"(.*\.\d\d\D*)");
  static const RE2 kDays(R"([1-9]\d?|[12]\d\d|3[0-6]\d)");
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
  const std::string_view later = record.cell(column + 1);
  if (is_split_at_thousands(amount, next) && (is_blank(later) || has_digit(later))) {
    rows_that_join_.push_back(record.row);
  }
  has_short_row_ |= has_digit(amount) && record.cells.size() < layout_.headings.size();
  const bool is_days = next_is_days_ && RE2::FullMatch(next, kDays);
  if (is_certain || (may_be_split && !is_days && (is_short ? next.size() > 1 : is_grouped))) {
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
  std::vector<size_t> rows = has_short_row_ ? rows_that_join_ : std::vector<size_t>();
  for (const Suspect& suspect : suspects_) {
    // Joining the two cells would give this amount the cents that all others have.
    const bool needs_tail = all_have_cents && suspect.shape != Shape::whole;
    const bool is_explained =
        suspect.is_short ? !next_is_text_ || has_longer_numbers_
                         : !next_is_text_ && shapes_.contains(suspect.shape) && !needs_tail;
    if (suspect.is_certain || !is_explained) rows.push_back(suspect.row);
  }
  return rows;
}

std::string flaw_of_split(std::string_view noun) {
  return fmt::format(
      "the {} seems to be split at a comma: put all of it in one pair of quotes, or "
      "if the next cell is no part of it, give it two decimals",
      noun);
}

void DecimalCommaFinder::look_at(const Record& record) {
  static const RE2 kWhole(R"(\d{1,9})");
  static const RE2 kDecimals(R"(\d(?:\d5?)? ?%?)");
  static const RE2 kUsualDays("[369]0");
  const size_t named = layout_.headings.size();
  is_ragged_ |= record.cells.size() != named;
  // A writer that gives an empty last cell leaves no room for a cell too many to hide in.
  if (record.cells.size() == named && record.cells.back().empty()) return;
  const std::string_view next = record.cell(column_ + 1);
  if (RE2::FullMatch(record.cell(column_), kWhole) && RE2::FullMatch(next, kDecimals) &&
      next.find_first_of("123456789") != next.npos &&
      !(holds_days(layout_, column_ + 1) && RE2::FullMatch(next, kUsualDays))) {
    suspects_.insert(fmt::format("{},{}", record.cell(column_), next));
  }
}

void DecimalCommaFinder::doubt(Doubts& doubts) const {
  if (suspects_.empty()) return;
  const std::string evidence = fmt::format("{} {}", layout_.key_of(column_ + 1),
                                           is_ragged_ ? suspects_ : std::set<std::string>());
  doubts.raise(topic_of("two numbers", layout_.key_of(column_), evidence), [&] {
    return Doubt{.fact = fmt::format("Columns {} and {} have {}", layout_.name_of(column_),
                                     layout_.name_of(column_ + 1), in_quotes(*suspects_.begin())),
                 .question =
                     "Are those two numbers? If it is one with a decimal comma, write it "
                     "with a point.",
                 .choices = {"two-numbers"},
                 .is_of_file = true};
  });
}

bool is_split_at_thousands(std::string_view head, std::string_view tail) {
  static const RE2 kNumber(
      R"( *(?:USD ?|US\$|\$)?[1-9]\d{0,2},\d{3}(?:\.\d+)?(?: ?(?:USD|\$))? *)");
  constexpr size_t kLongestPartBytes = 32;
  return std::max(head.size(), tail.size()) <= kLongestPartBytes &&
         RE2::FullMatch(std::string(head).append(",").append(tail), kNumber);
}

void ShiftFinder::look_at(const Record& record, const Line& line) {
  if (!has_digit(line.amount) && line.details.empty()) return;
  const size_t width = record.cells.size();
  const size_t named = layout_.headings.size();
  if (width >= named) least_full_width_ = std::min(least_full_width_, width);
  has_short_row_ |= width < named;
  if (has_digit(line.amount)) look_at_amount(record);
  if (!line.details.empty()) look_at_details(record, line);
}

void ShiftFinder::look_at_details(const Record& record, const Line& line) {
  const size_t last = std::ranges::max(line.details, {}, &DetailCell::column).column;
  bool has_split_number = false;
  for (size_t column = 0; column < last && separator_ == ','; ++column) {
    has_split_number |= layout_.ignores(column) &&
                        std::ranges::count(line.details, column, &DetailCell::column) == 0 &&
                        is_split_at_thousands(record.cell(column), record.cell(column + 1));
  }
  with_details_.push_back({record.row, record.cells.size(), has_split_number});
}

void ShiftFinder::look_at_amount(const Record& record) {
  const size_t width = record.cells.size();
  const size_t named = layout_.headings.size();
  const size_t shift = std::max(width, named + 1) - named;
  const size_t last_amount = layout_.amounts.rbegin()->first;
  bool has_number = false;
  bool has_split_number = false;
  for (size_t column = 0; column <= last_amount; ++column) {
    for (size_t by = 1; by <= shift && layout_.holds_amounts(column); ++by) {
      has_number |= has_digit(record.cell(column + by)) && bare_number(record.cell(column + by));
    }
    has_split_number |= separator_ == ',' && column < last_amount && layout_.ignores(column) &&
                        is_split_at_thousands(record.cell(column), record.cell(column + 1));
  }
  has_number_after_amount_ |= has_number && !has_split_number;
  size_t last_name = *layout_.reference;
  for (const auto& text : layout_.texts) last_name = std::max(last_name, text.value_or(0));
  const bool has_name = last_name > last_amount && !is_blank(record.cell(last_name + 1));
  if ((has_number && has_split_number) || (width > named && (has_number || has_name))) {
    suspects_.push_back({record.row, width, has_number && has_split_number});
  }
}

std::vector<size_t> ShiftFinder::shifted_rows() const {
  // Where rows omit their empty last cells, one with a cell too many is no wider than the headings.
  const bool hides_surplus = has_short_row_ && !has_number_after_amount_ && !layout_.is_split();
  std::vector<size_t> rows;
  const auto judge = [&](const Suspect& suspect, bool may_hide) {
    const bool is_wide = suspect.width > layout_.headings.size();
    if (suspect.width > least_full_width_ || (suspect.has_split_number && (is_wide || may_hide)) ||
        (is_wide && has_short_row_)) {
      rows.push_back(suspect.row);
    }
  };
  for (const Suspect& suspect : suspects_) judge(suspect, hides_surplus);
  for (const Suspect& suspect : with_details_) judge(suspect, has_short_row_);
  return rows;
}

MisfitFinder::MisfitFinder(const Layout& layout)
    : layout_(layout), first_amount_(layout.amounts.empty() ? 0 : layout.amounts.begin()->first) {
  if (first_amount_ + 2 >= kMostColumnsCompared) return;
  columns_.resize(std::min(layout.headings.size(), kMostColumnsCompared));
  for (size_t index = 0; index < std::min(columns_.size(), layout.keys.size()); ++index) {
    if (!layout.ignores(index)) continue;
    const Headed headed = what_heading_says(layout.keys[index]);
    const bool is_of_dates = layout.keys[index].ends_with("date");
    columns_[index].headed_as = headed == Headed::remarks ? kText : is_of_dates ? kDate : kBlank;
    columns_[index].is_headed_as_filled = is_of_dates || headed == Headed::names;
  }
}

MisfitFinder::Kind MisfitFinder::kind_of(std::string_view cell) {
  static const RE2 kNumeric(
      R"([-(]?(?:USD ?|\$ ?)?\d[\d,.' ]*(?: ?USD| ?\$|\))?(?:(?: ?/ ?|per | per )[A-Za-z]{1,6})?)");
  static const RE2 kDay(R"(\d{1,4}[-/.](?:\d\d?|[A-Za-z]{3})[-/.]\d{1,4}(?:[ T].*)?)");
  static const RE2 kStandIn(R"((?i)|-+|n/a|tb[acd])");
  if (!has_digit(cell)) return RE2::FullMatch(cell, kStandIn) ? kBlank : kText;
  return RE2::FullMatch(cell, kDay) ? kDate : RE2::FullMatch(cell, kNumeric) ? kNumber : kText;
}

void MisfitFinder::look_at(const Record& record) {
  if (columns_.empty()) return;
  const size_t named = layout_.headings.size();
  has_short_row_ |= record.cells.size() < named;
  has_empty_last_cell_ |= record.cells.size() == named && record.cells.back().empty();
  Shape shape(std::min(record.cells.size(), columns_.size() + 1));
  for (size_t index = 0; index < shape.size(); ++index) shape[index] = kind_of(record.cells[index]);
  // As in "Birch, Inc". This shows even if every row has moved alike.
  if (const size_t loose = record.loose_cell.value_or(SIZE_MAX);
      loose <= first_amount_ && first_amount_ + 1 < shape.size() && layout_.ignores(loose - 1) &&
      shape[loose - 1] == kText && shape[loose] == kText && shape[first_amount_ + 1] == kNumber) {
    return loose_rows_.push_back(record.row);
  }
  for (size_t index = 0; index < columns_.size(); ++index) {
    ++columns_[index].rows[index < shape.size() ? shape[index] : kBlank];
  }
  rows_of_[std::move(shape)].push_back(record.row);
}

bool MisfitFinder::is_misfit(const Shape& shape, size_t rows) const {
  const auto cell = [&](size_t index) { return index < shape.size() ? shape[index] : kBlank; };
  // Rows of this very shape may all have moved, so only the others say what a column holds.
  const auto cost = [&](size_t index, Kind kind) {
    constexpr int kNoRequest = 1'000;
    if (layout_.holds_amounts(index)) {
      return kind == kNumber || (kind == kBlank && layout_.is_split()) ? 0 : kNoRequest;
    }
    const Column& column = columns_[index];
    std::array<size_t, kKinds> votes = column.rows;
    votes[cell(index)] -= rows;
    const bool is_ever_blank = std::exchange(votes[kBlank], 0) > 0;
    const bool is_ever_filled = std::ranges::max(votes) > 0;
    if (kind == kBlank)
      return int{!is_ever_blank && (is_ever_filled || column.is_headed_as_filled)};
    // A heading outweighs one row, and not two.
    for (size_t& count : votes) count *= 2;
    if (column.headed_as != kBlank) votes[column.headed_as] += 3;
    return int{votes[kind] < std::ranges::max(votes)};
  };
  const size_t named = layout_.headings.size();
  const bool may_lack_cell = shape.size() < std::min(named, columns_.size());
  // A writer that gives empty last cells leaves no room for a cell too many to hide in.
  const bool may_have_surplus = shape.size() > named || has_short_row_ || !has_empty_last_cell_;
  // What each move would save in the columns after the one in hand.
  int saved_by_joining = shape.size() > named && shape.back() != kBlank ? 1 : 0;
  int saved_by_filling = 0;
  for (size_t index = columns_.size(); index-- > 0;) {
    const int now = cost(index, cell(index));
    if (index < first_amount_ && layout_.ignores(index)) {
      const bool may_join = cell(index) == kText && cell(index + 1) != kBlank;
      if (may_have_surplus && may_join && saved_by_joining > 0) return true;
      // A number among names may be the amount, so for it a reading that is as good is enough.
      const int needed =
          now > 0 && cell(index) == kNumber && columns_[index].rows[kText] > 0 ? 0 : 1;
      if (may_lack_cell && saved_by_filling + now - cost(index, kBlank) >= needed) return true;
    }
    saved_by_joining += now - cost(index, cell(index + 1));
    if (index > 0) saved_by_filling += now - cost(index, cell(index - 1));
  }
  return false;
}

std::vector<size_t> MisfitFinder::misfit_rows() const {
  std::vector<size_t> misfits = loose_rows_;
  for (const auto& [shape, rows] : rows_of_) {
    if (is_misfit(shape, rows.size())) misfits.insert(misfits.end(), rows.begin(), rows.end());
  }
  return misfits;
}

}  // namespace pledger::sheets
