#include "wallet/recovery/unverified_answers.h"

#include <algorithm>

namespace pledger::wallet {
namespace {

constexpr std::string_view kClaimsTable = "claims.1";  // By number.

}  // namespace

Result<> UnverifiedAnswers::load() {
  return store_.list_as<Loss>(kClaimsTable).map([this](std::vector<Loss>&& claims) {
    for (Loss& claim : claims) index(std::move(claim));
  });
}

void UnverifiedAnswers::add(Loss claim) {
  const auto [first, end] = claims_.equal_range(key_of(claim.state.request, false));
  const auto is_same = [&](const auto& other) {
    return catalogue_.same_request(claim.state.request, other.second.state.request);
  };
  if (claim.kind == Loss::Kind::doubt && std::any_of(first, end, is_same)) return;
  claim.number = last_number_ + 1;
  store_.put(kClaimsTable, ordered_key(claim.number), encode(claim));
  index(std::move(claim));
}

void UnverifiedAnswers::index(Loss claim) {
  last_number_ = claim.number;
  Key key = key_of(claim.state.request, claim.kind == Loss::Kind::transfer);
  claims_.emplace(std::move(key), std::move(claim));
}

std::optional<Loss> UnverifiedAnswers::strike(const RequestState& found, bool is_transfer) {
  auto [each, end] = claims_.equal_range(key_of(found.request, is_transfer));
  auto best = end;
  for (; each != end; ++each) {
    const RequestState& shown = each->second.state;
    const bool is_borne_out = shown.outcome
                                  ? shown.request == found.request && shown.outcome == found.outcome
                                  : catalogue_.same_request(shown.request, found.request);
    if (!is_borne_out) continue;
    // Transfers may be alike in all but their positions.
    if (best == end || shown.position == found.position) best = each;
  }
  if (best == end) return std::nullopt;
  Loss claim = std::move(claims_.extract(best).mapped());
  store_.erase(kClaimsTable, ordered_key(claim.number));
  if (claim.state.outcome && claim.state.position != found.position) {
    claim.moved_to = found.position;
    losses_.add(claim);
  }
  return claim;
}

bool UnverifiedAnswers::may_have_acted_on(const Request& request) const {
  const auto [first, end] = claims_.equal_range(key_of(request, false));
  return std::any_of(first, end,
                     [this](const auto& claim) { return losses_.may_have_acted_on(claim.second); });
}

void UnverifiedAnswers::conclude() {
  std::vector<Loss> lost;
  for (auto& [key, claim] : std::exchange(claims_, {})) {
    store_.erase(kClaimsTable, ordered_key(claim.number));
    lost.push_back(std::move(claim));
  }
  std::ranges::sort(lost, {}, [](const Loss& loss) {
    return std::tuple(!loss.state.outcome, loss.state.position, loss.number);
  });
  for (Loss& loss : lost) losses_.add(std::move(loss));
}

}  // namespace pledger::wallet
