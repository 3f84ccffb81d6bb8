#include "wallet/upgrade/old_references.h"

#include <spdlog/spdlog.h>

#include "wallet/requests/book_tables.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kProgressTable = "answers.unindexed.1";  // One row, with no key.
constexpr std::array kSealedTables{kAnswersTable, kStandingTable, kLastingTable};
constexpr size_t kRowsAtOnce = 1'000;

}  // namespace

void OldReferences::mark_as_unindexed(Store& store) {
  store.put(kProgressTable, {}, encode(Progress{}));
}

Result<> OldReferences::start() {
  auto saved = store_.get_as<Progress>(kProgressTable, {});
  PLEDGER_TRY(saved);
  progress_ = std::move(*saved);
  if (!progress_) return {};
  for (const SharedRecord& record : book_.unsealed()) book_.index().add(record->request());
  PLEDGER_TRY(index_a_slice());
  if (progress_) spdlog::info("indexing the references of earlier requests, which is done once");
  return {};
}

Result<> OldReferences::index_a_slice() {
  auto& [number, next_key] = *progress_;
  for (; number < kSealedTables.size(); ++number, next_key.clear()) {
    const std::string_view table = kSealedTables.at(number);
    // A key begins with an operation and the length of a reference.
    const auto rows = store_.range(table, {std::max(next_key, {0}), {0xFF, 0xFF}}, kRowsAtOnce);
    PLEDGER_TRY(rows);
    for (const Row& row : *rows) {
      const auto state = table == kAnswersTable
                             ? decode_versioned<RequestState>(kAnswerVersion, row.value)
                             : decode<RequestState>(row.value);
      PLEDGER_TRY(state);
      book_.index().add(state->request);
    }
    if (rows->size() < kRowsAtOnce) continue;
    next_key = rows->back().key;
    next_key.push_back(0);
    store_.put(kProgressTable, {}, encode(*progress_));
    store_.in_next_slice(lifetime_.guard([this] {
      if (const Result<> indexed = index_a_slice(); !indexed) failure_ = indexed.error();
    }));
    return {};
  }
  store_.erase(kProgressTable, {});
  progress_.reset();
  if (on_done_) std::exchange(on_done_, nullptr)();
  return {};
}

}  // namespace pledger::wallet
