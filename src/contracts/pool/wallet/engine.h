// The pool's part of a wallet: it judges requests, chooses their notes, and keeps the balances.
#pragma once

#include <deque>
#include <set>

#include "contracts/pool/wallet/codes.h"
#include "contracts/pool/wallet/holdings.h"
#include "contracts/pool/wallet/plan/planner.h"
#include "wallet/wallet.h"

namespace pledger::pool {

struct Standing {
  // As of the newest seal, so the member really had them at one place in the ledger's order.
  Balances balances;
  // What the covered requests that are not in `balances` yet will add to them.
  Balances change_in_flight;
  Amount in_flight;  // The sum of their amounts.
  Amount available;  // The largest draw that would be covered now.
};

// Fails with `catching_up` until the wallet is ready. Show it to a clerk only from `when_current`.
Result<Standing> standing_of(const wallet::Wallet& wallet);

// A list of contracts with only the pool in it, for tests and benchmarks. Without sharing, each
// request has a transaction to itself, which measures the ledger's rate.
wallet::Contracts pool_alone(bool share_transactions = true);

class Engine final : public wallet::Contract {
 public:
  explicit Engine(bool share_transactions = true)
      : planner_({.slots = 64, .spare_slots = 16, .share_transactions = share_transactions}) {}

  Standing standing() const;

  const wallet::Vocabulary& vocabulary() const override { return pool::vocabulary(); }
  Result<> open(wallet::Host& host) override;
  Result<> check(const wallet::SealView& head, const notes::Member& self,
                 const wallet::Request& request) const override;
  void on_entered(const wallet::RecordView& record) override;
  void on_settled(const wallet::Record& record) override;
  std::optional<wallet::Draft> next(const wallet::SealView& head) override;
  Review review(wallet::Draft::Id draft) override;
  void on_dropped(wallet::Draft::Id draft) override;
  void on_seal(const wallet::SealView& seal) override;
  std::optional<std::vector<wallet::Line>> read(const wallet::SealView& seal,
                                                const wallet::Finding& finding,
                                                std::optional<wallet::Draft::Id> draft) override;

 private:
  struct Judged {
    wallet::RecordView record;
    Request request;
    std::optional<Outcome> reason;  // Why it was last judged not to be covered.
    bool has_job = false;
  };
  struct Started {
    wallet::plan::Job job;
    bool has_synced = false;  // To a position that a quorum confirmed since it began.
  };

  std::optional<Outcome> obstacle(const Judged& judged, const Balances& balances) const;
  void set_covered(const Judged& judged, bool is_covered);
  void admit(Judged& judged);
  void readmit_if_needed();
  void plan();
  void drop_planned();
  void take(std::vector<wallet::plan::Job> jobs);
  void release(const wallet::plan::Job& job);
  void tidy_later();

  wallet::Host* host_ = nullptr;
  notes::ViewingKey viewing_key_;
  std::optional<wallet::Holdings> holdings_;
  wallet::plan::Planner planner_;
  std::map<wallet::Ticket, Judged> requests_;
  std::set<wallet::Ticket> covered_;
  Standing in_flight_;
  std::deque<wallet::plan::Job> planned_;
  std::map<wallet::Draft::Id, Started> started_;
  State::Ptr judged_under_;  // Null when the waiting requests must be judged again.
  bool will_tidy_ = false;
  bool is_time_to_tidy_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::pool
