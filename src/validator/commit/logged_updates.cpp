#include "validator/commit/logged_updates.h"

#include "validator/messages.h"

namespace pledger::validator {
namespace {

std::optional<ledger::SignedUpdate> update_in(const order::Entry& entry) {
  Command command = command_of(entry.payload);
  auto* record = std::get_if<RecordUpdate>(&command);
  return record != nullptr ? std::optional(std::move(record->update)) : std::nullopt;
}

}  // namespace

LoggedUpdates::LoggedUpdates(const order::Saved& saved) {
  note(saved.base.index + 1, saved.entries);
}

void LoggedUpdates::follow(const order::Write& write) {
  versions_.erase(versions_.lower_bound(write.first), versions_.end());
  if (write.base) versions_.erase(versions_.begin(), versions_.upper_bound(write.base->index));
  note(write.first, write.entries);
}

uint64_t LoggedUpdates::version() const {
  return versions_.empty() ? 0 : versions_.rbegin()->second;
}

void LoggedUpdates::note(order::Index first, std::span<const order::Entry> entries) {
  for (size_t at = 0; at < entries.size(); ++at) {
    if (const auto one = update_in(entries[at])) versions_[first + at] = one->update.number + 1;
  }
}

// A leader begins to change the voters only once every update in its log has committed.
ledger::SharedSet proven_by(const order::Saved& saved, const ledger::SharedSet& sealed) {
  ledger::SharedSet proven = sealed;
  ledger::SharedSet logged = sealed;
  for (const order::Entry& entry : saved.entries) {
    if (auto one = update_in(entry)) logged = advanced(logged, std::array{std::move(*one)});
    const auto* membership = std::get_if<order::Membership>(&entry.payload);
    if (membership != nullptr && membership->is_joint()) proven = logged;
  }
  return proven;
}

// What the log says of the validators stays, since a later start may not know of the update.
void drop_doubtful_entries(order::Saved& saved, order::Index sealed_at,
                           const ledger::ValidatorSet& sealed, const ledger::ValidatorSet& known) {
  if (sealed_at < saved.base.index ||
      known.version() <= std::max(sealed.version(), LoggedUpdates(saved).version())) {
    return;
  }
  while (saved.base.index + saved.entries.size() > sealed_at && !update_in(saved.entries.back()) &&
         !std::holds_alternative<order::Membership>(saved.entries.back().payload)) {
    saved.entries.pop_back();
  }
}

}  // namespace pledger::validator
