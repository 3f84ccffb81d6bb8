#include "protocol/fetch.h"

#include "base/check.h"
#include "protocol/padding.h"

namespace pledger::protocol {
namespace {

size_t fetched_size(Fetch::Kind kind) {
  Fetched whole{.siblings = std::vector<ledger::TreeHash>(levels_of(kind))};
  if (kind == Fetch::Kind::row) whole.row.emplace();
  return encoded_size(whole);
}

}  // namespace

bool Fetched::proves_row(ledger::Position position, const ledger::Cover& cover) const {
  return row && cover.holds(row->scan.leaf, position, siblings) && is_sound(*row);
}

Bytes encode_fetched(Fetch::Kind kind, const Fetched& fetched) {
  Bytes plain = encode(fetched);
  const size_t size = fetched_size(kind);
  PLEDGER_CHECK(plain.size() <= size);
  plain.resize(size);
  return plain;
}

Result<Fetched> decode_fetched(ByteView plain) { return decode_before_zeros<Fetched>(plain); }

}  // namespace pledger::protocol
