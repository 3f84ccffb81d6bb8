// The pool's part of a wallet: it keeps the balances and the lines, and makes the planner's jobs
// into transactions.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "contracts/pool/wallet/booking_windows.h"
#include "contracts/pool/wallet/cancellation_gate.h"
#include "contracts/pool/wallet/completing.h"
#include "contracts/pool/wallet/giving_way.h"
#include "contracts/pool/wallet/holdings.h"
#include "contracts/pool/wallet/late_acceptances.h"
#include "contracts/pool/wallet/listening.h"
#include "contracts/pool/wallet/loans/lending.h"
#include "contracts/pool/wallet/open_requests.h"
#include "contracts/pool/wallet/other_copies.h"
#include "contracts/pool/wallet/pairs.h"
#include "contracts/pool/wallet/plan/planner.h"
#include "contracts/pool/wallet/recovery/pool_replay.h"
#include "contracts/pool/wallet/refusal_keys.h"
#include "contracts/pool/wallet/returned_cash.h"
#include "contracts/pool/wallet/stamps.h"
#include "contracts/pool/wallet/unread_mail.h"
#include "contracts/pool/wallet/upgrade/old_numbers.h"
#include "wallet/wallet.h"

namespace pledger::pool {

struct Standing {
  // As of the newest seal, so the member really had them at one place in the ledger's order.
  Balances balances;
  Amount in_flight;  // The sum of the covered requests that are not in `balances` yet.
  Amount available;  // The largest draw that would be covered now.
  Balances reserve;  // Kept for returns and cuts. Its room may be more than the member has.
};

// Fails with `catching_up` until the wallet is ready. Show it to a clerk only from `when_current`.
Result<Standing> standing_of(const wallet::Wallet& wallet);

// A list of contracts with only the pool in it, for tests and benchmarks. Without sharing, each
// request has a transaction to itself, which measures the ledger's rate.
wallet::Contracts pool_alone(bool share_transactions = true);

// For a payment that the member made: it was sent back, or is about to be.
std::optional<wallet::Undoing> undoing_of(const Payment& payment);

class Engine final : public wallet::Contract {
 public:
  explicit Engine(bool share_transactions = true)
      : planner_(judge_, share_transactions ? kMaxRequestsPerTx : 1) {}

  Standing standing() const;
  // As of the newest seal.
  const LineBook& book() const { return current_book(); }
  Uploads& uploads() { return open_->uploads(); }
  Lending& lending() { return *lending_; }
  const Lending& lending() const { return *lending_; }
  const LateAcceptances& late_acceptances() const { return *late_acceptances_; }
  CancellationGate& cancellations() { return *cancellations_; }
  const CancellationGate& cancellations() const { return *cancellations_; }
  // The largest payment that the bank's line could take, whatever becomes of open requests.
  Amount most_on_line(MemberId bank) const;
  // The largest payback that an exporter's line would take, after the transactions in flight.
  Amount left_to_pay_back(MemberId exporter) const;
  // Empty until the wallet has read a seal that has the member.
  std::string name_of(MemberId member) const;
  // Null once the request is in a seal.
  wallet::RecordView record_of(const wallet::Request& request) const;
  // Whether it needs no approval itself, and waits for a draw that does.
  bool awaits_held_draw(const wallet::RequestState& state) const;
  // For this round of a draw or a payment, however old.
  Result<std::optional<Pair>> pair_of(const wallet::Request& half) const;
  Result<bool> is_single(const wallet::Request& payment) const {
    const wallet::RecordView unsealed = record_of(payment);
    return unsealed && unsealed->saved.after ? true : is_known_as_single(host_->store(), payment);
  }
  // What is left for a reference whose payment came back or failed.
  Amount cash_of(const std::string& ref) const {
    return returned_cash_->left_for(judging::number_of(ref));
  }
  // The references of the requests that corrections have undone, as far as this run has read.
  const std::vector<std::string>& corrected_refs() const { return corrected_refs_; }
  // Whether the request is a payment to a bank that has committed.
  bool is_payment_to_a_bank(const wallet::RequestState& state) const;
  // Where such a payment stands. None until its seal has been read.
  std::optional<Payment> payment_of(const wallet::RequestState& state) const;
  // For a release that the member made at `position`, if the bank gives any of it back.
  std::optional<wallet::Undoing> undoing_of_release(ledger::Position position,
                                                    const wallet::Request& release) const;

  const wallet::Vocabulary& vocabulary() const override { return pool::vocabulary(); }
  Result<> open(wallet::Host& host) override;
  Result<> check(const wallet::SealView& head, const notes::Member& self,
                 const wallet::Request& request) const override;
  Amount stake(const wallet::Request& request) const override;
  std::optional<wallet::Undoing> undoing_of(const wallet::RequestState& state) const override;
  bool takes_another_round(const wallet::RequestState& state) const override {
    return may_try_again(state) || returned_cash_->has_more_to_repay(state);
  }
  void on_entered(const wallet::RecordView& record) override;
  void on_seated(const wallet::RecordView& record) override { open_->on_seated(record); }
  void on_settled(const wallet::RequestRecord& record) override;
  std::string about(const wallet::Request& request) const override;
  Result<> forget_feed() override;
  const wallet::ReplayRules& replay_rules() const override { return *replay_; }
  bool has_duties() const override;
  bool reads_attachments(ledger::SealNumber seal) const override {
    return listening_ && listening_->expects_any(seal);
  }
  std::optional<wallet::Draft> next(const wallet::SealView& head) override {
    return next_or_replace(head, {});
  }
  std::optional<wallet::Draft> next_or_replace(const wallet::SealView& head,
                                               std::span<const wallet::Draft::Id> young) override;
  std::optional<wallet::Draft> stand_in(const wallet::SealView& head) override;
  double backlog() const override { return planner_.backlog(); }
  wallet::Review review(wallet::Draft::Id draft) override;
  void on_claimed(wallet::Draft::Id draft) override { judge_.on_claimed({draft}); }
  void on_committed(wallet::Draft::Id draft) override { judge_.on_committed({draft}); }
  bool on_ahead(wallet::Draft::Id draft, const wallet::Finding& finding) override;
  void on_dropped(wallet::Draft::Id draft) override;
  std::optional<std::vector<wallet::HistoryLine>> read(
      const wallet::SealView& seal, const wallet::Finding& finding,
      std::optional<wallet::Draft::Id> draft) override;

 private:
  static constexpr std::string_view kBusyCoresTable = "busy_cores.1";  // It has one row.

  LineBook& current_book() const;
  judging::Cents sealed(judging::Counter counter) const;
  wallet::Draft begin(const plan::Job& job, const wallet::SealView& head);
  wallet::Draft draft_of(const plan::Job& job, const wallet::SealView& head);
  bool listens_to(MemberId bank) const;
  std::optional<Effects> effects_of(const wallet::SealView& seal, const wallet::Finding& finding);
  struct Sent {
    wallet::Origin origin;
    std::vector<wallet::Rank> commits{};   // Only if this store sent it before a restart.
    std::vector<wallet::Rank> refusals{};  // Likewise.
  };
  Sent how_sent(const wallet::SealView& seal, const wallet::Finding& finding,
                const Effects& effects) const;
  void heed_other_store(const wallet::Origin& origin, const Effects& effects, uint64_t sealed_ms);
  void remember_pairs(std::span<const Decision> decisions, ledger::Format format);
  void note_corrections(std::span<const wallet::HistoryLine> lines);
  void move_notes(ledger::Position position, const Effects& effects);
  void add_note(const plan::Piece& piece);
  std::vector<wallet::Request> due_unasked(size_t most) const;
  void cancel_late_acceptances();
  void tidy_later();
  void enter_unasked(size_t slices_left);

  wallet::Host* host_ = nullptr;
  notes::ViewingKey viewing_key_;
  std::optional<Holdings> holdings_;
  mutable std::optional<LineBook> book_;  // It begins at the first look that knows the member.
  mutable std::vector<wallet::HistoryEntry> old_dealings_;  // Until then.
  std::optional<ReturnedCash> returned_cash_;
  std::vector<std::string> corrected_refs_;
  mutable std::optional<Lending> lending_;
  std::optional<LateAcceptances> late_acceptances_;
  mutable std::optional<OldNumbers> old_numbers_;
  std::optional<OtherCopies> other_copies_;
  std::optional<Stamps> stamps_;
  std::optional<RefusalKeys> refusal_keys_;
  std::optional<BookingWindows> windows_;
  std::optional<Listening> listening_;

  // A look at the judge may move its cursors.
  mutable judging::Judge judge_{std::bind_front(&Engine::sealed, this)};
  plan::Planner planner_;
  std::optional<OpenRequests> open_;
  std::optional<UnreadMail> mail_;
  std::optional<Completing> completing_;
  std::optional<CancellationGate> cancellations_;
  std::optional<GivingWay> giving_way_;
  std::optional<PoolReplay> replay_;
  State::Ptr judged_under_;
  bool were_loans_behind_ = false;
  uint64_t clock_corrections_ = 0;
  bool will_go_on_ = false;
  bool is_time_to_tidy_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::pool
