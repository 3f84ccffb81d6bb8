#include "contracts/pool/wallet/booking_windows.h"

namespace pledger::pool {

Result<> BookingWindows::load() {
  return store_.list_as<Window>(kTable).map([this](const std::vector<Window>& saved) {
    for (const Window& window : saved) windows_[window.borrower] = window;
  });
}

void BookingWindows::on_read(const Effects& effects, ledger::Position position,
                             bool is_by_this_run) {
  std::vector<WindowKey> keys;
  for (const NumberedKey& key : effects.keys) {
    if (key.series == Series::window) keys.push_back(window_key_of(key));
  }
  const bool has_paybacks = std::ranges::any_of(effects.decisions, [](const Decision& one) {
    return one.request.operation == Operation::pay && one.outcome == Outcome::committed;
  });
  for (const WindowKey& key : keys) {
    is_by_this_run ? void(pens_.insert(key.borrower)) : void(pens_.erase(key.borrower));
    Window& window = windows_.try_emplace(key.borrower, Window{key.borrower}).first->second;
    if (keys.size() == 1 && has_paybacks) note_passing(window, key, position);
    Chain& chain = window.chains.at(key.chain);
    chain = {std::max(chain.next_turn, key.turn + 1)};
    store_.put(kTable, encode(key.borrower), encode(window));
  }
}

// A run takes the lowest number that is free, so it has split paybacks in the order of their keys.
void BookingWindows::note_passing(Window& window, const WindowKey& key, ledger::Position position) {
  if (const auto passed_at = window.chains.at(key.chain).passed_at)
    store_.put(kOvertakenTable, wallet::ordered_key(position), encode(position - *passed_at));
  for (uint64_t index = 0; index < kWindowChains; ++index) {
    Chain& other = window.chains.at(index);
    if (!other.passed_at && std::pair(other.next_turn, index) < std::pair(key.turn, key.chain))
      other.passed_at = position;
  }
}

// After a read that fails the store saves nothing more, so nothing is sent.
uint64_t BookingWindows::overtaken_by(ledger::Position position) const {
  return store_.get_as<uint64_t>(kOvertakenTable, wallet::ordered_key(position))
      .value_or(std::nullopt)
      .value_or(0);
}

}  // namespace pledger::pool
