#include "ledger/draft.h"

namespace pledger::ledger {
namespace {

// The alternatives of Evidence::records, which are written here without being put together.
constexpr uint8_t kRemainderIndex = 0;
constexpr uint8_t kActIndex = 1;

SealFileWriter writer_like(const SealFiles& like, Part part) {
  constexpr size_t kMostExpectedBytes = 8 << 20;  // A genesis may be far larger than what follows.
  return SealFileWriter(part, std::min(like[index_of(part)].size() * 3 / 2, kMostExpectedBytes));
}

}  // namespace

Draft::Draft(const Frontier& start, const SealFiles& like)
    : frontier_(start),
      scan_(writer_like(like, Part::scan)),
      detail_(writer_like(like, Part::detail)),
      evidence_(writer_like(like, Part::evidence)) {}

void Draft::add(const Prepared& prepared) {
  if (const auto* transaction = std::get_if<Transaction>(&prepared.record)) {
    const Statement& statement = transaction->statement;
    add_rows(statement, prepared.transactions.front().leaf);
    evidence_.add(kRemainderIndex, statement.contract, statement.anchor, statement.transcript,
                  statement.notes, transaction->proof);
    return;
  }
  auto effects = prepared.transactions.begin();
  for (const Transaction* transaction : transactions_of(prepared.record)) {
    add_rows(transaction->statement, effects++->leaf);
  }
  add_rows({}, crypto::hash<TreeHash>("pledger.act-leaf", prepared.id));
  evidence_.add(kActIndex, std::get<Act>(prepared.record));
}

void Draft::add_rows(const Statement& statement, const TreeHash& leaf) {
  frontier_.append(leaf);
  scan_.add(leaf, statement.delivery);
  detail_.add(statement.nullifiers, statement.own_box);
}

SealFiles Draft::close(SealHeader& header, const std::vector<FieldChange>& changes) {
  header.end = frontier_.size;
  header.root = frontier_.root();
  SealFiles files{std::move(scan_).finish(header, changes), std::move(detail_).finish(header),
                  std::move(evidence_).finish(header, refusals_)};
  write_header(header, files);
  return files;
}

}  // namespace pledger::ledger
