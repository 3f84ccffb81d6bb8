#include "service/security/event_log.h"

namespace pledger::service {
namespace {

// A recovery of the ledger undoes no table whose name starts like these.
constexpr const char* kLinesTable = "audit_trail_events.1";  // By id.
constexpr const char* kHeadTable = "audit_trail_events_head.1";
constexpr const char* kPlacesTable = "audit_trail_events_places.1";  // A ring of ids for each kind.
const Bytes kHeadRow = {0};

}  // namespace

// In microseconds, which JSON's numbers hold exactly.
uint64_t EventLog::Head::next_id(uint64_t unix_time_ms) const {
  return std::max(last_id + 1, unix_time_ms * 1000);
}

Result<EventLog::Head> EventLog::head_in(const std::optional<Bytes>& row) {
  return row ? decode<Head>(*row) : Head{};
}

Result<> EventLog::load() {
  return store_.get(kHeadTable, kHeadRow).and_then(head_in).map([&](Head head) { head_ = head; });
}

void EventLog::add(SecurityEvent event, uint64_t count) {
  const uint64_t now_ms = loop_.unix_time_ms();
  const uint64_t id = head_.last_id = head_.next_id(now_ms);
  const EventKind kind = kind_of(event.type);
  if (kind == EventKind::failure) take_place(kind, head_.failures++ % kKeptFailures, id);
  if (kind == EventKind::activity) take_place(kind, head_.activities++ % kKeptActivities, id);
  store_.put(kLinesTable, wallet::ordered_key(id),
             encode(Line{id, now_ms, count, std::move(event)}));
  store_.put(kHeadTable, kHeadRow, encode(head_));
}

// If the read fails, the store saves nothing any more.
void EventLog::take_place(EventKind kind, uint64_t place, uint64_t id) {
  Bytes key = wallet::ordered_key(place, static_cast<uint8_t>(kind));
  if (const auto old_id = store_.get_as<uint64_t>(kPlacesTable, key).value_or(std::nullopt)) {
    store_.erase(kLinesTable, wallet::ordered_key(*old_id));
  }
  store_.put(kPlacesTable, std::move(key), encode(id));
}

Result<wallet::WriteBatch> EventLog::batch_for(wallet::Storage& storage, SecurityEvent change,
                                               uint64_t unix_time_ms) {
  Result<Head> head = storage.get(kHeadTable, kHeadRow).and_then(head_in);
  PLEDGER_TRY(head);
  const uint64_t id = head->last_id = head->next_id(unix_time_ms);
  wallet::WriteBatch batch;
  batch.tables[kLinesTable][wallet::ordered_key(id)] =
      encode(Line{id, unix_time_ms, 1, std::move(change)});
  batch.tables[kHeadTable][kHeadRow] = encode(*head);
  return batch;
}

Result<std::vector<EventLog::Line>> EventLog::list(uint64_t after_id, size_t most) const {
  if (after_id > head_.last_id && after_id >= head_.next_id(loop_.unix_time_ms())) {
    return fail("conflict",
                "`after` lies beyond this wallet's log and its clock: read the log from its start "
                "again, and drop the ids that you have");
  }
  const wallet::KeyRange later{wallet::ordered_key(after_id + 1), wallet::ordered_key(UINT64_MAX)};
  return store_.range(kLinesTable, later, most).and_then(wallet::values_in<Line>);
}

}  // namespace pledger::service
