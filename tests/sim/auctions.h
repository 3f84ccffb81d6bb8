// Clerks who sell invoices and bid for them while the faults strike, and the check of their moves.
#pragma once

#include "contracts/auction/wallet/requests.h"
#include "sim/final_ledger.h"
#include "sim/office.h"

namespace pledger::sim {

class Auctions {
 public:
  Auctions(World& world, std::deque<Office>& offices) : world_(world), offices_(offices) {}

  // Every copy of a wallet makes its party's moves, perhaps on other terms than its twin. Half of
  // the moves' proofs are followed by a crash, about when the transaction awaits its verdict.
  void schedule(Duration span);
  bool is_idle() const;
  void check_against(const std::vector<ledger::Seal>& seals, const FinalLedger& final);

 private:
  struct Move {
    Office* office = nullptr;
    wallet::Request request;
    // The office's count of restores when the wallet said that it had saved the move.
    std::optional<size_t> saved_at;
    std::optional<wallet::RequestState> answer;
    bool is_over = false;
  };

  void add(Office& office, wallet::Request request, Duration delay);
  void keep_attending(Move& move);
  void attend(Move& move, wallet::Wallet& wallet);
  void crash_soon(Office& office);

  World& world_;
  std::deque<Office>& offices_;
  std::vector<auction::Lot> lots_;
  std::deque<Move> moves_;
};

}  // namespace pledger::sim
