#include "contracts/pool/api/plugin.h"

#include "contracts/list.h"
#include "contracts/pool/wallet/engine.h"

namespace pledger::service {

std::unique_ptr<wallet::Contract> PoolPlugin::make_contract() {
  return std::make_unique<pool::Engine>();
}

Result<> PoolPlugin::open(Context& context) {
  PLEDGER_TRY(period_ends.attach(context.wallet.store()));
  return imports.emplace(context.loop, context.approvals, context.wallet).load();
}

Routes PoolPlugin::routes() const {
  Routes all;
  for (const auto group :
       {balance_routes, import_routes, import_result_routes, statement_routes, total_routes}) {
    std::ranges::move(group(), std::back_inserter(all));
  }
  return all;
}

// The pool has operations that only a wallet makes, and no clerk may enter.
Result<> PoolPlugin::complete(const Context& context, Input& /*details*/,
                              wallet::Request& request) const {
  PLEDGER_TRY(pool::parse_operation(context.wallet.catalogue().name_of(request.operation)));
  return {};
}

void PoolPlugin::add_to_view(const wallet::HistoryEntry& entry, nlohmann::json& view) const {
  const auto change = pool::Balances::of(entry.change);
  if (std::holds_alternative<wallet::Opening>(entry.what))
    view["amount"] = to_string(change.limit());
  view["change"] = balances_json(change);
  view["balances"] = balances_json(pool::Balances::of(entry.after));
}

}  // namespace pledger::service

std::unique_ptr<pledger::service::Plugin> pledger::pool::make_plugin() {
  return std::make_unique<service::PoolPlugin>();
}
