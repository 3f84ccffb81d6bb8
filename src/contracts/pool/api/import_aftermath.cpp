#include "contracts/pool/api/import_aftermath.h"

namespace pledger::service {
namespace {

using MaybeState = std::optional<RequestState>;
using pool::PaymentStatus;

bool has_aftermath(pool::Operation operation) {
  return operation == pool::Operation::pay || operation == pool::Operation::release ||
         operation == pool::Operation::accept;
}

RequestName key_of(const sheets::Row& row) {
  return {to_wallet(row.request.operation), notes::plain_ref(row.request.ref)};
}

}  // namespace

bool is_anothers_acceptance(std::string_view uploader, const sheets::Row& row,
                            const RequestState& state) {
  return row.request.operation == pool::Operation::accept && state.clerk != uploader &&
         ending_of(row.request, state) == Ending::committed;
}

bool ImportAftermath::concerns(const Import& import) {
  return std::ranges::any_of(import.sums, has_aftermath, &sheets::Sum::operation);
}

void ImportAftermath::count(const Import& import, Callback<Result<Counts>> done) {
  if (!concerns(import)) return done(Counts{});
  const ImportId id = import.id;
  File& file = files_[id];
  file.uploader = import.clerk;
  imports_.walk(
      imports_.rows_of(id),
      [this, id, &file, index = file.rows_read](const sheets::Row& row,
                                                const MaybeState& state) mutable {
        if (index++ != file.rows_read) return true;  // Another call has read it meanwhile.
        ++file.rows_read;
        if (has_aftermath(row.request.operation)) look_at(id, row, state);
        return true;
      },
      [this, id, done = std::move(done)](const Result<>& walked) mutable {
        walked ? refresh(id, std::move(done)) : done(fail(walked.error()));
      },
      file.rows_read);
}

void ImportAftermath::on_final(const RequestState& state) {
  if (!has_aftermath(pool::from_wallet(state.request.operation))) return;
  const RequestName name{state.request.operation, notes::plain_ref(state.request.ref)};
  for (auto& [id, file] : files_) {
    const auto found = file.followed.find(name);
    if (found != file.followed.end()) found->second.is_stale = true;
  }
}

void ImportAftermath::refresh(const ImportId& id, Callback<Result<Counts>> done) {
  const File& file = files_.at(id);
  const std::map<pool::Place, pool::Payment>& open = engine().book().payments().open();
  std::vector<sheets::Row> changed;
  for (const auto& [name, each] : file.followed) {
    const auto payment = each.undecided ? open.find(*each.undecided) : open.end();
    const bool has_moved = each.undecided && (payment == open.end() ||
                                              (payment->second.status == PaymentStatus::awaiting) !=
                                                  (each.count == &Counts::awaiting));
    if (each.is_stale || has_moved) changed.push_back(each.row);
  }
  imports_.walk(
      Imports::rows_in(std::move(changed)),
      [this, id, &file](const sheets::Row& row, const MaybeState& state) {
        if (file.followed.contains(key_of(row))) look_at(id, row, state);
        return true;
      },
      [&file, done = std::move(done)](const Result<>& walked) mutable {
        Counts counts = file.settled;
        for (const auto& [name, each] : file.followed) {
          if (each.count != nullptr) ++(counts.*each.count);
        }
        done(walked.map([&] { return counts; }));
      });
}

void ImportAftermath::look_at(const ImportId& id, const sheets::Row& row, const MaybeState& state) {
  File& file = files_.at(id);
  Followed& followed = file.followed[key_of(row)] = {row};
  if (!state) return;
  if (ending_of(row.request, *state) != Ending::committed) {
    // Only a returned payment can lose its reference after it has committed. If the reference has
    // had another round, the file's own count tells whether that happened to this row.
    if (state->request.round == 0 || row.request.operation != pool::Operation::pay) return;
    const std::optional<bool> had_committed = imports_.counts_as_committed(id, *state);
    followed.is_stale = !had_committed.has_value();
    if (had_committed.value_or(false)) followed.count = &Counts::returned;
    return;
  }
  if (row.request.operation == pool::Operation::accept) {
    if (is_anothers_acceptance(file.uploader, row, *state)) ++file.settled.accepted_by_others;
    file.followed.erase(key_of(row));
    return;
  }
  if (state->position >= wallet_.follower().head()->header.end) {
    followed.is_stale = true;  // The book has yet to read it.
    if (engine().is_payment_to_a_bank(*state)) followed.count = &Counts::awaiting;
    return;
  }
  const std::optional<pool::Payment> payment = engine().payment_of(*state);
  if (payment && payment->status != PaymentStatus::accepted) {
    followed.count =
        payment->status == PaymentStatus::awaiting ? &Counts::awaiting : &Counts::returned;
    if (payment->is_open()) followed.undecided = payment->place;
    return;
  }
  if (payment) ++file.settled.accepted;
  if (engine().undoing_of(*state)) ++file.settled.releases_not_kept;
  file.followed.erase(key_of(row));
}

}  // namespace pledger::service
