#include "wallet/link/lone_words.h"

namespace pledger::wallet {

void LoneWords::add(uint32_t validator, Instant now, ledger::Position position, HasSeen has_seen,
                    OnWord correct) {
  words_.push_back({validator, now, position, std::move(has_seen), std::move(correct)});
}

bool LoneWords::has_any() {
  words_.remove_if([](const Word& word) { return word.has_seen(word.position); });
  return !words_.empty();
}

void LoneWords::hear(uint32_t validator, Instant asked_at, const protocol::Reply& reply) {
  if (!has_any()) return;
  const ledger::Position position = reply.receipt.position;
  words_.remove_if(
      [&](const Word& word) { return validator != word.validator && position >= word.position; });
  std::list<Word> refuted;
  for (auto next = words_.begin(); next != words_.end();) {
    const auto word = next++;
    if (validator == word->validator || asked_at < word->given_at) continue;
    if (position >= word->denial.receipt.position) word->denial = reply;
    if (std::exchange(word->denier, validator).value_or(validator) != validator)
      refuted.splice(refuted.end(), words_, word);
  }
  for (const Word& word : refuted) word.correct(word.denial);
}

}  // namespace pledger::wallet
