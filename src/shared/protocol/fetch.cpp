#include "protocol/fetch.h"

#include <bit>

#include "base/check.h"
#include "protocol/padding.h"

namespace pledger::protocol {
namespace {

// No sibling above the tree's height is complete, so a row's reply leaves those levels out.
size_t levels_sent(Fetch::Kind kind, ledger::Position end) {
  const size_t height = kind == Fetch::Kind::row ? std::bit_width(end) : SIZE_MAX;
  return std::min(levels_of(kind), height);
}

size_t fetched_size(Fetch::Kind kind, size_t levels) {
  Fetched whole{.siblings = std::vector<ledger::TreeHash>(levels)};
  if (kind == Fetch::Kind::row) whole.row.emplace();
  return encoded_size(whole);
}

}  // namespace

bool Fetched::proves_row(ledger::Position position, const ledger::Cover& cover) const {
  return row && cover.holds(row->scan.leaf, position, siblings) && is_sound(*row);
}

Bytes encode_fetched(Fetch::Kind kind, Fetched fetched) {
  const size_t levels = levels_sent(kind, fetched.end);
  if (!fetched.siblings.empty()) fetched.siblings.resize(levels);
  Bytes plain = encode(fetched);
  const size_t size = fetched_size(kind, levels);
  PLEDGER_CHECK(plain.size() <= size);
  plain.resize(size);
  return plain;
}

Result<Fetched> decode_fetched(ByteView plain) {
  auto fetched = decode_before_zeros<Fetched>(plain);
  if (fetched && fetched->row) fetched->siblings.resize(levels_of(Fetch::Kind::row));
  return fetched;
}

}  // namespace pledger::protocol
