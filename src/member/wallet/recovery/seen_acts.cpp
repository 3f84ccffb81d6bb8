#include "wallet/recovery/seen_acts.h"

#include "ledger/act.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kDeedsTable = "deeds.1";         // One row, with no key.
constexpr std::string_view kSeenActsTable = "seen_acts.1";  // By position.

struct SeenAct {
  ledger::Position position = 0;
  ledger::FieldChange trace;  // The ledger keeps it for good.
  std::string description;
};

}  // namespace

Result<> SeenActs::load() {
  return store_.get_as<Saved>(kDeedsTable, {}).map([this](const std::optional<Saved>& saved) {
    saved_ = saved.value_or(Saved());
  });
}

Result<> SeenActs::on_seal(const SealView& seal, const notes::Member* self, ledger::Epoch epoch) {
  if (saved_.checked < epoch && ledger::epoch_start_of(seal.fields).epoch >= epoch) {
    saved_.checked = epoch;
    PLEDGER_TRY(list_lost(seal, self));
    save();
  }
  if (self == nullptr) return {};
  note_lock_of(*self);
  if (self->role != notes::Role::bank || !describe_) return {};
  for (const ledger::ActNotice& act : seal.acts) {
    const auto trace = std::ranges::find_if(seal.changes, [&](const ledger::FieldChange& change) {
      return change.key.field == ledger::kActsField && change.value == encode(act.id);
    });
    if (trace == seal.changes.end()) continue;
    store_.put(kSeenActsTable, ordered_key(act.position, trace->value),
               encode(SeenAct{act.position, *trace, describe_(act)}));
  }
  return {};
}

// A lock of an epoch whose first seal is still to be read would seem lost there.
void SeenActs::on_tip(const SealView& tip, MemberId self) {
  const notes::Member* member = tip.registry().find(self);
  if (member != nullptr && member->locked &&
      ledger::epoch_start_of(tip.fields).epoch <= saved_.checked) {
    note_lock_of(*member);
  }
}

void SeenActs::note_lock_of(const notes::Member& self) {
  if (!self.locked || saved_.locked_key >= self.key_number()) return;
  saved_.locked_key = self.key_number();
  save();
  store_.when_durable([] {});
}

Result<> SeenActs::list_lost(const SealView& seal, const notes::Member* self) {
  const auto acts = store_.list_as<SeenAct>(kSeenActsTable);
  PLEDGER_TRY(acts);
  for (const auto& [position, trace, description] : *acts) {
    const Bytes* kept = seal.fields.find(trace.key);
    if (kept != nullptr && *kept == trace.value) continue;
    losses_.add({.kind = Loss::Kind::act, .about = description, .epoch = saved_.checked});
    store_.erase(kSeenActsTable, ordered_key(position, trace.value));
  }
  // Only a later key ends a lock.
  if (self != nullptr && !self->locked && saved_.locked_key >= self->key_number()) {
    saved_.locked_key.reset();
    losses_.add({.kind = Loss::Kind::lock, .about = self->name, .epoch = saved_.checked});
  }
  return {};
}

void SeenActs::save() { store_.put(kDeedsTable, {}, encode(saved_)); }

}  // namespace pledger::wallet
