#include "group/disk.h"

#include "store/identity.h"

namespace pledger::group {
namespace {

constexpr const char* kTable = "group.1";
constexpr uint64_t kAnySegmentSize = 1 << 20;

const Bytes kPlaceRow = {0};
const Bytes kRollRow = {1};  // Missing while the roll is empty.

struct Place {
  GroupId group;
  order::Point point;
  uint64_t unix_time_ms = 0;
};

template <class Row>
Result<Row> load_row(wallet::Storage& storage, const Bytes& key) {
  return storage.get(kTable, key).and_then([](const std::optional<Bytes>& row) {
    return row ? decode<Row>(*row) : Row();
  });
}

// The log refuses a folder that was made for another owner.
ledger::LedgerId owner_of_log(const GroupId& group) { return {group.bytes}; }

}  // namespace

Result<Applied> Applied::load_any(wallet::Storage& storage) {
  const auto place = load_row<Place>(storage, kPlaceRow);
  PLEDGER_TRY(place);
  return load_row<order::Roll>(storage, kRollRow).map([&](order::Roll roll) {
    return Applied{place->group, place->point, place->unix_time_ms, std::move(roll)};
  });
}

Result<Applied> Applied::load(wallet::Storage& storage, const GroupId& group) {
  return load_any(storage).map(
      [&](const Applied& saved) { return saved.group == group ? saved : Applied{group}; });
}

Result<> Applied::erase(wallet::Storage& storage) {
  return storage.apply(
      {.tables = {{kTable, {{kPlaceRow, std::nullopt}, {kRollRow, std::nullopt}}}}});
}

Result<Applied> Applied::advance(wallet::Storage& storage, const crypto::Key& key,
                                 std::span<const Step> steps) const {
  Applied next = *this;
  wallet::WriteBatch batch;
  for (const Step& step : steps) {
    const auto made_ms = merge_into(batch, key, step);
    PLEDGER_TRY(made_ms);
    next.point = step.point;
    next.unix_time_ms = std::max(next.unix_time_ms, *made_ms);
    next.roll.add(step.own_entry);
  }
  batch.tables[kTable][kPlaceRow] = encode(Place{group, next.point, next.unix_time_ms});
  if (next.roll != roll) batch.tables[kTable][kRollRow] = encode(next.roll);
  PLEDGER_TRY(storage.apply(batch));
  return next;
}

Result<store::OrderLog> open_log(store::FileSystem& folder, const GroupId& group,
                                 uint64_t segment_bytes, order::Saved& saved) {
  auto log = store::OrderLog::open(folder, owner_of_log(group), segment_bytes, saved);
  if (!log && log.error().code == "wrong_ledger") {
    return fail("wrong_group", "the log in this wallet's data is another group's");
  }
  // A founder's log has a term from the start, and any other member is blank until its has.
  if (!log || saved.hard_state.blank || saved.hard_state.term > 0) return log;
  PLEDGER_TRY(store::mark_log_lost(folder, owner_of_log(group)));
  return open_log(folder, group, segment_bytes, saved);
}

bool is_unreadable(Disk& disk, const GroupId& group) {
  order::Saved saved;
  const auto opened =
      open_log(disk.folder(), group, kAnySegmentSize, saved).and_then([&](const auto&) {
        return disk.open_store();
      });
  return !opened && opened.error().code == store::kUnreadable;
}

Result<> found_store(wallet::Storage& storage, const GroupId& group) {
  PLEDGER_TRY(storage.apply(
      {.tables = {
           {kTable, {{kPlaceRow, encode(Place{group, kFounding})}, {kRollRow, std::nullopt}}}}}));
  return storage.sync();
}

Result<> found_log(store::FileSystem& folder, const GroupId& group) {
  PLEDGER_TRY(store::init_disk(folder, owner_of_log(group)));
  order::Saved saved;
  auto log = store::OrderLog::open(folder, owner_of_log(group), kAnySegmentSize, saved);
  PLEDGER_TRY(log);
  const store::LogChange change{{.hard_state = order::HardState{.term = kFounding.term},
                                 .base = kFounding,
                                 .first = kFounding.index + 1}};
  return log->write({&change, 1});
}

Result<Applied> apply_whole_log(store::FileSystem& folder, wallet::Storage& storage,
                                const GroupId& group, const crypto::Key& key) {
  order::Saved saved;
  PLEDGER_TRY(open_log(folder, group, kAnySegmentSize, saved));
  const auto applied = Applied::load(storage, group);
  PLEDGER_TRY(applied);
  if (applied->point.index < std::max(saved.base.index, kFounding.index)) {
    return fail("no_store",
                "this member has not had a whole copy of the store: use another, or a backup");
  }
  std::vector<Step> steps;
  StepAssembler assembler;
  bool follows_store = saved.base == applied->point;
  order::Index index = saved.base.index;
  for (const order::Entry& entry : saved.entries) {
    const order::Point point{++index, entry.term};
    if (!follows_store) {
      follows_store = point == applied->point;
    } else if (auto step = assembler.add(point, entry.payload)) {
      steps.push_back(std::move(*step));
    }
  }
  auto reached = applied->advance(storage, key, steps);
  PLEDGER_TRY(reached);
  PLEDGER_TRY(storage.sync());
  return reached;
}

}  // namespace pledger::group
