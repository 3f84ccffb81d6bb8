#include "contracts/pool/api/hub/invoice_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

#include "notes/ref.h"

namespace pledger::hub {
namespace {

constexpr size_t kMostWordsInARef = 3;
constexpr size_t kFewestCharacters = 4;

// A text such as /INV/7/ROC/12 has codes between slashes. Elsewhere a slash is part of a reference.
std::vector<std::string> words_of(const std::string& text) {
  constexpr const char* kEnds = ".-+&*!?'\"";
  std::vector<std::string> words;
  for (const absl::string_view spaced : absl::StrSplit(text, ' ', absl::SkipEmpty())) {
    const absl::ByAnyChar partings(spaced.front() == '/' ? ",;:#()[]|/" : ",;:#()[]|");
    for (const absl::string_view word : absl::StrSplit(spaced, partings)) {
      const size_t first = word.find_first_not_of(kEnds);
      if (first != word.npos)
        words.emplace_back(word.substr(first, word.find_last_not_of(kEnds) + 1 - first));
    }
  }
  return words;
}

bool announces_an_invoice(const std::string& word) {
  constexpr std::array kWords{"INV", "INVOICE", "INVOICES", "REF", "NO", "NR"};
  return std::ranges::count(kWords, absl::AsciiStrToUpper(word)) > 0;
}

void add_refs_in(const std::string& text, std::set<std::string>& refs) {
  const auto add = [&](const std::string& spelling) {
    if (const auto ref = notes::normalise_ref(spelling)) refs.insert(notes::plain_ref(*ref));
  };
  const auto has_digit = [](const std::string& word) {
    return std::ranges::any_of(word, absl::ascii_isdigit);
  };
  add(text);
  const std::vector<std::string> words = words_of(text);
  for (auto last = words.begin(); last != words.end(); ++last) {
    if (!has_digit(*last)) continue;
    const size_t before = last - words.begin();
    if (last->size() >= kFewestCharacters || (before > 0 && announces_an_invoice(last[-1])))
      add(*last);
    for (size_t more = 1; more < kMostWordsInARef && more <= before; ++more)
      add(absl::StrJoin(last - static_cast<ptrdiff_t>(more), last + 1, " "));
  }
}

// A bare number is like only those of its own length, or every year and amount would be like it.
std::string shape_of(const std::string& ref) {
  const bool is_number = std::ranges::all_of(ref, absl::ascii_isdigit);
  std::string shape;
  for (const char c : ref) {
    if (!absl::ascii_isdigit(c)) {
      shape += c;
    } else if (is_number || !shape.ends_with('0')) {
      shape += '0';
    }
  }
  return shape;
}

}  // namespace

std::optional<std::string> ref_like(const std::string& ref, const std::vector<std::string>& lines) {
  const std::string shape = shape_of(ref);
  for (const std::string& line : lines) {
    for (const std::string& other : possible_refs({line})) {
      const bool is_a_piece = lines.size() > 1 && ref.find(other) != ref.npos;
      if (other != ref && !is_a_piece && shape_of(other) == shape) return other;
    }
  }
  return std::nullopt;
}

// Networks cut long text into lines, even within a word.
std::vector<std::string> possible_refs(const std::vector<std::string>& lines) {
  std::set<std::string> refs;
  for (const std::string& line : lines) add_refs_in(line, refs);
  if (lines.size() > 1) add_refs_in(absl::StrJoin(lines, ""), refs);
  return {refs.begin(), refs.end()};
}

}  // namespace pledger::hub
