#include "bucket/bucket.h"

#include <algorithm>

namespace pledger::bucket {

bool is_valid_name(std::string_view name) {
  constexpr std::string_view kAllowed =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-.";
  const std::string_view word = name.substr(0, name.find('/'));
  if (word.empty() || word.front() == '.' || word.find_first_not_of(kAllowed) != word.npos)
    return false;
  return word.size() == name.size() || is_valid_name(name.substr(word.size() + 1));
}

}  // namespace pledger::bucket
