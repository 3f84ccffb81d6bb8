#include "service/clerks/handover.h"

namespace pledger::service {

Handover::Handover(const Loop& loop, wallet::Store& store, Sessions& sessions, Throttle& throttle,
                   Consents& consents, bool keeps_all)
    : store_(store),
      calendar_(loop),
      tables_{{{"sessions.1", sessions, keeps_all},
               {"throttle.1", throttle, keeps_all},
               {"consents.1", consents, true}}} {}

Result<> Handover::load(bool is_trusted) {
  for (Table& table : tables_) {
    const auto rows = store_.list(table.name);
    PLEDGER_TRY(rows);
    for (const wallet::Row& row : *rows) {
      if (is_trusted && table.is_kept) {
        PLEDGER_TRY(table.owner.take_row(row.key, row.value, calendar_));
        table.saved.emplace(row.key, row.value);
      } else {
        store_.erase(table.name, row.key);
      }
    }
  }
  return {};
}

void Handover::save() {
  for (Table& table : tables_) {
    if (!table.is_kept || !table.owner.take_changed()) continue;
    HandoverPart::Rows rows = table.owner.rows(calendar_);
    for (const auto& [key, value] : rows) {
      const auto before = table.saved.extract(key);
      if (!before || before.mapped() != value) store_.put(table.name, key, value);
    }
    for (const auto& [key, value] : table.saved) store_.erase(table.name, key);
    table.saved = std::move(rows);
    store_.when_durable([] {});
  }
}

}  // namespace pledger::service
