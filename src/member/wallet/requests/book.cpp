#include "wallet/requests/book.h"

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "notes/ref.h"
#include "wallet/requests/book_tables.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kLeavesTable = "attempt_leaves.1";  // By ticket, from release 0.3.
// By operation and ref: the last round that failed, of an operation that shares its references.
constexpr std::string_view kFailuresTable = "shared_failures.1";
constexpr std::string_view kRefusalsTable = "drafted_refusals.1";  // By ticket.
constexpr std::string_view kClerksSeatsTable = "clerks_seats.1";   // By ticket.
constexpr std::string_view kClocksTable = "clock_corrections.1";   // By ticket, unless it is zero.

Bytes key_of_round(const Request& request) {
  return encode(request.operation, request.ref, request.round);
}

struct ClockCorrection {
  Ticket ticket;
  int64_t ms = 0;
};

struct ClerksSeats {
  Ticket ticket;
  std::vector<RequestRecord::ClerksSeat> seats;
};

struct DraftedRefusal {
  Ticket ticket;
  Outcome outcome{};
};

void for_each_half(RequestRecord& first, auto change) {
  change(first.saved);
  if (first.second) change(first.second->saved);
}

SharedRecord record_with(RequestState state) {
  return std::make_shared<RequestRecord>(RequestRecord{.saved = {.state = std::move(state)}});
}

// Returns the other half, if any. Each keeps the pair's place.
SharedRecord split(const SharedRecord& half) {
  const SharedRecord first = half->second ? half : half->first.lock();
  if (!first) return nullptr;
  const SharedRecord second = std::exchange(first->second, nullptr);
  second->first.reset();
  second->saved.rank = first->saved.rank;
  second->saved.admission = first->saved.admission;
  second->saved.seats = first->saved.seats;
  second->clerks_seats = first->clerks_seats;
  second->clock_correction_ms = first->clock_correction_ms;
  return half == first ? second : first;
}

}  // namespace

Result<Book::ByTicket> Book::load() {
  auto rows = store_.list_as<OpenRequest>(kPendingTable);
  PLEDGER_TRY(rows);
  ByTicket all;
  for (OpenRequest& saved : *rows) {
    const SharedRecord record = remember(std::move(saved));
    record->is_from_earlier_run = true;
    if (record->second) record->second->is_from_earlier_run = true;
    all.emplace(record->ticket(), record);
    if (!catalogue_.clerk_acts_on(record->request().operation)) continue;
    auto leaves = store_.get_as<std::vector<ledger::TreeHash>>(kLeavesTable,
                                                               ordered_key(record->ticket().value));
    PLEDGER_TRY(leaves);
    if (*leaves) record->earlier_attempts = std::move(**leaves);
  }
  const auto refusals = store_.list_as<DraftedRefusal>(kRefusalsTable);
  PLEDGER_TRY(refusals);
  for (const auto& [ticket, outcome] : *refusals) {
    if (all.contains(ticket)) all.at(ticket)->drafted_refusal = outcome;
  }
  for (const auto& [ticket, record] : all) keep_refused_if_replaced(*record);
  const auto corrections = store_.list_as<ClockCorrection>(kClocksTable);
  PLEDGER_TRY(corrections);
  for (const auto& [ticket, ms] : *corrections) {
    if (all.contains(ticket)) all.at(ticket)->clock_correction_ms = ms;
  }
  auto seated = store_.list_as<ClerksSeats>(kClerksSeatsTable);
  PLEDGER_TRY(seated);
  for (auto& [ticket, seats] : *seated) {
    if (!all.contains(ticket) || seats.empty()) continue;
    next_ticket_ = std::max(next_ticket_, Ticket{seats.back().rank.value}.next());
    all.at(ticket)->clerks_seats = std::move(seats);
  }
  return all;
}

SharedRecord Book::find_unsealed(Operation operation, const std::string& ref) const {
  constexpr uint16_t kLastRound = std::numeric_limits<uint16_t>::max();
  const Operation refs = catalogue_.refs_of(operation);
  auto newest = unsealed_.upper_bound(Identity{refs, ref, kLastRound});
  if (newest == unsealed_.begin()) return nullptr;
  const Request& found = (*--newest)->request();
  if (catalogue_.refs_of(found.operation) != refs || found.ref != ref) return nullptr;
  const SharedRecord first = (*newest)->first.lock();
  const bool is_refusal = (first ? first : *newest)->drafted_refusal.has_value();
  return is_refusal && is_overtaken(found) ? nullptr : *newest;
}

bool Book::is_overtaken(const Request& request) const {
  const SharedRecord sealed = find_sealed(request.operation, request.ref).value_or(nullptr);
  return sealed && sealed->request().round > request.round;
}

SharedRecord Book::find_unsealed(const Request& request) const {
  const auto found = unsealed_.find(request);
  return found != unsealed_.end() ? *found : nullptr;
}

Result<SharedRecord> Book::find(Operation operation, const std::string& ref) const {
  auto record = find_exactly(operation, ref);
  if (!record || *record) return record;
  const std::string plain = notes::plain_ref(ref);
  if (plain != ref) return find(operation, plain);
  const auto others = index_.guarded_forms_of(operation, plain);
  PLEDGER_TRY(others);
  for (const std::string& other : *others) {
    record = find_exactly(operation, other);
    if (!record || *record) break;
  }
  return record;
}

Result<SharedRecord> Book::find_exactly(Operation operation, const std::string& ref) const {
  auto newest = find_last_try(operation, ref);
  if (!newest || !*newest || (*newest)->state().outcome == Outcome::committed) return newest;
  auto standing = standing_before((*newest)->request());
  return !standing || *standing ? standing : newest;
}

Result<SharedRecord> Book::find_last_try(Operation operation, const std::string& ref) const {
  if (SharedRecord record = find_unsealed(operation, ref)) return record;
  return find_sealed(operation, ref);
}

Result<SharedRecord> Book::find_sealed(Operation operation, const std::string& ref) const {
  const auto row = store_.get(kAnswersTable, encode(catalogue_.refs_of(operation), ref));
  PLEDGER_TRY(row);
  if (!*row) return nullptr;
  return decode_versioned<RequestState>(kAnswerVersion, **row).map(record_with);
}

Result<SharedRecord> Book::standing_before(Request request) const {
  if (request.round == 0 || !catalogue_.begins_a_pair(request.operation)) return nullptr;
  while (request.round-- > 0) {
    SharedRecord record = find_unsealed(request);
    if (!record) break;
    if (record->state().outcome == Outcome::committed) return record;
  }
  auto sealed = find_sealed(request.operation, request.ref);
  if (!sealed || (*sealed && (*sealed)->state().outcome == Outcome::committed)) return sealed;
  return store_.get_as<RequestState>(kStandingTable, encode(request.operation, request.ref))
      .map([](const auto& state) { return state ? record_with(*state) : nullptr; });
}

Result<std::optional<RequestState>> Book::find_last_of(Operation operation,
                                                       const std::string& ref) const {
  const auto newest = find(operation, ref);
  PLEDGER_TRY(newest);
  if (!*newest) return std::nullopt;
  Request round = (*newest)->request();
  if (round.operation == operation) return (*newest)->state();
  while (round.round-- > 0) {
    const SharedRecord record = find_unsealed(round);
    if (!record) break;
    if (record->request().operation == operation) return record->state();
  }
  return store_.get_as<RequestState>(kFailuresTable, encode(operation, round.ref));
}

Result<std::optional<RequestState>> Book::find_lasting_commit(Request asked) const {
  if (!catalogue_.commits_last(asked.operation)) return std::nullopt;
  const auto newest = find(asked.operation, asked.ref);
  PLEDGER_TRY(newest);
  if (!*newest) return std::nullopt;
  asked.ref = (*newest)->request().ref;
  const auto sealed = find_sealed(asked.operation, asked.ref);
  PLEDGER_TRY(sealed);
  for (int round = (*newest)->request().round; round >= 0; --round) {
    asked.round = uint16_t(round);
    const bool is_sealed = *sealed && (*sealed)->request().round == round;
    const SharedRecord record = is_sealed ? *sealed : find_unsealed(asked);
    auto state = record ? std::optional(record->state())
                        : store_.get_as<RequestState>(kLastingTable, key_of_round(asked));
    PLEDGER_TRY(state);
    if (*state && (*state)->outcome == Outcome::committed &&
        catalogue_.same_content(asked, (*state)->request)) {
      return state;
    }
  }
  return std::nullopt;
}

Result<SharedRecord> Book::find_round_before(Request request) const {
  if (request.round == 0) return nullptr;
  while (request.round-- > 0) {
    if (SharedRecord record = find_unsealed(request)) return record;
  }
  return find_sealed(request.operation, request.ref);
}

SharedRecord Book::add(OpenRequest request, bool has_rank, int64_t clock_correction_ms) {
  request.saved.ticket = next_ticket_;
  if (has_rank) request.saved.rank = Rank{next_ticket_.value};
  SharedRecord record = remember(std::move(request));
  record->clock_correction_ms = clock_correction_ms;
  for_each_half(*record, [&](const auto& saved) { index_.add(saved.state.request); });
  save(*record);
  return record;
}

bool Book::add_seat(RequestRecord& record, FileId file, const std::string& clerk) {
  RequestRecord::Saved& saved = record.saved;
  if (record.is_decided()) return false;
  if (file != kNoFile) {
    if (file == saved.file || std::ranges::count(saved.seats, file, &RequestRecord::Seat::file) > 0)
      return false;
    take_rank();  // The rank before a seat is kept for its request, which may have none yet.
    saved.seats.push_back({file, take_rank()});
  } else {
    // What awaits a person holds up none of a clerk's later requests.
    const bool awaits_a_person = saved.state.is_held || record.is_asked_again ||
                                 (saved.after && held_.contains(*saved.after));
    const bool has_place =
        (!record.is_row() && clerk == saved.state.clerk) ||
        std::ranges::count(record.clerks_seats, clerk, &RequestRecord::ClerksSeat::clerk) > 0;
    if (awaits_a_person || has_place) return false;
    record.clerks_seats.push_back({clerk, take_rank()});
  }
  save(record);
  return true;
}

void Book::place(RequestRecord& record, std::optional<Rank> rank,
                 std::optional<Admission> admission) {
  record.saved.rank = rank;
  record.saved.admission = admission;
  save(record);
}

void Book::approve(const SharedRecord& record, const std::string& approver) {
  for_each_half(*record, [&](RequestRecord::Saved& saved) { saved.state.approver = approver; });
  end_hold(record);
}

void Book::decline(const SharedRecord& record, Outcome outcome, const std::string& clerk) {
  for_each_half(*record, [&](RequestRecord::Saved& saved) {
    saved.state.declined_by = clerk;
    saved.ruling = outcome;
  });
  end_hold(record);
}

void Book::rule(RequestRecord& record, Outcome outcome, const std::string& by) {
  PLEDGER_CHECK(outcome != Outcome::committed && pending_.contains(record.ticket()));
  PLEDGER_CHECK(record.saved.ruling.value_or(outcome) == outcome);
  for_each_half(record, [&](RequestRecord::Saved& saved) {
    if (!saved.ruling && !by.empty()) saved.state.declined_by = by;
    saved.ruling = outcome;
  });
  save(record);
}

void Book::on_drafted(RequestRecord& record, Outcome outcome) {
  const auto refusal = outcome == Outcome::committed ? std::nullopt : std::optional(outcome);
  if (!record.first.expired() || std::exchange(record.drafted_refusal, refusal) == refusal) return;
  const Bytes key = ordered_key(record.ticket().value);
  refusal ? store_.put(kRefusalsTable, key, encode(DraftedRefusal{record.ticket(), outcome}))
          : store_.erase(kRefusalsTable, key);
}

void Book::erase_saved(const RequestRecord& record) {
  const Bytes key = ordered_key(record.ticket().value);
  store_.erase(kPendingTable, key);
  if (record.drafted_refusal) store_.erase(kRefusalsTable, key);
  if (!record.clerks_seats.empty()) store_.erase(kClerksSeatsTable, key);
  if (record.clock_correction_ms != 0) store_.erase(kClocksTable, key);
}

void Book::decide(const Decision& decision, ledger::Position position) {
  const SharedRecord record = find_unsealed(decision.request);
  if (!record || record->state().outcome) return;
  RequestState& state = record->saved.state;
  unlist(record->ticket());
  if (record->saved.ruling != decision.outcome) state.declined_by.clear();
  if (!same_content(state.request, decision.request)) index_.add(decision.request);
  state.request.amount = decision.request.amount;
  state.request.details = decision.request.details;
  state.is_held = false;
  state.outcome = decision.outcome;
  state.position = position;
  on_outcome_(record);
}

void Book::undecide(const SharedRecord& record, RequestState before) {
  record->saved.state = std::move(before);
  const SharedRecord first = record->first.lock();
  if (!pending_.contains(record->ticket())) list(first ? first : record);
}

bool Book::keep_refused_if_replaced(RequestRecord& record) {
  if (!record.drafted_refusal || record.saved.ruling) return false;
  const auto is_replaced = [this](const RequestRecord& half) {
    const Request& request = half.request();
    // If the store cannot say, a refusal is the safe answer.
    return !find_sealed(request.operation, request.ref) ||
           find_unsealed(request.operation, request.ref).get() != &half;
  };
  if (!is_replaced(record) && !(record.second && is_replaced(*record.second))) return false;
  for_each_half(record,
                [&](RequestRecord::Saved& saved) { saved.ruling = record.drafted_refusal; });
  return true;
}

RequestState Book::archive(const Decision& decision, const Source& source) {
  const Request& request = decision.request;
  SharedRecord record = find_unsealed(request);
  if (record) {
    PLEDGER_CHECK(!record->has_attempt);
    if (!record->earlier_attempts.empty()) {
      store_.erase(kLeavesTable, ordered_key(record->ticket().value));
    }
    const SharedRecord other_half = split(record);
    const bool has_committed =
        decision.outcome == Outcome::committed && same_content(request, record->request());
    // This run's own transactions are decided before they are archived.
    if (!record->state().outcome && !source.repeats_an_answer)
      correct_clerk(*record, decision, source);
    decide(decision, source.position);
    if (record->restating) index_.add(request);
    erase_saved(*record);
    unsealed_.erase(record);
    if (other_half && !other_half->state().outcome) go_on_alone(other_half, *record, has_committed);
  } else {
    index_.add(request);
    record = std::make_shared<RequestRecord>();
    record->was_beaten = true;
    record->saved.state = others_entry(decision, source);
    record->saved.state.outcome = decision.outcome;
    record->saved.state.position = source.position;
    on_outcome_(record);
  }
  if (source.is_overtaken) record->saved.state.declined_by = kOvertaken;
  save_answer(record->state());
  return record->state();
}

void Book::save_answer(const RequestState& answer) {
  const Request& request = answer.request;
  if (answer.outcome != Outcome::committed && is_overtaken(request)) return;
  if (const SharedRecord standing = standing_before(request).value_or(nullptr))
    store_.put(kStandingTable, encode(request.operation, request.ref), encode(standing->state()));
  if (request.round > 0 && catalogue_.commits_last(request.operation)) {
    const SharedRecord before = find_sealed(request.operation, request.ref).value_or(nullptr);
    if (before && before->state().outcome == Outcome::committed)
      store_.put(kLastingTable, key_of_round(before->request()), encode(before->state()));
  }
  store_.put(kAnswersTable, encode(catalogue_.refs_of(request.operation), request.ref),
             encode_versioned(kAnswerVersion, answer));
  if (answer.outcome != Outcome::committed && catalogue_.shares_refs(request.operation))
    store_.put(kFailuresTable, encode(request.operation, request.ref), encode(answer));
}

// The other half may be next in the same transaction, or be a first half that was not needed. If
// not, another copy of the wallet has used one of the pair's references for something else.
void Book::go_on_alone(const SharedRecord& half, RequestRecord& other, bool has_other_committed) {
  if (const SharedRecord standing = standing_before(half->request()).value_or(nullptr)) {
    other.saved.round_of_first = standing->request().round;
    unsealed_.erase(half);
    return;
  }
  list(half);
  if (has_other_committed || half->saved.ruling) return save(*half);
  half->state().is_held ? decline(half, Outcome::withdrawn, {}) : rule(*half, Outcome::withdrawn);
}

Result<> Book::take_back(std::span<const RequestState> lost, std::span<const RequestState> kept) {
  std::vector<OpenRequest> again;
  ledger::Position last_position = 0;
  for (const RequestState& answer : lost) {
    const Request& request = answer.request;
    const auto newest = find_sealed(request.operation, request.ref);
    PLEDGER_TRY(newest);
    const bool is_newest = *newest && (*newest)->request().round == request.round;
    RequestState state = is_newest ? (*newest)->state() : answer;
    if (is_newest)
      store_.erase(kAnswersTable, encode(catalogue_.refs_of(request.operation), request.ref));
    for (const std::string_view table : {kStandingTable, kFailuresTable})
      store_.erase(table, encode(request.operation, request.ref));
    store_.erase(kLastingTable, key_of_round(request));
    const Outcome outcome = std::exchange(state.outcome, std::nullopt).value();
    const auto ruling = outcome == Outcome::committed ? std::nullopt : std::optional(outcome);
    const bool is_same_transaction = std::exchange(last_position, state.position) == state.position;
    state.position = 0;
    const RequestRecord::Saved* before = again.empty() ? nullptr : &again.back().saved;
    if (before != nullptr && is_same_transaction && before->ruling == ruling &&
        catalogue_.followed_by(request.operation) == before->state.request.operation &&
        before->state.request.ref == request.ref &&
        before->state.request.amount == request.amount) {
      again.back().second = std::move(state);
    } else {
      again.push_back({{.state = std::move(state), .ruling = ruling}});
    }
  }
  for (const RequestState& answer : kept) save_answer(answer);
  for (OpenRequest& request : again) {
    const SharedRecord record = add(std::move(request), /*has_rank=*/true);
    record->is_from_earlier_run = true;
    if (record->second) record->second->is_from_earlier_run = true;
  }
  return {};
}

void Book::decide_again(RequestState answer, ledger::Position position) {
  const Decision decision{answer.request, std::exchange(answer.outcome, std::nullopt).value()};
  // It is not pending if it has a later round.
  if (!find_unsealed(decision.request)) add({{.state = std::move(answer)}}, /*has_rank=*/true);
  decide(decision, position);
}

void Book::drop(const SharedRecord& record) {
  unlist(record->ticket());
  erase_saved(*record);
  if (record->second) unsealed_.erase(record->second);
  unsealed_.erase(record);
}

SharedRecord Book::remember(OpenRequest request) {
  SharedRecord record = remember(std::move(request.saved));
  const RequestRecord::Saved& saved = record->saved;
  if (request.second) {
    record->second = remember(
        RequestRecord::Saved{saved.ticket, saved.file, std::move(*request.second), saved.ruling});
    record->second->first = record;
  }
  const Rank last_seat = saved.seats.empty() ? Rank{} : saved.seats.back().rank;
  const Ticket last_used{std::max(saved.rank.value_or(Rank{}), last_seat).value};
  next_ticket_ = std::max({next_ticket_, saved.ticket.next(), last_used.next()});
  list(record);
  return record;
}

void Book::list(const SharedRecord& record) {
  const bool is_held = record->state().is_held;
  PLEDGER_CHECK((is_held ? held_ : pending_).emplace(record->ticket(), record).second);
  if (record->is_row()) ++rows_.at(is_held);
}

void Book::unlist(Ticket ticket) {
  for (const bool is_held : {false, true}) {
    const auto listed = (is_held ? held_ : pending_).extract(ticket);
    if (listed && listed.mapped()->is_row()) --rows_.at(is_held);
  }
}

SharedRecord Book::remember(RequestRecord::Saved saved) {
  auto record = std::make_shared<RequestRecord>(
      RequestRecord{.saved = std::move(saved), .pending_since = loop_.now()});
  PLEDGER_CHECK(unsealed_.insert(record).second);
  return record;
}

// For a request that was answered by a transaction which this run did not make.
void Book::correct_clerk(RequestRecord& record, const Decision& decision, const Source& source) {
  RequestState& state = record.saved.state;
  const bool may_be_own =
      record.is_from_earlier_run && catalogue_.same_request(state.request, decision.request);
  if (!may_be_own || source.origin.authorship == Authorship::anothers ||
      source.origin.authorship == Authorship::unclear) {
    record.was_beaten = true;
    const bool is_held = state.is_held;
    if (!same_content(state.request, decision.request)) index_.add(decision.request);
    state = others_entry(decision, source);
    state.is_held = is_held;
    // An earlier run of this store may have made it, with entries that a restore has lost.
    if (may_be_own && source.origin.authorship == Authorship::unclear && clerk_acts_on(decision)) {
      state.clerk = kUnknownClerk;
    }
  } else if (source.origin.authorship == Authorship::unstated && clerk_acts_on(decision) &&
             std::ranges::count(record.earlier_attempts, source.leaf) == 0) {
    state.clerk = kUnknownClerk;
  }
}

bool Book::clerk_acts_on(const Decision& decision) const {
  return decision.outcome == Outcome::committed &&
         catalogue_.clerk_acts_on(decision.request.operation);
}

// An empty name says that a clerk of another copy acts on it. That is known only of a transaction
// that was made while this one was running. A lost one can come at any time while its root is good.
RequestState Book::others_entry(const Decision& decision, const Source& source) const {
  const bool is_recent = first_root_of_run_ && source.origin.root >= *first_root_of_run_;
  const bool is_unknown = !is_recent && clerk_acts_on(decision);
  return {decision.request, is_unknown ? kUnknownClerk : "", source.unix_time_ms};
}

void Book::end_hold(const SharedRecord& record) {
  PLEDGER_CHECK(record->state().is_held);
  unlist(record->ticket());
  for_each_half(*record, [](RequestRecord::Saved& saved) { saved.state.is_held = false; });
  record->pending_since = loop_.now();
  list(record);
  save(*record);
  if (!on_hold_ended_) return;
  for_each_half(*record,
                [this](const RequestRecord::Saved& saved) { on_hold_ended_(saved.state); });
}

void Book::save(const RequestRecord& record) {
  PLEDGER_CHECK(!record.is_decided() && record.first.expired());
  const auto second = record.second ? std::optional(record.second->state()) : std::nullopt;
  const Bytes key = ordered_key(record.ticket().value);
  store_.put(kPendingTable, key, encode(record.saved, second));
  if (!record.clerks_seats.empty())
    store_.put(kClerksSeatsTable, key, encode(ClerksSeats{record.ticket(), record.clerks_seats}));
  if (const int64_t ms = record.clock_correction_ms; ms != 0)
    store_.put(kClocksTable, key, encode(ClockCorrection{record.ticket(), ms}));
}

}  // namespace pledger::wallet
