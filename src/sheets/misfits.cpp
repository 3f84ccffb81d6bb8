#include "sheets/misfits.h"

#include <re2/re2.h>

#include <algorithm>
#include <utility>

#include "sheets/text.h"
#include "sheets/vocabulary.h"

namespace pledger::sheets {
namespace {

constexpr size_t kMostColumnsCompared = 64;

}  // namespace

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
  const re2::StringPiece text(cell.data(), cell.size());
  if (!has_digit(cell)) return RE2::FullMatch(text, kStandIn) ? kBlank : kText;
  return RE2::FullMatch(text, kDay) ? kDate : RE2::FullMatch(text, kNumeric) ? kNumber : kText;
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
