#include "wallet/sync/departure.h"

#include "wallet/chronicle_tables.h"
#include "wallet/sync/bookmark.h"

namespace pledger::wallet {

Result<> Departure::add_to(Storage& copy) const {
  WriteBatch batch{rows};
  // It may have had a machine of its own before.
  for (const std::string_view table : kChronicleTables) {
    const auto earlier = copy.keys(table, {}, SIZE_MAX);
    PLEDGER_TRY(earlier);
    for (const Bytes& key : *earlier) batch.tables[std::string(table)].try_emplace(key);
  }
  PLEDGER_TRY(Bookmark::add_waypoint(copy, *head, batch));
  return copy.apply_and_sync(batch);
}

}  // namespace pledger::wallet
