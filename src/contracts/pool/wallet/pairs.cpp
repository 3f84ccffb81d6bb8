#include "contracts/pool/wallet/pairs.h"

#include "contracts/pool/wallet/codes.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kHalvesTable = "pairs.1";  // By reference, operation and round.

Bytes key_of(const wallet::Request& half) { return encode(half.ref, half.operation, half.round); }

bool has_failed(const wallet::RequestState& state) {
  return state.outcome.value_or(wallet::Outcome::committed) != wallet::Outcome::committed;
}

}  // namespace

void remember_half(wallet::Store& store, const wallet::Request& half, const Pair& pair) {
  store.put(kHalvesTable, key_of(half), encode(pair));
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

// Releases up to 0.4 ended the halves of a failed pair one by one, so the seed restores nothing of
// it. Its payment was turned down, and never refused.
Result<std::optional<Pair>> failed_pair_of(const wallet::Wallet& wallet,
                                           const wallet::RequestState& half) {
  const bool is_draw = half.request.operation == to_wallet(Operation::draw);
  const bool is_pay = half.request.operation == to_wallet(Operation::pay);
  if (!has_failed(half) || !(is_draw || is_pay)) return std::nullopt;
  const auto other =
      wallet.find(to_wallet(is_draw ? Operation::pay : Operation::draw), half.request.ref);
  PLEDGER_TRY(other);
  if (!*other || !has_failed(**other)) return std::nullopt;
  const wallet::RequestState& draw = is_draw ? half : **other;
  const wallet::RequestState& pay = is_draw ? **other : half;
  const bool is_turned_down =
      pay.outcome == wallet::Outcome::withdrawn || pay.outcome == wallet::Outcome::rejected;
  // Each half takes its own next round, so an earlier try of one alone makes them differ.
  const bool is_one_try = draw.request.round == pay.request.round ||
                          pay.position == draw.position ||
                          (pay.declined_by.empty() && pay.position > draw.position);
  const bool is_pair = is_turned_down && is_one_try && draw.clerk == pay.clerk &&
                       draw.request.amount == pay.request.amount;
  return is_pair ? std::optional(Pair{draw.request, pay.request}) : std::nullopt;
}

}  // namespace pledger::pool
