#include "wallet/requests/spellings.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "notes/ref.h"
#include "notes/spelling.h"

namespace pledger::wallet {
namespace {

// By operation, the pattern's letters and digits, and the pattern, which is also the value.
constexpr std::string_view kTable = "ref_patterns.1";

std::string pattern_of(std::string ref) {
  std::ranges::replace_if(ref, absl::ascii_isdigit, '0');
  return ref;
}

Bytes family_of(Operation operation, const std::string& ref) {
  return encode(operation, pattern_of(notes::letters_and_digits(ref)));
}

std::string with_digits_of(std::string_view ref, std::string pattern) {
  const auto* digit = ref.begin();
  for (char& place : pattern) {
    digit = std::find_if(digit, ref.end(), absl::ascii_isdigit);
    if (place == '0' && digit != ref.end()) place = *digit++;
  }
  return pattern;
}

}  // namespace

Result<const Spellings::Patterns*> Spellings::patterns_in(const Bytes& family) const {
  constexpr size_t kMostFamilies = 1024;  // References with random letters have one each.
  const auto known = patterns_by_family_.find(family);
  if (known != patterns_by_family_.end()) return &known->second;
  auto saved = store_.list_as<std::string>(kTable, family);
  PLEDGER_TRY(saved);
  if (patterns_by_family_.size() == kMostFamilies) patterns_by_family_.clear();
  return &(patterns_by_family_[family] = std::move(*saved));
}

void Spellings::remember(Operation operation, const std::string& ref) {
  const std::string pattern = pattern_of(ref);
  Bytes key = family_of(operation, ref);
  const Result<const Patterns*> known = patterns_in(key);
  if (known && std::ranges::count(**known, pattern) > 0) return;
  patterns_by_family_.erase(key);
  Bytes value = encode(pattern);
  key.insert(key.end(), value.begin(), value.end());
  store_.put(kTable, std::move(key), std::move(value));
}

Result<std::vector<std::string>> Spellings::like(Operation operation,
                                                 const std::string& ref) const {
  const Result<const Patterns*> patterns = patterns_in(family_of(operation, ref));
  PLEDGER_TRY(patterns);
  std::vector<std::string> found;
  for (const std::string& pattern : **patterns) {
    std::string other = with_digits_of(ref, pattern);
    if (notes::are_spelt_alike(ref, other)) found.push_back(std::move(other));
  }
  return found;
}

}  // namespace pledger::wallet
