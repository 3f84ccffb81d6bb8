#include "contracts/pool/wallet/booking_windows.h"

namespace pledger::pool {

Result<> BookingWindows::load() {
  return store_.list_as<Window>(kTable).map([this](const std::vector<Window>& saved) {
    for (const Window& window : saved) windows_[window.borrower] = window;
  });
}

void BookingWindows::on_read(const Effects& effects, ledger::Position position,
                             bool is_by_this_run) {
  std::vector keys = effects.keys;
  std::erase_if(keys, [](const NumberedKey& key) { return key.series != Series::window; });
  const bool has_paybacks = std::ranges::any_of(effects.decisions, [](const Decision& one) {
    return one.request.operation == Operation::pay && one.outcome == Outcome::committed;
  });
  for (const NumberedKey& key : keys) {
    const auto [borrower, chain, turn] = window_key_of(key);
    is_by_this_run ? void(pens_.insert(borrower)) : void(pens_.erase(borrower));
    Window& window = windows_.try_emplace(borrower, Window{borrower}).first->second;
    window.next_turns.at(chain) = std::max(window.next_turns.at(chain), turn + 1);
    if (keys.size() > 1) window.newest.clear();
    if (keys.size() == 1 && has_paybacks) note_paybacks(window, {key.value, position});
    store_.put(kTable, encode(borrower), encode(window));
  }
}

// Paybacks leave in their order, and the next on a chain waits. So each other chain can pass them
// once, or twice if a dropped transaction had left it behind.
void BookingWindows::note_paybacks(Window& window, const Paybacks& read) {
  std::vector<Paybacks>& newest = window.newest;
  const auto first =
      std::ranges::find_if(newest, [&](const Paybacks& one) { return one.order > read.order; });
  if (first != newest.end()) {
    return store_.put(kOvertakenTable, wallet::ordered_key(read.position),
                      encode(read.position - first->position));
  }
  if (newest.size() == 2 * kWindowChains) newest.erase(newest.begin());
  newest.push_back(read);
}

// After a read that fails the store saves nothing more, so nothing is sent.
uint64_t BookingWindows::overtaken_by(ledger::Position position) const {
  return store_.get_as<uint64_t>(kOvertakenTable, wallet::ordered_key(position))
      .value_or(std::nullopt)
      .value_or(0);
}

}  // namespace pledger::pool
