// Spreads a wallet's proofs over its own cores and its workers'. It verifies what a worker returns,
// and has a failed proof made elsewhere. So a dead, slow or faulty worker costs only time.
#pragma once

#include <deque>

#include "base/alarm.h"
#include "provers/link.h"
#include "wallet/outbox/proving.h"

namespace pledger::provers {

class SpreadProving final : public wallet::Proving {
 public:
  // `checking` runs the verifier.
  SpreadProving(Loop& loop, wallet::Proving& local, Workers& checking,
                const proof::Verifier& verifier)
      : loop_(loop), local_(local), checking_(checking), verifier_(verifier) {}

  // The worker's cores count once it has answered.
  void add(std::unique_ptr<Link> link);

  size_t remote_cores() const;
  size_t slots() const override { return local_.slots() + remote_cores(); }
  Duration proof_time() const override { return local_.proof_time(); }
  void prove(const ledger::LedgerId& ledger, wallet::Built built,
             Callback<Result<ledger::Transaction>> done) override;

 private:
  struct Order {
    ledger::LedgerId ledger;
    wallet::Built built;
    Callback<Result<ledger::Transaction>> done;
    size_t failures = 0;
  };
  using SharedOrder = std::shared_ptr<Order>;
  struct Remote {
    std::unique_ptr<Link> link;
    size_t cores = 0;  // None while it is out of use.
    size_t running = 0;
    Duration rest{};  // After its next failed proof. It doubles until one holds.
    Instant rests_until;
    bool is_reported = false;
  };

  void poll(Remote& remote);
  void set_aside(Remote& remote, const Error& error);
  Remote* least_busy();
  void hand_out();
  void prove_here(const SharedOrder& order);
  void prove_at(Remote& remote, const SharedOrder& order);
  void check(Remote& remote, const SharedOrder& order, const ledger::Proof& proof);
  void on_failed(Remote& remote, const SharedOrder& order, const Error& error);

  Loop& loop_;
  wallet::Proving& local_;
  Workers& checking_;
  const proof::Verifier& verifier_;
  std::deque<Remote> remotes_;
  std::deque<SharedOrder> waiting_;
  size_t running_here_ = 0;
  Lifetime lifetime_;
};

}  // namespace pledger::provers
