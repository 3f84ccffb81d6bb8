#include "contracts/pool/api/imports/import_corrections.h"

namespace pledger::service {

void give_last_word(ImportTables& tables, const WholeRow& row) {
  if (!row.state) return;
  const pool::LedgerRequest& stated = row.row.request;
  if (row.ending() == Ending::conflict) {
    tables.put(ImportTables::Correction{stated, row.state->request.round});
  } else if (tables.correction_of(stated).value_or(std::nullopt)) {
    tables.erase_correction_of(stated);
  }
}

bool has_last_word(const ImportTables& tables, const sheets::Row& row, const RequestState& holder) {
  const auto correction = tables.correction_of(row.request);
  if (!correction) return false;
  if (!*correction || (*correction)->round != holder.request.round)
    return ending_of(row.request, holder) != Ending::conflict;
  return wallet::same_content(to_wallet(by_loan_id(row.request)),
                              to_wallet(by_loan_id((*correction)->request)));
}

}  // namespace pledger::service
