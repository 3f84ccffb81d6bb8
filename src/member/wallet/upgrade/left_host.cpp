#include "wallet/upgrade/left_host.h"

#include <spdlog/spdlog.h>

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

Result<> LeftHost::open(LastWriter last_writer) {
  Store& store = parts_.store;
  const auto saved = store.get_as<Stage>(kLeftHostTable, {});
  PLEDGER_TRY(saved);
  stage_ = saved->value_or(Stage::none);
  const Result<bool> is_suspect = last_writer != LastWriter::other && stage_ == Stage::none
                                      ? may_have_been_hosted(store)
                                      : false;
  PLEDGER_TRY(is_suspect);
  if (!*is_suspect && stage_ != Stage::due) return {};
  Bookmark bookmark(store, parts_.commons);
  const Result<SharedSeal> waypoint = bookmark.load(parts_.validators->ledger);
  PLEDGER_TRY(waypoint);
  if (stage_ == Stage::due) {
    enter(Stage::none);
    for (const std::string_view table : kChronicleTables) PLEDGER_TRY(store.clear({table}));
    return bookmark.forget_waypoint();
  }
  if (!*waypoint) return {};  // It reads from the admission anyway.
  const notes::Member* record = (*waypoint)->registry().find(parts_.member);
  if (record != nullptr && record->role == notes::Role::bank) return {};  // No host takes one.
  enter(last_writer == LastWriter::release_05 ? Stage::catching_up : Stage::catching_up_from_06);
  return {};
}

// An act of 0.5 does not say whether it lost history, so any recovery may have.
bool LeftHost::on_caught_up() {
  if (stage_ == Stage::awaiting_history && !probe_) probe();
  if (stage_ != Stage::catching_up && stage_ != Stage::catching_up_from_06)
    return stage_ == Stage::due;
  if (parts_.validators->set()->epoch() == 0) {
    enter(stage_ == Stage::catching_up ? Stage::due : Stage::none);
    return stage_ == Stage::due;
  }
  enter(Stage::awaiting_history);
  return forget_ends().has_value();  // After a read that fails the store saves nothing more.
}

// The ledger may still name the newest of them, which no later seal must pass for.
Result<> LeftHost::forget_ends() {
  struct End {
    uint64_t act = 0;
    ledger::SealNumber seal = 0;
  };
  const auto rows = parts_.store.list(kPeriodEndsTable);
  PLEDGER_TRY(rows);
  std::optional<End> newest;
  for (const Row& row : *rows) {
    End end;
    if (Decoder in(row.value); !in.read(end)) return fail(damaged_store());
    if (!newest || newest->seal < end.seal) newest = end;
  }
  if (newest) parts_.store.put(kMissedPeriodTable, {}, encode(newest->act));
  return parts_.store.clear({kPeriodEndsTable});
}

LeftHost::Probe::Probe(const Parts& parts, Task on_stuck, Task done)
    : client(parts.loop, parts.transport, parts.validators),
      ports{.loop = parts.loop,
            .workers = parts.scanning,
            .client = client,
            .store = parts.store,
            .check_acts = parts.check_acts,
            .commons = parts.commons,
            .next_start =
                [has_begun = false,
                 on_stuck = std::make_shared<Task>(std::move(on_stuck))]() mutable {
                  if (std::exchange(has_begun, true)) (*on_stuck)();
                  return std::optional<DryStart>();
                }},
      dry_run(ports, parts.member, parts.validators->set()->epoch(), std::move(done)) {}

void LeftHost::probe() {
  constexpr Duration kBetweenProbes = std::chrono::hours(1);
  const auto rest = [this, kBetweenProbes] {
    spdlog::warn(
        "this wallet lists no end of a period from before its upgrade, since it may have noted "
        "wrong "
        "ones after it left its host, and the validators do not serve the history that would tell");
    probe_.reset();
    next_ = parts_.loop.start_timer(kBetweenProbes, [this] { probe(); });
  };
  next_ = {};
  probe_.emplace(
      parts_, [this, rest] { next_ = parts_.loop.start_timer({}, rest); },
      [this] {
        enter(Stage::due);
        parts_.reopen();
      });
}

void LeftHost::enter(Stage stage) {
  stage_ = stage;
  stage == Stage::none ? parts_.store.erase(kLeftHostTable, {})
                       : parts_.store.put(kLeftHostTable, {}, encode(stage));
}

}  // namespace pledger::wallet
