#include "consortium/api/period_ends.h"

#include <algorithm>

#include "wallet/chronicle_tables.h"

namespace pledger::wallet {

using consortium::PeriodEnd;

Result<> PeriodEnds::attach(Store& store) {
  const auto missed = store.get_as<uint64_t>(kMissedPeriodTable, {});
  PLEDGER_TRY(missed);
  missed_act_ = *missed;
  store_ = &store;
  return store.list_as<PeriodEnd>(kPeriodEndsTable).map([&](std::vector<PeriodEnd>&& ends) {
    ends_ = std::move(ends);
    std::ranges::sort(ends_, {}, &PeriodEnd::seal);
  });
}

Result<PeriodEnd> PeriodEnds::find(ledger::SealNumber seal) const {
  const auto found = std::ranges::find(ends_, seal, &PeriodEnd::seal);
  if (found == ends_.end())
    return fail("not_found", "governance has not named this seal as a period's end");
  return *found;
}

void PeriodEnds::add_to(Departure& departure) const {
  for (const PeriodEnd& end : ends_)
    departure.rows[std::string(kPeriodEndsTable)][encode(end.act)] = encode(end);
  if (missed_act_) departure.rows[std::string(kMissedPeriodTable)][{}] = encode(*missed_act_);
}

void PeriodEnds::on_seal(const SealView& seal, std::span<const Finding>) {
  // A wallet with a member's new key reads the ledger a second time, and skips less of it.
  if (seal.header.number == 1) {
    for (const PeriodEnd& end : std::exchange(ends_, {}))
      store_->erase(kPeriodEndsTable, encode(end.act));
    if (std::exchange(missed_act_, {})) store_->erase(kMissedPeriodTable, {});
  }
  const auto end = consortium::period_ended_by(seal.header, seal.fields, ends_);
  if (end && end->act != missed_act_) {
    ends_.push_back(*end);
    store_->put(kPeriodEndsTable, encode(end->act), encode(*end));
  }
}

}  // namespace pledger::wallet
