#include "contracts/pool/api/import_row_counts.h"

#include "contracts/pool/api/pair_views.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using MaybeState = std::optional<RequestState>;

size_t hash_of(const wallet::Request& request) {
  const auto [operation, ref] = filing_name(request);
  return absl::HashOf(operation, notes::plain_ref(ref));
}

}  // namespace

bool ImportRowCounts::concerns(const Import& import) {
  const auto has = [&](pool::Operation operation) {
    return std::ranges::count(import.sums, operation, &sheets::Sum::operation) > 0;
  };
  return has(pool::Operation::draw) && has(pool::Operation::pay);
}

void ImportRowCounts::count(const Call::Ptr& call, const Import& import, Callback<json> done) {
  if (!concerns(import)) return done(json());
  File& file = files_.try_emplace(import.id, import).first->second;
  file.import = import;
  refresh(call, file, 0, [this, &file, done = std::move(done)]() mutable {
    done(file.counts(imports_.held_ahead(file.import.id)));
  });
}

void ImportRowCounts::on_changed(const RequestState& state) {
  const size_t hash = hash_of(state.request);
  for (auto& [id, file] : files_) {
    const auto found = file.indexes.find(hash);
    if (found != file.indexes.end()) file.stale.insert(found->second);
  }
}

// Each walk takes a stretch of rows that are stale or unread. A row that the desk has yet to take
// stays stale, and counts as pending unless the import has found that it awaits approval.
void ImportRowCounts::refresh(const Call::Ptr& call, File& file, uint32_t first, Task done) {
  const size_t all = file.import.rows();
  const size_t entered = imports_.count_entered(file.import);
  const auto stale = file.stale.lower_bound(first);
  const bool has_stale = stale != file.stale.end() && *stale < entered;
  const auto next = std::make_shared<uint32_t>(
      has_stale ? *stale : std::max<uint32_t>(first, file.requests.size()));
  if (*next >= all) return done();
  const auto visit = [&file, next, entered](const sheets::Row& row, const MaybeState& state) {
    const uint32_t index = (*next)++;
    if (index < file.requests.size() && index >= entered) return false;
    if (index < file.requests.size() && !file.stale.contains(index)) return false;
    file.look_at(index, row, index < entered ? state : std::nullopt);
    return true;
  };
  auto go_on = [this, call, &file, next, start = *next, done = std::move(done)]() mutable {
    // Release 0.1 dropped the rows of a finished import.
    if (*next == start) {
      done();
      return Result<>();
    }
    context_.in_next_slice(call, [this, call, &file, next, done = std::move(done)]() mutable {
      refresh(call, file, *next, std::move(done));
      return Result<>();
    });
    return Result<>();
  };
  imports_.walk(call, imports_.rows_of(file.import.id), visit, std::move(go_on), *next);
}

void ImportRowCounts::File::look_at(uint32_t index, const sheets::Row& row,
                                    const MaybeState& state) {
  if (index == requests.size()) {
    requests.push_back({.ends_pair = std::exchange(last_number, row.number) == row.number});
  }
  if (!state) return void(stale.insert(index));
  stale.erase(index);
  const std::optional<Ending> ending = ending_of(row.request, *state);
  Request& request = requests.at(index);
  request = {status_of(*state), ending == Ending::conflict, state->clerk != import.clerk,
             request.ends_pair};
  const size_t hash = hash_of(to_wallet(row.request));
  const bool is_over =
      ending == Ending::committed && !may_be_tried_after_commit(row.request.operation);
  is_over ? void(indexes.erase(hash)) : void(indexes[hash] = index);
}

json ImportRowCounts::File::counts(const Imports::HeldAhead& held_ahead) const {
  if (std::ranges::none_of(requests, &Request::ends_pair)) return nullptr;
  std::map<std::string_view, size_t> rows;
  const auto is_uploaders_held = [](const Request& half) {
    return half.status == Status::awaiting_approval && !half.is_conflict && !half.is_anothers;
  };
  const auto request_at = [&](size_t index) {
    const auto held = held_ahead.find(uint32_t(index));
    if (held == held_ahead.end()) return requests[index];
    return Request{.status = Status::awaiting_approval, .is_anothers = held->second};
  };
  for (size_t index = 0; index < requests.size(); ++index) {
    const Request first = request_at(index);
    const bool is_pair = index + 1 < requests.size() && requests[index + 1].ends_pair;
    const Request last = request_at(is_pair ? ++index : index);
    const std::string_view status =
        (stands_as_payment(first.status_text(), last.status_text()) ? last : first).status_text();
    ++rows["all"];
    ++rows[status];
    if (status == "awaiting_approval" && !is_uploaders_held(first) && !is_uploaders_held(last)) {
      ++rows["from others"];
    }
  }
  return {{"rows", rows["all"]},
          {"awaiting_approval", rows["awaiting_approval"]},
          {"awaiting_from_others", rows["from others"]},
          {"pending", rows["pending"]},
          {"committed", rows["committed"]},
          {"refused", rows["refused"]},
          {"rejected", rows["rejected"]},
          {"conflicts", rows["conflict"]}};
}

}  // namespace pledger::service
