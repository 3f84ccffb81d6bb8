#include "sheets/misfits.h"

#include <re2/re2.h>

#include <algorithm>
#include <utility>

#include "sheets/text.h"

namespace pledger::sheets {
namespace {

constexpr size_t kMostColumnsCompared = 64;

// As "Account Balance" is, and "Balance Sheet Account" and "Terms of Price" are not.
bool is_of_numbers(const std::string& heading) {
  static const std::string kOtherThings =
      "level|book|weight|volume|includes|sheet|account|words|terms?|basis|group|class|category|"
      "tier|band|method|source|rule|plan|option|reason|flag|approved|checked";
  static const RE2 kFromLastWordOfMoney(
      R"((?s).*\b((?:(?:sub)?totals?|amount|price|balance|(?:invoice|order|net) value)\b.*))");
  static const RE2 kOtherSenseBefore(R"(\b(?:(?:)" + kOtherThings + R"() (?:of|for)\b|unit of))");
  static const RE2 kOtherSenseAfter(
      R"(\b(?:)" + kOtherThings +
      R"()\b|^price (?:list|unit|(?:per|uom|incoterms?|formula)\W*$)|\?)");
  static const RE2 kStillMoney(R"(^\pL+ per \pL|^(?:total|amount) approved$)");
  std::string ending;
  return RE2::FullMatch(heading, kFromLastWordOfMoney, &ending) &&
         !RE2::PartialMatch(heading, kOtherSenseBefore) &&
         (!RE2::PartialMatch(ending, kOtherSenseAfter) || RE2::PartialMatch(ending, kStillMoney));
}

}  // namespace

MisfitFinder::MisfitFinder(const Layout& layout)
    : layout_(layout),
      first_amount_(std::min({layout.amount.value_or(SIZE_MAX), layout.draws.value_or(SIZE_MAX),
                              layout.repayments.value_or(SIZE_MAX)})) {
  static const RE2 kOfRemarks(R"(\b(?:note|remark|comment|description|memo)s?\b)");
  static const RE2 kOfCodes(R"(\b(?:currency|ccy|type|status|code|no|number|id)\b)");
  static const RE2 kOfDates(R"(\bdate\b)");
  static const RE2 kOfNames(R"(\b(?:customer|buyer|client|debtor|name)\b)");
  if (first_amount_ + 2 >= kMostColumnsCompared) return;
  columns_.resize(std::min(layout.headings.size(), kMostColumnsCompared));
  for (size_t index = 0; index < columns_.size(); ++index) {
    const std::string heading = fold(layout.headings[index]);
    const auto says = [&](const RE2& words) { return RE2::PartialMatch(heading, words); };
    if (!layout.ignores(index) || says(kOfCodes)) continue;
    Column& column = columns_[index];
    column.headed_as = says(kOfRemarks)         ? kText
                       : says(kOfDates)         ? kDate
                       : is_of_numbers(heading) ? kNumber
                                                : kBlank;
    // A customer may be given by name or by number.
    column.is_headed_as_filled =
        !says(kOfRemarks) && (column.headed_as != kBlank || says(kOfNames));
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
      return kind == kNumber || (kind == kBlank && !layout_.amount) ? 0 : kNoRequest;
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
  std::vector<size_t> misfits;
  for (const auto& [shape, rows] : rows_of_) {
    if (is_misfit(shape, rows.size())) misfits.insert(misfits.end(), rows.begin(), rows.end());
  }
  return misfits;
}

}  // namespace pledger::sheets
