#include "validator/commit/logged_updates.h"

namespace pledger::validator {

// A leader begins to change the voters only once every update in its log has committed.
LoggedUpdates::LoggedUpdates(Context& context, const order::Saved& saved) : context_(context) {
  order::Index index = saved.base.index;
  for (const order::Entry& entry : saved.entries) {
    note(++index, entry);
    const auto* membership = std::get_if<order::Membership>(&entry.payload);
    if (membership != nullptr && membership->is_joint()) {
      context.adopt(std::make_shared<const ledger::ValidatorSet>(signed_set()));
    }
  }
}

void LoggedUpdates::follow(const order::Write& write) {
  const size_t dropped = std::erase_if(updates_, [&](const auto& one) {
    return one.first >= write.first || (write.base && one.first <= write.base->index);
  });
  if (dropped > 0) made_from_.reset();
  order::Index index = write.first;
  for (const order::Entry& entry : write.entries) note(index++, entry);
}

void LoggedUpdates::note(order::Index index, const order::Entry& entry) {
  Command command = command_of(entry.payload);
  if (auto* record = std::get_if<RecordUpdate>(&command)) {
    updates_[index] = std::move(record->update);
    made_from_.reset();
  }
}

uint64_t LoggedUpdates::version() const {
  uint64_t highest = 0;
  for (const auto& [index, one] : updates_) highest = std::max(highest, version_after(one));
  return highest;
}

const ledger::ValidatorSet& LoggedUpdates::signed_set() const {
  if (made_from_ != context_.validators()) {
    signed_set_ = made_from_ = context_.validators();
    for (const auto& [index, one] : updates_) signed_set_ = advanced(signed_set_, {&one, 1});
  }
  return *signed_set_;
}

}  // namespace pledger::validator
