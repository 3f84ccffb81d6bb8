#include "protocol/block_headers.h"

namespace pledger::protocol {

const ledger::SealHeader* BlockHeaders::find(ledger::SealNumber number) const {
  const auto found = std::ranges::find(headers, number, &ledger::SealHeader::number);
  return found != headers.end() ? &*found : nullptr;
}

bool BlockHeaders::is_chain_of(ledger::SealBlock block) const {
  const auto is_break = [](const ledger::SealHeader& one, const ledger::SealHeader& next) {
    return next.number != one.number + 1 || next.previous != hash_of(one);
  };
  return !headers.empty() && headers.front().number == first_of(block) &&
         std::ranges::adjacent_find(headers, is_break) == headers.end();
}

Bytes encode_block_headers(const BlockHeaders& block) {
  const size_t step = block.certificate ? 80 << 10 : 28 << 10;
  Bytes plain = encode(block);
  plain.resize((plain.size() + step - 1) / step * step);
  return plain;
}

}  // namespace pledger::protocol
