// The pool's part of the API: balances, lines, payments, statements and spreadsheets.
#pragma once

#include "contracts/pool/api/imports/import_counts.h"
#include "contracts/pool/api/payment_waits.h"
#include "contracts/pool/wallet/balances_json.h"
#include "contracts/pool/wallet/engine.h"
#include "service/api/context.h"

namespace pledger::service {

class PoolPlugin final : public Plugin {
 public:
  std::unique_ptr<wallet::Contract> make_contract() override;
  Result<> open(Context& context) override;
  Routes routes() const override;
  bool has_work() const override { return !imports->being_entered().empty(); }
  Result<> add_unfinished(std::vector<UnfinishedFile>& files) const override;
  Result<bool> has_safeguard(const Context& context) const override;
  Result<bool> agrees_with_policy(Context& context, Input& stated) const override;
  void add_metrics(const Context& context, const AddMetric& add) const override;
  Instant waits_since(const Context& context, const wallet::RequestRecord& record) const override;
  Result<std::vector<wallet::Request>> unentered_like(
      const wallet::Request& request) const override {
    return imports->unentered_like(request);
  }
  bool needs_amount(wallet::Operation operation, const Input& details) const override;
  Result<> complete(const Context& context, Input& details, const Retry& retry,
                    wallet::Request& request) const override;
  Result<> enter_pair(Context& context, const Call::Ptr& call, const wallet::Request& second,
                      const Retry& retry, bool is_different, Duration wait) const override;
  nlohmann::json show_details(wallet::Operation operation, ByteView details) const override;
  void add_to_view(const wallet::HistoryEntry& entry, nlohmann::json& view) const override;
  void when_presentable(Context& context, const RequestState& state, bool is_repeat,
                        Callback<Result<>> done) const override;
  void add_present(const wallet::Wallet& wallet, const wallet::HistoryEntry& entry,
                   nlohmann::json& view) const override;
  void add_present(const wallet::Wallet& wallet, const RequestState& state,
                   nlohmann::json& view) const override;
  bool awaits_fresh_books(const Context& context, const Call& call,
                          const RequestState& state) const override;
  void add_for_caller(const Context& context, const Call& call, const RequestState& state,
                      nlohmann::json& view) const override;
  bool is_taken_only_on_fresh_books(wallet::Operation operation) const override {
    return pool::could_undo_a_switch(pool::from_wallet(operation));
  }
  bool leaves_its_clerk_a_duty(wallet::Operation operation) const override;
  void on_hold_ended(const wallet::RequestState& state) override;
  void on_tried_again(const wallet::RequestState& state) override;
  void on_outcome(const wallet::RequestState& state) override;

  std::optional<Imports> imports;
  std::optional<ImportCounts> import_counts;
  std::optional<PaymentWaits> payment_waits;
  const Slots upload_slots{4};
  const Slots preview_slots{4};
};

inline PoolPlugin& pool_of(const Context& context) { return context.plugins.get<PoolPlugin>(); }
inline Imports& imports_of(const Context& context) { return *pool_of(context).imports; }
inline const pool::Engine& engine_of(const Context& context) {
  return context.wallet.contract<pool::Engine>();
}

// Runs `answer(book)` once the member's book shows every outcome given so far. It answers the call,
// or returns the error that refuses it.
Result<> with_book(Context& context, const Call::Ptr& call,
                   std::function<Result<>(const pool::LineBook&)> answer);
// Reads the query's `format`.
Result<bool> wants_csv(Input& query);

Routes ageing_routes();
Routes answer_routes();
Routes balance_routes();
Routes import_policy_routes();
Routes import_routes();
Routes import_result_routes();
Routes journal_routes();
Routes line_list_routes();
Routes line_routes();
Routes line_statement_routes();
Routes loan_routes();
Routes payment_routes();
Routes statement_routes();

}  // namespace pledger::service
