// The pool's part of the API: balances, statements, spreadsheets and the pool's total.
#pragma once

#include "contracts/pool/api/imports.h"
#include "contracts/pool/wallet/total/period_ends.h"
#include "disclosure/entries.h"
#include "service/api/context.h"

namespace pledger::service {

using disclosure::balances_json;

class PoolPlugin final : public Plugin {
 public:
  std::unique_ptr<wallet::Contract> make_contract() override;
  void add_to(wallet::Ports& ports) override { ports.listeners.push_back(&period_ends); }
  Result<> open(Context& context) override;
  Routes routes() const override;
  Result<> complete(const Context& context, Input& details,
                    wallet::Request& request) const override;
  void add_to_view(const wallet::HistoryEntry& entry, nlohmann::json& view) const override;
  void on_outcome(const wallet::RequestState& state) override { imports->on_final(state); }

  wallet::PeriodEnds period_ends;
  std::optional<Imports> imports;
  const Slots upload_slots{4};
  const Slots import_walk_slots{4};  // For calls that look up each row of a file.
  const Slots statement_slots{2};
};

inline PoolPlugin& pool_of(const Context& context) { return context.plugins.get<PoolPlugin>(); }
inline Imports& imports_of(const Context& context) { return *pool_of(context).imports; }

Routes balance_routes();
Routes import_routes();
Routes import_result_routes();
Routes statement_routes();
Routes total_routes();

}  // namespace pledger::service
