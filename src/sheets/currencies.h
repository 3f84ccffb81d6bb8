// The world's currencies other than the US dollar, from ICU's data. All text here is folded.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>

namespace pledger::sheets {

struct Currencies {
  using Set = absl::flat_hash_set<std::string>;

  Set codes;  // "cad"
  Set names;  // "canadian dollars" and "dollars canadiens", with one space between words.
  Set nouns;  // "pounds" and "rand", which have other meanings too.
  Set signs;  // Those of several letters, such as "zł" and "RM". These alone are not folded.
  Set names_of_us_dollar;
  size_t most_words = 0;  // In a name.
};

const Currencies& currencies();

}  // namespace pledger::sheets
