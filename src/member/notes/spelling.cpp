#include "notes/spelling.h"

#include <absl/strings/ascii.h>

#include <vector>

#include "notes/ref.h"

namespace pledger::notes {
namespace {

// How many digits come before each place where only spacing or punctuation parts two of them.
std::vector<size_t> breaks_in(std::string_view ref) {
  std::vector<size_t> breaks;
  size_t digits = 0;
  for (size_t at = 0, after_digit = 0; at < ref.size(); ++at) {
    if (!absl::ascii_isdigit(ref[at])) continue;
    const std::string between(ref.substr(after_digit, at - after_digit));
    if (digits > 0 && !between.empty() && letters_and_digits("0" + between) == "0") {
      breaks.push_back(digits);
    }
    ++digits;
    after_digit = at + 1;
  }
  return breaks;
}

bool are_grouped_alike(std::string_view one, std::string_view other) {
  const std::vector<size_t> ones = breaks_in(one);
  const std::vector<size_t> others = breaks_in(other);
  return ones.empty() || others.empty() || ones == others;
}

}  // namespace

bool are_spelt_alike(const std::string& one, const std::string& other) {
  return one != other && letters_and_digits(one) == letters_and_digits(other) &&
         are_grouped_alike(one, other);
}

}  // namespace pledger::notes
