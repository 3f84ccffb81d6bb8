#include "store/filler.h"

#include "crypto/hash.h"
#include "crypto/sodium.h"

namespace pledger::store {
namespace {

using Seed = Digest<struct SeedTag>;

template <class Row>
std::vector<Row> random_rows(size_t count, const Seed& seed) {
  static_assert(std::has_unique_object_representations_v<Row>);
  std::vector<Row> rows(count);
  if (count > 0) randombytes_buf_deterministic(rows.data(), count * sizeof(Row), seed.bytes.data());
  return rows;
}

}  // namespace

Filler make_filler(const ledger::LedgerId& ledger, ledger::SealNumber number, size_t rows) {
  const auto seed = [&](ledger::Part part) {
    return crypto::hash<Seed>("pledger.filler", ledger, number, part);
  };
  Filler filler;
  filler.seal.header.number = number;
  filler.seal.scan.rows = random_rows<ledger::ScanRow>(rows, seed(ledger::Part::scan));
  filler.seal.detail.rows = random_rows<ledger::DetailRow>(rows, seed(ledger::Part::detail));
  filler.files = ledger::encode_seal(filler.seal);
  return filler;
}

}  // namespace pledger::store
