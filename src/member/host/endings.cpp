#include "host/endings.h"

#include <algorithm>

namespace pledger::host {

bool Endings::has_label(const std::string& label) const {
  return std::ranges::count(removed, label, &Wallet::label) > 0;
}

bool Endings::has_wallet(const Bytes& sealed_seed) const {
  return !sealed_seed.empty() && std::ranges::count(removed, sealed_seed, &Wallet::sealed_seed) > 0;
}

bool Endings::has_unnamed_wallet(const std::string& label, uint64_t backup_ms) const {
  return std::ranges::any_of(removed, [&](const Wallet& wallet) {
    return wallet.label == label && wallet.sealed_seed.empty() && backup_ms <= wallet.removed_ms;
  });
}

Result<> SavedEndings::load() {
  const auto content = file_.load();
  PLEDGER_TRY(content);
  if (!*content) return {};
  return decode<Endings>(**content).map([this](Endings saved) { endings_.set(std::move(saved)); });
}

Result<> SavedEndings::change(const std::function<void(Endings&)>& change) {
  const std::scoped_lock lock(changing_);
  Endings changed = *get();
  change(changed);
  PLEDGER_TRY(file_.write(encode(changed)));
  endings_.set(std::move(changed));
  return {};
}

}  // namespace pledger::host
