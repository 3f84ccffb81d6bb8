#include "contracts/pool/api/imports/import_counts.h"

#include <absl/hash/hash.h>

#include <numeric>

#include "contracts/pool/api/wiring.h"
#include "notes/ref.h"

namespace pledger::service {
namespace {

using pool::PaymentStatus;

size_t hash_of_ref(const std::string& ref) { return absl::HashOf(notes::plain_ref(ref)); }

ImportCounts::Kind kind_of(const pool::Payment& payment) {
  if (payment.status == PaymentStatus::awaiting) return ImportCounts::awaiting_bank;
  return payment.status == PaymentStatus::accepted ? ImportCounts::accepted_by_bank
                                                   : ImportCounts::returned;
}

bool may_be_corrected(pool::Operation operation) {
  return operation == pool::Operation::pay || operation == pool::Operation::write_off;
}

}  // namespace

void ImportCounts::count(const Call::Ptr& call, const Import& import,
                         Callback<const Counts&> done) {
  const auto last = imports_.tables().slice(import.id, import.requests() - 1);
  if (!last) return call->send_error(last.error());
  File& file = files_.try_emplace(import.id, import, last->empty()).first->second;
  if (file.lacks_rows && !last->empty()) {  // The same file has brought them back.
    absl::erase_if(by_ref_, [&](const auto& key) { return std::get<File*>(key) == &file; });
    file = {import};
  }
  for (const auto& refs = engine().corrected_refs(); corrections_seen_ < refs.size();)
    mark_stale(refs[corrections_seen_++]);
  const auto& losses = context_.wallet.losses().all();
  for (auto loss = losses.upper_bound(losses_seen_); loss != losses.end(); ++loss) {
    mark_stale(loss->second.state.request.ref);
    losses_seen_ = loss->first;
  }
  const auto progress = imports_.progress(import.id);
  const size_t entered = progress ? progress->requests_entered : import.requests();
  const Result<> begun = refresh(
      call, file, 0, entered, [this, call, &file, progress, done = std::move(done)]() mutable {
        const Result<HubShare> share = HubShare::load(context_.wallet.store());
        if (!share) return call->send_error(share.error());
        Counts counts = file.counts;
        add_acceptances(file, *share, counts);
        for (const auto& [borrower, row] : file.last_switches) {
          const bool is_undone =
              row.ending() == Ending::committed && engine().undoing_of(*row.state);
          if (is_undone) counts.switched_back.insert(row.row.number);
        }
        if (progress) {
          counts.rows[pending] +=
              progress->rows - std::reduce(counts.rows.begin(), counts.rows.end());
        } else {
          counts.rows[plain] += file.import.requests() - file.read;
        }
        done(counts);
      });
  if (!begun) call->send_error(begun.error());
}

void ImportCounts::follow_closings(File& file) const {
  const auto book = engine().lending().loans();
  if (!book || file.accepted.empty()) return;
  const pool::Closings& closings = (*book)->closings();
  const auto look_again_at = [this](auto& entry) {
    entry.second.is_closed = is_closed(context_, pool::parse_place(entry.first).value());
  };
  const auto recent = closings.since(std::exchange(file.closings_seen, closings.count()));
  if (!recent) return void(std::ranges::for_each(file.accepted, look_again_at));
  for (const pool::Place& id : *recent) {
    if (const auto found = file.accepted.find(to_string(id)); found != file.accepted.end())
      look_again_at(*found);
  }
}

// Only those that may be called off are looked up in the store.
void ImportCounts::add_acceptances(File& file, const HubShare& share, Counts& counts) const {
  follow_closings(file);
  for (auto& [id, acceptance] : file.accepted) {
    if (acceptance.is_called_off ||
        context_.wallet.find_unsealed(to_wallet(pool::Operation::cancel), id)) {
      acceptance.is_called_off = is_called_off(context_, id);
    }
    const bool is_nobodys = acceptance.is_called_off || acceptance.is_closed;
    const HubShare::Taker taker = share.taker_of(context_, acceptance.position);
    ++(is_nobodys                           ? counts.called_off
       : taker == HubShare::Taker::hub      ? counts.for_hub
       : taker == HubShare::Taker::in_doubt ? counts.in_doubt
                                            : counts.acceptances[acceptance.entry]);
  }
}

void ImportCounts::on_changed(const RequestState& state) {
  if (state.request.operation == to_wallet(pool::Operation::cancel)) {
    for (auto& [id, file] : files_) {
      const auto found = file.accepted.find(state.request.ref);
      if (found != file.accepted.end()) found->second.is_called_off = true;
    }
  }
  mark_stale(state.request.ref);
}

void ImportCounts::mark_stale(const std::string& ref) {
  if (by_ref_.empty()) return;
  const size_t hash = hash_of_ref(ref);
  for (auto next = by_ref_.lower_bound({hash, nullptr, 0}); next != by_ref_.end(); ++next) {
    const auto& [its_hash, file, index] = *next;
    if (its_hash != hash) return;
    file->stale.insert(index);
  }
}

Result<> ImportCounts::refresh(const Call::Ptr& call, File& file, uint32_t first, size_t entered,
                               Task done) {
  const Result<uint32_t> next = first < file.read ? look_again(file, first) : read_on(file);
  PLEDGER_TRY(next);
  if (*next == first || *next >= entered) {
    done();
    return {};
  }
  context_.in_next_slice(
      call, [this, call, &file, next = *next, entered, done = std::move(done)]() mutable {
        return refresh(call, file, next, entered, std::move(done));
      });
  return {};
}

// It passes over many rows that are as they were, or reads the rows from one that is not.
Result<uint32_t> ImportCounts::look_again(File& file, uint32_t first) {
  constexpr size_t kMostPassed = 32 * Slicer::kRows;
  auto next = file.followed.lower_bound(first);
  for (size_t passed = 0;; ++passed, ++next) {
    if (next == file.followed.end()) return file.read;
    if (passed == kMostPassed) return next->first;
    if (has_changed(file, next->first, next->second)) break;
  }
  first = next->first;
  const auto rows = imports_.rows_of(file.import.id)(first);
  PLEDGER_TRY(rows);
  // The last could be half of a pair.
  const auto count = uint32_t(std::min(rows->size(), ImportTables::kSliceRows - 1));
  for (uint32_t at = 0; at < count; ++at) {
    const auto each = file.followed.find(first + at);
    if (each == file.followed.end() || !has_changed(file, each->first, each->second)) continue;
    PLEDGER_TRY(imports_.look_up(file.import.id, first + at, std::span(*rows).subspan(at))
                    .map([&](const auto& row) { recount(file, first + at, row); }));
  }
  return std::min(first + count, file.read);
}

Result<uint32_t> ImportCounts::read_on(File& file) {
  ImportTables& tables = imports_.tables();
  const uint32_t first = file.read;
  const auto rows = imports_.rows_of(file.import.id)(first);
  const ledger::Epoch epoch = context_.wallet.client().validators().set()->epoch();
  const auto known = tables.done(file.import.id, epoch, first);
  PLEDGER_TRY(rows);
  PLEDGER_TRY(known);
  ImportTables::Done done = *known;
  for (uint32_t at = 0; at < std::min(rows->size(), ImportTables::kSliceRows - 1);
       at = file.read - first) {
    const uint64_t bit = uint64_t{1} << (at % 64);
    if ((done.at(at / 64) & bit) != 0) {
      ++file.counts.rows[plain];
    } else {
      const auto row = imports_.look_up(file.import.id, first + at, std::span(*rows).subspan(at));
      PLEDGER_TRY(row);
      if (recount(file, first + at, *row)) done.at(at / 64) |= bit;
    }
    file.read += sheets::begins_pair(*rows, at) ? 2 : 1;
  }
  const bool is_of_epoch = context_.wallet.ready() && context_.wallet.knows_its_losses();
  if (done != *known && !file.lacks_rows && is_of_epoch)
    tables.set_done(file.import.id, epoch, first, done);
  return file.read;
}

bool ImportCounts::has_changed(const File& file, uint32_t index, const Followed& row) const {
  if (file.stale.contains(index)) return true;
  if (!row.undecided) return false;
  const auto& open = engine().book().payments().open();
  const auto payment = open.find(*row.undecided);
  return payment == open.end() || kind_of(payment->second) != row.kind;
}

bool ImportCounts::recount(File& file, uint32_t index, const WholeRow& row) {
  Counts& counts = file.counts;
  const std::tuple key(hash_of_ref(row.row.request.ref), &file, index);
  if (const auto before = file.followed.extract(index)) {
    const auto& [kind, undecided, retry] = before.mapped();
    --counts.rows.at(kind);
    if (retry != nullptr && --counts.by_retry.at(*retry) == 0)
      counts.by_retry.erase(ImportId(*retry));
    by_ref_.erase(key);
  }
  Followed now = standing_of(file, row);
  ++counts.rows.at(now.kind);
  const bool is_open = row.state && now.kind < refused;
  const auto retry = is_open ? imports_.retry_that_awaits(*row.state) : std::nullopt;
  if (retry && retry != file.import.id) {
    ++counts.by_retry[*retry];
    now.retry = &counts.by_retry.find(*retry)->first;
  }

  const pool::Operation operation = row.row.request.operation;
  if (is_switch(operation)) {
    WholeRow& last = file.last_switches[row.row.request.to.value()];
    if (last.row.number <= row.row.number) last = row;
  }
  // No news will come of a row's entry, or of its seal.
  const bool has_aftermath =
      operation == pool::Operation::pay || operation == pool::Operation::release;
  const bool is_early =
      !row.state || (has_aftermath && now.kind >= plain &&
                     row.state->position >= context_.wallet.follower().head()->header.end);
  is_early ? void(file.stale.insert(index)) : void(file.stale.erase(index));
  if (is_early || now.kind < plain || may_be_corrected(operation) || is_switch(operation)) {
    file.followed.emplace(index, now);
    by_ref_.insert(key);
    return false;
  }
  if (operation != pool::Operation::accept || is_opening(row.state->request))
    return now.kind == plain;
  const std::string& id = row.state->request.ref;
  if (const auto book = engine().lending().loans(); book && file.accepted.empty())
    file.closings_seen = (*book)->closings().count();
  file.accepted[id] = {{row.state->clerk, row.state->entered_ms},
                       is_called_off(context_, id),
                       is_closed(context_, pool::parse_place(id).value()),
                       row.state->position};
  return false;
}

ImportCounts::Followed ImportCounts::standing_of(const File& file, const WholeRow& row) const {
  const std::optional<Ending> ending = row.ending();
  if (!ending) {
    if (!row.state || !row.state->is_held) return {pending};
    return {imports_.is_held_as_its_own(file.import, row) ? held : held_for_another};
  }
  if (ending == Ending::conflict) return {conflict};
  if (ending != Ending::committed) return {ending == Ending::refused ? refused : rejected};
  if (const std::optional<pool::Payment> payment = engine().payment_of(*row.state)) {
    return {kind_of(*payment), payment->is_open() ? std::optional(payment->place) : std::nullopt};
  }
  if (engine().is_payment_to_a_bank(*row.state)) return {awaiting_bank};
  const pool::Operation operation = row.row.request.operation;
  const bool is_release = operation == pool::Operation::release;
  if ((!is_release && !may_be_corrected(operation)) || !engine().undoing_of(*row.state))
    return {plain};
  return {is_release ? release_not_kept : undone};
}

}  // namespace pledger::service
