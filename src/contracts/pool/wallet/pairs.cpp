#include "contracts/pool/wallet/pairs.h"

#include "contracts/pool/wallet/codes.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kHalvesTable = "pairs.1";  // By reference, operation and round.
constexpr std::string_view kSinglesTable = "single_payments.1";  // Likewise.

Bytes key_of(const wallet::Request& half) { return encode(half.ref, half.operation, half.round); }

}  // namespace

void remember_half(wallet::Store& store, const wallet::Request& half, const Pair& pair) {
  store.put(kHalvesTable, key_of(half), encode(pair));
}

void remember_as_single(wallet::Store& store, const wallet::Request& payment) {
  store.put(kSinglesTable, key_of(payment), encode(payment));
}

Result<bool> is_known_as_single(const wallet::Store& store, const wallet::Request& payment) {
  return store.get_as<wallet::Request>(kSinglesTable, key_of(payment)).map([&](const auto& saved) {
    return saved == payment;
  });
}

std::optional<Pair> pair_of(const wallet::RequestRecord& half) {
  const wallet::Request& own = half.request();
  if (half.second) return Pair{own, half.second->request()};
  if (const auto first = half.first.lock()) return Pair{first->request(), own};
  const std::optional<uint16_t> round = half.saved.round_of_first;
  if (!round || half.was_beaten) return std::nullopt;
  return Pair{{to_wallet(Operation::draw), own.ref, own.amount, std::nullopt, *round}, own};
}

Result<std::optional<Pair>> saved_pair_of(const wallet::Store& store, const wallet::Request& half) {
  auto pair = store.get_as<Pair>(kHalvesTable, key_of(half));
  // Release 0.4 saved it on entry, and another copy may have given the round other content.
  if (pair && *pair && (*pair)->draw != half && (*pair)->pay != half) return std::nullopt;
  return pair;
}

}  // namespace pledger::pool
