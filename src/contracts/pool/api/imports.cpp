#include "contracts/pool/api/imports.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "contracts/pool/api/imports_upgrade.h"
#include "contracts/pool/api/wiring.h"
#include "contracts/pool/wallet/engine.h"

namespace pledger::service {
namespace {

constexpr std::chrono::milliseconds kBetweenLooks{25};
constexpr std::chrono::milliseconds kBehindAnother{250};
constexpr size_t kRowsSavedAtOnce = 16 * Slicer::kRows;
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
  PLEDGER_TRY(upgrade_imports(wallet_.store()));
  const auto imports = tables_.all();
  PLEDGER_TRY(imports);
  for (const Import& import : *imports) {
    if (import.finished()) continue;
    const auto entered = tables_.entered(import.id);
    PLEDGER_TRY(entered);
    open_[import.id] = {import, *entered};
    wallet_.when_ready(lifetime_.guard([this, id = import.id] { feed_later(id); }));
  }
  return {};
}

void Imports::begin_once(Import import, std::vector<sheets::Row> rows, Source source,
                         Callback<Result<std::optional<Import>>> done) {
  Saving saving{std::move(import), std::move(rows), std::move(source), std::move(done)};
  if (saving_.contains(saving.import.id) || is_counting()) {
    return loop_.after(kBetweenLooks, lifetime_.guard([this, twin = std::move(saving)]() mutable {
      begin_once(std::move(twin.import), std::move(twin.rows), std::move(twin.source),
                 std::move(twin.done));
    }));
  }
  const Result<bool> is_needed = needs_saving(saving);
  if (!is_needed) return saving.done(fail(is_needed.error()));
  if (!*is_needed) return end_saving(saving);
  saving_[saving.import.id] = saving.rows.size();
  save_some(std::make_unique<Saving>(std::move(saving)));
}

Result<bool> Imports::needs_saving(const Saving& saving) const {
  const auto earlier = find(saving.import.id);
  PLEDGER_TRY(earlier);
  // Release 0.1 dropped the rows of a finished import, and the same file brings them back.
  if (*earlier) {
    return tables_.slice(saving.import.id, saving.rows.size() - 1).map([](const auto& last) {
      return last.empty();
    });
  }
  if (wallet_.follower().self() == nullptr) {
    return fail("not_a_member", "the consortium has not admitted this party");
  }
  if (const auto& failure = wallet_.store().failure()) return fail(*failure);
  size_t open_rows = saving.rows.size();
  for (const auto& [id, open] : open_) open_rows += open.import.rows();
  for (const auto& [id, rows] : saving_) open_rows += rows;
  if (open_rows <= kMaxOpenRows) return true;
  return fail("too_many_pending", "earlier files are still in progress: upload this one later");
}

// The import itself is saved last, so a crash meanwhile leaves only rows that nothing reads. The
// next upload of the file writes over them.
void Imports::save_some(std::unique_ptr<Saving> saving) {
  const auto rest = std::span(saving->rows).subspan(saving->saved);
  const auto some = rest.first(std::min(rest.size(), kRowsSavedAtOnce));
  tables_.put_rows(saving->import.id, some, saving->saved);
  saving->saved += some.size();
  if (some.size() == rest.size()) return end_saving(*saving);
  wallet_.store().in_next_slice(lifetime_.guard(
      [this, saving = std::move(saving)]() mutable { save_some(std::move(saving)); }));
}

void Imports::end_saving(Saving& saving) {
  const ImportId& id = saving.import.id;
  saving_.erase(id);
  auto earlier = find(id);
  if (earlier && !*earlier) {
    tables_.put(saving.import);
    tables_.put_source(id, saving.source);
    open_[id] = {saving.import};
    feed_later(id);
  }
  saving.done(std::move(earlier));
}

bool Imports::is_counting() const {
  return wallet_.ready() && !wallet_.store().failure() &&
         std::ranges::any_of(open_, [](const auto& open) { return !open.second.counted(); });
}

Result<std::optional<Import>> Imports::find(const ImportId& id) const {
  const auto open = open_.find(id);
  Result<std::optional<Import>> found = tables_.find(id);
  if (open != open_.end()) found = open->second.counted();
  if (found && *found) **found = retried_.left_open_in(**found);
  return found;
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
    auto counted = open_.contains(import.id) ? open_.at(import.id).counted() : import;
    PLEDGER_TRY(counted);
    import = retried_.left_open_in(std::move(*counted));
  }
  return imports;
}

size_t Imports::count_entered(const Import& import) const {
  const auto found = open_.find(import.id);
  return found != open_.end() ? found->second.entered : import.rows();
}

Imports::Awaiting Imports::awaiting_approval(const Import& import) const {
  const auto found = open_.find(import.id);
  Awaiting awaiting = found != open_.end() ? found->second.awaiting : Awaiting{};
  for (const auto& [index, is_anothers] : held_ahead(import.id)) {
    ++awaiting.rows;
    if (is_anothers) ++awaiting.from_others;
  }
  for (const auto& [clerk, rows] : retried_.held_by_clerk(import.id)) {
    awaiting.rows += rows;
    if (clerk != import.clerk) awaiting.from_others += rows;
  }
  return awaiting;
}

const Imports::HeldAhead& Imports::held_ahead(const ImportId& id) const {
  static const HeldAhead none;
  const auto found = open_.find(id);
  return found != open_.end() ? found->second.held_ahead : none;
}

std::optional<ImportId> Imports::retry_that_awaits(const RequestState& state) const {
  const auto [first, last] = unsettled_.equal_range(filing_name(state.request));
  for (auto entry = first; entry != last; ++entry) {
    if (entry->second.open->import.is_retry) return entry->second.open->import.id;
  }
  return std::nullopt;
}

std::optional<bool> Imports::counts_as_committed(const ImportId& id, size_t index,
                                                 const RequestState& state) const {
  const auto setbacks = tables_.setbacks(filing_name(state.request));
  const auto open = open_.find(id);
  if (!setbacks || (open != open_.end() && index >= open->second.followed)) return std::nullopt;
  const auto [first, last] = unsettled_.equal_range(filing_name(state.request));
  const auto is_own = [&](const auto& entry) { return entry.second.open->import.id == id; };
  if (std::any_of(first, last, is_own)) return false;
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

void Imports::walk(const Call::Ptr& call, Rows rows, Visit visit, Context::Slice done,
                   size_t first) {
  const auto slice = rows(first);
  if (!slice) return call->send_error(slice.error());
  bool goes_on = slice->size() == ImportTables::kSliceRows;
  for (const sheets::Row& row : *slice) {
    const auto state = look_up(row);
    if (!state) return call->send_error(state.error());
    if (visit(row, *state)) continue;
    goes_on = false;
    break;
  }
  if (!goes_on) {
    if (const Result<> ended = done(); !ended) call->send_error(ended.error());
    return;
  }
  context_.in_next_slice(call, [this, call, rows = std::move(rows), visit = std::move(visit),
                                done = std::move(done), next = first + slice->size()]() mutable {
    walk(call, std::move(rows), std::move(visit), std::move(done), next);
    return Result<>();
  });
}

void Imports::on_hold_ended(const RequestState& state) {
  retried_.on_hold_ended(filing_name(state.request));
  forget_held_ahead(state);
  const auto [first, last] = unsettled_.equal_range(filing_name(state.request));
  for (auto entry = first; entry != last; ++entry) set_hold(entry->second, Hold::none);
}

void Imports::on_tried_again(const RequestState& state) {
  const RequestName name = filing_name(state.request);
  if (unsettled_.contains(name)) return;  // A file's row follows this round already.
  revise_setbacks(state);
  if (auto setbacks = tables_.setbacks(name)) retried_.begin(state, std::move(*setbacks), {});
}

void Imports::set_hold(Place& place, Hold hold) {
  Awaiting& awaiting = place.open->awaiting;
  const Hold before = std::exchange(place.hold, hold);
  awaiting.rows += size_t{hold != Hold::none} - size_t{before != Hold::none};
  awaiting.from_others += size_t{hold == Hold::anothers} - size_t{before == Hold::anothers};
}

void Imports::on_final(const RequestState& state) {
  revise_setbacks(state);
  forget_held_ahead(state);
  std::vector<Place> places;
  while (auto entry = unsettled_.extract(filing_name(state.request))) {
    set_hold(entry.mapped(), Hold::none);
    places.push_back(entry.mapped());
  }
  for (const Place& place : places) follow(place, state);
}

Result<std::optional<RequestState>> Imports::look_up(const sheets::Row& row) const {
  return context_.approvals.find(filing_name(to_wallet(row.request)));
}

void Imports::feed_later(const ImportId& id, Duration delay) {
  loop_.after(delay, lifetime_.guard([this, id] {
    wallet_.store().in_next_slice(lifetime_.guard([this, id] {
      // Every error here passes: the wallet is catching up, is full, or waits for disk space.
      if (!feed(open_.at(id))) feed_later(id, kAfterError);
    }));
  }));
}

Result<> Imports::feed(Open& open) {
  const ImportId id = open.import.id;
  const size_t first = open.followed;
  const size_t unanswered = first - open.import.tally.final();
  if (first >= open.entered && unanswered >= kMostUnansweredRows + wallet_.held().size()) {
    feed_later(id, kBetweenLooks);
    return {};
  }
  auto rows = tables_.slice(id, first);
  PLEDGER_TRY(rows);
  PLEDGER_CHECK(!rows->empty());
  // The halves of a draw-and-pay go to the desk together, so a slice never ends between them.
  const bool is_last = first + rows->size() == open.import.rows();
  if (!is_last && rows->back().request.operation == pool::Operation::draw) rows->pop_back();
  const Result<size_t> free_rows = count_free_rows(open, *rows);
  PLEDGER_TRY(free_rows);
  if (*free_rows == 0) {
    const Result<bool> has_looked = look_ahead(open);
    PLEDGER_TRY(has_looked);
    feed_later(id, *has_looked ? kBetweenLooks : kBehindAnother);
    return {};
  }
  rows->resize(*free_rows);
  const size_t end = first + rows->size();
  if (open.entered < end) {
    PLEDGER_TRY(enter(open.import, open.entered, std::span(*rows).subspan(open.entered - first)));
    open.entered = end;
    tables_.set_entered(id, end);
  }
  std::vector<RequestState> states;
  for (const sheets::Row& row : *rows) {
    auto state = look_up(row);
    PLEDGER_TRY(state);
    PLEDGER_CHECK(state->has_value());
    states.push_back(std::move(**state));
  }
  if (end < open.import.rows()) feed_later(id);
  for (size_t index = first; index < end; ++index) {
    const RequestState& state = states[index - first];
    if (state.outcome) revise_setbacks(state);  // In case a crash came before the news of it.
    ++open.followed;
    open.held_ahead.erase(uint32_t(index));
    const pool::LedgerRequest& asked = (*rows)[index - first].request;
    // The last may destroy `open`.
    follow({&open, asked.amount, uint32_t(index), asked.to, asked.operation}, state);
  }
  return {};
}

// Whether the row has been tried again since the retry was asked for: by a colleague, or by this
// very retry before the wallet was restored. It then takes that answer.
Result<bool> Imports::has_moved_on(const Import& retry, size_t index,
                                   const sheets::Row& row) const {
  const auto round = tables_.round(retry.id, index);
  const auto state = look_up(row);
  PLEDGER_TRY(round);
  PLEDGER_TRY(state);
  if (!*state) return false;
  // Release 0.3 saved no rounds, which leaves only the times to go by.
  return *round ? (*state)->request.round > **round : (*state)->entered_ms > retry.entered_ms;
}

// The wallet keeps the order only within one file. So an import must not overtake another that has
// rows left, and enter them for it. It stops at the first row that the other has under way, whose
// answer depends on no row that either has yet to enter.
Result<size_t> Imports::count_free_rows(const Open& open, std::span<const sheets::Row> rows) const {
  std::set<wallet::FileId> being_entered;
  for (const auto& [id, other] : open_) {
    if (other.entered < other.import.rows()) being_entered.insert(file_of(id));
  }
  being_entered.erase(file_of(open.import.id));
  if (being_entered.empty()) return rows.size();
  for (size_t index = 0; index < rows.size(); ++index) {
    if (open.followed + index < open.entered) continue;
    const RequestName name = filing_name(to_wallet(rows[index].request));
    const auto file = wallet_.file_awaiting(name.first, name.second);
    PLEDGER_TRY(file);
    if (!being_entered.contains(*file)) continue;
    // Its uploader must learn that it awaits approval.
    const auto state = look_up(rows[index]);
    PLEDGER_TRY(state);
    if (*state && (*state)->is_held) continue;
    return index > 0 && sheets::begins_pair(rows, index - 1) ? index - 1 : index;
  }
  return rows.size();
}

// An import that waits for another may do so until a row is approved. If it has that row too, its
// uploader must learn of it. This only counts, and has no say in when a row is entered.
Result<bool> Imports::look_ahead(Open& open) {
  if (wallet_.held().empty()) return false;
  if (open.newest_hold == 0 || open.looked_ahead >= open.import.rows()) {
    const wallet::Ticket newest = wallet_.held().rbegin()->first;
    if (newest <= open.newest_hold) return false;
    open.newest_hold = newest;
    open.looked_ahead = 0;
  }
  open.looked_ahead = std::max(open.looked_ahead, open.followed);
  const auto rows = tables_.slice(open.import.id, open.looked_ahead);
  PLEDGER_TRY(rows);
  for (const sheets::Row& row : *rows) {
    const auto state = look_up(row);
    PLEDGER_TRY(state);
    const auto index = uint32_t(open.looked_ahead++);
    if (!*state || !(*state)->is_held || ending_of(row.request, **state)) continue;
    if (open.held_ahead.emplace(index, (*state)->clerk != open.import.clerk).second) {
      seen_held_.emplace(filing_name((*state)->request), std::pair(open.import.id, index));
    }
  }
  return true;
}

void Imports::forget_held_ahead(const RequestState& state) {
  if (seen_held_.empty()) return;
  while (const auto entry = seen_held_.extract(filing_name(state.request))) {
    const auto& [id, index] = entry.mapped();
    if (const auto open = open_.find(id); open != open_.end()) open->second.held_ahead.erase(index);
  }
}

Result<> Imports::enter(const Import& import, size_t first, std::span<const sheets::Row> rows) {
  std::vector<wallet::Request> requests;
  std::vector<wallet::Request> payments;
  auto& engine = wallet_.contract<pool::Engine>();
  bool follows_its_draw = false;
  bool must_wait = false;
  for (size_t index = 0; index < rows.size(); ++index) {
    const bool may_be_done = !std::exchange(follows_its_draw, false) && import.is_retry;
    const Result<bool> is_done =
        may_be_done ? has_moved_on(import, first + index, rows[index]) : false;
    PLEDGER_TRY(is_done);
    if (!*is_done) requests.push_back(to_wallet(rows[index].request));
    if (!sheets::begins_pair(rows, index)) continue;
    payments.push_back(to_wallet(rows[index + 1].request));
    if (!import.is_retry || *is_done) continue;
    // Ending the last attempt may take a round of the payment, which is not a try of this row.
    follows_its_draw = true;
    const auto ending = engine.end_last_attempt(wallet_, payments.back());
    PLEDGER_TRY(ending);
    must_wait |= ending->has_value();
  }
  if (must_wait) return fail("catching_up", "an earlier attempt is still being withdrawn");
  // A request from after a removal or a restore would pass for a namesake's. Other rows keep their
  // own time, which tells apart the entries of two copies that go on with one file.
  const bool is_orphan = may_have_changed_hands(context_, import.clerk, import.entered_ms);
  const auto entered_ms = is_orphan ? std::optional(import.entered_ms) : std::nullopt;
  return engine.enter_pairs(wallet_, payments, [&] {
    return context_.approvals.enter_many(requests, import.clerk, file_of(import.id),
                                         import.is_retry, entered_ms);
  });
}

// Counts the row if it has ended, and otherwise waits for that.
void Imports::follow(Place place, const RequestState& state) {
  const RequestName name = filing_name(state.request);
  Import& import = place.open->import;
  const ImportId id = import.id;
  const pool::LedgerRequest asked{place.operation, state.request.ref, place.amount, place.to};
  const std::optional<Ending> ending = ending_of(asked, state);
  if (!ending && state.request.round > 0) revise_setbacks(state);
  if (auto setbacks = tables_.setbacks(name)) {
    // One may have been filed before a restart.
    const size_t stale =
        std::erase_if(*setbacks, [&](const Setback& old) { return old.import == id; });
    const bool is_setback = ending && ending != Ending::committed;
    if (is_setback) setbacks->push_back({id, place.index, asked, *ending});
    if (is_setback || stale > 0) tables_.set_setbacks(name, *setbacks);
    if (!ending)
      retried_.begin(state, std::move(*setbacks),
                     import.is_retry ? std::optional(id) : std::nullopt);
  }
  if (!ending) {
    if (state.is_held)
      set_hold(place, state.clerk == import.clerk ? Hold::uploaders : Hold::anothers);
    unsettled_.emplace(name, place);
    on_row_open(state);
    return;
  }
  ++import.tally[*ending];
  if (!import.finished()) return;
  tables_.put(import);
  tables_.set_entered(id, std::nullopt);
  open_.erase(id);
}

void Imports::revise_setbacks(const RequestState& state) {
  retried_.end(filing_name(state.request));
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
