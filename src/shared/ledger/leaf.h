// A record's leaf in the note tree. The ledger hashes the contract in, so that no contract can make
// another's notes.
//
// From format 3 the leaf covers both of the record's rows, so that they can be fetched alone and
// checked by their path:
//
//   leaf = H(contract, H(first note, second note, H(detail row)), third note, H(delivery))
//
// The receiver of the third note gets the inner hash in its box, and needs no detail row.
#pragma once

#include "ledger/seal.h"

namespace pledger::ledger {

using RowHash = Digest<struct RowHashTag>;

// From format 4 it covers the format, which says how the boxes are read. So whoever serves a row
// cannot pass it off as one of format 3.
RowHash hash_of(Format format, const Delivery& delivery);
RowHash hash_of(const DetailRow& detail);
RowHash hash_of_detail_row(const Statement& statement);
RowHash senders_side(const Commitments& notes, const RowHash& detail);
TreeHash leaf_of(const ContractId& contract, const RowHash& senders_side,
                 const Commitment& third_note, const RowHash& delivery);

// Before format 3 it covered only the notes.
TreeHash leaf_of_notes(const ContractId& contract, const Commitments& notes);

TreeHash leaf_of(const Statement& statement);  // In the statement's format.
TreeHash leaf_of_act(const RecordId& act);

// One position's rows, with the rest of what their leaf is made from. For an act's own position,
// that is the act's id in place of the first note.
struct WholeRow {
  ScanRow scan;
  DetailRow detail;
  Commitments notes;
};

// Whether every byte of it is covered by `scan.leaf`, which never holds before format 3.
bool is_sound(const WholeRow& row);
// One for each of the seal's positions. Filler's commitments are zero.
Result<std::vector<WholeRow>> whole_rows_of(const Seal& seal);

}  // namespace pledger::ledger
