#include "wallet/outage.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace pledger::wallet {
namespace {

// Each has at most one row, with no key.
constexpr std::string_view kNoteTable = "outage.note";  // The last ticket in doubt, if any.
constexpr std::string_view kEarlyTable = "outage.early";

}  // namespace

Result<> Outage::load() {
  const auto note = store_.get(kNoteTable, {});
  PLEDGER_TRY(note);
  const auto early = store_.get_as<Ticket>(kEarlyTable, {});
  PLEDGER_TRY(early);
  first_early_ = *early;

  const Book::ByTicket& pending = book_.pending();
  auto end_of_doubt = pending.end();
  if (*note) {
    note_ = Note::saved;
    const auto last = decode<std::optional<Ticket>>(**note);
    PLEDGER_TRY(last);
    end_of_doubt = *last ? pending.upper_bound(**last) : pending.begin();
  }
  if (end_of_doubt != pending.begin()) last_in_doubt_ = std::prev(end_of_doubt)->first;
  return {};
}

void Outage::on_stall() {
  if (note_ != Note::none) return;
  note_ = Note::saved;
  std::optional<Ticket> last = last_in_doubt_;
  for (const SharedRecord& record : book_.unsealed()) {
    if (record->state().outcome) last = std::max(last, std::optional(record->ticket()));
  }
  store_.put(kNoteTable, {}, encode(last));
  store_.when_durable([] {});
}

bool Outage::may_hear() {
  if (note_ == Note::saved) {
    note_ = Note::being_erased;
    store_.erase(kNoteTable, {});
    store_.when_durable([this] { note_ = Note::none; });
  }
  return note_ == Note::none;
}

void Outage::on_caught_up(bool is_store_old) {
  last_in_doubt_.reset();
  if (!is_store_old || !first_early_) return forget_early_entries();
  for (const auto& [ticket, record] : early_entries()) {
    const bool may_be_on_its_way = record->has_attempt || record->saved.admission;
    if (!may_be_on_its_way && !record->saved.ruling) set_unconfirmed(record, true);
  }
  if (unconfirmed_entries().empty()) return;
  spdlog::warn("requests from before the wallet knew of its restore wait for its confirmation");
}

bool Outage::is_in_doubt(const RequestRecord& record) const {
  return !record.state().outcome && !record.state().is_held && record.ticket() <= last_in_doubt_;
}

Book::ByTicket Outage::early_entries() const {
  Book::ByTicket early;
  if (!first_early_) return early;
  for (const Book::ByTicket* open : {&book_.pending(), &book_.held()}) {
    early.insert(open->lower_bound(*first_early_), open->end());
  }
  return early;
}

const Book::ByTicket& Outage::unconfirmed_entries() {
  unconfirmed_.clear();
  std::ranges::copy_if(early_entries(), std::inserter(unconfirmed_, unconfirmed_.end()),
                       [](const auto& each) { return each.second->awaits_confirmation(); });
  return unconfirmed_;
}

void Outage::confirm_early_entries(const Stands& stands, const std::string& administrator) {
  for (const auto& [ticket, record] : unconfirmed_entries()) {
    const bool is_withdrawn = !stands(record->state());
    if (is_withdrawn && record->state().is_held) {
      book_.decline(record, Outcome::withdrawn, administrator);
    } else if (is_withdrawn) {
      record->saved.state.declined_by = administrator;
      if (record->second) record->second->saved.state.declined_by = administrator;
      book_.rule(*record, Outcome::withdrawn);
    }
    set_unconfirmed(record, false);
  }
  forget_early_entries();
}

void Outage::set_unconfirmed(const SharedRecord& record, bool is_unconfirmed) {
  record->is_unconfirmed = is_unconfirmed;
  if (record->second) record->second->is_unconfirmed = is_unconfirmed;
  on_changed_(record);
}

void Outage::forget_early_entries() {
  unconfirmed_.clear();
  if (std::exchange(first_early_, std::nullopt)) store_.erase(kEarlyTable, {});
}

}  // namespace pledger::wallet
