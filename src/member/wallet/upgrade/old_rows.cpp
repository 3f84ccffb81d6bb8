#include "wallet/upgrade/old_rows.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "wallet/history/row_version.h"
#include "wallet/requests/book_tables.h"
#include "wallet/upgrade/version1.h"

namespace pledger::wallet {
namespace {

constexpr size_t kRowsPerWrite = 4'000;

bool is_old(const HistoryRow& row) { return (row.labels & kVersionedLabel) == 0; }

Result<> rewrite_answers(Storage& storage) {
  for (Bytes first;;) {
    const auto keys = storage.keys(kAnswersTable, first, kRowsPerWrite);
    PLEDGER_TRY(keys);
    if (keys->empty()) return {};
    WriteBatch batch;
    for (const Bytes& key : *keys) {
      const auto row = storage.get(kAnswersTable, key);
      PLEDGER_TRY(row);
      const Bytes& answer = row->value();
      if (!answer.empty() && answer.front() >= kAnswerVersionBase) continue;
      const auto old = decode<version1::RequestState>(answer);
      PLEDGER_TRY(old);
      batch.tables[std::string(kAnswersTable)][key] =
          encode_versioned(kAnswerVersion, old->upgraded());
    }
    if (!batch.empty()) PLEDGER_TRY(storage.apply_and_sync(batch));
    first = keys->back();
    first.push_back(0);
  }
}

Result<> rewrite_history_newest_first(Storage& storage) {
  for (HistoryQuery query{.limit = kRowsPerWrite};;) {
    auto rows = storage.history(query);
    PLEDGER_TRY(rows);
    if (rows->empty()) return {};
    query.until_sequence = rows->back().sequence;
    std::erase_if(*rows, std::not_fn(is_old));
    for (HistoryRow& row : *rows) {
      const auto old = decode<version1::Entry>(row.body);
      PLEDGER_TRY(old);
      row.labels |= kVersionedLabel;
      row.body = encode_versioned(kEntryVersion, old->upgraded());
    }
    if (!rows->empty()) PLEDGER_TRY(storage.reencode_history(*rows));
  }
}

}  // namespace

// Release 0.1 saved each answer together with a row of history. So the oldest row of history says
// whether any work is left, provided that it is the last to be rewritten.
Result<> rewrite_old_rows(Storage& storage) {
  const auto oldest = storage.history({.newest_first = false, .limit = 1});
  PLEDGER_TRY(oldest);
  if (std::ranges::none_of(*oldest, is_old)) return {};
  spdlog::info("rewriting the answers and history of release 0.1, which is done only once");
  PLEDGER_TRY(rewrite_answers(storage));
  return rewrite_history_newest_first(storage);
}

}  // namespace pledger::wallet
