#pragma once

#include <functional>
#include <list>

#include "base/loop.h"
#include "protocol/envelope.h"

namespace pledger::wallet {

// Confirmed positions that rest on one validator's word. A false one may never be reached, so it
// gives way once two other validators, asked later, have both given lower ones. One is not enough,
// or a liar could end every long wait early.
class LoneWords {
 public:
  using HasSeen = std::function<bool(ledger::Position)>;
  using OnWord = std::function<void(const protocol::Reply&)>;

  void add(uint32_t validator, Instant now, ledger::Position position, HasSeen has_seen,
           OnWord correct);
  // Takes the reply to every Confirm.
  void hear(uint32_t validator, Instant asked_at, const protocol::Reply& reply);
  bool has_any();

 private:
  struct Word {
    uint32_t validator = 0;
    Instant given_at;
    ledger::Position position = 0;
    HasSeen has_seen;
    OnWord correct;
    std::optional<uint32_t> denier;
    protocol::Reply denial;  // The highest.
  };

  std::list<Word> words_;
};

}  // namespace pledger::wallet
