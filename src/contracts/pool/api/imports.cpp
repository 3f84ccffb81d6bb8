#include "contracts/pool/api/imports.h"

#include <algorithm>

#include "base/check.h"
#include "contracts/pool/wallet/engine.h"

namespace pledger::service {
namespace {

// A single request takes many turns of the loop, and must not meet a slice in each.
constexpr std::chrono::milliseconds kBetweenSlices{25};
constexpr std::chrono::seconds kAfterError{1};
// The planner looks at every waiting request for each proof, so a file keeps only so many rows
// before it. They fill every proof that 64 cores can have in flight.
constexpr size_t kMostUnansweredRows = 6000;

wallet::FileId file_of(const ImportId& id) {
  return decode<wallet::FileId>(ByteView(id.bytes).first(sizeof(wallet::FileId))).value();
}

}  // namespace

Result<Import> Imports::Open::counted() const {
  if (followed >= entered) return import;
  return fail("catching_up", "the wallet is counting an import's rows: try again in a moment");
}

Result<> Imports::load() {
  PLEDGER_TRY(tables_.upgrade());
  const auto imports = tables_.all();
  PLEDGER_TRY(imports);
  for (const Import& import : *imports) {
    if (import.finished()) continue;
    const auto entered = tables_.entered(import.id);
    PLEDGER_TRY(entered);
    open_[import.id] = {import, *entered};
    wallet_.when_ready(lifetime_.guard([this, id = import.id] { feed_later(id, {}); }));
  }
  return {};
}

Result<> Imports::begin(const Import& import, std::span<const sheets::Row> rows) {
  if (const auto& failure = wallet_.store().failure()) return fail(*failure);
  size_t open_rows = rows.size();
  for (const auto& [id, open] : open_) open_rows += open.import.rows();
  if (open_rows > kMaxOpenRows) {
    return fail("too_many_pending", "earlier files are still in progress: upload this one later");
  }
  tables_.put(import);
  tables_.put_rows(import.id, rows);
  open_[import.id] = {import};
  feed_later(import.id, {});
  return {};
}

Result<std::optional<Import>> Imports::find(const ImportId& id) const {
  if (const auto found = open_.find(id); found != open_.end()) return found->second.counted();
  return tables_.find(id);
}

Result<std::vector<Import>> Imports::newest(size_t limit,
                                            const std::optional<ImportId>& before) const {
  auto imports = tables_.all();
  PLEDGER_TRY(imports);
  std::ranges::stable_sort(*imports, std::greater(), &Import::entered_ms);
  if (before) {
    const auto last_seen = std::ranges::find(*imports, *before, &Import::id);
    if (last_seen == imports->end()) return fail("not_found", "no import has this id");
    imports->erase(imports->begin(), last_seen + 1);
  }
  imports->resize(std::min(limit, imports->size()));
  for (Import& import : *imports) {
    if (!open_.contains(import.id)) continue;
    auto counted = open_.at(import.id).counted();
    PLEDGER_TRY(counted);
    import = std::move(*counted);
  }
  return imports;
}

Imports::Awaiting Imports::awaiting_approval(const Import& import) const {
  Awaiting awaiting;
  if (!open_.contains(import.id)) return awaiting;
  const auto is_its_row = [&](const auto& entry) { return entry.second.import == import.id; };
  for (const auto& [ticket, held] : wallet_.held()) {
    const auto [first, last] = unsettled_.equal_range(filing_name(held->request()));
    if (std::none_of(first, last, is_its_row)) continue;
    ++awaiting.rows;
    awaiting.from_others += held->state().clerk != import.clerk ? 1 : 0;
  }
  return awaiting;
}

std::optional<bool> Imports::counts_as_committed(const ImportId& id,
                                                 const RequestState& state) const {
  const auto setbacks = tables_.setbacks(filing_name(state.request));
  if (!setbacks || open_.contains(id)) return std::nullopt;
  return std::ranges::count(*setbacks, id, &Setback::import) == 0;
}

Imports::Rows Imports::rows_of(const ImportId& id) const {
  return [this, id](size_t first) { return tables_.slice(id, first); };
}

Imports::Rows Imports::rows_in(std::vector<sheets::Row> rows) {
  return [rows = std::move(rows)](size_t first) {
    const size_t end = std::min(first + ImportTables::kSliceRows, rows.size());
    return std::vector(rows.begin() + first, rows.begin() + end);
  };
}

void Imports::walk(Rows rows, Visit visit, Callback<Result<>> done, size_t first) {
  const Instant start = loop_.now();
  const auto slice = rows(first);
  const auto states = slice.and_then([&](const auto& each) { return look_up(each); });
  if (!states) return done(fail(states.error()));
  for (size_t index = 0; index < slice->size(); ++index) {
    if (!visit((*slice)[index], (*states)[index])) return done(Result<>());
  }
  if (slice->size() < ImportTables::kSliceRows) return done(Result<>());
  // A walk takes at most a third of the loop's time.
  loop_.after(2 * (loop_.now() - start),
              lifetime_.guard([this, rows = std::move(rows), visit = std::move(visit),
                               done = std::move(done), next = first + slice->size()]() mutable {
                walk(std::move(rows), std::move(visit), std::move(done), next);
              }));
}

void Imports::on_final(const RequestState& state) {
  revise_setbacks(state);
  std::vector<Place> places;
  while (auto entry = unsettled_.extract(filing_name(state.request))) {
    places.push_back(std::move(entry.mapped()));
  }
  for (const Place& place : places) follow(place, state);
}

Result<std::vector<std::optional<RequestState>>> Imports::look_up(
    std::span<const sheets::Row> rows) const {
  std::vector<std::optional<RequestState>> states;
  for (const sheets::Row& row : rows) {
    auto state = approvals_.find(filing_name(to_wallet(row.request)));
    PLEDGER_TRY(state);
    states.push_back(std::move(*state));
  }
  return states;
}

void Imports::feed_later(const ImportId& id, Duration delay) {
  loop_.after(delay, lifetime_.guard([this, id] {
    // Every error here passes: the wallet is catching up, is full, or waits for disk space.
    if (!feed(open_.at(id))) feed_later(id, kAfterError);
  }));
}

Result<> Imports::feed(Open& open) {
  const ImportId id = open.import.id;
  const size_t first = open.followed;
  const size_t unanswered = first - open.import.tally.final();
  if (first >= open.entered && unanswered >= kMostUnansweredRows + wallet_.held().size()) {
    feed_later(id, kBetweenSlices);
    return {};
  }
  auto rows = tables_.slice(id, first);
  PLEDGER_TRY(rows);
  PLEDGER_CHECK(!rows->empty());
  // The halves of a draw-and-pay go to the desk together, so a slice never ends between them.
  const bool is_last = first + rows->size() == open.import.rows();
  if (!is_last && rows->back().request.operation == pool::Operation::draw) rows->pop_back();
  const size_t end = first + rows->size();
  if (open.entered < end) {
    PLEDGER_TRY(enter(open.import, std::span(*rows).subspan(open.entered - first)));
    open.entered = end;
    tables_.set_entered(id, end);
  }
  const auto states = look_up(*rows);
  PLEDGER_TRY(states);
  if (end < open.import.rows()) feed_later(id, kBetweenSlices);
  for (size_t index = first; index < end; ++index) {
    const std::optional<RequestState>& state = (*states)[index - first];
    PLEDGER_CHECK(state.has_value());
    if (state->outcome) revise_setbacks(*state);  // In case a crash came before the news of it.
    ++open.followed;
    follow({id, index, (*rows)[index - first].request}, *state);  // The last may destroy `open`.
  }
  return {};
}

Result<> Imports::enter(const Import& import, std::span<const sheets::Row> rows) {
  std::vector<wallet::Request> requests;
  for (size_t index = 0; index < rows.size(); ++index) {
    requests.push_back(to_wallet(rows[index].request));
    if (!sheets::begins_pair(rows, index)) continue;
    wallet_.contract<pool::Engine>().pair(to_wallet(rows[index + 1].request));
  }
  return approvals_.enter_many(requests, import.clerk, file_of(import.id), import.is_retry);
}

// Counts the row if it has ended, and otherwise waits for that.
void Imports::follow(const Place& place, const RequestState& state) {
  const RequestName name = filing_name(state.request);
  const std::optional<Ending> ending = ending_of(place.request, state);
  if (auto setbacks = tables_.setbacks(name)) {
    // One may have been filed before a restart.
    const size_t stale =
        std::erase_if(*setbacks, [&](const Setback& old) { return old.import == place.import; });
    const bool is_setback = ending && ending != Ending::committed;
    if (is_setback) setbacks->push_back({place.import, place.index, place.request, *ending});
    if (is_setback || stale > 0) tables_.set_setbacks(name, *setbacks);
  }
  if (!ending) {
    unsettled_.emplace(name, place);
    return;
  }
  Import& import = open_.at(place.import).import;
  ++import.tally[*ending];
  if (!import.finished()) return;
  tables_.put(import);
  tables_.set_entered(place.import, std::nullopt);
  open_.erase(place.import);
}

void Imports::revise_setbacks(const RequestState& state) {
  auto setbacks = tables_.setbacks(filing_name(state.request));
  if (!setbacks || setbacks->empty()) return;
  for (Setback& setback : *setbacks) {
    const Ending ending = ending_of(setback.request, state).value_or(setback.ending);
    if (ending != setback.ending) recount(setback, ending);
    setback.ending = ending;
  }
  std::erase_if(*setbacks, [](const Setback& each) { return each.ending == Ending::committed; });
  tables_.set_setbacks(filing_name(state.request), *setbacks);
}

void Imports::recount(const Setback& setback, Ending ending) {
  const auto move = [&](Tally& tally) {
    PLEDGER_CHECK(tally[setback.ending]-- > 0);
    ++tally[ending];
  };
  if (const auto open = open_.find(setback.import); open != open_.end()) {
    if (setback.index < open->second.followed) move(open->second.import.tally);
  } else if (auto import = tables_.find(setback.import); import && *import) {
    move((*import)->tally);
    tables_.put(**import);
  }
}

}  // namespace pledger::service
