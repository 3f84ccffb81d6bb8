#include "wallet/outbox/hint_turns.h"

#include <algorithm>

#include "crypto/random.h"
#include "notes/watermark.h"

namespace pledger::wallet {

uint16_t HintTurns::Counters::take(uint32_t bound) {
  auto counter = static_cast<uint16_t>(crypto::random_below(bound - taken_.size()));
  auto above = taken_.begin();
  for (; above != taken_.end() && *above <= counter; ++above) ++counter;
  taken_.insert(above, counter);
  return counter;
}

// If no counter gives the watermark, a random one must not pass for a lower one.
uint16_t HintTurns::Counters::take_watermarked(const Watermarking& watermarking,
                                               ledger::SealNumber anchor, uint8_t peer) {
  for (const notes::Amount most_cut : {watermarking.most_cut, notes::kMaxAmount}) {
    const auto counter = notes::Watermark(watermarking.pairs_key, anchor, peer, most_cut)
                             .own_counter(watermarking.own_key, crypto::random<uint16_t>(), taken_);
    if (counter) return *taken_.insert(std::ranges::upper_bound(taken_, *counter), *counter);
  }
  return take(notes::kUnsoughtCounters);
}

HintTurn HintTurns::take(ledger::SealNumber anchor, notes::Role role,
                         std::optional<notes::MemberId> counterparty,
                         const std::optional<Watermarking>& watermarking) {
  if (std::exchange(anchor_, anchor) != anchor) {
    own_ = {};
    by_counterparty_.clear();
  }
  const uint32_t own_bound =
      role == notes::Role::bank ? notes::kUnsoughtCounters : notes::kOwnCounters;
  Counters* peer = counterparty ? &by_counterparty_[*counterparty] : nullptr;
  HintTurn turn{anchor, counterparty};
  turn.awaits_seal = own_.are_all_taken(own_bound) ||
                     (peer != nullptr && peer->are_all_taken(notes::kPeerCounters));
  if (turn.awaits_seal) return turn;
  const auto peers = static_cast<uint8_t>(peer != nullptr ? peer->take(notes::kPeerCounters) : 0);
  turn.counters = {
      watermarking ? own_.take_watermarked(*watermarking, anchor, peers) : own_.take(own_bound),
      peers};
  return turn;
}

void HintTurns::give_back(const HintTurn& turn) {
  if (turn.anchor != anchor_ || !turn.counters) return;
  own_.give_back(turn.counters->own);
  if (turn.counterparty) by_counterparty_[*turn.counterparty].give_back(turn.counters->peer);
}

}  // namespace pledger::wallet
