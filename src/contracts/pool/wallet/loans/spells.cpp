#include "contracts/pool/wallet/loans/spells.h"

namespace pledger::pool {
namespace {

// By the day in UTC on which they ended, and then in the order of writing. Each row has several,
// since reading costs by the row. More would not fit the store's pages as well.
constexpr std::string_view kEndedSpellsTable = "ended_spells.1";
constexpr size_t kSpellsInARow = 22;

Bytes spells_key(uint64_t day, uint32_t part = 0) {
  return wallet::ordered_key(day, __builtin_bswap32(part));
}

}  // namespace

Result<> EndedSpells::erase_saved() {
  growing_.reset();
  return store_.clear({kEndedSpellsTable});
}

Result<std::optional<EndedSpells::Part>> EndedSpells::last_in(wallet::KeyRange keys) const {
  keys.is_backward = true;
  auto last = store_.range(kEndedSpellsTable, keys, 1).and_then(wallet::values_in<Part>);
  PLEDGER_TRY(last);
  return last->empty() ? std::nullopt : std::optional(std::move(last->front()));
}

// After a read that fails the store saves nothing more.
void EndedSpells::add(const Spell& spell, uint64_t end_ms) {
  if (end_ms == spell.since_ms) return;
  const Date day = date_at(end_ms, {});
  if (!growing_ || growing_->day != day) {
    growing_ = last_in({spells_key(day.days), spells_key(day.days + 1)})
                   .value_or(std::nullopt)
                   .value_or(Part{day});
  }
  if (growing_->spells.size() == kSpellsInARow) growing_ = Part{day, growing_->number + 1};
  growing_->spells.push_back({spell, end_ms});
  store_.put(kEndedSpellsTable, spells_key(day.days, growing_->number), encode(*growing_));
}

Result<EndedSpells::Reader> EndedSpells::lasting_at(uint64_t until_ms) const {
  const Bytes first = spells_key(date_at(until_ms, {}).days);
  return last_in({first, {0xFF}}).map([&](const std::optional<Part>& last) {
    Reader reader;
    if (!last) return reader;
    reader.until_ms_ = until_ms;
    reader.rest_ = {first, spells_key(last->day.days, last->number)};
    reader.last_ = *last;
    return reader;
  });
}

Result<bool> EndedSpells::Reader::read_some(wallet::Storage& storage,
                                            absl::FunctionRef<void(const Spell&)> visit) {
  constexpr size_t kRows = 512;
  const auto rows = rest_.end.empty() ? std::vector<wallet::Row>()
                                      : storage.range(kEndedSpellsTable, rest_, kRows);
  auto parts = rows.and_then(wallet::values_in<Part>);
  PLEDGER_TRY(parts);
  parts->push_back(std::exchange(last_, {}));
  for (const Part& part : *parts) {
    for (const auto& [spell, end_ms] : part.spells) {
      if (spell.since_ms < until_ms_ && until_ms_ <= end_ms) visit(spell);
    }
  }
  if (!rows->empty()) rest_.pass(rows->back().key);
  return rows->size() == kRows;
}

}  // namespace pledger::pool
