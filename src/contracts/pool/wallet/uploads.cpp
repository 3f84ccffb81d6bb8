#include "contracts/pool/wallet/uploads.h"

#include "contracts/pool/wallet/judge/rules.h"
#include "wallet/sync/ledger_clock.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kUploadsTable = "switching_files.1";  // By file.
constexpr std::string_view kLateStopsTable = "late_stops.1";     // An EntryTime, by ticket.

}  // namespace

// Only another copy's resumption goes ahead of a stop that awaits no approval. A stop that a
// recovery lost had committed, so it does again.
bool would_undo(const wallet::RequestRecord& earlier, Operation later) {
  const Operation operation = from_wallet(earlier.request().operation);
  if (operation == Operation::stop)
    return later == Operation::resume && !earlier.state().is_held && !earlier.is_asked_again;
  return judging::precedence_of({.operation = later}, {.operation = operation}) ==
         judging::Precedence::withdraws_it;
}

Result<> Uploads::load() {
  const auto stops = host_.store().list_as<EntryTime>(kLateStopsTable);
  PLEDGER_TRY(stops);
  for (const auto& [ticket, unix_time_ms] : *stops) late_stops_[ticket] = unix_time_ms;
  return host_.store().list_as<Upload>(kUploadsTable).map([this](const auto& saved) {
    for (const Upload& upload : saved) all_[upload.file] = upload;
  });
}

// After a restart tickets go on from the open requests, which may all be older than the file.
void Uploads::expect(wallet::FileId file) {
  const EntryTime now{{host_.take_rank().value}, host_.clock().now_ms()};
  Upload& upload = all_.try_emplace(file, Upload{file, now}).first->second;
  upload.saved.ticket = std::min(upload.saved.ticket, now.ticket);
  expected_.push_back(file);
  save(upload);
}

void Uploads::on_whole(wallet::FileId file) {
  if (std::erase(expected_, file) == 0) return;
  all_.at(file).last_words.clear();
  save(all_.at(file));
}

void Uploads::on_entered(const wallet::RequestRecord& record) {
  if (from_wallet(record.request().operation) != Operation::stop || record.is_asked_again) return;
  const EntryTime latest{record.ticket(), host_.clock().latest_ms()};
  if (latest.unix_time_ms <= host_.clock().now_ms()) return;
  if (late_stops_.emplace(latest.ticket, latest.unix_time_ms).second)
    host_.store().put(kLateStopsTable, encode(latest.ticket), encode(latest));
}

void Uploads::on_settled(const wallet::RequestRecord& record) {
  if (late_stops_.erase(record.ticket()) > 0)
    host_.store().erase(kLateStopsTable, encode(record.ticket()));
}

EntryTime Uploads::entry_of(const wallet::RequestRecord& record) const {
  const auto upload = all_.find(record.saved.file);
  EntryTime entry = upload != all_.end() ? upload->second.saved
                                         : EntryTime{record.ticket(), record.ledger_entered_ms()};
  if (const auto late = late_stops_.find(record.ticket()); late != late_stops_.end())
    entry.unix_time_ms = std::max(entry.unix_time_ms, late->second);
  return entry;
}

void Uploads::overrule(const LedgerRequest& request, const EntryTime& came) {
  const LastWord word{request.operation, request.to.value()};
  for (const wallet::FileId file : expected_) {
    Upload& upload = all_.at(file);
    if (!came.is_after(upload.saved) || std::ranges::count(upload.last_words, word) > 0) continue;
    upload.last_words.push_back(word);
    save(upload);
  }
}

bool Uploads::is_overruled(const wallet::RequestRecord& row) const {
  const auto upload = all_.find(row.saved.file);
  if (upload == all_.end() || row.saved.ruling || row.saved.admission) return false;
  return std::ranges::any_of(upload->second.last_words, [&](const LastWord& word) {
    return word.borrower == row.request().to && would_undo(row, word.operation);
  });
}

void Uploads::save(const Upload& upload) {
  host_.store().put(kUploadsTable, encode(upload.file), encode(upload));
}

}  // namespace pledger::pool
