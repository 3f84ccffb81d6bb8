#include "group/disk.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "group/kept_batches.h"
#include "store/identity.h"

namespace pledger::group {
namespace {

constexpr const char* kTable = "group.1";
// Both by StoreId. The second changes with every batch, so its rows are kept small.
constexpr const char* kAddresses = "group.side_stores.1";
constexpr const char* kLastEntries = "group.last_entries.1";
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

std::string name_with(const char* prefix, StoreId store) {
  return store == kMainStore ? prefix : fmt::format("side-{}-{:016x}", prefix, store);
}

void record(wallet::WriteBatch& batch, const SideRecord& side) {
  batch.tables[kAddresses][encode(side.store)] = side.address;
  batch.tables[kLastEntries][encode(side.store)] = encode(side.last);
}

Result<> record(wallet::WriteBatch& batch, const crypto::Key& key, const Step& step) {
  using enum SideEntry::Kind;
  const SideEntry& entry = *step.side;
  const Bytes row = encode(entry.store);
  if (entry.kind == last_part) batch.tables[kLastEntries][row] = encode(step.point.index);
  if (entry.kind == end)
    batch.tables[kAddresses][row] = batch.tables[kLastEntries][row] = std::nullopt;
  if (entry.kind != beginning) return {};
  return decrypt(key, entry.bytes).map([&](const Bytes& address) {
    record(batch, {entry.store, address, step.point.index});
  });
}

// What the end of the log has for one side store.
struct SideTail {
  SideRecord record;  // Before those steps.
  BatchAssembler assembler{};
  std::vector<Step> steps{};
  bool has_kept = false;  // Batches that come before those.
};

// It leaves alone a store that is missing, damaged, unreadable or too far behind.
Result<> apply_tail(Disk& disk, const GroupId& group, const crypto::Key& key, SideTail& tail) {
  const StoreId store = tail.record.store;
  const auto files = disk.side_store(store, tail.record.address);
  if (tail.record.last > 0 && files->store_bytes().value_or(0) == 0) return {};
  const auto storage = files->open_store();
  if (!storage)
    return storage.error().code == kStoreStaysClosed ? Result<>() : fail(storage.error());
  const auto write = [&]() -> Result<> {
    auto applied = Applied::load(**storage, group);
    if (applied && tail.has_kept)
      applied = apply_kept_batches(disk.folder(), store, **storage, key, *applied);
    PLEDGER_TRY(applied);
    if (applied->point.index < tail.record.last) return {};
    std::erase_if(tail.steps,
                  [&](const Step& step) { return step.point.index <= applied->point.index; });
    PLEDGER_TRY(applied->advance(**storage, key, tail.steps));
    return (*storage)->sync();
  };
  const Result<> written = write();
  return (*storage)->damage() ? Result<>() : written;
}

// It takes the bytes of the side stores' batches out of `steps`.
Result<> apply_to_side_stores(Disk& disk, wallet::Storage& main, const GroupId& group,
                              const crypto::Key& key, std::vector<Step>& steps) {
  const auto records = load_side_records(main);
  PLEDGER_TRY(records);
  std::map<StoreId, SideTail> tails;
  for (const SideRecord& record : *records) tails.emplace(record.store, record);
  for (Step& step : steps) {
    if (!step.side) continue;
    SideEntry& entry = *step.side;
    const auto tail = tails.find(entry.store);
    if (entry.kind == SideEntry::Kind::beginning) {
      const auto address = decrypt(key, entry.bytes);
      PLEDGER_TRY(address);
      tails.emplace(entry.store, SideTail{{entry.store, *address, 0}, {}, {{step.point}}});
    } else if (tail == tails.end() || entry.kind == SideEntry::Kind::end) {
      tails.erase(entry.store);
    } else if (auto batch = tail->second.assembler.add(step.point, entry)) {
      tail->second.steps.push_back(std::move(*batch));
    } else if (entry.kind == SideEntry::Kind::last_part) {
      tail->second.record.last = step.point.index;
      tail->second.steps.clear();
    }
  }
  std::vector<SideTail> changed;
  for (auto& [store, tail] : tails) {
    const Result<bool> has_kept = has_kept_batches(disk.folder(), store);
    PLEDGER_TRY(has_kept);
    tail.has_kept = *has_kept;
    if (tail.has_kept || !tail.steps.empty()) changed.push_back(std::move(tail));
  }
  std::vector<Result<>> results(changed.size());
  for_each_index(changed.size(), 0, [&](size_t index) {
    results[index] = apply_tail(disk, group, key, changed[index]);
  });
  for (size_t index = 0; index < changed.size(); ++index) {
    if (results[index]) continue;
    const std::string& cause = results[index].error().message;
    if (lacks_room(disk.folder()))
      return fail(store::kDiskFull, "the disk is nearly full, so give it room: " + cause);
    spdlog::error("store {:016x} goes without its last changes: {}", changed[index].record.store,
                  cause);
  }
  return {};
}

}  // namespace

std::string copy_to_give(StoreId store) { return name_with(kCopyToGive, store); }
std::string copy_taken(StoreId store) { return name_with(kCopyTaken, store); }

// The seed has opened the member's file by now, so a wrong key can only be a bad first page.
bool is_damage(const Error& error) {
  return error.code == "wrong_key" || error.message == wallet::damaged_store().message;
}

bool lacks_room(store::FileSystem& folder) {
  constexpr uint64_t kLeastFreeBytes = 64 << 20;
  return folder.free_bytes().value_or(kLeastFreeBytes) < kLeastFreeBytes;
}

Result<std::vector<SideRecord>> load_side_records(wallet::Storage& main) {
  auto addresses = main.list(kAddresses, {});
  const auto last_entries = main.list(kLastEntries, {});
  PLEDGER_TRY(addresses);
  PLEDGER_TRY(last_entries);
  std::vector<SideRecord> records;
  for (auto& [id, address] : *addresses) {
    const auto row = std::ranges::lower_bound(*last_entries, id, {}, &wallet::Row::key);
    if (row == last_entries->end() || row->key != id) return fail(wallet::damaged_store());
    const auto store = decode<StoreId>(id);
    const auto last = decode<order::Index>(row->value);
    PLEDGER_TRY(store);
    PLEDGER_TRY(last);
    records.push_back({*store, std::move(address), *last});
  }
  return records;
}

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
    if (step.side) PLEDGER_TRY(record(batch, key, step));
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

Result<> found_store(wallet::Storage& storage, const GroupId& group,
                     std::span<const SideRecord> sides) {
  wallet::WriteBatch batch{
      .tables = {
          {kTable, {{kPlaceRow, encode(Place{group, kFounding})}, {kRollRow, std::nullopt}}}}};
  for (const SideRecord& side : sides) record(batch, side);
  return storage.apply_and_sync(batch);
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

Result<Applied> apply_whole_log(Disk& disk, wallet::Storage& storage, const GroupId& group,
                                const crypto::Key& key) {
  order::Saved saved;
  PLEDGER_TRY(open_log(disk.folder(), group, kAnySegmentSize, saved));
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
  PLEDGER_TRY(apply_to_side_stores(disk, storage, group, key, steps));
  auto reached = applied->advance(storage, key, steps);
  PLEDGER_TRY(reached);
  PLEDGER_TRY(storage.sync());
  return reached;
}

}  // namespace pledger::group
