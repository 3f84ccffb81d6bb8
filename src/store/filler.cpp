#include "store/filler.h"

#include "crypto/hash.h"
#include "crypto/sodium.h"

namespace pledger::store {
namespace {

using Seed = Digest<struct SeedTag>;

template <class Row>
std::vector<Row> random_rows(const ledger::LedgerId& ledger, ledger::SealNumber number,
                             ledger::Part part, size_t count) {
  const auto seed = crypto::hash<Seed>("pledger.filler", ledger, number, part);
  Bytes bytes(count * ledger::row_size<Row>(kFillerFormat));
  if (count > 0) randombytes_buf_deterministic(bytes.data(), bytes.size(), seed.bytes.data());
  Decoder decoder(bytes);
  std::vector<Row> rows(count);
  for (Row& row : rows) PLEDGER_CHECK(read_unmarked(decoder, kFillerFormat, row));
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
  Filler filler{{.header = {.number = number, .format = kFillerFormat},
                 .scan = filler_scan(ledger, number, rows),
                 .detail = filler_detail(ledger, number, rows)}};
  if (owners) owners(number, filler.seal.scan, filler.seal.detail);
  filler.files = ledger::encode_seal(filler.seal);
  return filler;
}

void link_filler(ledger::SealHeader& header, const ledger::SealHeader& before,
                 const ledger::Frontier& tree) {
  header.previous = ledger::hash_of(before);
  header.unix_time_ms = before.unix_time_ms;
  header.end = tree.size;
  header.root = tree.root();
}

}  // namespace pledger::store
