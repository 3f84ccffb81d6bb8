#include "contracts/pool/wallet/uploads.h"

#include "contracts/pool/wallet/judge/rules.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kUploadsTable = "switching_files.1";     // By file.
constexpr std::string_view kPositionsTable = "switch_positions.1";  // By file and ticket.

Bytes key_of(wallet::FileId file) { return encode(file, wallet::Ticket{}); }
Bytes key_of(const wallet::RequestRecord& record) {
  return record.is_row() ? key_of(record.saved.file) : encode(wallet::kNoFile, record.ticket());
}

bool are_single_terms(const wallet::RequestRecord& record) {
  return from_wallet(record.request().operation) == Operation::terms && !record.is_row();
}

}  // namespace

bool would_undo(const wallet::RequestRecord& earlier, Operation later) {
  const Operation operation = from_wallet(earlier.request().operation);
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
  const wallet::Ticket now{host_.take_rank().value};
  if (!all_.contains(file) && host_.ready()) save_position(key_of(file));
  Upload& upload = all_.try_emplace(file, Upload{file, now}).first->second;
  upload.saved = std::min(upload.saved, now);
  expected_.push_back(file);
  save(upload);
}

void Uploads::on_whole(wallet::FileId file) {
  if (std::erase(expected_, file) == 0) return;
  all_.at(file).last_words.clear();
  save(all_.at(file));
}

void Uploads::on_listed(const wallet::RequestRecord& record) {
  if (are_single_terms(record) && !record.is_from_earlier_run) save_position(key_of(record));
}

void Uploads::on_settled(const wallet::RequestRecord& record) {
  if (are_single_terms(record)) host_.store().erase(kPositionsTable, key_of(record));
}

std::optional<ledger::Position> Uploads::position_of(const wallet::RequestRecord& record) const {
  return record.is_asked_again ? std::nullopt : position_under(key_of(record));
}

Result<> Uploads::forget_positions() { return host_.store().clear({kPositionsTable}); }

void Uploads::save_position(const Bytes& key) {
  host_.store().put(kPositionsTable, key, encode(host_.follower().head()->header.end));
}

std::optional<ledger::Position> Uploads::position_under(const Bytes& key) const {
  return host_.store().get_as<ledger::Position>(kPositionsTable, key).value_or(std::nullopt);
}

wallet::Ticket Uploads::entry_of(const wallet::RequestRecord& record) const {
  const auto upload = all_.find(record.saved.file);
  return upload != all_.end() ? upload->second.saved : record.ticket();
}

void Uploads::overrule(const LedgerRequest& request, wallet::Ticket came,
                       ledger::Position position) {
  const LastWord word{request.operation, request.to.value()};
  for (const wallet::FileId file : expected_) {
    Upload& upload = all_.at(file);
    if (came <= upload.saved || position_under(key_of(file)) > position ||
        std::ranges::count(upload.last_words, word) > 0)
      continue;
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
