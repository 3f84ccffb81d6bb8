#include "contracts/pool/api/import.h"

#include "contracts/pool/wallet/codes.h"
#include "crypto/hash.h"

namespace pledger::service {
namespace {

// Two rows may hold the very requests of one draw-and-pay, and yet make another file.
bool only_looks_like_a_pair(std::span<const sheets::Row> rows, size_t index) {
  if (index + 1 == rows.size() || sheets::begins_pair(rows, index)) return false;
  const pool::LedgerRequest& first = rows[index].request;
  const pool::LedgerRequest& second = rows[index + 1].request;
  return first.operation == pool::Operation::draw && second.operation == pool::Operation::pay &&
         first.ref == second.ref;
}

}  // namespace

std::optional<Ending> ending_of(const pool::LedgerRequest& request, const RequestState& state) {
  if (!same_content(to_wallet(request), state.request)) return Ending::conflict;
  const Status status = status_of(state);
  if (!is_final(status)) return std::nullopt;
  if (status == Status::committed) return Ending::committed;
  return status == Status::refused ? Ending::refused : Ending::rejected;
}

uint32_t& Tally::operator[](Ending ending) {
  return *std::array{&committed, &refused, &rejected, &conflicts}.at(static_cast<size_t>(ending));
}

size_t Import::rows() const {
  size_t rows = 0;
  for (const sheets::Sum& sum : sums) rows += sum.count;
  return rows;
}

ImportId id_of(std::span<const sheets::Row> rows, std::span<const sheets::BadRow> left_out) {
  crypto::Hasher hasher("pledger.import");
  for (size_t index = 0; index < rows.size(); ++index) {
    encode_to(hasher, rows[index].request);
    if (only_looks_like_a_pair(rows, index)) encode_to(hasher, std::string("apart"));
  }
  for (const sheets::BadRow& row : left_out) encode_to(hasher, row.number);
  return {hasher.finish()};
}

}  // namespace pledger::service
