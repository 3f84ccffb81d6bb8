#include "contracts/pool/wallet/uploads.h"

#include "contracts/pool/wallet/judge/rules.h"
#include "wallet/sync/ledger_clock.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kUploadsTable = "switching_files.1";  // By file.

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

EntryTime Uploads::entry_of(const wallet::RequestRecord& record) const {
  const auto upload = all_.find(record.saved.file);
  return upload != all_.end() ? upload->second.saved
                              : EntryTime{record.ticket(), record.ledger_entered_ms()};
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
