// What a wallet believes of a number that each server states, and that one of them may make up.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "wallet/link/times.h"

namespace pledger::wallet {

// It is the median word of the last three servers that were heard, and the lesser of two. So it is
// never more than an honest server has said, and one that lies can neither stop a wallet nor make
// it stand out. It is zero if too few have been heard lately.
template <class Number>
class Hearsay {
 public:
  void add(uint32_t server, Instant now, Number number) {
    forget(server);
    if (words_.size() == kServers) words_.erase(words_.begin());
    words_.push_back({server, now, number});
  }
  void forget(uint32_t server) {
    std::erase_if(words_, [&](const Word& word) { return word.server == server; });
  }

  // `trusts_one` says whether a word counts when no other server has been heard lately.
  Number get(Instant now, bool trusts_one) const {
    std::array<Number, kServers> numbers{};
    size_t count = 0;
    for (const Word& word : words_) {
      if (now - word.heard_at < kShortMemory) numbers[count++] = word.number;
    }
    if (count == 1 && trusts_one) return numbers.front();
    std::ranges::sort(numbers);
    return numbers[kServers / 2];
  }

 private:
  static constexpr size_t kServers = 3;

  struct Word {
    uint32_t server = 0;
    Instant heard_at;
    Number number{};
  };

  std::vector<Word> words_;  // Oldest first.
};

}  // namespace pledger::wallet
