#include "contracts/pool/api/hub_share.h"

namespace pledger::service {
namespace {

constexpr std::string_view kHubShareTable = "hub_share.1";  // One row, with no key.

}  // namespace

Result<HubShare> HubShare::load(const wallet::Store& store) {
  return store.get_as<HubShare>(kHubShareTable, {}).map([](const std::optional<HubShare>& saved) {
    return saved.value_or(HubShare());
  });
}

void HubShare::save(wallet::Store& store) const { store.put(kHubShareTable, {}, encode(*this)); }

bool HubShare::has(ledger::Position acceptance) const {
  return std::ranges::any_of(periods, [&](const Period& period) {
    return period.first <= acceptance && (!period.end || acceptance < *period.end);
  });
}

HubShare::Taker HubShare::taker_of(const Context& context, ledger::Position acceptance) const {
  if (periods.empty()) return Taker::clerk;
  if (has(acceptance)) return Taker::hub;
  // A recovery may have moved it out of a period.
  const bool may_have_moved =
      acceptance < ledger::epoch_start_of(context.wallet.follower().head()->fields).first_position;
  // Until the mark has committed, an image could still give it to the hub.
  const bool is_early = acceptance >= periods.front().first && context.marks.awaits(mark_of_end);
  return may_have_moved || is_early ? Taker::in_doubt : Taker::clerk;
}

}  // namespace pledger::service
