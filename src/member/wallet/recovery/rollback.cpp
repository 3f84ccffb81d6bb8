#include "wallet/recovery/rollback.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "wallet/chronicle_tables.h"
#include "wallet/marks.h"
#include "wallet/sync/bookmark.h"

namespace pledger::wallet {
namespace {

// The log leaves out the busiest of the tables that never go back, and those with clerks' secrets.
bool is_logged(std::string_view table) {
  constexpr std::array<std::string_view, 14> kPrefixes{"answers",
                                                       "audit_trail",
                                                       "clerks",
                                                       "drafted_refusals",
                                                       "group",
                                                       "hub_",
                                                       "import",
                                                       "outage",
                                                       "own_rows",
                                                       "pending",
                                                       "recent_calls",
                                                       "ref_patterns",
                                                       "suspended_passwords",
                                                       "sync.unsettled"};
  return std::ranges::none_of(kPrefixes, [&](auto prefix) { return table.starts_with(prefix); });
}

}  // namespace

Rollback::Rollback(Loop& loop, Workers& disk, Store& store, std::shared_ptr<Commons> commons,
                   std::function<std::optional<UndoLog::Label>()> label)
    : loop_(loop),
      disk_(disk),
      store_(store),
      commons_(std::move(commons)),
      log_(store, is_logged, std::move(label)) {}

Result<> Rollback::load(const Follower& follower, const ledger::LedgerId& ledger) {
  ledger_ = ledger;
  needs_waypoint_ = follower.needs_waypoints();
  return Bookmark::cursor_in(store_, ledger).and_then([this](const ledger::SealHeader& cursor) {
    return log_.load(cursor.number);
  });
}

std::optional<DryStart> Rollback::next_start(const ledger::Recovery& act) {
  if (std::exchange(point_, std::nullopt) || store_.is_writing()) return std::nullopt;
  const ledger::SealNumber agreed = std::min(act.kept.number, act.certificate.seal.number);
  std::optional<DryStart> start =
      find_start_before(agreed - std::min(agreed, further_back_), act.kept.end);
  further_back_ = start ? 2 * further_back_ + 1 : 0;
  return start;
}

// A state that had read beyond the kept records is of an epoch that the act passes over, however
// low its seal's number. No certificate would contradict it, so a dry run would wait in vain.
std::optional<DryStart> Rollback::find_start_before(ledger::SealNumber last, ledger::Position end) {
  const auto start_at = [this](ledger::SealNumber seal) {
    point_.reset();
    return find_start(seal, /*may_step_back=*/true).value_or(std::nullopt);
  };
  const auto is_early_enough = [end](const std::optional<DryStart>& start) {
    return !start || start->cursor.end <= end;
  };
  if (auto start = start_at(last); is_early_enough(start)) return start;
  ledger::SealNumber early = 0;
  for (ledger::SealNumber late = last; early + 1 < late;) {
    const ledger::SealNumber middle = std::midpoint(early, late);
    (is_early_enough(start_at(middle)) ? early : late) = middle;
  }
  return start_at(early);
}

Result<std::optional<DryStart>> Rollback::find_start(ledger::SealNumber last, bool may_step_back) {
  const auto point = log_.last_point_at(last);
  PLEDGER_TRY(point);
  if (!*point) return std::nullopt;
  auto way = log_.way_back_to(**point);
  PLEDGER_TRY(way);
  // It is gone within this task, so it saves nothing.
  Store as_then(loop_, disk_, store_.storage());
  for (auto& [table, rows] : *way) as_then.write_all(table, rows);
  if (!needs_waypoint_) {
    return Bookmark::cursor_in(as_then, ledger_).map([&](const ledger::SealHeader& cursor) {
      point_ = *point;
      return std::optional(DryStart{nullptr, cursor});
    });
  }
  Bookmark bookmark(as_then, commons_);
  const Result<SharedSeal> waypoint = bookmark.load(ledger_);
  PLEDGER_TRY(waypoint);
  if (!*waypoint) return std::nullopt;
  const ledger::SealHeader cursor = bookmark.cursor();
  // The seals after the saved cursor have left traces too, and the dry run cannot vouch for them.
  if (may_step_back && cursor.number < (*point)->label.seal) {
    auto earlier = find_start(cursor.number, /*may_step_back=*/false);
    PLEDGER_TRY(earlier);
    if (*earlier) return DryStart{(*earlier)->waypoint, cursor};
  }
  point_ = *point;
  return DryStart{*waypoint, cursor};
}

Result<> Rollback::go(const Follower& follower, Marks* marks,
                      absl::FunctionRef<Result<>()> forget) {
  const ledger::SealNumber read = follower.progress().seal;
  auto tables = store_.tables_changed_by(forget);
  PLEDGER_TRY(tables);
  for (const std::string_view table : kChronicleTables) tables->emplace(table);
  PLEDGER_CHECK(std::ranges::all_of(*tables, is_logged));
  auto way = log_.way_back_to(point_.value());
  PLEDGER_TRY(way);
  Store as_then(loop_, disk_, store_.storage());  // For the tables that stay as they are.
  for (const auto& [table, rows] : *way)
    (tables->contains(table) ? store_ : as_then).write_all(table, rows);
  if (marks != nullptr) PLEDGER_TRY(marks->skip_to(as_then));
  // Any seal that it had read may hold a transaction of the member's.
  Bookmark bookmark(store_, commons_);
  PLEDGER_TRY(bookmark.load(ledger_));
  bookmark.set_details_for_others(std::max(bookmark.details_for_others(), read));
  bookmark.save();
  return {};
}

}  // namespace pledger::wallet
