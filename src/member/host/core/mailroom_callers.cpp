// How the mailroom answers a wallet that asks for its mail.
#include <spdlog/spdlog.h>

#include "host/core/mailroom.h"
#include "wallet/sync/follower.h"

namespace pledger::host {
namespace {

constexpr size_t kParcelsInABundle = 64;
constexpr size_t kServedAtOnce = 8;
// Members that are added together, and those that wake together, then share one reading.
constexpr Duration kGatheringForBackfill = std::chrono::milliseconds(200);

}  // namespace

void Mailroom::collect(Seat seat, const Claim& claim, Callback<Result<Bundle>> done) {
  if (!members_.contains(seat)) return;
  client_.follow_validators();
  callers_[seat] = {claim, std::move(done)};
  lacking_past_.erase(seat);
  serve_in_turn(seat);
}

void Mailroom::serve_all() {
  for (const auto& [seat, caller] : callers_) {
    if (failure_ || !lacking_past_.contains(seat)) serve_in_turn(seat);
  }
}

// Thousands ask at once after a start, and none gets ready until this loop has read on.
void Mailroom::serve_in_turn(Seat seat) {
  if (std::exchange(callers_.at(seat).awaits_turn, true)) return;
  turns_.push_back(seat);
  if (turns_.size() == 1) ports_.loop.post(lifetime_.guard([this] { serve_some(); }));
}

void Mailroom::serve_some() {
  for (size_t served = 0; served < kServedAtOnce && !turns_.empty(); ++served) {
    const auto caller = callers_.find(turns_.front());
    if (caller != callers_.end() && std::exchange(caller->second.awaits_turn, false))
      serve(caller->first);
    turns_.pop_front();
  }
  if (!turns_.empty()) ports_.loop.post(lifetime_.guard([this] { serve_some(); }));
}

void Mailroom::serve(Seat seat) {
  const auto caller = callers_.find(seat);
  if (caller == callers_.end()) return;
  const auto answer = [&](Result<Bundle> bundle) {
    lacking_past_.erase(seat);
    callers_.extract(caller).mapped().done(std::move(bundle));
  };
  if (failure_) return answer(fail(*failure_));
  if (!head_ || is_recovering_) return;
  borrow_keys(seat, caller->second.claim);
  const ledger::SealHeader& cursor = caller->second.claim.cursor;
  const Member& member = members_.at(seat);
  if (head_->header.number < std::max(cursor.number, member.enrolment.since)) return;
  const auto start = start_for(member, cursor);
  auto bundle = start.and_then([&](const auto& from) {
    return from ? bundle_for(member, cursor.number, *from) : std::nullopt;
  });
  // It is answered when `watch_store` stops the mailroom, in a task of its own.
  if (!bundle && store_.storage()->damage()) return;
  if (!bundle) return answer(fail(bundle.error()));
  if (!*bundle && caller->second.has_had_backfill) {
    return answer(
        fail("catching_up", "this wallet is sound, but the host's mail.db lacks some of its past"));
  }
  if (!*bundle) {
    lacking_past_.insert(seat);
    return backfill();
  }
  answer(std::move(**bundle));
}

void Mailroom::borrow_keys(Seat seat, const Claim& claim) {
  Member& member = members_.at(seat);
  const bool is_stranger = head_->registry().find(member.enrolment.address) == nullptr;
  if (is_stranger && member.lent_keys.empty() && !claim.earlier_keys.empty()) {
    member.lent_keys = claim.earlier_keys;
    search_with_lent_keys(seat, member);
    enrol(member);
  } else if (!is_stranger && std::exchange(member.has_past_of_lent_keys, false)) {
    member.enrolment.since = 0;
    save(member.enrolment);
  }
}

// A key that was a stranger's may be an old member's new one.
bool Mailroom::lacks_past_of_earlier_keys(const Member& member) const {
  const Enrolment& enrolment = member.enrolment;
  if (member.has_past_of_lent_keys) return false;
  const notes::Member* record = head_->registry().find(enrolment.address);
  if (record == nullptr) return !member.lent_keys.empty();
  return enrolment.was_stranger && enrolment.since > 0 && record->number_of(enrolment.address) != 0;
}

bool Mailroom::is_kept_after(const Member& member, ledger::SealNumber seal) const {
  if (lacks_past_of_earlier_keys(member)) return false;
  return member.enrolment.was_stranger || member.enrolment.since <= seal;
}

// Where the first bridge begins. None if the shelves lack something.
Result<std::optional<ledger::Position>> Mailroom::start_for(const Member& member,
                                                            const ledger::SealHeader& cursor) {
  if (!is_kept_after(member, cursor.number)) return std::nullopt;
  if (cursor.number == 0) return 0;
  const auto stop = shelves_.stop_at(cursor.number);
  PLEDGER_TRY(stop);
  if (*stop && **stop != ledger::hash_of(cursor)) return fail(wallet::contradiction(cursor.number));
  const auto at_cursor = *stop ? std::optional(cursor.end) : std::nullopt;
  if (!is_kept_after(member, 0)) return at_cursor;
  // A wallet that has had no row has no leaf. No bridge need lead on from its stop, since a
  // Backfill may have skipped from there to its admission.
  return shelves_.seals_with_mail(member.enrolment.address, 0, 1).map([&](const auto& first) {
    const bool had_rows = !first.empty() && first.front() <= cursor.number;
    return had_rows ? at_cursor : std::optional<ledger::Position>(0);
  });
}

Result<std::optional<Bundle>> Mailroom::bundle_for(const Member& member, ledger::SealNumber after,
                                                   ledger::Position from) {
  auto parcels = shelves_.parcels(member.enrolment.address, after, kParcelsInABundle);
  PLEDGER_TRY(parcels);
  Bundle bundle;
  for (Parcel& parcel : *parcels) {
    PLEDGER_CHECK(parcel.header.number <= head_->header.number);
    auto bridge = shelves_.bridge(std::exchange(from, parcel.header.end), parcel.header.end);
    PLEDGER_TRY(bridge);
    if (!*bridge) return std::nullopt;
    after = parcel.header.number;
    bundle.parcels.emplace_back(std::move(**bridge), std::move(parcel));
  }
  if (parcels->size() == kParcelsInABundle) return bundle;
  if (after < member.last_mail) return std::nullopt;
  auto to_head = shelves_.bridge(from, head_->header.end);
  PLEDGER_TRY(to_head);
  bundle.to_head = std::move(*to_head);
  return bundle.to_head ? std::optional(std::move(bundle)) : std::nullopt;
}

void Mailroom::drop_mail(Seat seat, ledger::SealNumber last) {
  // A Backfill ends by vouching for all that it has written.
  if (!members_.contains(seat) || callers_.contains(seat) || !head_ || is_recovering_ ||
      (backfill_ && backfill_->order().members.contains(seat))) {
    return;
  }
  const Member& member = members_.at(seat);
  if (member.has_past_of_lent_keys || lacks_past_of_earlier_keys(member) ||
      head_->registry().find(member.enrolment.address) == nullptr) {
    return;
  }
  Enrolment& enrolment = members_.at(seat).enrolment;
  auto seals = shelves_.seals_with_mail(enrolment.address, 0, kParcelsInABundle);
  if (!seals) return stop(seals.error());
  std::erase_if(*seals, [&](ledger::SealNumber seal) { return seal > last; });
  if (seals->empty()) return;
  for (const ledger::SealNumber seal : *seals) shelves_.erase_parcel(enrolment.address, seal);
  enrolment.since = std::max(enrolment.since, seals->back());
  enrolment.was_stranger = false;
  enrolment.has_dropped_mail = true;
  save(enrolment);
  if (seals->size() == kParcelsInABundle) store_.when_durable([=, this] { drop_mail(seat, last); });
}

// It reads for every member whose past is missing, since that costs little more than for one.
void Mailroom::backfill() {
  if (backfill_ || lacking_past_.empty() || std::exchange(will_backfill_, true)) return;
  ports_.loop.after(kGatheringForBackfill, lifetime_.guard([this] {
    will_backfill_ = false;
    client_.follow_validators();
    if (lacking_past_.empty() || is_recovering_ || failure_) return;
    if (filing_->last() != head_) return backfill();
    stop_at_head();
    Backfill::Order order{.until = head_};
    for (const auto& [seat, member] : members_) {
      const bool waits = lacking_past_.contains(seat);
      if (waits) order.stops.insert(callers_.at(seat).claim.cursor.number);
      const bool may_ask = !member.enrolment.has_dropped_mail && !is_kept_after(member, 0) &&
                           member.enrolment.since <= head_->header.number;
      if (!waits && !may_ask) continue;
      order.members.emplace(seat, member.key);
      if (!member.lent_keys.empty()) order.lent_keys.emplace(seat, member.lent_keys);
    }
    spdlog::info("reading the ledger's past for {} members", order.members.size());
    backfill_.emplace(ports_, store_, std::move(order),
                      std::bind_front(&Mailroom::on_backfilled, this));
  }));
}

void Mailroom::on_backfilled(const Result<>& result) {
  if (!result) {
    backfill_.reset();
    // A recovery may have overtaken it. Any other contradiction stops the mailroom's own reading.
    const Error& error = result.error();
    const bool may_pass = error.code == wallet::kUncertified || wallet::is_contradiction(error);
    return may_pass ? backfill() : stop(error);
  }
  const Backfill::Order& order = backfill_->order();
  for (const auto& [seat, key] : order.members) {
    if (!members_.contains(seat)) continue;
    Member& member = members_.at(seat);
    if (order.until->registry().find(member.enrolment.address) != nullptr) {
      member.enrolment.since = 0;
    } else if (order.lent_keys.contains(seat) || member.lent_keys.empty()) {
      member.enrolment.was_stranger = true;
      member.has_past_of_lent_keys = order.lent_keys.contains(seat);
    } else {
      continue;  // Its wallet has lent keys meanwhile.
    }
    save(member.enrolment);
    if (lacking_past_.erase(seat) == 0) continue;
    Caller& caller = callers_.at(seat);
    caller.has_had_backfill = order.stops.contains(caller.claim.cursor.number);
  }
  backfill_.reset();
  store_.when_durable([this] { serve_all(); });
  backfill();
}

}  // namespace pledger::host
