#include "wallet/sync/saved_updates.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kUpdatesTable = "sync.updates";

}  // namespace

Result<> SavedUpdates::load(Client& client) {
  const auto updates = store_.list_as<ledger::SignedUpdate>(kUpdatesTable);
  PLEDGER_TRY(updates);
  count_ = updates->size();
  version_ = updates->empty() ? 0 : version_after(updates->back());
  client.validators().learn(*updates);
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
  store_.when_durable([] {});
}

}  // namespace pledger::wallet
