#include "ledger/leaf.h"

#include "crypto/hash.h"

namespace pledger::ledger {
namespace {

RowHash hash_of_details(const auto& row) {
  return crypto::hash<RowHash>("pledger.detail-row", row.nullifiers, row.own_box);
}

WholeRow rows_of_act(const RecordId& act, Format format) {
  return {{.leaf = leaf_of_act(act), .format = format},
          {.own_box = Bytes(shape_of(format).own_box_bytes), .format = format},
          {Commitment{act.bytes}}};
}

}  // namespace

RowHash hash_of(Format format, const Delivery& delivery) {
  if (format < Format::v4) return crypto::hash<RowHash>("pledger.delivery", delivery);
  return crypto::hash<RowHash>("pledger.marked-delivery", format, delivery);
}

RowHash hash_of(const DetailRow& detail) { return hash_of_details(detail); }

RowHash hash_of_detail_row(const Statement& statement) { return hash_of_details(statement); }

RowHash senders_side(const Commitments& notes, const RowHash& detail) {
  return crypto::hash<RowHash>("pledger.side", notes[0], notes[1], detail);
}

TreeHash leaf_of(const ContractId& contract, const RowHash& senders_side,
                 const Commitment& third_note, const RowHash& delivery) {
  return crypto::hash<TreeHash>("pledger.whole-leaf", contract, senders_side, third_note, delivery);
}

TreeHash leaf_of_notes(const ContractId& contract, const Commitments& notes) {
  return crypto::hash<TreeHash>("pledger.leaf", contract, notes);
}

TreeHash leaf_of(const Statement& statement) {
  if (statement.format < Format::v3) return leaf_of_notes(statement.contract, statement.notes);
  return leaf_of(statement.contract, senders_side(statement.notes, hash_of_details(statement)),
                 statement.notes.back(), hash_of(statement.format, statement.delivery));
}

TreeHash leaf_of_act(const RecordId& act) {
  return crypto::hash<TreeHash>("pledger.act-leaf", act);
}

bool is_sound(const WholeRow& row) {
  const auto& [scan, detail, notes] = row;
  if (scan.format < Format::v3 || detail.format != scan.format) return false;
  return scan.leaf == leaf_of(detail.contract, senders_side(notes, hash_of(detail)), notes.back(),
                              hash_of(scan.format, scan.delivery)) ||
         encode(row) == encode(rows_of_act({notes.front().bytes}, scan.format));
}

Result<std::vector<WholeRow>> whole_rows_of(const Seal& seal) {
  const Result<std::vector<Record>> records = records_of(seal);
  PLEDGER_TRY(records);
  std::vector<WholeRow> rows;
  for (size_t at = 0; records->empty() && at < seal.scan.rows.size(); ++at)
    rows.push_back({seal.scan.rows[at], seal.detail.rows[at]});
  for (const Record& record : *records) {
    for (const Transaction* transaction : transactions_of(record)) {
      const size_t at = rows.size();
      rows.push_back({seal.scan.rows[at], seal.detail.rows[at], transaction->statement.notes});
    }
    if (!std::holds_alternative<Act>(record)) continue;
    const Position position = seal.header.end - seal.scan.rows.size() + rows.size();
    const auto act = std::ranges::find(seal.scan.acts, position, &ActNotice::position);
    if (act == seal.scan.acts.end()) return fail("damaged", "a seal does not name one of its acts");
    rows.push_back(rows_of_act(act->id, seal.header.format));
  }
  return rows;
}

}  // namespace pledger::ledger
