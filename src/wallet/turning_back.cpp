#include "wallet/turning_back.h"

#include <spdlog/spdlog.h>

#include "wallet/history/own_rows.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kEpochTable = "epoch.1";  // It has one row, with no key.

bool has_lost(const ledger::Recovery& recovery, ledger::Position position) {
  return recovery.kept.end <= position && position < recovery.first_position;
}

RequestState state_in(const HistoryEntry& entry) {
  RequestState state{.clerk = entry.clerk,
                     .entered_ms = entry.unix_time_ms,
                     .outcome = Outcome::committed,
                     .position = entry.position,
                     .approver = entry.approver,
                     .declined_by = entry.declined_by};
  if (const auto* own = std::get_if<Decision>(&entry.what)) {
    state.request = own->request;
    state.outcome = own->outcome;
  } else {
    const auto& [from, operation, amount, ref, details] = std::get<Transfer>(entry.what);
    state.request = {operation, ref, amount, from, 0, details};
  }
  return state;
}

}  // namespace

Result<> TurningBack::load() {
  return parts_.host.store().get_as<Saved>(kEpochTable, {}).map([this](const auto& saved) {
    saved_ = saved.value_or(Saved());
  });
}

Result<bool> TurningBack::heed(const ledger::ValidatorSet& validators) {
  const Follower& follower = parts_.host.follower();
  const SharedSeal& head = follower.head();
  const ledger::Epoch epoch_read = head ? ledger::epoch_start_of(head->fields).epoch : 0;
  const ledger::SealNumber last_read =
      saved_.rereads_to ? saved_.rereads_to->number : follower.progress().seal;
  std::vector<const ledger::Recovery*> recoveries;
  std::optional<ledger::KeptSeal> back_to;
  while (const ledger::Recovery* recovery = validators.recovery_after(saved_.epoch)) {
    recoveries.push_back(recovery);
    saved_.epoch = recovery->epoch;
    if (epoch_read < recovery->epoch &&
        recovery->kept.number < (back_to ? back_to->number : last_read)) {
      back_to = recovery->kept;
    }
  }

  std::vector<RequestState> unsealed;
  for (const SharedRecord& record : parts_.book.unsealed()) {
    const RequestState& state = record->state();
    const auto is_lost = [&](const auto* recovery) { return has_lost(*recovery, state.position); };
    if (state.outcome ? std::ranges::any_of(recoveries, is_lost)
                      : parts_.outage.is_in_doubt(*record)) {
      unsealed.push_back(state);
    }
  }
  if (back_to) PLEDGER_TRY(drop_history(*back_to));
  bool must_reopen = back_to.has_value();
  for (const RequestState& state : unsealed) {
    lose(state.outcome ? Loss::Kind::answer : Loss::Kind::doubt, state,
         contract_of(state.request).about(state.request));
    must_reopen |= state.outcome.has_value();
  }
  if (back_to) PLEDGER_TRY(forget_feed(*back_to));
  save();
  return must_reopen;
}

Result<> TurningBack::drop_history(const ledger::KeptSeal& kept) {
  Store& store = parts_.host.store();
  const uint64_t first = sequence_after(kept.end - 1);
  const auto entries =
      store.saved_history({.from_sequence = first, .newest_first = false, .limit = SIZE_MAX})
          .and_then(from_rows);
  PLEDGER_TRY(entries);
  std::vector<RequestState> answers;
  for (const HistoryEntry& entry : *entries) {
    if (std::holds_alternative<Opening>(entry.what)) continue;
    const bool is_own = std::holds_alternative<Decision>(entry.what);
    lose(is_own ? Loss::Kind::answer : Loss::Kind::transfer, state_in(entry), entry.about);
    if (is_own) answers.push_back(state_in(entry));
    store.erase(OwnRows::kTable, ordered_key(entry.position));
  }
  store.append(HistoryRow::erasing_from(first));
  return parts_.book.take_back(answers);
}

Result<> TurningBack::forget_feed(const ledger::KeptSeal& kept) {
  spdlog::warn("a recovery has left out the seals after {}, so the wallet reads the ledger again",
               kept.number);
  for (const auto& contract : parts_.contracts) PLEDGER_TRY(contract->forget_feed());
  saved_.rereads_to = kept;
  return parts_.host.follower().forget_all();
}

void TurningBack::on_reread(const SealView& kept) {
  const notes::Member* self = parts_.host.follower().self();
  const auto is_stranger = [&](const SharedRecord& half) {
    return half && half->request().to && kept.registry().find(*half->request().to) == nullptr;
  };
  Book::ByTicket open = parts_.book.pending();
  open.insert(parts_.book.held().begin(), parts_.book.held().end());
  for (const auto& [ticket, record] : open) {
    const Request& request = record->request();
    if (is_stranger(record) || is_stranger(record->second)) {
      lose(Loss::Kind::dropped, record->state());
      parts_.book.drop(record);
    } else if (self != nullptr && !record->saved.ruling &&
               !contract_of(request).check(kept, *self, request)) {
      parts_.host.rule(*record, Outcome::withdrawn);  // Such as the answer to a lost payment.
    }
  }
  saved_.rereads_to.reset();
  save();
}

void TurningBack::lose(Loss::Kind kind, const RequestState& state, std::string about) {
  const SharedSeal& head = parts_.host.follower().head();
  const std::optional<MemberId>& to = state.request.to;
  const notes::Member* other = head && to ? head->registry().find(*to) : nullptr;
  parts_.losses.add(
      {kind, state, std::move(about), other != nullptr ? other->name : "", saved_.epoch});
}

Contract& TurningBack::contract_of(const Request& request) const {
  return *parts_.contracts[parts_.catalogue.index_of_contract(request.operation)];
}

void TurningBack::save() { parts_.host.store().put(kEpochTable, {}, encode(saved_)); }

}  // namespace pledger::wallet
