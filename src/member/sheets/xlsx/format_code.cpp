#include "sheets/xlsx/format_code.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <re2/re2.h>

#include <map>

namespace pledger::sheets::xlsx {
namespace {

constexpr size_t kMaxCodeBytes = 1'024;
constexpr size_t kMaxPlaces = 40;
constexpr size_t kMaxSections = 4;

// The locales, by Windows id or by name, in which "$" is the US dollar.
bool has_us_dollars(const std::string& locale) {
  static const RE2 kLocales("(?i)[01]{0,4}(?:0?409|0?45C|0?475|300A|440A|500A|540A)|\\w+-US|");
  return RE2::FullMatch(locale, kLocales);
}

class SectionReader {
 public:
  // Takes the section off `rest`, and leaves the semicolon after it.
  Section read(re2::StringPiece& rest) && {
    while (!rest.empty() && rest[0] != ';') read_token(rest);
    const std::string text = absl::StrJoin(section_.texts, "");
    section_.flaws.add(Flaw::adds_digits, text.find_first_of("0123456789.") != text.npos);
    section_.flaws.add(Flaw::other_dollars, !has_us_dollars(locale_) &&
                                                absl::StrContains(text, '$') &&
                                                !absl::StrContains(text, "US"));
    const bool is_alone = section_.places.size() == 1 && !has_point_;
    expect(is_alone || (!section_.is_general && !section_.is_for_text));
    return std::move(section_);
  }

 private:
  void expect(bool is_understood) { section_.flaws.add(Flaw::unknown_format, !is_understood); }

  void read_token(re2::StringPiece& rest) {
    static const RE2 kText(R"re("([^"]*)"|\\(.)|([-+$():!^&'~{}<>= [:^ascii:]]))re");
    static const RE2 kCurrency(R"(\[\$([^\]-]*)(?:-([^\]]*))?\])");
    static const RE2 kCondition(R"(\[(<>|[<>]=?|=) *(-?\d+(?:\.\d+)?)\])");
    static const RE2 kColour(R"((?i)\[(?:black|blue|cyan|green|magenta|red|yellow|color ?\d+)\])");
    static const RE2 kWhite(R"((?i)\[(?:white|color ?2)\])");
    static const RE2 kSpace("_.");
    static const RE2 kFill(R"(\* )");
    static const RE2 kGeneral("(?i)general");
    static const RE2 kDate(R"((?i)[ymdhs]|\[(?:h+|m+|s+)\])");
    static const RE2 kOther(R"((?s)\[[^\]]*\]|[_*]?\C)");
    std::string quoted, escaped, plain;  // NOLINT(*-isolate-declaration)
    if (RE2::Consume(&rest, kText, &quoted, &escaped, &plain)) {
      section_.texts.back() += quoted + escaped + plain;
    } else if (RE2::Consume(&rest, kCurrency, &plain, &locale_)) {
      section_.texts.back() += plain;
    } else if (RE2::Consume(&rest, kSpace)) {
      section_.texts.back() += ' ';
    } else if (Condition read; RE2::Consume(&rest, kCondition, &read.sign, &read.bound)) {
      expect(!std::exchange(section_.condition, read) && section_.places.empty() &&
             section_.texts[0].empty());
    } else if (RE2::Consume(&rest, kWhite)) {
      section_.flaws.add(Flaw::unseen);
    } else if (RE2::Consume(&rest, kGeneral)) {
      section_.is_general = true;
      add_place('#');
    } else if (RE2::Consume(&rest, kDate)) {
      section_.flaws.add(Flaw::date);
    } else if (RE2::Consume(&rest, kColour) || RE2::Consume(&rest, kFill)) {
      return;
    } else if (read_part_of_number(rest)) {
      rest.remove_prefix(1);
    } else {
      expect(false);
      section_.flaws.add(Flaw::percentage, rest[0] == '%');
      RE2::Consume(&rest, kOther);
    }
  }

  bool read_part_of_number(re2::StringPiece rest) {
    const auto is_place = [&](size_t at) {
      return at < rest.size() && absl::StrContains("0#?", rest[at]);
    };
    const bool follows_number = !section_.places.empty() && section_.texts.back().empty();
    if (is_place(0)) {
      add_place(rest[0]);
    } else if (rest[0] == '@') {
      section_.is_for_text = true;
      add_place('#');
    } else if (rest[0] == '.' && !has_point_ && (follows_number || section_.places.empty())) {
      expect(!section_.places.empty() || is_place(1));
      if (section_.places.empty()) add_place('#');
      has_point_ = true;
    } else if (rest[0] == ',' && !has_point_ && follows_number && is_place(1)) {
      section_.is_grouped = true;  // Anywhere else, a comma may divide by a thousand.
    } else {
      return false;
    }
    return true;
  }

  void add_place(char place) {
    if (section_.places.size() + section_.decimals.size() == kMaxPlaces) {
      expect(false);
    } else if (has_point_) {
      expect(section_.texts.back().empty());
      section_.decimals += place;
    } else {
      section_.places += place;
      section_.texts.emplace_back();
    }
  }

  Section section_;
  std::string locale_;
  bool has_point_ = false;
};

}  // namespace

std::vector<Section> parse_format(std::string_view code) {
  re2::StringPiece rest(code.empty() ? "General" : code.substr(0, kMaxCodeBytes));
  std::vector<Section> sections = {SectionReader().read(rest)};
  while (!rest.empty() && sections.size() < kMaxSections) {
    rest.remove_prefix(1);
    sections.push_back(SectionReader().read(rest));
  }
  if (rest.empty() && code.size() <= kMaxCodeBytes) return sections;
  return {{.flaws = {Flaw::unknown_format}}};
}

// The ids are those of ECMA-376 part 1, section 18.8.30. Sections for negative numbers are cut
// short, since those are never read.
std::string_view built_in_format(size_t id) {
  static const std::map<size_t, std::string_view> kCodes = {
      {0, "General"},   {1, "0"},           {2, "0.00"},         {3, "#,##0"},
      {4, "#,##0.00"},  {5, "$#,##0"},      {6, "$#,##0"},       {7, "$#,##0.00"},
      {8, "$#,##0.00"}, {9, "0%"},          {10, "0.00%"},       {11, "0.00E+00"},
      {37, "#,##0"},    {38, "#,##0"},      {39, "#,##0.00"},    {40, "#,##0.00"},
      {41, "#,##0;;-"}, {42, "$#,##0;;$-"}, {43, "#,##0.00;;-"}, {44, "$#,##0.00;;$-"},
      {49, "@"}};
  if (const auto found = kCodes.find(id); found != kCodes.end()) return found->second;
  const bool is_date = (id >= 14 && id <= 22) || (id >= 27 && id <= 36) || (id >= 45 && id <= 47) ||
                       (id >= 50 && id <= 58);
  return is_date ? "yyyy-mm-dd" : "[unknown]";
}

}  // namespace pledger::sheets::xlsx
