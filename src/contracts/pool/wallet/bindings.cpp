#include "contracts/pool/wallet/bindings.h"

#include "wallet/requests/book_tables.h"

namespace pledger::pool {
namespace {

using wallet::kBoundTable;
constexpr wallet::Ticket kFirstRow{0};  // No request has it.
constexpr std::string_view kRefusalsTable = "kept_refusals.1";

struct KeptRefusal {
  wallet::Ticket ticket;
  Outcome outcome{};
};

}  // namespace

Result<> Bindings::load() {
  const auto tickets = store_.list_as<wallet::Ticket>(kBoundTable);
  PLEDGER_TRY(tickets);
  for (const wallet::Ticket ticket : *tickets) bound_.insert(ticket.value);
  const auto refusals = store_.list_as<KeptRefusal>(kRefusalsTable);
  PLEDGER_TRY(refusals);
  for (const auto& [ticket, outcome] : *refusals) refusals_[ticket.value] = outcome;
  is_store_older_ = !has(kFirstRow);
  set(kFirstRow, true);
  return {};
}

// A recovery drops requests, whose tickets may then be given again. An older release did not save
// which requests it had passed, so any that it had taken up to commit may have been.
void Bindings::on_listed(const wallet::RequestRecord& record) {
  if (!record.is_from_earlier_run || record.is_asked_again) return forget(record.ticket());
  if (is_store_older_ && record.saved.admission && !record.drafted_refusal && !record.saved.ruling)
    set(record.ticket(), true);
}

std::optional<Outcome> Bindings::refusal_of(wallet::Ticket ticket) const {
  const auto found = refusals_.find(ticket.value);
  return found != refusals_.end() ? std::optional(found->second) : std::nullopt;
}

void Bindings::keep_refusal(wallet::Ticket ticket, std::optional<Outcome> refusal) {
  if (refusal) {
    refusals_[ticket.value] = *refusal;
    store_.put(kRefusalsTable, wallet::ordered_key(ticket.value),
               encode(KeptRefusal{ticket, *refusal}));
  } else if (refusals_.erase(ticket.value) > 0) {
    store_.erase(kRefusalsTable, wallet::ordered_key(ticket.value));
  }
}

void Bindings::forget(wallet::Ticket ticket) {
  set(ticket, false);
  keep_refusal(ticket, std::nullopt);
}

void Bindings::set(wallet::Ticket ticket, bool is_bound) {
  if (is_bound && bound_.insert(ticket.value).second)
    store_.put(kBoundTable, wallet::ordered_key(ticket.value), encode(ticket));
  if (!is_bound && bound_.erase(ticket.value) > 0)
    store_.erase(kBoundTable, wallet::ordered_key(ticket.value));
}

}  // namespace pledger::pool
