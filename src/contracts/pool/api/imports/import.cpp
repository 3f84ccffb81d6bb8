#include "contracts/pool/api/imports/import.h"

#include <algorithm>

#include "contracts/pool/wallet/codes.h"
#include "crypto/hash.h"

namespace pledger::service {

std::optional<Ending> ending_of(const pool::LedgerRequest& request, const RequestState& state) {
  if (!pool::vocabulary().same_content(to_wallet(request), state.request)) return Ending::conflict;
  const Status status = status_of(state);
  if (!is_final(status)) return std::nullopt;
  if (status == Status::committed) return Ending::committed;
  return status == Status::refused ? Ending::refused : Ending::rejected;
}

size_t Import::requests() const {
  size_t rows = 0;
  for (const sheets::Sum& sum : sums) rows += sum.count;
  return rows;
}

wallet::FileId file_of(const ImportId& id) {
  return decode<wallet::FileId>(ByteView(id.bytes).first(sizeof(wallet::FileId))).value();
}

ImportId id_of(std::span<const sheets::Row> rows, std::span<const sheets::BadRow> left_out) {
  crypto::Hasher hasher("pledger.import");
  for (const sheets::Row& row : rows) encode_to(hasher, by_loan_id(row.request));
  for (const sheets::BadRow& row : left_out) encode_to(hasher, row.number);
  return {hasher.finish()};
}

ImportId id_by_numbers(const ImportId& id, std::span<const sheets::Row> rows) {
  std::vector<uint32_t> numbers(rows.size());
  std::ranges::transform(rows, numbers.begin(), &sheets::Row::number);
  return crypto::hash<ImportId>("pledger.import.numbers", id, numbers);
}

}  // namespace pledger::service
