#include "wallet/going_back.h"

#include <algorithm>

#include "base/check.h"
#include "wallet/sync/bookmark.h"

namespace pledger::wallet {
namespace {

// The log leaves out the busiest of the tables that never go back, and those with clerks' secrets.
bool is_logged(std::string_view table) {
  constexpr std::array<std::string_view, 13> kPrefixes{
      "answers",       "audit_trail",  "clerks",       "drafted_refusals",
      "group",         "import",       "outage",       "own_rows",
      "pending",       "recent_calls", "ref_patterns", "suspended_passwords",
      "sync.unsettled"};
  return std::ranges::none_of(kPrefixes, [&](auto prefix) { return table.starts_with(prefix); });
}

void write(Store& store, const std::string& table, WriteBatch::Table& rows) {
  for (auto& [key, value] : rows)
    value ? store.put(table, key, std::move(*value)) : store.erase(table, key);
}

}  // namespace

GoingBack::GoingBack(Loop& loop, Workers& disk, Store& store, std::shared_ptr<Commons> commons,
                     std::function<std::optional<UndoLog::Label>()> label)
    : loop_(loop),
      disk_(disk),
      store_(store),
      commons_(std::move(commons)),
      log_(store, is_logged, std::move(label)) {}

std::optional<DryStart> GoingBack::next_start(const ledger::LedgerId& ledger,
                                              const ledger::Recovery& act) {
  if (std::exchange(point_, std::nullopt) || store_.is_writing()) return std::nullopt;
  const ledger::SealNumber agreed = std::min(act.kept.number, act.certificate.seal.number);
  std::optional<DryStart> start =
      find_start(ledger, agreed - std::min(agreed, further_back_)).value_or(std::nullopt);
  further_back_ = start ? 2 * further_back_ + 1 : 0;
  return start;
}

Result<std::optional<DryStart>> GoingBack::find_start(const ledger::LedgerId& ledger,
                                                      ledger::SealNumber last) {
  const auto point = log_.last_point_at(last);
  PLEDGER_TRY(point);
  if (!*point) return std::nullopt;
  auto way = log_.way_back_to(**point);
  PLEDGER_TRY(way);
  // It is gone within this task, so it saves nothing.
  Store as_then(loop_, disk_, store_.storage());
  for (auto& [table, rows] : *way) write(as_then, table, rows);
  Bookmark bookmark(as_then, commons_);
  const Result<SharedSeal> waypoint = bookmark.load(ledger);
  PLEDGER_TRY(waypoint);
  if (!*waypoint) return std::nullopt;
  point_ = *point;
  return DryStart{*waypoint, bookmark.cursor()};
}

Result<> GoingBack::go(const Follower& follower, absl::FunctionRef<Result<>()> forget) {
  const ledger::LedgerId ledger = follower.head()->ledger;
  const ledger::SealNumber read = follower.progress().seal;
  const auto tables = store_.tables_changed_by(forget);
  PLEDGER_TRY(tables);
  PLEDGER_CHECK(std::ranges::all_of(*tables, is_logged));
  auto way = log_.way_back_to(point_.value());
  PLEDGER_TRY(way);
  for (auto& [table, rows] : *way) {
    if (tables->contains(table)) write(store_, table, rows);
  }
  // Any seal that it had read may hold a transaction of the member's.
  Bookmark bookmark(store_, commons_);
  PLEDGER_TRY(bookmark.load(ledger));
  bookmark.set_details_for_others(std::max(bookmark.details_for_others(), read));
  bookmark.save();
  return {};
}

}  // namespace pledger::wallet
