#include "contracts/pool/api/imports/import_corrections.h"

#include "contracts/pool/api/plugin.h"
#include "contracts/pool/rules/pair.h"

namespace pledger::service {
namespace {

pool::LedgerRequest draw_of(const WholeRow& pair) {
  return pool::halves_of({pair.row.request}, 0).first.request;
}

void note_stated(Imports& imports, const ImportId& upload, const pool::LedgerRequest& stated,
                 const std::optional<RequestState>& holder) {
  ImportTables& tables = imports.tables();
  if (holder && ending_of(stated, *holder) == Ending::conflict) {
    tables.put(ImportTables::Correction{stated, holder->request.round});
  } else if (!holder && imports.is_in_another_file(upload, stated)) {
    tables.put(ImportTables::Correction{stated, /*round=*/0});
  } else if (tables.correction_of(stated).value_or(std::nullopt)) {
    tables.erase_correction_of(stated);
  }
}

bool is_last_stated(const ImportTables& tables, const pool::LedgerRequest& stated,
                    const std::optional<RequestState>& holder) {
  if (!holder) return true;
  const auto correction = tables.correction_of(stated);
  if (!correction) return false;
  if (!*correction || (*correction)->round != holder->request.round)
    return ending_of(stated, *holder) != Ending::conflict;
  return wallet::same_content(to_wallet(by_loan_id(stated)),
                              to_wallet(by_loan_id((*correction)->request)));
}

}  // namespace

void give_last_word(const Context& context, const ImportId& upload, const WholeRow& row) {
  note_stated(imports_of(context), upload, row.row.request, row.state);
  if (!row.is_pair) return;
  const pool::LedgerRequest draw = draw_of(row);
  if (const auto holder = context.approvals.find(filing_name(to_wallet(draw))))
    note_stated(imports_of(context), upload, draw, *holder);
}

bool has_last_word(const Context& context, const WholeRow& row,
                   const std::optional<RequestState>& holder) {
  const ImportTables& tables = imports_of(context).tables();
  if (!is_last_stated(tables, row.row.request, holder)) return false;
  if (!row.is_pair) return true;
  const pool::LedgerRequest draw = draw_of(row);
  const auto holder_of_draw = context.approvals.find(filing_name(to_wallet(draw)));
  return holder_of_draw && is_last_stated(tables, draw, *holder_of_draw);
}

}  // namespace pledger::service
