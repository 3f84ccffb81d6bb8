#include "store/filler.h"

#include "crypto/hash.h"
#include "crypto/sodium.h"

namespace pledger::store {
namespace {

using Seed = Digest<struct SeedTag>;

template <class Row>
std::vector<Row> random_rows(const ledger::LedgerId& ledger, ledger::SealNumber number,
                             ledger::Part part, size_t count) {
  static_assert(std::has_unique_object_representations_v<Row>);
  const auto seed = crypto::hash<Seed>("pledger.filler", ledger, number, part);
  std::vector<Row> rows(count);
  if (count > 0) randombytes_buf_deterministic(rows.data(), count * sizeof(Row), seed.bytes.data());
  return rows;
}

}  // namespace

ledger::Scan filler_scan(const ledger::LedgerId& ledger, ledger::SealNumber number, size_t rows) {
  return {.rows = random_rows<ledger::ScanRow>(ledger, number, ledger::Part::scan, rows)};
}

ledger::Detail filler_detail(const ledger::LedgerId& ledger, ledger::SealNumber number,
                             size_t rows) {
  return {random_rows<ledger::DetailRow>(ledger, number, ledger::Part::detail, rows)};
}

Filler make_filler(const ledger::LedgerId& ledger, ledger::SealNumber number, size_t rows,
                   const FillerOwners& owners) {
  Filler filler{{.header = {.number = number},
                 .scan = filler_scan(ledger, number, rows),
                 .detail = filler_detail(ledger, number, rows)}};
  if (owners) owners(number, filler.seal.scan, filler.seal.detail);
  filler.files = ledger::encode_seal(filler.seal);
  return filler;
}

}  // namespace pledger::store
