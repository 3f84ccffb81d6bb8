#include "contracts/pool/wallet/plan/draft.h"

#include <algorithm>
#include <cmath>

namespace pledger::wallet::plan {
namespace {

constexpr double kPiecesPerSharingRequest = 0.7;
constexpr double kPiecesPerLoneRequest = 4;

}  // namespace

void cut_note(Draft& draft, Side side, Amount value, double pieces, const Policy& policy) {
  if (value == Amount{}) return;
  const double most = std::min<double>(policy.max_pieces_in_note, real(value));
  const auto count = static_cast<uint16_t>(std::clamp(std::round(pieces), 1.0, most));
  draft.outputs.push_back({balances_on(side, value), count});
  draft.left -= draft.outputs.back().balances;
}

void leave_whole(Draft& draft) {
  const BySide<Amount> values = split_by_side(draft.left);
  for (const Side side : kSides) cut_note(draft, side, values[side], 1, {});
}

Draft draft_of(const Wave& wants, const Claims& claims) {
  Draft draft;
  for (const Claim& claim : claims) draft.spend(claim.piece());
  for (const Want& want : wants) draft.serve(want);
  leave_whole(draft);
  return draft;
}

double pieces_for(const Want& want, const Policy& policy) {
  return policy.share_transactions && !want.to ? kPiecesPerSharingRequest : kPiecesPerLoneRequest;
}

}  // namespace pledger::wallet::plan
