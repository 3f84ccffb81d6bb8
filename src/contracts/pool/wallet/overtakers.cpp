#include "contracts/pool/wallet/overtakers.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kTable = "overtakers.1";  // By ticket.

}  // namespace

Result<> Overtakers::load() {
  return store_.list_as<Row>(kTable).map([&](const std::vector<Row>& rows) {
    for (const auto& [ticket, request] : rows) saved_[ticket] = request;
  });
}

void Overtakers::on_drafted(const wallet::RequestRecord& record, bool overtakes_the_gate) {
  const wallet::Ticket ticket = record.ticket();
  const bool overtakes =
      overtakes_the_gate || (!kept_back_.empty() && *kept_back_.begin() < ticket);
  if (!overtakes || contains(record)) return;
  saved_[ticket] = record.request();
  store_.put(kTable, wallet::ordered_key(ticket), encode(Row{ticket, record.request()}));
}

void Overtakers::on_settled(wallet::Ticket ticket) {
  kept_back_.erase(ticket);
  if (saved_.erase(ticket) > 0) store_.erase(kTable, wallet::ordered_key(ticket));
}

bool Overtakers::contains(const wallet::RequestRecord& record) const {
  const auto found = saved_.find(record.ticket());
  return found != saved_.end() && found->second == record.request();
}

}  // namespace pledger::pool
