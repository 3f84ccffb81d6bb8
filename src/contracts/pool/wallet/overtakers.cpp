#include "contracts/pool/wallet/overtakers.h"

namespace pledger::pool {
namespace {

using plan::Lead;

// All are by ticket. Release 0.3 wrote only "overtakers.1", for any lead.
std::string_view table_of(Lead lead) {
  if (lead == Lead::none) return "followed_claims.1";
  return lead == Lead::in_run ? "overtakers.1" : "lone_overtakers.1";
}

}  // namespace

Result<> Overtakers::load() {
  for (const Lead lead : {Lead::none, Lead::in_run, Lead::alone}) {
    const auto rows = store_.list_as<Row>(table_of(lead));
    PLEDGER_TRY(rows);
    for (const auto& [ticket, request] : *rows) saved_[ticket] = {request, lead};
  }
  return {};
}

std::optional<Rank> Overtakers::oldest_kept_back() const {
  return kept_back_.empty() ? std::nullopt : std::optional(*kept_back_.begin());
}

void Overtakers::on_drafted(const wallet::RequestRecord& record, Lead lead) {
  if (lead > lead_of(record)) save(record, lead);
}

void Overtakers::on_followed(const wallet::RequestRecord& record) { save(record, Lead::none); }

void Overtakers::save(const wallet::RequestRecord& record, Lead lead) {
  const wallet::Ticket ticket = record.ticket();
  erase(ticket);
  saved_[ticket] = {record.request(), lead};
  store_.put(table_of(lead), wallet::ordered_key(ticket), encode(Row{ticket, record.request()}));
}

void Overtakers::on_settled(wallet::Ticket ticket, Rank rank) {
  kept_back_.erase(rank);
  erase(ticket);
}

bool Overtakers::is_listed(const wallet::RequestRecord& record) const {
  const auto found = saved_.find(record.ticket());
  return found != saved_.end() && found->second.first == record.request();
}

Lead Overtakers::lead_of(const wallet::RequestRecord& record) const {
  return is_listed(record) ? saved_.at(record.ticket()).second : Lead::none;
}

void Overtakers::erase(wallet::Ticket ticket) {
  const auto saved = saved_.extract(ticket);
  if (saved) store_.erase(table_of(saved.mapped().second), wallet::ordered_key(ticket));
}

}  // namespace pledger::pool
