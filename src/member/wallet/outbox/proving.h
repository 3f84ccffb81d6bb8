// Where a wallet's proofs are made, and how many it should make at once.
#pragma once

#include "base/loop.h"
#include "proof/proof.h"

namespace pledger::wallet {

// A statement with the witness that proves it.
struct Built {
  ledger::Statement statement;
  std::shared_ptr<const proof::Witness> witness;
};

// Used from one loop. Each `done` runs once, later, on that loop.
class Proving {
 public:
  static constexpr size_t kUnlimited = 4096;  // More than any test keeps busy.
  using Core = std::shared_ptr<void>;         // It is free again once its last copy has gone.

  virtual ~Proving() = default;
  // How many proofs should run at once now.
  virtual size_t slots() const = 0;
  // How long a proof takes when it has a core to itself.
  virtual Duration proof_time() const = 0;
  virtual void prove(const ledger::LedgerId& ledger, Built built,
                     Callback<Result<ledger::Transaction>> done) = 0;

  // Where wallets share the cores, each takes one before it drafts, so that no proof waits while
  // its root grows old. If none is free it gives null, and `try_again` runs when it is this
  // wallet's turn.
  [[nodiscard]] virtual Core take_core(Task /*try_again*/) { return std::make_shared<bool>(); }
  // A transaction is proved and its entries are on disk, this long after it began.
  virtual void on_made(Duration /*took*/) {}
};

// Runs `prover` on `workers`, which should have a thread for each of `cores`.
//
// If the machine gives less than those cores, each proof takes longer, and one that outlasts its
// root is wasted. So when proofs run long, `slots` falls to what the machine has really been
// giving. It climbs back while they are quick.
class PooledProving final : public Proving {
 public:
  // A proof that is done before `proof_time` waits out the rest. So a benchmark can give each of
  // thousands of wallets its own cores, with a prover that burns no CPU time.
  PooledProving(Loop& loop, Workers& workers, const proof::Prover& prover, size_t cores,
                Duration proof_time = {})
      : loop_(loop), workers_(workers), prover_(prover), cores_(cores), proof_time_(proof_time) {}

  size_t slots() const override { return slots_; }
  Duration proof_time() const override { return proof_time_; }
  void prove(const ledger::LedgerId& ledger, Built built,
             Callback<Result<ledger::Transaction>> done) override;
  // How long the last proof had its thread, or waited out its time.
  Duration last_proof_time() const { return last_proof_time_; }

 private:
  struct Proved {
    Result<ledger::Transaction> transaction;
    Instant got_thread_at;
    Instant ended_at;
  };

  void adapt(Duration took, double ran_at_once);
  void count_running(int change);

  Loop& loop_;
  Workers& workers_;
  const proof::Prover& prover_;
  const size_t cores_;
  const Duration proof_time_;
  size_t slots_ = cores_;
  int running_ = 0;
  Duration last_proof_time_ = proof_time_;
  Duration time_of_all_proofs_{};  // The integral of `running_`, up to `counted_until_`.
  Instant counted_until_;
};

}  // namespace pledger::wallet
