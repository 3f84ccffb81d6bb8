#include "wallet/outage.h"

#include <spdlog/spdlog.h>

#include "wallet/contract.h"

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

void Outage::on_caught_up() {
  last_in_doubt_.reset();
  if (std::exchange(first_early_, std::nullopt)) store_.erase(kEarlyTable, {});
}

bool Outage::is_in_doubt(const RequestRecord& record) const {
  return !record.state().outcome && !record.state().is_held && record.ticket() <= last_in_doubt_;
}

bool Outage::has_doubts() const {
  return !book_.pending().empty() && is_in_doubt(*book_.pending().begin()->second);
}

void Outage::on_early_entry(const RequestRecord& record) {
  if (first_early_ && *first_early_ <= record.ticket()) return;
  first_early_ = record.ticket();
  store_.put(kEarlyTable, {}, encode(*first_early_));
}

bool Outage::withdraw_early_entries() {
  if (!first_early_) return false;
  const auto early_in = [this](const Book::ByTicket& records) {
    return Book::ByTicket(records.lower_bound(*first_early_), records.end());
  };
  for (const auto& [ticket, record] : early_in(book_.pending())) {
    if (!record->saved.ruling) book_.rule(*record, Outcome::withdrawn);
  }
  for (const auto& [ticket, record] : early_in(book_.held())) {
    book_.decline(record, Outcome::withdrawn, kWalletsOwnName);
  }
  spdlog::warn("withdrawing the requests that were entered before the wallet knew of its restore");
  return true;
}

}  // namespace pledger::wallet
