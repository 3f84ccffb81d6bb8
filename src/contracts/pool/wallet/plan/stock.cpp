#include "contracts/pool/wallet/plan/stock.h"

#include "base/check.h"

namespace pledger::wallet::plan {
namespace {

// A coming piece has no position yet, so its job's id stands in.
template <class Visit>
void for_each_output_piece(const Job& job, Visit visit) {
  for (size_t slot = 0; slot < job.outputs.size(); ++slot) {
    const pool::Output& output = job.outputs[slot];
    const Side side = side_of(output.balances).value();
    for (uint16_t index = 0; index < output.count; ++index) {
      const Amount value = most_on(side, pool::balances_of(output, index));
      visit(side, Shelf::Item{value, {job.id, static_cast<uint8_t>(slot), index}});
    }
  }
}

}  // namespace

void Stock::add(const Piece& piece) {
  if (const auto side = side_of(piece.balances)) {
    sealed_[*side].put({most_on(*side, piece.balances), piece.id});
  } else {
    mixtures_.push_back(piece);
  }
}

void Stock::remove(const Piece& piece) {
  if (const auto side = side_of(piece.balances)) {
    sealed_[*side].take({most_on(*side, piece.balances), piece.id});
  } else {
    PLEDGER_CHECK(std::erase(mixtures_, piece) == 1);
  }
}

void Stock::expect(const Job& job) {
  for_each_output_piece(job, [&](Side side, const Shelf::Item& item) { coming_[side].put(item); });
}

void Stock::stop_expecting(const Job& job) {
  for_each_output_piece(job, [&](Side side, const Shelf::Item& item) { coming_[side].take(item); });
}

Claims Stock::gather(const Balances& need) {
  Balances within_reach;
  for (const Side side : kSides) within_reach += balances_on(side, value(side));
  Claims claims;
  if (!covers(within_reach, need)) return claims;
  for (Balances have; !covers(have, need); have += claims.back().piece().balances) {
    const Claim claim = largest_helper(have, need).value();
    shelf(claim.side, claim.sealed).take(claim.item);
    claims.push_back(claim);
  }
  return claims;
}

std::optional<Claim> Stock::largest_helper(const Balances& have, const Balances& need) {
  std::optional<Claim> best;
  for (const bool sealed : {true, false}) {
    for (const Side side : kSides) {
      const Shelf& from = shelf(side, sealed);
      if (from.empty() || !helps(side, have, need)) continue;
      if (!best || from.largest().value > best->item.value) best = {side, sealed, from.largest()};
    }
  }
  return best;
}

std::optional<Claim> Stock::take_worth(Side side, Amount value) {
  for (const bool sealed : {true, false}) {
    Shelf& from = shelf(side, sealed);
    const auto item = from.largest_up_to(value);
    if (item && item->value == value) return Claim{side, sealed, from.take(*item)};
  }
  return std::nullopt;
}

void Stock::put_back(const Claims& claims) {
  for (const Claim& claim : claims) shelf(claim.side, claim.sealed).put(claim.item);
}

void Stock::release_holds() {
  put_back(held_);
  held_ = {};
}

std::vector<Piece> Stock::take_mixtures(size_t most) {
  const auto first = mixtures_.end() - std::min(most, mixtures_.size());
  std::vector<Piece> taken(first, mixtures_.end());
  mixtures_.erase(first, mixtures_.end());
  return taken;
}

}  // namespace pledger::wallet::plan
