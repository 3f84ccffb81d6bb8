// Hands out the counters of hints, so that no part of one is used twice under an anchor. The ledger
// would refuse the second transaction, and the validators would see that the two had one sender.
#pragma once

#include <map>

#include "notes/amount.h"
#include "notes/hints.h"
#include "notes/registry.h"

namespace pledger::wallet {

struct HintTurn {
  ledger::SealNumber anchor = 0;
  std::optional<notes::MemberId> counterparty;
  std::optional<notes::HintCounters> counters;  // For the frame. None if the format has no hints.
  bool awaits_seal = false;                     // The anchor has no counter left for this draft.
};

class HintTurns {
 public:
  // For a bank's row to an exporter: see notes/watermark.h.
  struct Watermarking {
    notes::TagKey own_key;
    notes::TagKey pairs_key;
    notes::Amount most_cut;
  };

  // Anchors never go back.
  HintTurn take(ledger::SealNumber anchor, notes::Role role,
                std::optional<notes::MemberId> counterparty,
                const std::optional<Watermarking>& watermarking);
  // For a transaction that never left the wallet.
  void give_back(const HintTurn& turn);

 private:
  // Each counter is drawn at random from those that are free, since another copy of the wallet, or
  // this one before a restart, may have used some.
  class Counters {
   public:
    bool are_all_taken(uint32_t bound) const { return taken_.size() >= bound; }
    uint16_t take(uint32_t bound);
    uint16_t take_watermarked(const Watermarking& watermarking, ledger::SealNumber anchor,
                              uint8_t peer);
    void give_back(uint16_t counter) { std::erase(taken_, counter); }

   private:
    std::vector<uint16_t> taken_;  // In rising order.
  };

  ledger::SealNumber anchor_ = 0;
  Counters own_;
  std::map<notes::MemberId, Counters> by_counterparty_;
};

}  // namespace pledger::wallet
