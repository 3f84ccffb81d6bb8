#include "ledger/next_seal.h"

#include "ledger/leaf.h"
#include "ledger/outline.h"

namespace pledger::ledger {
namespace {

// The alternatives of Evidence::records, which are written here without being put in a variant.
constexpr uint8_t kRemainderIndex = 0;
constexpr uint8_t kActIndex = 1;

SealFileWriter writer_like(const SealFiles& like, Format format, Part part) {
  constexpr size_t kMostExpectedBytes = 24 << 20;  // A genesis may be far larger than what follows.
  return {format, part, std::min(like[index_of(part)].size() * 3 / 2, kMostExpectedBytes)};
}

}  // namespace

NextSeal::NextSeal(Format format, const Frontier& start, const SealFiles& like)
    : format_(format),
      frontier_(start),
      scan_(writer_like(like, format, Part::scan)),
      detail_(writer_like(like, format, Part::detail)),
      evidence_(writer_like(like, format, Part::evidence)) {}

void NextSeal::add(const Prepared& prepared) {
  PLEDGER_CHECK(format_of(prepared.record) == format_);
  if (const auto* transaction = std::get_if<Transaction>(&prepared.record)) {
    const Statement& statement = transaction->statement;
    add_rows(statement, prepared.transactions.front());
    evidence_.add(
        kRemainderIndex,
        Remainder{statement.contract, statement.anchor, statement.transcript, statement.notes,
                  transaction->proof, statement.keys, format_, statement.delivery.peer_tag});
    return;
  }
  auto effects = prepared.transactions.begin();
  for (const Transaction* transaction : transactions_of(prepared.record)) {
    add_rows(transaction->statement, *effects++);
  }
  const Act& act = std::get<Act>(prepared.record);
  acts_.push_back({end(), prepared.id, act.motion.proposal});
  add_rows({.leaf = leaf_of_act(prepared.id)}, DetailRow{});
  evidence_.add(kActIndex, act);
}

void NextSeal::add_rows(const Statement& statement, const Prepared::Effects& effects) {
  add_rows({effects.leaf, statement.delivery}, detail_row_of(statement), effects.detail);
}

void NextSeal::add_rows(const ScanRow& scan, const DetailRow& detail,
                        const std::optional<RowHash>& detail_hash) {
  frontier_.append(scan.leaf);
  hints_.push_back(scan.delivery.peer_tag);
  scan_.add_row(scan);
  detail_.add_row(detail, detail_hash);
}

SealFiles NextSeal::close(SealHeader& header, const OutlineHash& earlier_outlines,
                          const std::vector<FieldChange>& changes, const RunningSums& running_sums,
                          const std::optional<SharedState>& state_before) {
  header.format = format_;
  header.end = frontier_.size;
  header.root = frontier_.root();
  if (format_ >= Format::v3) {
    header.outlines = hash_after(
        earlier_outlines, outline_of(header, std::move(hints_), changes, running_sums, acts_));
  }
  SealFiles files{finish_scan(std::move(scan_), header, changes, acts_, running_sums),
                  state_before ? std::move(detail_).finish(header, *state_before)
                               : std::move(detail_).finish(header),
                  std::move(evidence_).finish(header, aborts_)};
  write_header(header, files);
  return files;
}

}  // namespace pledger::ledger
