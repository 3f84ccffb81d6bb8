#include "wallet/upgrade/left_host.h"

#include "wallet/chronicle_tables.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kLeftHostTable = "left_host.1";  // At most one row, with no key.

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

Result<> LeftHost::open(bool is_of_05, Bookmark bookmark, const ledger::LedgerId& ledger,
                        const notes::Address& member) {
  const auto saved = store_.get_as<Stage>(kLeftHostTable, {});
  PLEDGER_TRY(saved);
  stage_ = saved->value_or(Stage::none);
  const Result<bool> is_suspect = is_of_05 ? may_have_been_hosted(store_) : false;
  PLEDGER_TRY(is_suspect);
  if (!*is_suspect && stage_ != Stage::due) return {};
  const Result<SharedSeal> waypoint = bookmark.load(ledger);
  PLEDGER_TRY(waypoint);
  if (stage_ == Stage::due) {
    enter(Stage::none);
    for (const std::string_view table : kChronicleTables) PLEDGER_TRY(store_.clear({table}));
    return bookmark.forget_waypoint();
  }
  if (!*waypoint) return {};  // It reads from the admission anyway.
  const notes::Member* record = (*waypoint)->registry().find(member);
  const bool is_bank =
      record != nullptr && record->role == notes::Role::bank;  // No host takes one.
  if (!is_bank) enter(Stage::catching_up);
  return {};
}

// An act of 0.5 does not say whether it lost history, so any recovery may have.
bool LeftHost::on_caught_up(bool has_had_recovery) {
  if (stage_ == Stage::catching_up) enter(has_had_recovery ? Stage::none : Stage::due);
  return stage_ == Stage::due;
}

void LeftHost::enter(Stage stage) {
  stage_ = stage;
  stage == Stage::none ? store_.erase(kLeftHostTable, {})
                       : store_.put(kLeftHostTable, {}, encode(stage));
}

}  // namespace pledger::wallet
