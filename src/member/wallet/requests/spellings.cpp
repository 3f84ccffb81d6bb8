#include "wallet/requests/spellings.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "notes/likeness.h"
#include "notes/ref.h"
#include "wallet/requests/ref_pattern.h"

namespace pledger::wallet {
namespace {

// By family and pattern, which is also the value.
constexpr std::string_view kTable = "ref_patterns.2";

// These bound the work for a bare number, which may be a part of any series.
constexpr size_t kMostPatternsByRemains = 4'096;
constexpr size_t kMostSeeks = 8'192;
constexpr size_t kMostSeeksForAShape = 1'024;

// A family has the patterns of one operation that have the same letters in one of their forms.
enum class By : uint8_t { outline, remains, plain_form, length_of_code };

std::string letters_of(std::string form) {
  std::erase_if(form,
                [](char each) { return absl::ascii_isascii(each) && !absl::ascii_isalpha(each); });
  return form;
}

Bytes family_of(Operation operation, By by, const std::string& form) {
  if (by == By::length_of_code)
    return encode(operation, by, uint8_t(std::ranges::count_if(form, absl::ascii_isalnum)));
  return encode(operation, by, by == By::plain_form ? pattern_of(form) : letters_of(form));
}

// The pattern is that of a reference with the same letters and digits.
std::string with_digits_of(std::string_view ref, std::string pattern) {
  const auto* next = ref.begin();
  for (char& place : pattern) {
    next = std::find_if(next, ref.end(), absl::ascii_isalnum);
    if ((place == kAnyDigit || absl::ascii_isalnum(place)) && next != ref.end()) place = *next++;
  }
  return pattern;
}

// It leaps from each reference in use to the next text that could match, and back.
Result<> add_matches(const std::string& shape, Spellings::Seek seek, size_t& seeks_left,
                     std::set<std::string>& found) {
  const size_t end = seeks_left - std::min(seeks_left, kMostSeeksForAShape);
  for (auto next = first_match(shape, ""); next && seeks_left > end; --seeks_left) {
    const auto used = seek(*next);
    PLEDGER_TRY(used);
    if (!*used) break;
    if (first_match(shape, **used) == *used) found.insert(**used);
    next = first_match(shape, **used + '\0');
  }
  return {};
}

}  // namespace

Result<const Spellings::Patterns*> Spellings::patterns_in(const Bytes& family) const {
  constexpr size_t kMostFamilies = 1024;  // Short codes of random letters have one each.
  const auto known = patterns_by_family_.find(family);
  if (known != patterns_by_family_.end()) return &known->second;
  auto saved = store_.list_as<std::string>(kTable, family);
  PLEDGER_TRY(saved);
  if (patterns_by_family_.size() == kMostFamilies) patterns_by_family_.clear();
  return &(patterns_by_family_[family] = std::move(*saved));
}

bool Spellings::add(Bytes family, const std::string& pattern, size_t most) {
  if (const Result<const Patterns*> known = patterns_in(family)) {
    if ((*known)->size() >= most || std::ranges::count(**known, pattern) > 0) return false;
    patterns_by_family_.at(family).push_back(pattern);
  }
  Bytes value = encode(pattern);
  family.insert(family.end(), value.begin(), value.end());
  store_.put(kTable, std::move(family), std::move(value));
  return true;
}

void Spellings::remember(Operation operation, const std::string& ref) {
  const std::string pattern = pattern_of(ref);
  const std::string plain = notes::plain_ref(ref);
  const bool is_code = notes::is_a_random_code(plain);
  const Bytes own = is_code ? family_of(operation, By::length_of_code, plain)
                            : family_of(operation, By::outline, notes::outline_of(plain));
  if (!add(own, pattern)) return;
  if (plain != ref) add(family_of(operation, By::plain_form, plain), pattern);
  if (is_code) return;
  const notes::Forms forms = notes::forms_of(plain);
  std::set<std::string> families;
  for (const std::string& form : forms.remains) families.insert(letters_of(form));
  // Which of its numbers are remains may differ from one reference of the pattern to the next.
  if (pattern != ref) families.insert("");
  families.erase(letters_of(forms.outline));
  for (const std::string& letters : families)
    add(family_of(operation, By::remains, letters), pattern, kMostPatternsByRemains);
}

Result<std::vector<std::string>> Spellings::guarded_forms_of(Operation operation,
                                                             const std::string& plain) const {
  return refs_in(family_of(operation, By::plain_form, plain), plain);
}

Result<std::vector<std::string>> Spellings::refs_in(const Bytes& family,
                                                    const std::string& ref) const {
  return patterns_in(family).map([&](const Patterns* patterns) {
    std::vector<std::string> found = *patterns;
    for (std::string& each : found) each = with_digits_of(ref, std::move(each));
    std::erase(found, ref);
    return found;
  });
}

Result<std::vector<std::string>> Spellings::like(Operation operation, const std::string& ref,
                                                 std::span<const Seek> places) const {
  if (notes::is_a_random_code(ref))
    return refs_in(family_of(operation, By::length_of_code, ref), ref);
  const notes::Forms forms = notes::forms_of(notes::plain_ref(ref));
  std::set<std::string> shapes;
  const auto fill = [&](By by, const std::string& form, auto add_to) {
    return patterns_in(family_of(operation, by, form)).map([&](const Patterns* patterns) {
      for (const std::string& pattern : *patterns) add_to(pattern, form, shapes);
    });
  };
  PLEDGER_TRY(fill(By::outline, forms.outline, add_with_remains));
  PLEDGER_TRY(fill(By::remains, forms.outline, add_with_remains));
  for (const std::string& form : forms.remains)
    PLEDGER_TRY(fill(By::outline, form, add_with_outline));

  std::set<std::string> refs;
  size_t seeks_left = kMostSeeks;
  for (const std::string& shape : shapes) {
    if (shape.find(kAnyDigit) == std::string::npos) {
      refs.insert(shape);
      continue;
    }
    for (const Seek seek : places) PLEDGER_TRY(add_matches(shape, seek, seeks_left, refs));
  }
  std::vector<std::string> found;
  for (const std::string& other : refs) {
    if (other != ref && forms.is_like(notes::forms_of(notes::plain_ref(other))))
      found.push_back(other);
  }
  return found;
}

}  // namespace pledger::wallet
