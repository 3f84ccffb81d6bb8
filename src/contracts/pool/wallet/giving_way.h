// Copies of a wallet compete for numbered keys and notes. One with a stream of requests always has
// its next proof ready first, so another would lose for as long as the stream lasts.
//
// A copy that keeps losing therefore sends a Knock, which nothing can beat. The ledger's last knock
// holds. The other copies start nothing that could compete, until its sender withdraws it or its
// time is up. Only speed depends on any of this.
#pragma once

#include "contracts/pool/rules/reader.h"
#include "contracts/pool/wallet/plan/planner.h"
#include "wallet/contract.h"

namespace pledger::pool {

class GivingWay {
 public:
  GivingWay(wallet::Host& host, const plan::Jobs& in_flight) : host_(host), in_flight_(in_flight) {}

  // For each of the member's transactions, before the planner hears of it. `is_own` says that this
  // run of this copy sent it.
  void on_read(const Effects& effects, bool is_own);
  void on_settled(wallet::Rank rank);

  bool is_giving_way() const { return is_in_force() && !last_->is_own; }
  // Each of these gives a knock once, when it is to be sent. Ask for the second only if no other
  // job can start.
  std::optional<Knock> take_knock();
  std::optional<Knock> take_withdrawal();

 private:
  static constexpr Duration kPatience = std::chrono::seconds(3);
  // Time for the others' proofs that have begun, and then for its own. It doubles with each knock
  // for the same request, so slow machines get their turn too.
  static constexpr uint8_t kFirstSeconds = 8;
  static constexpr uint8_t kMostSeconds = 64;

  struct Heard {
    Knock knock;
    bool is_own = false;
    Instant until;
  };
  struct Loser {
    std::set<wallet::Rank> ranks;  // The first request that lost, and all in jobs when it knocked.
    MemberId borrower = 0;
    Instant patient_until;
    uint8_t seconds = kFirstSeconds;
    bool is_to_knock = false;
  };

  bool is_in_force() const { return last_ && host_.loop().now() < last_->until; }
  void on_knock(const Knock& knock, bool is_own);
  void on_beaten(const plan::Job& job);

  wallet::Host& host_;
  const plan::Jobs& in_flight_;
  std::optional<Heard> last_;
  std::optional<Loser> loser_;  // Until its requests have outcomes.
  Lifetime lifetime_;
};

}  // namespace pledger::pool
