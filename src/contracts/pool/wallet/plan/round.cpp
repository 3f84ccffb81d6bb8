#include "contracts/pool/wallet/plan/round.h"

#include <algorithm>

#include "contracts/pool/wallet/plan/cutting.h"
#include "contracts/pool/wallet/plan/merging.h"
#include "contracts/pool/wallet/plan/packing.h"

namespace pledger::wallet::plan {
namespace {

constexpr size_t kPiecesSetAside = 8;
// With less than this share of their amounts to spare, requests must be fitted exactly.
constexpr int64_t kExactFitShare = 10;

void append(Wave& wave, const Wave& more) { wave.insert(wave.end(), more.begin(), more.end()); }

void put_back(const std::vector<Draft>& drafts, Stock& stock) {
  for (const Draft& draft : drafts) {
    for (const Piece& input : draft.inputs) stock.add(input);
  }
}

// Those that need merges of the largest pieces, which they must get before the rest scatter them.
Wave take_oversized(Wave& wave, const Shelf& sealed) {
  const Amount reach = sealed.sum_of_largest(kMaxInputs);
  const auto first = std::ranges::stable_partition(
      wave, [&](const Want& want) { return want.amount <= reach || want.amount > sealed.total(); });
  Wave oversized(first.begin(), first.end());
  wave.erase(first.begin(), first.end());
  return oversized;
}

}  // namespace

size_t Blocked::size() const {
  size_t count = 0;
  for (const Booking& booking : bookings) count += booking.wants.size();
  for (const Wave& wave : waves) count += wave.size();
  return count;
}

Round::Round(Parts parts)
    : parts_(std::move(parts)),
      is_crowded_(parts_.blocked.size() + parts_.queue.size(parts_.of_files) > parts_.slots) {}

void Round::play(bool afresh) {
  if (parts_.queue.size(parts_.of_files) == 0 && (!afresh || parts_.blocked.size() == 0)) return;
  Wave lapsed;
  if (afresh) {
    for (Booking& booking : std::exchange(parts_.blocked.bookings, {})) {
      redeem(std::move(booking), lapsed);
    }
    if (!lapsed.empty()) parts_.blocked.waves.push_back(std::move(lapsed));
  }
  const Claims set_aside = parts_.of_files ? set_aside_for_singles() : Claims{};
  if (afresh) replan_blocked();
  serve_queue(afresh);
  parts_.stock.put_back(set_aside);
}

void Round::replan_blocked() {
  for (Wave& wave : parts_.blocked.waves) {
    Wave without_slot;
    wave = serve(std::move(wave), without_slot);
    append(wave, prepare(without_slot));
  }
  std::erase_if(parts_.blocked.waves, [](const Wave& wave) { return wave.empty(); });
}

void Round::serve_queue(bool as_new_wave) {
  // Draws and repayments do not share, so twice the rows that fit give full transactions of each.
  const size_t rows_per_slot = 2 * parts_.policy.max_requests();
  if (parts_.blocked.size() >= rows_per_slot * parts_.policy.slots) return;
  Wave without_slot;
  const Wave blocked =
      serve(parts_.queue.take(parts_.of_files, rows_per_slot * parts_.slots), without_slot);
  parts_.queue.put_back(without_slot);
  if (blocked.empty()) return;
  std::vector<Wave>& waves = parts_.blocked.waves;
  append(as_new_wave || waves.empty() ? waves.emplace_back() : waves.back(), blocked);
}

void Round::redeem(Booking booking, Wave& lapsed) {
  const Claims claims = claim_pieces(booking, parts_.stock);
  if (claims.empty()) return append(lapsed, booking.wants);
  if (parts_.slots == 0 || !std::ranges::all_of(claims, &Claim::sealed)) {
    for (const Claim& claim : claims) parts_.stock.hold(claim);
    return parts_.blocked.bookings.push_back(std::move(booking));
  }
  start(draft_of(booking.wants, claims));
}

// Returns the requests that are blocked.
Wave Round::serve(Wave wave, Wave& without_slot) {
  // The side of the oldest request has the first choice of slots.
  Wave blocked;
  while (!wave.empty()) {
    const Side side = source_of(wave.front().operation);
    const auto others = std::ranges::stable_partition(
        wave, [&](const Want& want) { return source_of(want.operation) == side; });
    Wave rest(others.begin(), others.end());
    wave.erase(others.begin(), others.end());
    append(blocked, serve_side(side, std::exchange(wave, std::move(rest)), without_slot));
  }
  return blocked;
}

Wave Round::serve_side(Side side, Wave wave, Wave& without_slot) {
  Stock& stock = parts_.stock;
  const Amount needed = sum_of(wave);
  const bool is_tight = most_on(side, parts_.spare).cents < needed.cents / kExactFitShare &&
                        stock.value(side) >= needed;
  const Wave oversized = is_tight ? Wave{} : prepare(take_oversized(wave, stock.sealed(side)));
  Packing packing = pack(wave, stock, parts_.policy, parts_.slots, is_crowded_);
  if (is_tight && !is_crowded_ && !packing.blocked.empty() && wave.size() > 1) {
    put_back(packing.drafts, stock);
    ExactFit fit = fit_exactly(wave, stock, parts_.policy, parts_.slots);
    if (fit.blocked.size() < wave.size()) return serve_exactly(std::move(fit));
    // Cutting that serves and books nothing could go on for ever.
    packing = pack(wave, stock, parts_.policy, parts_.slots, is_crowded_);
  }
  cut(packing.drafts, {stock, parts_.demand, parts_.policy, packing.blocked, is_crowded_});
  for (Draft& draft : packing.drafts) start(std::move(draft));
  append(without_slot, packing.without_slot);
  Wave blocked = prepare(packing.blocked);
  append(blocked, oversized);
  return blocked;
}

Wave Round::serve_exactly(ExactFit fit) {
  for (Draft& draft : fit.drafts) {
    for (const Piece& input : draft.inputs) parts_.stock.remove(input);
    start(std::move(draft));
  }
  for (Booking& booking : fit.bookings) redeem(std::move(booking), fit.blocked);
  return prepare(fit.blocked);
}

// Returns those that are still blocked.
Wave Round::prepare(const Wave& wave) {
  Stock& stock = parts_.stock;
  Wave blocked;
  for (const Want& want : wave) {
    std::vector<Draft> drafts = prepare_for(want, stock, parts_.slots);
    if (!drafts.empty() && !drafts.front().wants.empty()) {
      start(std::move(drafts.front()));
      continue;
    }
    blocked.push_back(want);
    for (Draft& merge : drafts) {
      const Balances merged = merge.outputs.front().balances;
      const Side side = side_of(merged).value();
      start(std::move(merge));
      stock.hold(stock.take_worth(side, most_on(side, merged)).value());
    }
  }
  return blocked;
}

// A file leaves some pieces of various sizes, out of what no waiting request needs.
Claims Round::set_aside_for_singles() {
  Claims claims;
  Balances spare = parts_.spare;
  for (const Side side : kSides) {
    Amount budget{most_on(side, spare).cents / 3};
    Shelf& shelf = parts_.stock.sealed(side);
    for (size_t count = 0; count < kPiecesSetAside; ++count) {
      const auto item = shelf.largest_up_to(Amount{budget.cents / 2});
      if (!item) break;
      claims.push_back({side, true, shelf.take(*item)});
      budget -= item->value;
      spare -= claims.back().piece().balances;
    }
  }
  return claims;
}

void Round::start(Draft draft) {
  --parts_.slots;
  parts_.start(std::move(draft));
}

}  // namespace pledger::wallet::plan
