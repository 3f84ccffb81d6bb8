#include "wallet/book.h"

#include <limits>

namespace pledger::wallet {
namespace {

constexpr std::string_view kPendingTable = "pending";  // By ticket.
constexpr std::string_view kAnswersTable = "answers";  // By operation and ref: the newest round.

}  // namespace

Result<> Book::load() {
  auto rows = store_.list_as<Record::Saved>(kPendingTable);
  if (!rows) return fail(rows.error());
  for (Record::Saved& saved : *rows) remember(std::move(saved));
  return {};
}

SharedRecord Book::find_unsealed(Operation operation, const std::string& ref) const {
  constexpr uint16_t kLastRound = std::numeric_limits<uint16_t>::max();
  auto newest = unsealed_.upper_bound(std::tie(operation, ref, kLastRound));
  if (newest == unsealed_.begin()) return nullptr;
  const pool::Request& request = (--newest)->second->request();
  return request.operation == operation && request.ref == ref ? newest->second : nullptr;
}

Result<SharedRecord> Book::find(Operation operation, const std::string& ref) const {
  if (SharedRecord record = find_unsealed(operation, ref)) return record;
  auto state = store_.get_as<RequestState>(kAnswersTable, encode(operation, ref));
  if (!state) return fail(state.error());
  if (!*state) return nullptr;
  return std::make_shared<Record>(Record{.saved = {.state = std::move(**state)}});
}

SharedRecord Book::with_marker(const pool::Request& request) const {
  const auto found = unsealed_.find(request.identity());
  return found != unsealed_.end() ? found->second : nullptr;
}

bool Book::has_covered_before(plan::Ticket ticket) const {
  return !covered_.empty() && *covered_.begin() < ticket;
}

SharedRecord Book::add(RequestState state, uint64_t file) {
  SharedRecord record = remember({next_ticket_, file, std::move(state)});
  store_.put(kPendingTable, encode(record->saved.ticket), encode(record->saved));
  return record;
}

SharedRecord Book::remember(Record::Saved saved) {
  auto record = std::make_shared<Record>(Record{.saved = std::move(saved)});
  next_ticket_ = std::max(next_ticket_, record->saved.ticket + 1);
  unsealed_.emplace(record->request().identity(), record);
  pending_.emplace(record->saved.ticket, record);
  return record;
}

void Book::set_covered(Record& record, bool is_covered) {
  if (std::exchange(record.is_covered, is_covered) == is_covered) return;
  const pool::Request& request = record.request();
  const Amount amount = is_covered ? request.amount : -request.amount;
  in_flight_.change += pool::change_for_sender(request.operation, amount);
  in_flight_.amounts += amount;
  if (is_covered) {
    covered_.insert(record.saved.ticket);
  } else {
    covered_.erase(record.saved.ticket);
  }
}

void Book::decide(const pool::Decision& decision, ledger::Position position) {
  const SharedRecord record = with_marker(decision.request);
  if (!record || record->state().outcome) return;
  pending_.erase(record->saved.ticket);
  RequestState& state = record->saved.state;
  if (state.request != decision.request) state.clerk.clear();  // Another copy's request won.
  state.request = decision.request;
  state.outcome = decision.outcome;
  state.position = position;
  on_outcome_(record);
}

std::string Book::archive(const pool::Decision& decision, ledger::Position position,
                          uint64_t unix_time_ms) {
  const pool::Request& request = decision.request;
  SharedRecord record = with_marker(request);
  if (record) {
    set_covered(*record, false);
    decide(decision, position);
    store_.erase(kPendingTable, encode(record->saved.ticket));
    unsealed_.erase(unsealed_.find(request.identity()));
  } else {
    record = std::make_shared<Record>();
    record->saved.state = {request, {}, unix_time_ms, decision.outcome, position};
    on_outcome_(record);
  }
  store_.put(kAnswersTable, encode(request.operation, request.ref), encode(record->state()));
  return record->state().clerk;
}

}  // namespace pledger::wallet
