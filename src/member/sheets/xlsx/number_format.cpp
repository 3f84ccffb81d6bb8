#include "sheets/xlsx/number_format.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace pledger::sheets::xlsx {
namespace {

// A spreadsheet keeps this many digits, and shows zeros after them.
constexpr int kKeptDigits = 15;
constexpr double kLeastRounded = 1e15;

std::string plain(double value) { return fmt::format("{:.{}g}", value, kKeptDigits); }

// A number that is not negative, to so many decimals or fewer, without any needless zero.
struct Digits {
  std::string whole;
  std::string decimals;
  bool is_exact = false;

  Digits(double value, size_t most_decimals) {
    const size_t whole_digits = fmt::formatted_size("{:.0f}", std::floor(value));
    const size_t kept = kKeptDigits - std::min<size_t>(whole_digits, kKeptDigits);
    const std::string text = fmt::format("{:#.{}f}", value, std::min(most_decimals, kept));
    const size_t point = text.find('.');
    whole = text.starts_with('0') ? "" : text.substr(0, point);
    decimals = text.substr(point + 1, text.find_last_not_of('0') - point);
    double shown = 0;
    // Large sums err in their last binary digits, by more than the noise of small ones.
    const double noise = std::max(kNoise, value * 4 * std::numeric_limits<double>::epsilon());
    is_exact = absl::SimpleAtod(text, &shown) && std::abs(shown - value) <= noise;
  }
};

// What a place shows if the number has no digit for it.
std::string_view padding_of(char place) { return place == '0' ? "0" : (place == '?' ? " " : ""); }

Shown show_general(const Section& section, double value) {
  const Digits cents(value, 2);
  const std::string number = cents.is_exact
                                 ? fmt::format("{:0>1}{}{}", cents.whole,
                                               cents.decimals.empty() ? "" : ".", cents.decimals)
                                 : plain(value);
  Shown shown{section.texts.front() + number + section.texts.back(), section.flaws};
  shown.flaws.add(Flaw::fine_decimals, number != plain(value));
  return shown;
}

Shown show_in_places(const Section& section, double value) {
  const Digits digits(value, section.decimals.size());
  const size_t width = std::max(section.places.size(), digits.whole.size());
  const size_t extra = width - section.places.size();  // These digits all go in the first place.
  Shown shown{section.texts.front(), section.flaws};
  for (size_t at = 0; at < width; ++at) {
    if (at > extra) shown.text += section.texts[at - extra];
    const size_t left = width - at;
    shown.text += left <= digits.whole.size()
                      ? std::string_view(digits.whole).substr(digits.whole.size() - left, 1)
                      : padding_of(section.places[at]);
    const bool is_digit = left <= digits.whole.size() || section.places[at] == '0';
    if (section.is_grouped && is_digit && left % 3 == 1 && left > 1) {
      shown.text += ',';
      shown.flaws.add(Flaw::adds_separators);
    }
  }
  std::string decimals = digits.decimals;
  for (const char place : section.decimals.substr(decimals.size())) {
    decimals += padding_of(place);
    shown.flaws.add(Flaw::adds_separators, place == '0');
  }
  if (decimals.find_first_not_of(' ') != decimals.npos) shown.text += "." + decimals;
  shown.text += section.texts.back();
  shown.flaws.add(Flaw::rounded, !digits.is_exact);
  return shown;
}

}  // namespace

ShownAs::ShownAs(std::string_view code) : sections_(parse_format(code)) {
  if (sections_.back().is_for_text || sections_.size() == 4) {
    for_text_ = std::move(sections_.back());
    sections_.pop_back();
  }
  if (sections_.empty()) sections_ = parse_format("General");
  // A spreadsheet drops the whole of a format if it finds fault with one section.
  if (std::ranges::any_of(sections_, [](const Section& section) {
        return section.flaws.has(Flaw::unknown_format) || section.is_for_text;
      })) {
    for (Section& section : sections_) section.flaws.add(Flaw::unknown_format);
  }
}

const Section* ShownAs::section_for(double value) const {
  const auto has_condition = [](const Section& section) { return section.condition.has_value(); };
  if (std::ranges::none_of(sections_, has_condition)) {
    return value == 0 && sections_.size() == 3 ? &sections_.back() : &sections_.front();
  }
  for (const Section& section : sections_) {
    if (section.condition && section.condition->holds_for(value)) return &section;
    // Only the last section is sure to be for all other numbers.
    if (!section.condition) return &section == &sections_.back() ? &section : nullptr;
  }
  return nullptr;
}

Shown ShownAs::show(double value) const {
  if (std::abs(value) <= kNoise) value = 0;
  if (value < 0) return {plain(value), {Flaw::negative}};
  if (value >= kLeastRounded) return {plain(value), {Flaw::rounded}};
  const Section* section = section_for(value);
  if (section == nullptr) return {plain(value), {Flaw::unknown_format}};
  if (section->flaws.has(Flaw::date) || section->flaws.has(Flaw::unknown_format)) {
    Shown shown{plain(value), section->flaws};
    shown.flaws.add(Flaw::rounded, section->flaws.has(Flaw::percentage) &&
                                       !Digits(100 * value, section->decimals.size()).is_exact);
    return shown;
  }
  if (section->is_general) return show_general(*section, value);
  if (!section->places.empty()) return show_in_places(*section, value);
  // Reports show a dash or nothing for zero. Any other number would be hidden by such a text.
  return value == 0 ? Shown{section->texts.front(), section->flaws}
                    : Shown{plain(value), {Flaw::unseen}};
}

Shown ShownAs::show(std::string text) const {
  if (!for_text_ || text.empty()) return {std::move(text)};
  if (!for_text_->is_for_text && !for_text_->is_general) return {std::move(text), {Flaw::unseen}};
  return {for_text_->texts.front() + text + for_text_->texts.back(), for_text_->flaws};
}

}  // namespace pledger::sheets::xlsx
