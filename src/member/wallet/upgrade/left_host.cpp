#include "wallet/upgrade/left_host.h"

#include "wallet/chronicle_tables.h"

namespace pledger::wallet {
namespace {

// Only the audit trail shows it. A host made the store, or it got new credentials at least when it
// was made, when it went to the host and when it left.
Result<bool> may_have_been_hosted(const Store& store) {
  struct TrailEntry {
    uint64_t number = 0;
    uint64_t unix_time_ms = 0;
    std::string clerk;
    std::string action;
  };
  return store.list_as<TrailEntry>("audit_trail.1").map([](const std::vector<TrailEntry>& trail) {
    return std::ranges::count(trail, "made this wallet", &TrailEntry::action) > 0 ||
           std::ranges::count(trail, "gave admin new credentials", &TrailEntry::action) >= 3;
  });
}

}  // namespace

Result<> read_again_if_it_was_hosted(Store& store, Bookmark bookmark,
                                     const ledger::LedgerId& ledger, const notes::Address& member) {
  const Result<bool> is_suspect = may_have_been_hosted(store);
  PLEDGER_TRY(is_suspect);
  if (!*is_suspect) return {};
  // A recovery may have lost old history, and a wallet that needed it would never catch up.
  const auto recovery_heard_of = store.get("epoch.1", {});
  PLEDGER_TRY(recovery_heard_of);
  if (*recovery_heard_of) return {};
  const Result<SharedSeal> waypoint = bookmark.load(ledger);
  PLEDGER_TRY(waypoint);
  if (!*waypoint) return {};  // It reads from the admission anyway.
  const notes::Member* record = (*waypoint)->registry().find(member);
  if (record != nullptr && record->role == notes::Role::bank) return {};  // No host takes one.
  for (const std::string_view table : kChronicleTables) PLEDGER_TRY(store.clear({table}));
  return bookmark.forget_waypoint();
}

}  // namespace pledger::wallet
