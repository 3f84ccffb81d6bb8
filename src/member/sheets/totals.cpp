#include "sheets/totals.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <re2/re2.h>

#include <cmath>

#include "sheets/text.h"
#include "sheets/vocabulary.h"

namespace pledger::sheets {
namespace {

// Near enough to compare sums, in any number format. A report's totals count its bad rows too.
double rough_value(const Line& line) {
  double value = 0;
  std::optional<int> decimals;
  for (const char next : fold(line.amount)) {
    if (next == '.' || next == ',') decimals = 0;
    if (!absl::ascii_isdigit(next)) continue;
    value = (10 * value) + (next - '0');
    if (decimals) ++*decimals;
  }
  if (decimals && (decimals != 3 || line.amount_is_number)) value /= std::pow(10, *decimals);
  return line.amount.find_first_of("-(") != std::string::npos ? -value : value;
}

// How a reference is written. A count of rows or a month may stand among other numbers.
std::string style_of(const std::string& reference) {
  static const RE2 kMonth(R"(20\d\d[-/.][01]?\d|[01]?\d[-/.]20\d\d)");
  if (RE2::FullMatch(reference, kMonth)) return "9M";
  const std::string pattern = pattern_of(reference);
  return pattern == "9" && reference.size() < 3 ? "99" : pattern;
}

struct Run {
  double sum = 0;
  size_t count = 0;

  void add(double value) {
    sum += value;
    ++count;
  }
  // Each row may have been rounded by half a cent after a labelled total was taken, and that total
  // to whole dollars.
  bool adds_up_to(double total, bool is_labelled) const {
    const double rounding = (0.005 * double(count)) + (total == std::round(total) ? 0.5 : 0);
    const double slack = 0.001 + (is_labelled ? rounding : 0);
    return count > 0 && std::abs(std::abs(sum) - std::abs(total)) <= slack;
  }
};

// The runs of lines that a total may stand for.
struct Runs {
  Run all;
  Run since_total;
  Run alike;  // The latest lines that have one style.
  Run undoubted;
  std::string_view style;

  size_t longest_that_adds_up_to(double total, bool is_labelled) const {
    size_t count = 0;
    for (const Run& run : {all, since_total, alike, undoubted}) {
      if (run.adds_up_to(total, is_labelled)) count = std::max(count, run.count);
    }
    return count;
  }
};

struct Summand {
  Line* line = nullptr;
  double value = 0;
  const Verb* verb = nullptr;
  std::string style;
  bool is_labelled = false;
  bool is_meant = false;  // A person wrote a word for its reference, and gave it an operation.
  bool cannot_be_a_request = false;
  size_t sums = 0;  // How many lines it adds up, if it stands out among them.
};

class TotalFinder {
 public:
  TotalFinder(std::vector<Line>& lines, const Layout& layout) : layout_(layout) {
    const Words words(*layout.form, layout.mapping);
    rows_.reserve(lines.size());
    for (Line& line : lines) {
      if (!has_digit(line.amount) && !has_digit(fold(line.amount))) continue;
      rows_.push_back(
          {&line, rough_value(line), words.find(line.operation), style_of(line.reference)});
    }
    find_what_is_usual();
    find_sums(true);
    find_sums(false);
  }

  // Returns the totals' rows, in order.
  std::vector<uint32_t> judge(const ReadOptions& options, Doubts& doubts) const {
    std::vector<uint32_t> totals;
    for (const Summand& row : rows_) {
      Line& line = *row.line;
      if (!line.flaw.empty() || line.is_marked_as_entered) continue;
      line.may_be_a_total = row.cannot_be_a_request || row.is_labelled || row.sums > 0;
      if (!line.may_be_a_total || options.says_is_different(line.number)) continue;
      // Whoever gave a row an operation may have meant a request.
      const bool is_bare = is_sparse(line) || !layout_.operation || row.verb == nullptr;
      const bool is_a_label = row.is_labelled && !has_digit(line.reference) && !layout_.operation &&
                              (is_sparse(line) || may_be_a_total(fold(line.reference)));
      if (((row.cannot_be_a_request && is_bare) || is_a_label) &&
          row.sums > (is_sparse(line) ? 0 : 1)) {
        totals.push_back(line.number);
      } else if (!row.cannot_be_a_request) {
        line.doubts.push_back(doubt_reference(row, doubts));
      } else if (is_sparse(line) && (row.style.empty() || row.is_labelled)) {
        line.doubts = {doubt_sparse_row(line, doubts)};
      }
    }
    return totals;
  }

 private:
  // As "Total 4417" and "Overall" are, and "INV-7" is not.
  static bool is_wordy(const std::string& style) {
    static const RE2 kWord(
        R"((?:^| )[^\pL\d ]*(?:M|[\pL\pM]{3,}|[^\x00-\x{7FF}]{2,})[^\d ]*(?: |$))");
    return RE2::PartialMatch(style, kWord);
  }

  void find_what_is_usual() {
    constexpr size_t kMostLabels = 12;
    absl::flat_hash_map<std::string_view, size_t> counts;
    for (const Summand& row : rows_) ++counts[row.style];
    for (const Summand& row : rows_) {
      const size_t count = counts[row.style];
      if (!has_digit(row.style)) continue;
      if (is_wordy(row.style) && (2 * count <= rows_.size() || may_be_a_total(row.style))) continue;
      ++codes_;
      always_filled_ &= row.line->filled;
      if (count > usual_count_) std::tie(usual_style_, usual_count_) = std::pair(row.style, count);
    }
    if (codes_ == 0) always_filled_ = 0;
    has_few_labels_ = size_t(std::ranges::count_if(counts, [](const auto& each) {
                        return is_wordy(std::string(each.first));
                      })) <= kMostLabels;
    for (Summand& row : rows_) {
      const Line& line = *row.line;
      row.cannot_be_a_request = row.style.empty() || is_blank(line.operation);
      if (row.style == usual_style_ || row.style.empty()) continue;
      row.is_labelled = may_be_a_total(fold(line.reference));
      if (row.is_labelled || codes_ == 0 || !is_wordy(row.style)) continue;
      // A report gives its labels a capital, and has few more of them than of requests.
      const bool is_typed =
          absl::ascii_islower(line.reference[0]) ||
          (2 * codes_ <= rows_.size() && row.style.find(' ') == std::string::npos);
      row.is_meant = is_typed && layout_.operation && !row.cannot_be_a_request;
      const bool may_be_a_code = std::ranges::all_of(line.reference, absl::ascii_isupper) ||
                                 std::ranges::all_of(line.reference, absl::ascii_islower);
      row.is_labelled =
          !row.is_meant &&
          (has_few_labels_ || (3 * codes_ >= rows_.size() && !may_be_a_code) || is_sparse(line));
    }
  }

  // Whether it lacks a cell, beside its reference, that all the plain requests have.
  bool is_sparse(const Line& line) const {
    const uint64_t reference = *layout_.reference < 64 ? uint64_t{1} << *layout_.reference : 0;
    return (always_filled_ & ~line.filled & ~reference) != 0;
  }

  // Looks for the totals that stand under their rows, or else for those that stand over them.
  void find_sums(bool are_under) {
    absl::flat_hash_map<const Verb*, Runs> by_verb;
    Runs whole;
    for (size_t step = 0; step < rows_.size(); ++step) {
      Summand& row = rows_[are_under ? step : rows_.size() - 1 - step];
      Runs& own = by_verb[row.verb];
      const bool is_marked = row.is_labelled || row.style.empty();
      if (row.sums == 0 && !row.is_meant &&
          (is_marked || (row.style != usual_style_ && row.style != whole.style &&
                         usual_count_ > 1 && 2 * usual_count_ > codes_))) {
        const Run net{(2 * own.all.sum) - whole.all.sum, own.all.count > 0 ? whole.all.count : 0};
        const Runs& runs = row.verb != nullptr ? own : whole;
        row.sums = std::max(runs.longest_that_adds_up_to(row.value, is_marked),
                            net.adds_up_to(row.value, is_marked) ? net.count : 0);
        if (row.sums == 1 && !is_marked) row.sums = 0;
      }
      for (Runs* runs : {&own, &whole}) {
        if (row.sums > 0 || is_marked) {
          runs->since_total = runs->alike = {};
          continue;
        }
        if (std::exchange(runs->style, row.style) != row.style) runs->alike = {};
        for (Run* run : {&runs->all, &runs->since_total, &runs->alike}) run->add(row.value);
        if (row.line->doubts.empty()) runs->undoubted.add(row.value);
      }
    }
  }

  // Totals by customer have other names each month, so the labels that add up are one topic.
  DoubtId doubt_reference(const Summand& row, Doubts& doubts) const {
    const bool is_a_sum = row.sums > (has_digit(row.style) && has_few_labels_ ? 1 : 0);
    const bool is_one_of_many = row.is_labelled && (is_a_sum || !has_few_labels_);
    return doubts.raise(
        topic_of(is_a_sum ? "sum" : "label", "", is_one_of_many ? "" : row.style), [&] {
          return Doubt{
              .fact = fmt::format("A reference such as {} is not written like the others{}",
                                  in_quotes(row.line->reference),
                                  is_a_sum ? ", and has the sum of the rows beside it" : ""),
              .question = "Are such rows requests to enter, or totals and balances to be skipped?",
              .choices = {kEnter, kSkip}};
        });
  }

  DoubtId doubt_sparse_row(const Line& line, Doubts& doubts) const {
    std::vector<std::string> filled;
    for (size_t column = 0; column < 64; ++column) {
      if (((line.filled >> column) & 1) != 0) filled.push_back(layout_.key_of(column));
    }
    std::ranges::sort(filled);
    return doubts.raise(topic_of("sparse", fmt::format("{}", filled)), [] {
      return Doubt{.fact =
                       "A row has an amount without the other cells of a request, and it is "
                       "not the sum of the rows above it",
                   .question = "Are such rows totals or balances, to be skipped?",
                   .choices = {kSkip}};
    });
  }

  const Layout& layout_;
  std::vector<Summand> rows_;
  bool has_few_labels_ = true;
  // These are of the references that are plain codes.
  size_t codes_ = 0;
  std::string usual_style_;
  size_t usual_count_ = 0;
  uint64_t always_filled_ = ~uint64_t{0};
};

}  // namespace

void find_totals(std::vector<Line>& lines, const Layout& layout, const ReadOptions& options,
                 Doubts& doubts, Skipped& skipped) {
  const std::vector<uint32_t> totals = TotalFinder(lines, layout).judge(options, doubts);
  if (totals.empty()) return;
  std::erase_if(lines,
                [&](const Line& line) { return std::ranges::binary_search(totals, line.number); });
  skipped["A total of other rows"] = totals;
}

}  // namespace pledger::sheets
