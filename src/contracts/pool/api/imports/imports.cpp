#include "contracts/pool/api/imports/imports.h"
#include "contracts/pool/wallet/judge/limits.h"

#include <ranges>

#include "base/check.h"
#include "contracts/pool/api/imports/row_stakes.h"
#include "contracts/pool/api/plugin.h"
#include "contracts/pool/api/upgrade/imports_upgrade.h"
#include "contracts/pool/api/wiring.h"
#include "contracts/pool/rules/wire.h"
#include "contracts/pool/wallet/engine.h"
#include "notes/ref.h"
#include "service/api/lookalikes.h"
#include "service/api/orders.h"
#include "wallet/requests/like_index.h"

namespace pledger::service {
namespace {

constexpr std::chrono::milliseconds kBetweenLooks{25};
constexpr size_t kRowsSavedAtOnce = 16 * Slicer::kRows;
constexpr std::chrono::seconds kAfterError{1};
// A file that is saved will be entered whatever happens, so its caller need not see that through.
constexpr size_t kMostEnteredBeforeAnswer = 128 * Slicer::kRows;

// It never ends between the halves of a draw-and-pay.
Result<std::vector<sheets::Row>> whole_slice(const Imports::Rows& rows, size_t first) {
  auto slice = rows(first);
  const bool may_part = slice && slice->size() == ImportTables::kSliceRows &&
                        slice->back().request.operation == pool::Operation::draw;
  if (may_part) slice->pop_back();
  return slice;
}

// Only requests that may be one share a key.
notes::LikenessKeys keys_of(const pool::LedgerRequest& request) {
  const notes::LikenessKeys forms = notes::keys_of(notes::forms_of(notes::plain_ref(request.ref)));
  notes::LikenessKeys keys;
  for (const notes::Amount sum : std::set{request.amount, whole_sum_of(request)}) {
    const auto with_content = [&](uint64_t key) {
      return absl::HashOf(key, request.operation, sum.cents, request.to);
    };
    std::ranges::transform(forms.filed, std::back_inserter(keys.filed), with_content);
    std::ranges::transform(forms.sought, std::back_inserter(keys.sought), with_content);
  }
  return keys;
}

uint64_t hash_of_reference(const pool::LedgerRequest& request) {
  return absl::HashOf(filing_name(to_wallet(request)).first, notes::plain_ref(request.ref));
}

}  // namespace

void Imports::Index::add(std::span<const sheets::Row> rows, size_t first) {
  for (const sheets::Row& row : rows) {
    if (const auto line = pool::judging::line_switched_by(row.request))
      last_switches[{row.request.operation, *line}] = first;
    for (const uint64_t key : keys_of(row.request).filed) by_likeness.emplace(key, first);
    references.insert(hash_of_reference(row.request));
    ++first;
  }
}

std::vector<uint32_t> Imports::Index::find(const notes::LikenessKeys& keys, size_t from) const {
  std::vector<uint32_t> places;
  for (const uint64_t key : keys.sought) {
    for (auto at = by_likeness.lower_bound(key); at != by_likeness.end() && at->first == key &&
                                                 places.size() <= wallet::LikeIndex::kMostHits;
         ++at) {
      if (at->second >= from) places.push_back(at->second);
    }
  }
  return places;
}

Result<> Imports::load() {
  PLEDGER_TRY(upgrade_imports(wallet_.store()));
  auto imports = tables_.all();
  PLEDGER_TRY(imports);
  const auto turned_away = tables_.turned_away();
  PLEDGER_TRY(turned_away);
  for (const auto& [id, row, why] : *turned_away) turned_away_[{id, row}] = why;
  std::ranges::stable_sort(*imports, {}, &Import::entered_ms);
  for (const Import& import : *imports) {
    if (import.is_retry) retries_[file_of(import.id)] = import.id;
    const auto entered = tables_.entered(import);
    PLEDGER_TRY(entered);
    if (*entered == import.requests()) continue;
    Entering& file = entering_[import.id] = {import, *entered};
    for (size_t first = *entered; first < import.requests(); first += ImportTables::kSliceRows) {
      const auto rows = tables_.slice(import.id, first);
      PLEDGER_TRY(rows);
      file.index.add(*rows, first);
    }
    join_queue(file);
    wallet_.when_ready(lifetime_.guard([this, id = import.id] { enter_later(id); }));
  }
  return {};
}

void Imports::begin_once(Saving saving) {
  if (saving_.contains(saving.import.id)) {
    return loop_.after(kBetweenLooks, lifetime_.guard([this, twin = std::move(saving)]() mutable {
      begin_once(std::move(twin));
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
  PLEDGER_TRY(wallet_.follower().check_key());
  if (const auto& failure = wallet_.store().failure()) return fail(*failure);
  PLEDGER_TRY(context_.setup.check_quota());
  size_t open_rows = saving.rows.size() + wallet_.pending().size() + wallet_.held().size();
  for (const auto& [id, file] : entering_) open_rows += file.import.requests() - file.entered;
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
  saving->index.add(some, saving->saved);
  saving->saved += some.size();
  if (some.size() == rest.size()) return end_saving(*saving);
  wallet_.store().in_next_slice(lifetime_.guard(
      [this, saving = std::move(saving)]() mutable { save_some(std::move(saving)); }));
}

void Imports::end_saving(Saving& saving) {
  const ImportId& id = saving.import.id;
  saving_.erase(id);
  if (const Result<> allowed = saving.call->check_may_resume(); !allowed)
    return saving.done(fail(allowed.error()));
  saving.call->is_owed_an_answer = true;
  auto earlier = find(id);
  if (earlier && !*earlier) {
    tables_.put(saving.import);
    tables_.put_source(id, saving.source);
    context_.recent_calls.note(*saving.call, encode(id));
    if (saving.import.is_retry) retries_[file_of(id)] = id;
    entering_[id] = {.import = saving.import, .index = std::move(saving.index)};
    join_queue(entering_[id]);
    size_t& rows = entering_[id].rows.emplace(saving.rows.size());
    for (size_t at = 0; at < saving.rows.size(); ++at)
      rows -= sheets::begins_pair(saving.rows, at) ? 1 : 0;
    enter_later(id);
  }
  const auto file = entering_.find(id);
  if (file == entering_.end() || !wallet_.ready()) return saving.done(std::move(earlier));
  file->second.waiting.emplace_back(std::bind_front(std::move(saving.done), std::move(earlier)));
}

void Imports::join_queue(const Entering& file) {
  queue_.push_back(file.import.id);
  if (!file.index.last_switches.empty())
    wallet_.contract<pool::Engine>().uploads().expect(file_of(file.import.id));
}

void Imports::announce(const std::shared_ptr<const Offered>& upload) {
  std::erase_if(announced_, [](const auto& each) { return each.expired(); });
  announced_.push_back(upload);
}

std::optional<Imports::Progress> Imports::progress(const ImportId& id) const {
  const auto file = entering_.find(id);
  if (file == entering_.end() || !file->second.rows) return std::nullopt;
  return Progress{file->second.entered, *file->second.rows};
}

std::vector<ImportId> Imports::being_entered() const {
  const auto ids = std::views::keys(entering_);
  return {ids.begin(), ids.end()};
}

bool Imports::is_in_another_file(const ImportId& own, const pool::LedgerRequest& request) const {
  return std::ranges::any_of(entering_, [&](const auto& file) {
    return file.first != own && file.second.index.references.contains(hash_of_reference(request));
  });
}

Result<std::vector<wallet::Request>> Imports::unentered_like(const wallet::Request& request) const {
  std::vector<wallet::Request> found;
  if (announced_.empty() && entering_.empty()) return found;
  const notes::LikenessKeys keys = keys_of(pool::from_wallet(request));
  size_t hits = 0;
  const auto add_if_alike = [&](const pool::LedgerRequest& row) {
    ++hits;
    if (notes::plain_ref(request.ref) != notes::plain_ref(row.ref)) found.push_back(to_wallet(row));
  };
  for (const auto& each : announced_) {
    const std::shared_ptr<const Offered> upload = each.lock();
    if (!upload) continue;
    for (const uint32_t at : upload->index.find(keys)) add_if_alike(upload->rows[at].request);
  }
  for (const auto& [id, file] : entering_) {
    for (const uint32_t at : file.index.find(keys, file.entered)) {
      const auto rows = tables_.slice(id, at);
      PLEDGER_TRY(rows);
      add_if_alike(rows->at(0).request);
    }
  }
  if (hits <= wallet::LikeIndex::kMostHits) return found;
  return fail("lookalike",
              "this may repeat one of very many rows of a file whose references are nearly the "
              "same: use the right reference, or state that this one is different");
}

// The judge lets a request wait only for one that reached the desk first.
Result<> Imports::check_awaits_no_row(const wallet::Request& request) const {
  using enum pool::Operation;
  const pool::Operation operation = pool::from_wallet(request.operation);
  if ((operation != resume && operation != extend && operation != reprice) || !request.to)
    return {};
  for (const auto& [id, file] : entering_) {
    const auto& switches = file.index.last_switches;
    const auto last = switches.find({operation == resume ? stop : operation, *request.to});
    if (last == switches.end() || last->second < file.entered) continue;
    return fail("busy",
                "an earlier file that changes this line is still being entered: try again in a "
                "moment");
  }
  return {};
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
  return imports;
}

std::optional<ImportId> Imports::retry_that_awaits(const RequestState& state) const {
  if (retries_.empty() || state.outcome) return std::nullopt;
  const wallet::RecordView record = wallet_.contract<pool::Engine>().record_of(state.request);
  const auto retry = retries_.find(record->saved.file);
  return retry != retries_.end() ? std::optional(retry->second) : std::nullopt;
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

void Imports::walk(const Call::Ptr& call, Rows rows, Pairs pairs, Visit visit, Context::Slice done,
                   std::optional<ImportId> saved, size_t first) {
  const auto slice = whole_slice(rows, first);
  if (!slice) return call->send_error(slice.error());
  bool goes_on = true;
  for (std::span rest = *slice; goes_on && !rest.empty();) {
    const auto row = saved ? look_up(*saved, first + slice->size() - rest.size(), rest)
                           : look_up(pairs == Pairs::whole ? rest : rest.first(1));
    if (!row) return call->send_error(row.error());
    goes_on = visit(*row);
    rest = rest.subspan(row->is_pair ? 2 : 1);
  }
  if (!goes_on || slice->size() + 1 < ImportTables::kSliceRows) {
    if (const Result<> ended = done(); !ended) call->send_error(ended.error());
    return;
  }
  context_.in_next_slice(call, [=, this, rows = std::move(rows), visit = std::move(visit),
                                done = std::move(done), next = first + slice->size()]() mutable {
    walk(call, std::move(rows), pairs, std::move(visit), std::move(done), saved, next);
    return Result<>();
  });
}

Result<std::optional<RequestState>> Imports::look_up(const sheets::Row& row) const {
  const wallet::Request request = to_wallet(row.request);
  auto newest = context_.approvals.find(filing_name(request));
  if (!newest || !*newest || (*newest)->request.round == 0) return newest;
  // A row that has repaid stays so, whatever a clerk has since tried under its reference.
  auto lasting = wallet_.find_lasting_commit(request);
  return !lasting || *lasting ? lasting : newest;
}

Result<WholeRow> Imports::look_up(const ImportId& id, size_t index,
                                  std::span<const sheets::Row> rows) const {
  auto whole = look_up(rows);
  PLEDGER_TRY(whole);
  // A payment's other answer may have taken the reference after this one failed.
  if (is_answer(whole->row.request.operation) && whole->ending() == Ending::conflict) {
    auto own = find_answer(context_, name_of(to_wallet(whole->row.request)));
    PLEDGER_TRY(own);
    whole->state = std::move(*own);
  }
  if (const auto why = turned_away_.find({id, whole->row.number});
      why != turned_away_.end() && !has_come_in_since(id, *whole)) {
    whole->why_turned_away = why->second;
  }
  // Until a retry's row is entered, its reference shows the round before.
  const auto file = entering_.find(id);
  const bool was_entered = file == entering_.end() || index < file->second.entered;
  const pool::LedgerRequest& asked = whole->row.request;
  if (!whole->state && was_entered && !whole->why_turned_away &&
      wallet_.losses().has_dropped(to_wallet(asked.operation), asked.ref)) {
    whole->why_turned_away = "a recovery of the ledger lost it, and it has been given up";
  }
  const bool is_ahead = !was_entered && file->second.import.is_retry;
  if (is_ahead || whole->why_turned_away) whole->state.reset();
  return whole;
}

// The reference of a retry's row shows the round before until then, which came to nothing.
bool Imports::has_come_in_since(const ImportId& id, const WholeRow& turned_away) const {
  if (!turned_away.state || turned_away.ending() == Ending::conflict) return false;
  return !retries_.contains(file_of(id)) ||
         !wallet_.contract<pool::Engine>().may_try_again(*turned_away.state);
}

Result<WholeRow> Imports::look_up(std::span<const sheets::Row> rows) const {
  const auto& engine = wallet_.contract<pool::Engine>();
  const bool is_pair = sheets::begins_pair(rows, 0);
  WholeRow whole{rows[is_pair ? 1 : 0], is_pair};
  auto pay = look_up(whole.row);
  PLEDGER_TRY(pay);
  std::optional<RequestState>& state = whole.state = std::move(*pay);
  if (state && engine.awaits_held_draw(*state)) {
    state->is_held = true;
    state->clerk.clear();
  }
  if (!is_pair || !state || !engine.may_try_again(*state)) return whole;

  // The draw has the reason for a failure, or may itself be what is in the way.
  const auto draw = look_up(rows.front());
  PLEDGER_TRY(draw);
  if (!*draw) return whole;
  const auto last_try = wallet_.find_last_try((*draw)->request.operation, (*draw)->request.ref);
  PLEDGER_TRY(last_try);
  if (engine.may_try_again(**last_try)) {
    if (state->outcome != wallet::Outcome::withdrawn || !state->declined_by.empty()) return whole;
    state->outcome = (*last_try)->outcome;
    state->declined_by = (*last_try)->declined_by;
  } else if ((*draw)->request.amount != whole.row.request.amount && !has_served(**draw, *state)) {
    state = *draw;
  }
  return whole;
}

bool Imports::is_held_as_its_own(const Import& import, const WholeRow& row) const {
  if (!row.state || !row.state->is_held || row.state->clerk != import.clerk) return false;
  const wallet::Request& request = row.state->request;
  const wallet::RecordView record = wallet_.find_unsealed(request.operation, request.ref);
  const bool is_half = record->second || !record->first.expired();
  return row.is_pair ? is_half || record->saved.round_of_first : !is_half;
}

void Imports::enter_later(const ImportId& id, Duration delay) {
  auto enter = lifetime_.guard([this, id] {
    Entering& file = entering_.at(id);
    const Entering& first = entering_.at(queue_.front());
    if (first.entered >= kMostEnteredBeforeAnswer) {
      for (Task& task : std::exchange(file.waiting, {})) task();
    }
    const bool is_its_turn = &first == &file;
    if (!is_its_turn && !is_held_up_) return enter_later(id, kBetweenLooks);
    // Every error here passes: the wallet is catching up, is full, or waits for disk space.
    if (is_its_turn) is_held_up_ = !enter_what_fits(file);
    const bool is_whole = file.entered == file.import.requests();
    if (!is_whole && !is_held_up_) return enter_later(id);
    std::vector<Task> waiting = std::exchange(file.waiting, {});
    if (is_whole) {
      entering_.erase(id);
      queue_.pop_front();
      wallet_.contract<pool::Engine>().uploads().on_whole(file_of(id));
    } else {
      enter_later(id, kAfterError);
    }
    for (Task& task : waiting) task();
  });
  loop_.after(delay, lifetime_.guard([this, enter] { wallet_.store().in_next_slice(enter); }));
}

// A wallet may have less room than a whole slice takes.
Result<> Imports::enter_what_fits(Entering& file) {
  for (size_t most = pool::judging::kLimits.rows_entered;; most /= 2) {
    Result<> entered = enter_some(file, most);
    if (entered || entered.error().code != "too_many_pending" || most == 1) return entered;
  }
}

void Imports::turn_away(const ImportId& id, const sheets::Row& row, const std::string& why) {
  if (turned_away_.try_emplace({id, row.number}, why).second)
    tables_.put(ImportTables::TurnedAway{id, row.number, why});
}

// When a clerk last stated that the row is a request of its own, at any upload of its file, or 0.
Result<uint64_t> Imports::stated_different_at(const ImportId& id, uint32_t row) const {
  const auto origin = tables_.origin(id);
  PLEDGER_TRY(origin);
  return *origin ? stated_different_at(**origin, row) : tables_.stated_different_at(id, row);
}

// An old image sought the file's lookalikes in books that lacked some requests. And a clerk may
// have entered a row that was turned away or corrected, spelt otherwise, before its retry. And
// another copy of the wallet may have got one through since the upload.
void Imports::turn_away_if_alike(const Entering& file, std::span<const sheets::Row> halves,
                                 bool try_again) {
  const Import& import = file.import;
  const bool was_restored = context_.audit_trail.was_restored_since(import.entered_ms);
  if (!import.is_retry && !was_restored && context_.restore.is_only_copy()) return;
  for (const sheets::Row& half : halves) {
    const auto state = look_up(half);
    if (!state) continue;
    if (!import.is_retry && was_restored) {
      if (*state || !may_repeat_a_forgotten_one(wallet_, to_wallet(half.request))) continue;
      turn_away(
          import.id, half,
          "it may repeat a request from before the restore, whose reference is nearly the same");
      continue;
    }
    // The upload compared the file's rows with each other. A clerk's word that a row is different
    // covers what had been entered by then.
    const auto is_excused = [&](const RequestState& other) {
      const auto is_it = [&](uint32_t at) {
        const auto rows = tables_.slice(import.id, at);
        return rows && same_content(to_wallet(rows->at(0).request), other.request) &&
               notes::plain_ref(rows->at(0).request.ref) == notes::plain_ref(other.request.ref);
      };
      return std::ranges::any_of(file.index.find(keys_of(pool::from_wallet(other.request))),
                                 is_it) ||
             (other.entered_ms > 0 &&
              other.entered_ms <= stated_different_at(import.id, half.number).value_or(0));
    };
    const wallet::Request asked = to_wallet(half.request);
    if (!import.is_retry) {
      if (*state || check_unlike_unseen_others(wallet_, asked, is_excused)) continue;
      turn_away(import.id, half,
                "it may repeat a request that another copy of the wallet has entered, whose "
                "reference is nearly the same");
      continue;
    }
    const Result<> unlike = check_unlike_others(context_, asked, {try_again}, is_excused);
    if (!unlike) turn_away(import.id, half, unlike.error().message);
  }
}

// Time or a recovery can spoil a row after any check of its file. A repeat needs no check.
void Imports::turn_away_if_spoilt(const ImportId& id, const sheets::Row& row, bool try_again) {
  const auto& engine = wallet_.contract<pool::Engine>();
  const wallet::Follower& follower = wallet_.follower();
  if (!wallet_.ready() || follower.self() == nullptr) return;
  const wallet::Request request = to_wallet(row.request);
  const Result<> fits = engine.check(*follower.head(), *follower.self(), request).and_then([&] {
    return context_.approvals.claims.check_not_reserved(request);
  });
  if (fits || fits.error().code == "catching_up" || fits.error().code == "storage") return;
  const auto state = look_up(row);
  if (!state) return;
  const bool is_repeat = *state && ending_of(row.request, **state) != Ending::conflict &&
                         !(try_again && engine.may_try_again(**state));
  if (!is_repeat) turn_away(id, row, fits.error().message);
}

Result<> Imports::enter_some(Entering& file, size_t most) {
  const Import& import = file.import;
  auto rows = whole_slice(rows_of(import.id), file.entered);
  PLEDGER_TRY(rows);
  PLEDGER_CHECK(!rows->empty());
  size_t origin_read = file.origin_read;
  const auto open = open_rows_among(*rows, import.id, origin_read);
  PLEDGER_TRY(open);
  auto above = open->begin();
  // A request from after a removal or a restore would pass for a namesake's. Other rows keep their
  // own time, which tells apart the entries of two copies that go on with one file.
  const bool is_orphan = may_have_changed_hands(context_, import.clerk, import.entered_ms);
  std::vector<wallet::Order> orders;
  const auto ask_for = [&](const sheets::Row& row) -> wallet::Order& {
    return orders.emplace_back(wallet::order_of(to_wallet(row.request), import.clerk));
  };
  size_t index = 0;
  for (; index < std::min(rows->size(), most); ++index) {
    const bool is_pair = sheets::begins_pair(*rows, index);
    const sheets::Row& row = (*rows)[is_pair ? ++index : index];
    for (; above != open->end() && above->number < row.number; ++above) ask_for(*above);
    const Result<bool> is_done =
        import.is_retry ? has_moved_on(import, file.entered + index, row) : true;
    PLEDGER_TRY(is_done);
    turn_away_if_spoilt(import.id, row, /*try_again=*/!*is_done);
    turn_away_if_alike(file, std::span(*rows).first(index + 1).last(is_pair ? 2 : 1),
                       /*try_again=*/!*is_done);
    if (turned_away_.contains({import.id, row.number})) continue;
    // A row that has repaid must not wait for a later try under its reference.
    const wallet::Request asked = to_wallet(row.request);
    const wallet::RecordView newest = wallet_.find_unsealed(asked.operation, asked.ref);
    if (newest && !newest->is_decided() &&
        wallet_.find_lasting_commit(asked).value_or(std::nullopt)) {
      continue;
    }
    wallet::Order& order = ask_for(row);
    order.is_pair = is_pair;
    order.try_again = !*is_done;
    if (is_orphan) order.entered_ms = import.entered_ms;
  }
  if (index == rows->size()) std::for_each(above, open->end(), ask_for);
  if (const auto& threshold = context_.approvals.threshold()) {
    RowStakes stakes;
    for (wallet::Order& order : orders)
      order.needs_approval = stakes.of_next(engine_of(context_), order.request()) > *threshold;
  }
  PLEDGER_TRY(context_.approvals.enter_many(std::move(orders), file_of(import.id)));
  if (index == rows->size()) file.origin_read = origin_read;
  tables_.set_entered(import.id, file.entered += index);
  return {};
}

// A retry asks for the open rows of its origin too, so that its own keep their order among those.
// This takes the origin's slice from `read` on, and cuts `rows` short where that ends.
Result<std::vector<sheets::Row>> Imports::open_rows_among(std::vector<sheets::Row>& rows,
                                                          const ImportId& retry,
                                                          size_t& read) const {
  std::vector<sheets::Row> open;
  const auto origin = tables_.origin(retry);
  PLEDGER_TRY(origin);
  if (!*origin) return open;
  const auto slice = whole_slice(rows_of(**origin), read);
  PLEDGER_TRY(slice);
  if (slice->empty()) return open;
  for (const sheets::Row& row : *slice) {
    const auto state = look_up(row);
    PLEDGER_TRY(state);
    if (*state && !ending_of(row.request, **state)) open.push_back(row);
  }
  read += slice->size();
  std::erase_if(rows, [&](const sheets::Row& row) { return row.number > slice->back().number; });
  return open;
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

}  // namespace pledger::service
