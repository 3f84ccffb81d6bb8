#include "service/desk/imports.h"

#include <algorithm>

#include "base/check.h"
#include "contracts/pool/wallet/codes.h"
#include "crypto/hash.h"
#include "service/desk/version1.h"

namespace pledger::service {
namespace {

// An open import's tally is not saved: after a restart its rows are looked up again.
constexpr const char* kImportsTable = "imports.1";
constexpr const char* kRowsTable = "import_rows.1";
constexpr const char* kEnteredTable = "import_entered.1";
constexpr const char* kSetbacksTable = "import_setbacks.2";
constexpr const char* kVersion1SetbacksTable = "import_setbacks.1";

constexpr size_t kSliceRows = 500;
// A single request takes many turns of the loop, and must not meet a slice in each.
constexpr std::chrono::milliseconds kBetweenSlices{25};
constexpr std::chrono::seconds kAfterError{1};

uint32_t& count_for(Tally& tally, const pool::Request& request, const Ticket& ticket) {
  if (!same_content(to_wallet(request), ticket.request)) return tally.conflicts;
  const Status status = status_of(ticket);
  if (status == Status::committed) return tally.committed;
  return status == Status::refused ? tally.refused : tally.rejected;
}

Result<> upgrade_setbacks(wallet::Store& store) {
  struct Old {
    sheets::Row row;
    version1::Ticket ticket;
  };
  const auto rows = store.list(kVersion1SetbacksTable);
  PLEDGER_TRY(rows);
  for (const auto& [key, value] : *rows) {
    const auto old = decode<Old>(value);
    PLEDGER_TRY(old);
    store.put(kSetbacksTable, key, encode(Setback{old->row, version1::upgraded(old->ticket)}));
    store.erase(kVersion1SetbacksTable, key);
  }
  return {};
}

}  // namespace

ImportId id_of(const sheets::Sheet& sheet) {
  crypto::Hasher hasher("pledger.import");
  for (const sheets::Row& row : sheet.rows) encode_to(hasher, row.request);
  return {hasher.finish()};
}

Result<Import> Imports::Open::counted() const {
  if (followed >= entered) return import;
  return fail("catching_up", "the wallet is counting an import's rows: try again in a moment");
}

Result<> Imports::load() {
  PLEDGER_TRY(upgrade_setbacks(store_));
  const auto imports = store_.list_as<Import>(kImportsTable);
  PLEDGER_TRY(imports);
  for (const Import& import : *imports) {
    if (import.finished()) continue;
    auto rows = store_.get_as<std::vector<sheets::Row>>(kRowsTable, encode(import.id));
    const auto entered = store_.get_as<uint64_t>(kEnteredTable, encode(import.id));
    PLEDGER_TRY(rows);
    PLEDGER_TRY(entered);
    PLEDGER_CHECK(rows->has_value());
    PLEDGER_TRY(forget_setbacks(import.id));
    open_[import.id] = {import, std::move(**rows), entered->value_or(0)};
    wallet_.when_ready(lifetime_.guard([this, id = import.id] { feed_later(id, {}); }));
  }
  return {};
}

Result<> Imports::begin(Import import, std::vector<sheets::Row> rows) {
  if (const auto& failure = store_.failure()) return fail(*failure);
  size_t open_rows = rows.size();
  for (const auto& [id, open] : open_) open_rows += open.rows.size();
  if (open_rows > kMaxOpenRows) {
    return fail("too_many_pending", "earlier files are still in progress: upload this one later");
  }
  const ImportId id = import.id;
  store_.put(kImportsTable, encode(id), encode(import));
  store_.put(kRowsTable, encode(id), encode(rows));
  open_[id] = {std::move(import), std::move(rows)};
  feed_later(id, {});
  return {};
}

Result<std::optional<Import>> Imports::find(const ImportId& id) const {
  if (const auto found = open_.find(id); found != open_.end()) return found->second.counted();
  return store_.get_as<Import>(kImportsTable, encode(id));
}

Result<std::vector<Import>> Imports::newest(size_t limit) const {
  auto imports = store_.list_as<Import>(kImportsTable);
  PLEDGER_TRY(imports);
  std::ranges::sort(*imports, std::greater(), &Import::entered_ms);
  imports->resize(std::min(limit, imports->size()));
  for (Import& import : *imports) {
    if (!open_.contains(import.id)) continue;
    auto counted = open_.at(import.id).counted();
    PLEDGER_TRY(counted);
    import = std::move(*counted);
  }
  return imports;
}

size_t Imports::awaiting_approval(const ImportId& id) const {
  if (!open_.contains(id)) return 0;
  return std::ranges::count_if(wallet_.held(), [&](const auto& waiting) {
    const auto [first, last] = unsettled_.equal_range(key_of(waiting.second->request()));
    return std::any_of(first, last, [&](const auto& entry) { return entry.second.import == id; });
  });
}

Result<std::vector<Setback>> Imports::setbacks(const ImportId& id) const {
  auto setbacks = store_.list_as<Setback>(kSetbacksTable, encode(id));
  PLEDGER_TRY(setbacks);
  std::ranges::sort(*setbacks, {}, [](const Setback& setback) { return setback.row.number; });
  return setbacks;
}

void Imports::on_final(const Ticket& ticket) {
  while (const auto entry = unsettled_.extract(key_of(ticket.request))) {
    settle(entry.mapped(), ticket);
  }
}

// They are found again with the tally, and a clerk may have tried one again meanwhile.
Result<> Imports::forget_setbacks(const ImportId& id) {
  return setbacks(id).map([&](const std::vector<Setback>& stale) {
    for (const Setback& setback : stale)
      store_.erase(kSetbacksTable, encode(id, setback.row.number));
  });
}

void Imports::feed_later(const ImportId& id, Duration delay) {
  loop_.after(delay, lifetime_.guard([this, id] {
    Open& open = open_.at(id);
    // Every error here passes: the wallet is catching up, is full, or waits for disk space.
    if (!feed(open)) feed_later(id, kAfterError);
  }));
}

Result<> Imports::feed(Open& open) {
  const size_t end = std::min(open.followed + kSliceRows, open.rows.size());
  if (open.entered < end) {
    std::vector<wallet::Request> slice;
    for (size_t index = open.entered; index < end; ++index) {
      slice.push_back(to_wallet(open.rows[index].request));
    }
    const auto file = decode<wallet::FileId>(ByteView(open.import.id.bytes).first(8));
    PLEDGER_TRY(desk_.enter_many(slice, open.import.clerk, *file));
    open.entered = end;
    store_.put(kEnteredTable, encode(open.import.id), encode(open.entered));
  }
  std::vector<std::pair<Place, Ticket>> tickets;
  for (size_t index = open.followed; index < end; ++index) {
    auto ticket = desk_.find(key_of(to_wallet(open.rows[index].request)));
    PLEDGER_TRY(ticket);
    PLEDGER_CHECK(ticket->has_value());
    tickets.emplace_back(Place{open.import.id, index}, std::move(**ticket));
  }
  open.followed = end;
  if (end < open.rows.size()) feed_later(open.import.id, kBetweenSlices);
  for (const auto& [place, ticket] : tickets) {
    const bool is_conflict =
        !same_content(to_wallet(open.rows[place.index].request), ticket.request);
    if (is_conflict || is_final(status_of(ticket))) {
      settle(place, ticket);  // The last one destroys `open`.
    } else {
      unsettled_.emplace(key_of(ticket.request), place);
    }
  }
  return {};
}

void Imports::settle(const Place& place, const Ticket& ticket) {
  Open& open = open_.at(place.import);
  const sheets::Row& row = open.rows[place.index];
  uint32_t& count = count_for(open.import.tally, row.request, ticket);
  ++count;
  if (&count != &open.import.tally.committed) {
    store_.put(kSetbacksTable, encode(place.import, row.number), encode(Setback{row, ticket}));
  }
  if (!open.import.finished()) return;
  store_.put(kImportsTable, encode(place.import), encode(open.import));
  store_.erase(kRowsTable, encode(place.import));
  store_.erase(kEnteredTable, encode(place.import));
  open_.erase(place.import);
}

}  // namespace pledger::service
