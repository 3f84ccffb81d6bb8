// Applies the member's rows of the feed. Only this changes notes, answers and history on disk.
#pragma once

#include "wallet/outbox/outbox.h"
#include "wallet/recovery/recovery_handler.h"

namespace pledger::wallet {

class Reader final : public Listener {
 public:
  struct Parts {
    Loop& loop;
    const Host& host;
    const Contracts& contracts;
    const Catalogue& catalogue;
    Store& store;
    Book& book;
    const Observers& observers;
    RecoveryHandler& recovery;
    std::function<void()> reopen;
  };

  explicit Reader(const Parts& parts) : parts_(parts) {}

  // Call it in the task that opens the follower.
  Result<> open(Storage& storage, Outbox& outbox, const Follower& follower);
  // Set for good once a row of the member's own could not be read.
  const std::optional<Error>& fault() const { return fault_; }

  bool made(const ledger::ScanRow& row) const override { return outbox_->has_made(row.leaf); }
  void on_seal(const SealView& seal, std::span<const Finding> findings) override;

 private:
  std::vector<HistoryLine> read(const SealView& seal, Finding finding);
  void read_again(const SealView& seal, std::span<const Finding> findings);
  void stop_at(ledger::Position position);
  Book::Source source_of(const SealView& seal, const Finding& finding,
                         std::span<const HistoryLine> lines) const;
  void record(const SealView& seal, const Finding& finding, std::vector<HistoryLine> lines);
  void settle(const Decision& decision, const Book::Source& source, HistoryEntry& entry);
  void withdraw_lookalikes();
  void record_history(const SealView& seal);

  Parts parts_;
  Outbox* outbox_ = nullptr;
  const Follower* follower_ = nullptr;
  bool is_rereading_ = false;  // Until the wallet reopens.
  // The seal that ends a rereading is new, and may show that the store is stale. At a host, which
  // gives a wallet only the seals with its mail, that seal has its first row after the recovery.
  bool has_read_seal_before_ = false;
  HistoryBuilder history_;
  // Commits of the seal at hand that this wallet's clerks could not be asked about.
  std::vector<Request> unforeseen_;
  std::optional<Error> fault_;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
