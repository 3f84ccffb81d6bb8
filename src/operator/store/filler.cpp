#include "store/filler.h"

#include "crypto/hash.h"
#include "crypto/sodium.h"
#include "ledger/hint.h"
#include "ledger/leaf.h"
#include "ledger/outline.h"
#include "ledger/spends.h"

namespace pledger::store {
namespace {

using Seed = Digest<struct SeedTag>;

template <class Row>
std::vector<Row> random_rows(const ledger::LedgerId& ledger, ledger::SealNumber number,
                             ledger::Part part, size_t count, ledger::Format format) {
  const auto seed = crypto::hash<Seed>("pledger.filler", ledger, number, part);
  Bytes bytes(count * ledger::row_size<Row>(format));
  if (count > 0) randombytes_buf_deterministic(bytes.data(), bytes.size(), seed.bytes.data());
  Decoder decoder(bytes);
  std::vector<Row> rows(count);
  for (Row& row : rows) PLEDGER_CHECK(read_unmarked(decoder, format, row));
  return rows;
}

// A reader's work grows with the anchors that a seal names. At the peak there are about five.
void make_sound(ledger::Seal& seal) {
  constexpr ledger::SealNumber kSealsInAProof = 4;
  constexpr size_t kAnchors = 5;
  using Side = ledger::Hint::Side;
  const ledger::SealNumber number = seal.header.number;
  for (size_t row = 0; row < seal.scan.rows.size(); ++row) {
    auto& [leaf, delivery, format] = seal.scan.rows[row];
    const ledger::DetailRow& detail = seal.detail.rows[row];
    const ledger::Hint random(delivery.peer_tag);
    const auto anchor = number - std::min(number - 1, kSealsInAProof + row % kAnchors);
    delivery.peer_tag = ledger::Hint(anchor, random.part(Side::own), random.part(Side::peer)).tag();
    leaf = leaf_of(detail.contract, ledger::senders_side({}, hash_of(detail)), {},
                   hash_of(format, delivery));
  }
}

}  // namespace

Filler make_filler(const ledger::LedgerId& ledger, ledger::SealNumber number, size_t rows,
                   const FillerOwners& owners, ledger::Format format) {
  PLEDGER_CHECK(format == kFillerFormat || (format >= ledger::Format::v3 && !owners));
  using ledger::Part;
  Filler filler{
      {.header = {.number = number, .format = format},
       .scan = {random_rows<ledger::ScanRow>(ledger, number, Part::scan, rows, format)},
       .detail = {random_rows<ledger::DetailRow>(ledger, number, Part::detail, rows, format)}}};
  if (format != kFillerFormat) make_sound(filler.seal);
  if (owners) owners(number, filler.seal.scan, filler.seal.detail);
  filler.files = ledger::encode_seal(filler.seal);
  return filler;
}

void link_filler(ledger::Seal& filler, const ledger::SealHeader& before,
                 const ledger::Frontier& tree) {
  ledger::SealHeader& header = filler.header;
  header.previous = ledger::hash_of(before);
  header.unix_time_ms = before.unix_time_ms;
  header.end = tree.size;
  header.root = tree.root();
  if (header.format == kFillerFormat) return;
  header.outlines = hash_after(before.outlines, outline_of(header, filler.scan));
  header.spent = before.spent;
  const auto spends = ledger::spends_of(filler);
  for (const auto& [nullifier, spend] : spends.value())
    header.spent.add(shortened(nullifier), spend);
}

}  // namespace pledger::store
