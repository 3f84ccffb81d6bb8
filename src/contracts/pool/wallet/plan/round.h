// Starts the jobs that one class of requests, single or in files, can have now.
#pragma once

#include <functional>

#include "contracts/pool/wallet/plan/demand.h"
#include "contracts/pool/wallet/plan/exact_fit.h"

namespace pledger::wallet::plan {

// Requests that were due, and must wait for pieces.
struct Blocked {
  std::vector<Booking> bookings;
  // The oldest first. Those that were blocked between two seals are one wave.
  std::vector<Wave> waves;

  size_t size() const;
};

class Round {
 public:
  struct Parts {
    Stock& stock;
    const Demand& demand;
    const Policy& policy;
    Queue& queue;
    Blocked& blocked;
    Balances spare;  // What no waiting request counts on.
    size_t slots = 0;
    bool of_files = false;
    // Makes a job of the draft, and puts its outputs on the coming shelves.
    std::function<void(Draft)> start;
  };

  explicit Round(Parts parts);

  // `afresh` says that the holds were released, so the blocked requests must be planned again.
  void play(bool afresh);

 private:
  void replan_blocked();
  void serve_queue(bool as_new_wave);
  void redeem(Booking booking, Wave& lapsed);
  Wave serve(Wave wave, Wave& without_slot);
  Wave serve_side(Side side, Wave wave, Wave& without_slot);
  Wave serve_exactly(ExactFit fit);
  Wave prepare(const Wave& wave);
  Claims set_aside_for_singles();
  void start(Draft draft);

  Parts parts_;
  bool is_crowded_;  // Proofs are scarcer than pieces.
};

}  // namespace pledger::wallet::plan
