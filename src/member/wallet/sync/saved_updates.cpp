#include "wallet/sync/saved_updates.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kUpdatesTable = "sync.updates";
constexpr std::string_view kGroundsTable = "sync.grounds";

}  // namespace

Result<> SavedUpdates::load(Client& client, bool has_seals) {
  const auto updates = store_.list_as<ledger::SignedUpdate>(kUpdatesTable);
  PLEDGER_TRY(updates);
  count_ = updates->size();
  version_ = updates->empty() ? 0 : version_after(updates->back());
  const auto grounds = store_.get_as<ledger::Grounds>(kGroundsTable, {});
  PLEDGER_TRY(grounds);
  validators_ = &client.validators();
  const ledger::Grounds kept = grounds->value_or(ledger::Grounds{});
  validators_->recall(*updates, has_seals ? ledger::Grounds{kept.governors} : kept);
  client.follow_validators();
  return {};
}

void SavedUpdates::save(const ledger::ValidatorSet& set) {
  if (set.version() <= version_) return;
  version_ = set.version();
  // A recovery may have left some out.
  while (count_ > 0) store_.erase(kUpdatesTable, ordered_key(--count_));
  for (const ledger::SignedUpdate& update : set.updates_from(0)) {
    store_.put(kUpdatesTable, ordered_key(count_++), encode(update));
  }
  store_.put(kGroundsTable, {}, encode(validators_->grounds()));
  store_.when_durable([] {});
}

}  // namespace pledger::wallet
