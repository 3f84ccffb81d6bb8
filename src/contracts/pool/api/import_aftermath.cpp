#include "contracts/pool/api/import_aftermath.h"

namespace pledger::service {
namespace {

using MaybeState = std::optional<RequestState>;
using pool::PaymentStatus;

bool has_aftermath(pool::Operation operation) {
  return may_be_tried_after_commit(operation) || operation == pool::Operation::release ||
         operation == pool::Operation::accept;
}

size_t hash_of(wallet::Operation operation, const std::string& ref) {
  return absl::HashOf(operation, notes::plain_ref(ref));
}

}  // namespace

bool ImportAftermath::concerns(const Import& import) {
  return std::ranges::any_of(import.sums, has_aftermath, &sheets::Sum::operation);
}

void ImportAftermath::count(const Call::Ptr& call, const Import& import,
                            Callback<const Counts&> done) {
  if (!concerns(import)) return done(Counts{});
  File& file = files_.try_emplace(import.id, import.id, import.clerk).first->second;
  const Result<> begun =
      refresh(call, file, 0, [&file, done = std::move(done)]() mutable { done(file.counts); });
  if (!begun) call->send_error(begun.error());
}

void ImportAftermath::on_changed(const RequestState& state) {
  if (!has_aftermath(pool::from_wallet(state.request.operation))) return;
  const size_t hash = hash_of(state.request.operation, state.request.ref);
  for (auto& [id, file] : files_) {
    const auto found = file.indexes.find(hash);
    if (found != file.indexes.end()) file.followed.at(found->second).is_stale = true;
  }
}

// A slice passes over many rows that are as they were, or reads the rows from one that is not.
Result<> ImportAftermath::refresh(const Call::Ptr& call, File& file, uint32_t first, Task done) {
  constexpr size_t kMostPassed = 32 * Slicer::kRows;
  auto next = file.followed.lower_bound(first);
  for (size_t passed = 0; passed < kMostPassed && next != file.followed.end(); ++passed, ++next) {
    if (!must_look_again(file, next->second)) continue;
    uint32_t index = next->first;
    const auto rows = imports_.tables().slice(file.id, index);
    PLEDGER_TRY(rows);
    for (const sheets::Row& row : *rows) {
      const auto each = file.followed.find(index++);
      if (each == file.followed.end() || !must_look_again(file, each->second)) continue;
      const auto state = imports_.look_up(row);
      PLEDGER_TRY(state);
      look_at(file, index - 1, row, *state);
    }
    next = file.followed.lower_bound(index);
    break;
  }
  if (next == file.followed.end()) {
    read_new_rows(call, file, std::move(done));
    return {};
  }
  context_.in_next_slice(
      call, [this, call, &file, first = next->first, done = std::move(done)]() mutable {
        return refresh(call, file, first, std::move(done));
      });
  return {};
}

void ImportAftermath::read_new_rows(const Call::Ptr& call, File& file, Task done) {
  imports_.walk(
      call, imports_.rows_of(file.id),
      [this, &file, index = file.rows_read](const sheets::Row& row,
                                            const MaybeState& state) mutable {
        if (index++ != file.rows_read) return true;  // Another call has read it meanwhile.
        if (has_aftermath(row.request.operation)) look_at(file, file.rows_read, row, state);
        ++file.rows_read;
        return true;
      },
      [done = std::move(done)]() mutable {
        done();
        return Result<>();
      },
      file.rows_read);
}

// A payment that is still open is in memory, so this recounts it on the way.
bool ImportAftermath::must_look_again(File& file, Followed& row) const {
  if (row.is_stale || !row.undecided) return row.is_stale;
  const auto& open = engine().book().payments().open();
  const auto payment = open.find(*row.undecided);
  if (payment == open.end()) return true;
  file.count(row, -1);
  row.kind = payment->second.status == PaymentStatus::awaiting ? Kind::awaiting : Kind::returned;
  file.count(row, 1);
  return false;
}

void ImportAftermath::File::count(const Followed& row, int change) {
  if (row.kind == Kind::awaiting) counts.awaiting += change;
  if (row.kind == Kind::returned) counts.returned += change;
  if (row.kind == Kind::tried_again) counts.tried_again[row.status] += change;
  if (row.kind == Kind::conflict) counts.conflicts += change;
  if (row.is_held_for_another) counts.held_for_others += change;
}

void ImportAftermath::look_at(File& file, uint32_t index, const sheets::Row& row,
                              const MaybeState& state) {
  const size_t hash = hash_of(to_wallet(row.request.operation), row.request.ref);
  const std::optional<Followed> now = judge(file, index, row, state);
  Followed& followed = file.followed[index];
  file.count(followed, -1);
  if (now) {
    file.count(*now, 1);
    followed = *now;
    file.indexes[hash] = index;
    return;
  }
  file.followed.erase(index);
  file.indexes.erase(hash);
  if (file.indexes.empty()) file.indexes.rehash(0);
}

std::optional<ImportAftermath::Followed> ImportAftermath::judge(File& file, uint32_t index,
                                                                const sheets::Row& row,
                                                                const MaybeState& state) const {
  if (!state) return Followed{};
  const bool is_a_switch = is_switch(row.request.operation);
  if (const auto ending = ending_of(row.request, *state); ending != Ending::committed) {
    // If the reference has had another round, the file's own count tells whether this row had
    // committed before that.
    if (state->request.round == 0 || !may_be_tried_after_commit(row.request.operation))
      return Followed{};
    const std::optional<bool> had_committed = imports_.counts_as_committed(file.id, index, *state);
    if (!had_committed.value_or(false)) return Followed{.is_stale = !had_committed.has_value()};
    if (ending == Ending::conflict)
      return Followed{.kind = is_a_switch ? Kind::conflict : Kind::returned};
    return Followed{.kind = Kind::tried_again,
                    .status = status_of(*state),
                    .is_held_for_another = state->is_held && state->clerk != file.clerk};
  }
  if (is_a_switch) return Followed{};
  if (row.request.operation == pool::Operation::accept) {
    ++file.counts.acceptances[{state->clerk, state->entered_ms}];
    return std::nullopt;
  }
  // The book has yet to read it.
  if (state->position >= context_.wallet.follower().head()->header.end) {
    return Followed{
        .kind = engine().is_payment_to_a_bank(*state) ? Kind::awaiting : Kind::uncounted,
        .is_stale = true};
  }
  const std::optional<pool::Payment> payment = engine().payment_of(*state);
  if (payment && payment->status != PaymentStatus::accepted) {
    return Followed{payment->is_open() ? std::optional(payment->place) : std::nullopt,
                    payment->status == PaymentStatus::awaiting ? Kind::awaiting : Kind::returned};
  }
  if (payment) ++file.counts.accepted;
  if (engine().undoing_of(*state)) ++file.counts.releases_not_kept;
  return std::nullopt;
}

}  // namespace pledger::service
