#include "contracts/pool/wallet/places.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kPlacesTable = "places.1";         // By ticket.
constexpr std::string_view kStartedTable = "started_rows.1";  // It has one row.

}  // namespace

Result<plan::Gate::Started> Places::load() {
  const auto rows = store_.list_as<Row>(kPlacesTable);
  PLEDGER_TRY(rows);
  for (const Row& row : *rows) saved_[row.ticket] = row;
  const auto started =
      store_.get_as<plan::Gate::Started>(kStartedTable, wallet::ordered_key(uint64_t{0}));
  PLEDGER_TRY(started);
  return started->value_or(plan::Gate::Started{});
}

plan::Place Places::of(const wallet::RequestRecord& record, Rank rank) const {
  const auto found = saved_.find(record.ticket());
  const bool is_saved = found != saved_.end() && found->second.request == record.request();
  return is_saved ? found->second.place : plan::Place{rank};
}

void Places::save(const wallet::RequestRecord& record, plan::Place place) {
  const Row& row = saved_[record.ticket()] = {record.ticket(), record.request(), place};
  store_.put(kPlacesTable, wallet::ordered_key(row.ticket), encode(row));
}

void Places::save(const plan::Gate::Started& started) {
  store_.put(kStartedTable, wallet::ordered_key(uint64_t{0}), encode(started));
}

void Places::on_settled(wallet::Ticket ticket) {
  if (saved_.erase(ticket) > 0) store_.erase(kPlacesTable, wallet::ordered_key(ticket));
}

}  // namespace pledger::pool
