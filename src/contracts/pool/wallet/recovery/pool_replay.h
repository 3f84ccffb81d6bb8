// What the wallet must know of the pool to ask again for the requests that a recovery has lost.
#pragma once

#include "contracts/pool/wallet/listening.h"
#include "contracts/pool/wallet/loans/lending.h"
#include "contracts/pool/wallet/open_requests.h"
#include "contracts/pool/wallet/recovery/unspent_paybacks.h"
#include "wallet/contract.h"

namespace pledger::pool {

class PoolReplay final : public wallet::ReplayRules {
 public:
  // All are as of the newest seal.
  struct Parts {
    wallet::Host& host;
    const wallet::Contract& engine;
    OpenRequests& open;
    const plan::Planner& planner;
    const Listening& listening;
    Lending& lending;
    std::function<const LineBook&()> book;
    std::function<judging::Cents(judging::Counter)> sealed;
  };

  explicit PoolReplay(Parts parts) : parts_(std::move(parts)) {}

  Result<> save_before_forgetting() const override;
  bool is_duty(const wallet::RequestState& state) const override;
  wallet::Transfer lasting_form(const wallet::Transfer& transfer,
                                const std::string& about) const override;
  wallet::Transfer with_old_ids(const wallet::Transfer& arrived, const wallet::Transfer& lost,
                                const wallet::Losses& losses) const override;
  Result<wallet::Request> restate(const wallet::RequestState& state, ledger::Position was_at,
                                  const wallet::LostTransfers& transfers) const override;
  void backdate(wallet::Request& request, uint64_t unix_time_ms) const override;
  void mark_as_asked_again(wallet::Request& request, uint64_t unix_time_ms) const override;
  wallet::Request part_to_check(const wallet::Request& request) const override;
  Result<> fit_to_a_transaction(wallet::Request& request) const override;
  bool is_idle() const override { return parts_.planner.in_flight().empty(); }
  void take_back(const wallet::RequestRecord& record) const override;
  std::unique_ptr<wallet::Trial> begin_trial(const wallet::LostTransfers& transfers) const override;
  std::optional<wallet::Operation> setting_changed_by(
      const wallet::Request& request) const override;
  bool overrules(const wallet::Transfer& arrived, const wallet::Transfer& lost) const override;
  bool may_have_been_answered(const wallet::Request& request,
                              ledger::Position blind_end) const override;

  // The engine calls these two as it hears of each request.
  void on_entered(const wallet::RequestRecord& record);
  void on_settled(const wallet::RequestRecord& record);
  // Call it before the wallet works out its duties. They must wait if it fails.
  Result<> put_back_unspent_paybacks();
  // See Counter::is_repeated.
  bool is_repeated(uint64_t ref_number) const {
    const auto next = repeated_refs_.lower_bound({ref_number, {}});
    return next != repeated_refs_.end() && next->first == ref_number;
  }
  // Whether a payback from that bank may come again, and be too long for a scan row by then.
  bool expects_a_long_payback_from(MemberId bank) const;

  // These keep what had come after a lost request from counting against it.
  bool came_after(const Place& payback, const wallet::Request& request) const;
  // The unspent cash of the paybacks that had come after these, which one transaction has.
  Amount payback_cash_after(std::span<const Decision> decisions) const;

 private:
  class PoolTrial;

  const LineBook& book() const { return parts_.book(); }
  judging::Cents sealed(judging::Counter counter) const { return parts_.sealed(counter); }
  bool awaits_its_line(const LedgerRequest& request, ledger::Position was_at,
                       const wallet::LostTransfers& transfers) const;
  bool awaits_its_cash(const LedgerRequest& request, ledger::Position was_at,
                       const wallet::LostTransfers& transfers) const;
  bool came_after(const Place& transfer, ledger::Position was_at) const;
  Amount payback_cash_after(ledger::Position was_at) const;
  ledger::Position old_position_of(const wallet::Request& request) const;  // UINT64_MAX if none.
  ledger::Position first_position_of(const wallet::Request& request, ledger::Position was_at) const;

  Parts parts_;
  mutable UnspentPaybacks unspent_paybacks_{parts_.host.store()};
  mutable std::set<std::pair<uint64_t, wallet::Ticket>> repeated_refs_;
};

}  // namespace pledger::pool
