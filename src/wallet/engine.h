// Gets each pending request its outcome: judges it, plans it, and follows the ledger for its fate.
#pragma once

#include "contracts/pool/wallet/plan/planner.h"
#include "wallet/book.h"
#include "wallet/outbox.h"

namespace pledger::wallet {

class Engine final : public Listener, Outbox::Owner {
 public:
  struct Parts {
    const Ports& ports;
    Store& store;
    Client& client;
    Book& book;
    Counters& counters;
    const Observers& observers;
  };

  Engine(const Parts& parts, const Options& options);

  // Loads the notes and the attempts. The book must be loaded.
  Result<> open(Follower& follower, const notes::SpendingKey& key);
  // Starts work, once the follower has caught up.
  void start();
  // A request was added to the book.
  void on_entered(Record& record);

  // As of the newest seal.
  const pool::Balances& balances() const { return holdings_.total(); }
  // The records that hold every outcome given so far end here.
  ledger::Position committed_end() const { return committed_end_; }
  const std::optional<Error>& fault() const { return outbox_->fault(); }

  bool made(const ledger::ScanRow& row) const override;
  void on_seal(const SealView& seal, std::span<const Finding> findings) override;

 private:
  void on_proved(bool can_wait) override;
  Outbox::Refusal review(const Attempt& refusal) override;
  void on_committed(const Attempt& attempt, ledger::Position position) override;
  void on_dropped(const Attempt& attempt) override;

  std::optional<pool::Outcome> obstacle(const pool::Request& request,
                                        const pool::Balances& balances) const;
  void admit(Record& record);
  void readmit_if_needed();
  void dispatch_soon(Duration delay = {});
  void dispatch();
  void start_attempts(std::vector<plan::Job> jobs);
  void tidy_later();

  std::optional<pool::Effects> read(const SealView& seal, const Finding& finding) const;
  void apply(const Finding& finding, const pool::Effects& effects);
  void record_history(const SealView& seal, std::vector<HistoryEntry> entries);

  Parts parts_;
  Holdings holdings_;
  plan::Planner planner_;
  Follower* follower_ = nullptr;
  notes::ViewingKey viewing_key_;
  std::optional<Outbox> outbox_;
  pool::State::Ptr judged_under_;  // Null when the waiting requests must be judged again.
  ledger::Position committed_end_ = 0;
  bool has_started_ = false;
  bool will_dispatch_ = false;
  bool will_tidy_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
