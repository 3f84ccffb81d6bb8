#include "contracts/pool/wallet/entry_order.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kRanksTable = "ranks.1";  // By ticket.

}  // namespace

plan::LaneId lane_of(const wallet::RequestRecord& record) {
  const wallet::FileId file = record.saved.file;
  return {file != 0 ? file : std::hash<std::string>{}(record.state().clerk), file != 0};
}

Result<> EntryOrder::load() {
  const auto rows = host_.store().list_as<Row>(kRanksTable);
  PLEDGER_TRY(rows);
  for (const Row& row : *rows) {
    remember(row);
    host_.take_ticket(row.rank);
  }
  return {};
}

bool EntryOrder::on_entered(const wallet::RequestRecord& record) {
  const wallet::Ticket ticket = record.ticket();
  if (record.state().is_held) {
    if (record.saved.file == 0) held_.insert(ticket);
    return false;
  }
  if (held_.erase(ticket) == 0 || record.saved.ruling) return false;
  const Row row{ticket, host_.take_ticket(ticket)};
  remember(row);
  host_.store().put(kRanksTable, wallet::ordered_key(ticket), encode(row));
  return true;
}

void EntryOrder::on_settled(wallet::Ticket ticket) {
  held_.erase(ticket);
  const auto rank = ranks_.extract(ticket);
  if (!rank) return;
  tickets_.erase(rank.mapped());
  host_.store().erase(kRanksTable, wallet::ordered_key(ticket));
}

Rank EntryOrder::rank_of(wallet::Ticket ticket) const {
  const auto found = ranks_.find(ticket);
  return found != ranks_.end() ? found->second : ticket;
}

wallet::Ticket EntryOrder::ticket_at(Rank rank) const {
  const auto found = tickets_.find(rank);
  return found != tickets_.end() ? found->second : rank;
}

void EntryOrder::remember(const Row& row) {
  ranks_[row.ticket] = row.rank;
  tickets_[row.rank] = row.ticket;
}

}  // namespace pledger::pool
