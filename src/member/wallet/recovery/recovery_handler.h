// The one door to what a wallet does after a recovery of the ledger. The parts behind it act in
// turn:
//
// 1. Reconciliation compares what the wallet had shown with the recovered ledger. If the wallet had
//    read a lost seal, Rollback undoes those, or else it reads the whole ledger again.
// 2. Losses lists the difference, which an administrator confirms.
// 3. RequestReplay asks again for the member's lost requests, in their old order.
#pragma once

#include "wallet/recovery/reconciliation.h"

namespace pledger::wallet {

// Used from the wallet's loop.
class RecoveryHandler {
 public:
  struct Parts {
    Host& host;
    Loop& loop;
    Workers& disk;
    Store& store;
    Client& client;
    std::shared_ptr<Commons> commons;
    const Contracts& contracts;
    const Catalogue& catalogue;
    Book& book;
    const Outage& outage;
    Marks* marks;  // Or null.
    SeenActs::Describe describe_act;
    // The wallet must take and send nothing more until it has reopened.
    std::function<void()> stand_still;
    // The follower stands at the recovery. The wallet reopens if this says so, or else may go on.
    std::function<void(bool must_reopen)> on_heeded;
  };

  explicit RecoveryHandler(Parts parts);

  Result<> load();  // The book must be loaded.
  // Call it in the task that opens the follower.
  Result<> open(const Follower& follower) {
    return rollback_.load(follower, parts_.client.validators().ledger);
  }
  void close() { is_closing_ = true; }  // The wallet is about to reopen.
  // It has read lost seals, and is looking for a place from which to read again.
  bool stands_still() const { return stands_still_; }

  // These four are for FollowerPorts.
  ledger::Epoch epoch() const { return reconciliation_.epoch(); }
  void on_recovery();
  void on_tip() { reconciliation_.on_tip(); }
  std::optional<DryStart> next_start();

  // These are for the Reader, and are as in Reconciliation.
  bool is_rereading() const { return reconciliation_.is_rereading(); }
  uint64_t first_unchecked() const { return reconciliation_.first_unchecked(); }
  bool before_rows_of(const SealView& seal) { return reconciliation_.on_seal(seal); }
  bool check_history(std::span<const HistoryEntry> entries) {
    return reconciliation_.check_history(entries);
  }
  void on_entry(HistoryEntry& entry) { reconciliation_.on_entry(entry); }
  bool may_have_acted_on(const Request& request, const std::string& about) const {
    return reconciliation_.may_have_acted_on(request, about);
  }
  bool on_answered(const RequestRecord& record, const Decision& decision) {  // As in RequestReplay.
    return replay_.on_answered(record, decision);
  }
  void after_rows() { replay_.on_seal(); }

  // `is_sole_witness`: no other store of the member's can have had answers that this one lacks.
  void on_caught_up(bool is_sole_witness);
  // False from when the wallet hears of a recovery until it has read all that the recovery kept.
  bool knows_its_losses() const;
  const Losses& losses() const { return losses_; }
  void confirm_losses() { losses_.confirm(); }

  // Stands for Contract::on_entered, which it calls now or in the request's turn.
  void hand_over(const SharedRecord& record) { replay_.hand_over(record); }
  void start_replay() { replay_.start(); }  // The losses are confirmed.
  const RequestReplay& replay() const { return replay_; }

 private:
  const ledger::ValidatorSet& validators() const { return *parts_.client.validators().set(); }
  void heed();
  std::optional<UndoLog::Label> label_of_batch() const;

  Parts parts_;
  Losses losses_;
  RequestReplay replay_;
  Rollback rollback_;
  Reconciliation reconciliation_;
  bool stands_still_ = false;
  bool is_closing_ = false;
};

}  // namespace pledger::wallet
