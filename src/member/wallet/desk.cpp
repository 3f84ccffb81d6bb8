#include "wallet/desk.h"

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "notes/ref.h"

namespace pledger::wallet {
namespace {

constexpr size_t kMaxClerkBytes = 256;
constexpr int64_t kLeastCorrectionMs = 1'000;  // A smaller one is not worth a row in the store.
constexpr size_t kMaxWaiters = 10'000;         // For one request.

Result<> check_can_wait_for(const SharedRecord& record) {
  if (!record || record->waiters.size() < kMaxWaiters) return {};
  return fail("too_many_pending", "too many repeats of this request are waiting for its answer");
}

}  // namespace

// Until there is an outcome, another copy of the wallet may give the ref other content. So each
// answer compares afresh.
Answer Desk::answer_to(const Entered& entered) const {
  const auto& [asked, record, is_fresh] = entered;
  const auto& restating = record->restating;
  const bool is_restated = restating && parts_.catalogue.same_content(asked, restating->first);
  if (!parts_.catalogue.same_content(asked, record->request()) &&
      !(is_restated && parts_.catalogue.same_content(restating->second, record->request()))) {
    return {Novelty::conflict, record->state()};
  }
  return {is_fresh && !record->was_beaten ? Novelty::fresh : Novelty::repeat, record->state()};
}

Result<> Desk::enter(Order order, Wallet::Replies replies) {
  auto checked = check(std::move(order));
  PLEDGER_TRY(checked);
  PLEDGER_TRY(check_room({&*checked, 1}, kNoFile));
  Entered entered = take(std::move(*checked), kNoFile);
  if (replies.patience && (answer_to(entered).is_conflict() || entered.record->state().is_held)) {
    replies.patience = Duration{};
  }
  reply_once_saved(std::move(entered), std::move(replies));
  return {};
}

// The outbox has a new request saved before it sends it, so a caller who waits for the outcome
// needs no sync now. A sync for each would take time from the proofs, and more so in a group
// or on a host that is overloaded.
void Desk::reply_once_saved(Entered entered, Wallet::Replies replies) {
  Duration linger = replies.saved || !entered.is_fresh ? Duration{} : parts_.store.linger();
  if (replies.patience) linger = std::min(linger, *replies.patience / 2);
  parts_.store.when_durable(
      [this, began = parts_.loop.now(), entered = std::move(entered),
       replies = std::move(replies)]() mutable {
        if (replies.saved) replies.saved(answer_to(entered));
        std::optional<Duration>& patience = replies.patience;
        if (patience) patience = std::max(Duration{}, *patience - (parts_.loop.now() - began));
        if (replies.final) wait(std::move(entered), patience, std::move(replies.final));
      },
      linger);
}

Result<> Desk::check_room_for(std::vector<Order> orders) const {
  std::vector<Checked> sound;
  for (Order& order : orders) {
    if (auto checked = check(std::move(order))) sound.push_back(std::move(*checked));
  }
  const Result<> room = check_room(sound, kNoFile);
  return room || room.error().code != "too_many_pending" ? Result<>() : room;
}

Result<> Desk::enter_file(std::vector<Order> orders, Callback<std::vector<Novelty>> saved,
                          Wallet::FileReply final, FileId file) {
  std::vector<Checked> all;
  for (Order& order : orders) {
    auto checked = check(std::move(order));
    if (!checked) {
      const Error& error = checked.error();
      return fail(error.code, "order " + std::to_string(all.size() + 1) + ": " + error.message);
    }
    all.push_back(std::move(*checked));
  }

  if (file == kNoFile) file = {parts_.book.take_rank().value};
  PLEDGER_TRY(check_room(all, file));
  std::vector<Entered> rows;
  rows.reserve(all.size());
  for (Checked& checked : all) rows.push_back(take(std::move(checked), file));
  auto reply = final ? std::make_shared<Wallet::FileReply>(std::move(final)) : nullptr;
  parts_.store.when_durable(
      [this, rows = std::move(rows), saved = std::move(saved), reply]() mutable {
        std::vector<Novelty> novelties;
        novelties.reserve(rows.size());
        for (const Entered& row : rows) novelties.push_back(answer_to(row).novelty);
        if (saved) saved(std::move(novelties));
        for (size_t index = 0; reply && index < rows.size(); ++index) {
          wait(std::move(rows[index]), std::nullopt,
               [reply, index](const Answer& answer) { (*reply)(index, answer); });
        }
      });
  return {};
}

Result<> Desk::approve(std::span<const Request> requests, const std::string& approver) {
  const auto held = find_held(requests);
  PLEDGER_TRY(held);
  const size_t singles =
      std::ranges::count_if(*held, [](const auto& each) { return !each.second->is_row(); });
  if (parts_.book.pending().size() - parts_.book.rows(false) + singles > parts_.max_pending) {
    return fail("too_many_pending", "too many requests are pending; wait until some are answered");
  }
  for (const auto& [ticket, record] : *held) {
    parts_.book.approve(record, approver);
    parts_.on_entered(record);
  }
  return {};
}

Result<> Desk::decline(std::span<const Request> requests, Outcome outcome,
                       const std::string& clerk) {
  PLEDGER_CHECK(outcome == Outcome::rejected || outcome == Outcome::withdrawn);
  return find_held(requests).map([&](const Book::ByTicket& held) {
    for (const auto& [ticket, record] : held) {
      parts_.book.decline(record, outcome, clerk);
      parts_.on_entered(record);
    }
  });
}

Result<> Desk::when_final(const Request& request, Duration patience, Callback<const Answer&> done) {
  Result<SharedRecord> record = parts_.book.find_unsealed(request);
  if (!*record) record = parts_.book.find(request.operation, request.ref);
  PLEDGER_TRY(record);
  if (!*record) return fail("not_found", "no request has this operation and reference");
  PLEDGER_TRY(check_can_wait_for(*record));
  // Whoever is told that it is pending may rely on that, and the call that entered it may not have
  // had it saved yet.
  if (!(*record)->state().outcome) {
    if (parts_.store.failure() && patience == Duration{}) return fail(*parts_.store.failure());
    reply_once_saved({request, *record}, {.final = std::move(done), .patience = patience});
    return {};
  }
  parts_.loop.post(lifetime_.guard(
      [this, entered = Entered{request, *record}, patience, done = std::move(done)]() mutable {
        wait(std::move(entered), patience, std::move(done));
      }));
  return {};
}

bool Desk::starts_a_round(const Order& order, const SharedRecord& earlier) const {
  if (!earlier) return true;
  const Request& request = earlier->request();
  return order.try_again && request.round < std::numeric_limits<uint16_t>::max() &&
         contract_of(request.operation).takes_another_round(earlier->state());
}

Contract& Desk::contract_of(Operation operation) const {
  return *parts_.contracts[parts_.catalogue.index_of_contract(operation)];
}

Result<Desk::Checked> Desk::check(Order order) const {
  auto ref = notes::normalise_ref(order.ref);
  PLEDGER_TRY(ref);
  auto earlier = order.has_exact_ref ? parts_.book.find_exactly(order.operation, *ref)
                                     : parts_.book.find(order.operation, *ref);
  PLEDGER_TRY(earlier);
  order.ref = order.has_exact_ref ? std::move(*ref) : notes::plain_ref(std::move(*ref));
  if (*earlier) order.ref = (*earlier)->request().ref;
  // A repeat gets its answer even if the contract would not take the request today.
  const Request asked = order.request();
  if (starts_a_round(order, *earlier) ||
      !parts_.catalogue.same_content(asked, (*earlier)->request())) {
    PLEDGER_TRY(parts_.check(asked));
  }
  if (order.clerk.size() > kMaxClerkBytes) return fail("bad_clerk", "the clerk's name is too long");
  if (!order.is_pair) return Checked{std::move(order), std::move(*earlier)};

  const std::optional<Operation> first = parts_.catalogue.followed_by(order.operation);
  if (!first) return fail("bad_operation", "this operation is in no pair");
  auto earlier_first = parts_.book.find(*first, order.ref);
  PLEDGER_TRY(earlier_first);
  const auto last_try =
      *earlier_first ? parts_.book.find_last_try(*first, (*earlier_first)->request().ref) : nullptr;
  PLEDGER_TRY(last_try);
  return Checked{std::move(order), std::move(*earlier), std::move(*earlier_first), *last_try};
}

Result<> Desk::check_room(std::span<const Checked> orders, FileId file) const {
  if (parts_.store.failure()) return fail(*parts_.store.failure());
  size_t more_held = 0;
  size_t more_pending = 0;
  for (const auto& [order, earlier, earlier_first, last_try] : orders) {
    PLEDGER_TRY(check_can_wait_for(earlier));
    if (starts_a_round(order, earlier)) ++(order.needs_approval ? more_held : more_pending);
  }
  if (more_held + more_pending > 0) PLEDGER_TRY(parts_.check_may_act());
  // Rows have a limit of their own, so that files never keep a clerk's request out.
  const Book& book = parts_.book;
  if (file != kNoFile) {
    const size_t rows = book.rows(true) + book.rows(false) + more_held + more_pending;
    if (more_held + more_pending == 0 || rows <= 2 * parts_.max_pending) return {};
    return fail("too_many_pending", "earlier files are still in progress: enter this one later");
  }
  if (more_held > 0 && book.held().size() - book.rows(true) + more_held > parts_.max_pending) {
    return fail("too_many_pending", "too many requests await approval: approve or reject some");
  }
  if (more_pending > 0 &&
      book.pending().size() - book.rows(false) + more_pending > parts_.max_pending) {
    return fail("too_many_pending", "a wallet holds at most " + std::to_string(parts_.max_pending) +
                                        " pending requests; wait until some are answered");
  }
  return {};
}

// An earlier row of the same file may have taken the ref since the order was checked.
void Desk::heed_earlier_rows(SharedRecord& earlier, Operation operation,
                             const std::string& ref) const {
  const bool stands = earlier && earlier->state().outcome == Outcome::committed &&
                      parts_.catalogue.begins_a_pair(operation);
  if (stands) return;
  if (SharedRecord newer = parts_.book.find_unsealed(operation, ref)) earlier = std::move(newer);
}

Desk::Entered Desk::take(Checked checked, FileId file) {
  Order& order = checked.order;
  heed_earlier_rows(checked.earlier, order.operation, order.ref);
  Entered entered{order.request(), checked.earlier, starts_a_round(order, checked.earlier)};
  if (!entered.is_fresh) {
    const bool is_conflict = answer_to(entered).is_conflict();
    ++(is_conflict ? parts_.counters.conflicts : parts_.counters.repeats);
    if (!is_conflict) seat(entered.record, file, order.clerk);
    return entered;
  }

  if (entered.record) entered.asked.round = entered.record->request().round + 1;
  OpenRequest request{
      {.file = file,
       .state = {.request = entered.asked,
                 .clerk = std::move(order.clerk),
                 .entered_ms = order.entered_ms.value_or(parts_.loop.unix_time_ms()),
                 .is_held = order.needs_approval}}};
  if (const std::optional<Operation> first = parts_.catalogue.followed_by(order.operation)) {
    heed_earlier_rows(checked.earlier_first, *first, order.ref);
    tie(request, checked);
  }
  const std::optional<Ticket>& after = request.saved.after;
  const bool holds_nothing_up = file == kNoFile && (request.saved.state.is_held ||
                                                    (after && parts_.book.held().contains(*after)));
  const int64_t correction_ms = int64_t(parts_.ledger_now_ms() - request.saved.state.entered_ms);
  const SharedRecord record =
      parts_.book.add(std::move(request), !holds_nothing_up,
                      std::abs(correction_ms) < kLeastCorrectionMs ? 0 : correction_ms);
  entered.record = record->second ? record->second : record;
  parts_.on_entered(record);
  return entered;
}

bool Desk::needs_new_first(const Checked& pair) const {
  const auto& [order, second, first, last_try] = pair;
  return starts_a_round(order, first) ||
         (second && has_served(first->state(), second->state()) &&
          last_try->request().round < std::numeric_limits<uint16_t>::max());
}

// Gives a new request the one that it follows: as its first half, or as one to wait for.
void Desk::tie(OpenRequest& request, const Checked& checked) {
  const auto& [order, earlier, first, last_try] = checked;
  RequestRecord::Saved& saved = request.saved;
  if (order.is_pair && needs_new_first(checked)) {
    request.second = saved.state;
    saved.state.request = {parts_.catalogue.followed_by(order.operation).value(),
                           first ? first->request().ref : order.ref, order.amount, std::nullopt,
                           uint16_t(last_try ? last_try->request().round + 1 : 0)};
    if (!starts_a_round(order, first) && parts_.book.find_unsealed(earlier->request()))
      saved.after = earlier->ticket();
    return;
  }
  if (!first) return;
  const bool stands = first->request().amount == order.amount &&
                      first->state().outcome.value_or(Outcome::committed) == Outcome::committed;
  if (order.is_pair && !stands) {
    saved.state.is_held = false;
    saved.ruling = Outcome::withdrawn;
  } else if (order.is_pair) {
    saved.round_of_first = first->request().round;
    if (saved.file != kNoFile || !saved.state.is_held) seat(first, saved.file, saved.state.clerk);
  }
  if (stands && parts_.book.find_unsealed(first->request())) saved.after = first->ticket();
}

void Desk::seat(const SharedRecord& record, FileId file, const std::string& clerk) {
  if (clerk == kWalletsOwnName) return;  // Its duties have no order.
  const SharedRecord whole = record->first.expired() ? record : record->first.lock();
  if (parts_.book.add_seat(*whole, file, clerk))
    contract_of(whole->request().operation).on_seated(whole);
}

void Desk::wait(Entered entered, std::optional<Duration> patience, Callback<const Answer&> done) {
  const SharedRecord record = entered.record;
  if (record->state().outcome || patience == Duration{}) return done(answer_to(entered));
  const uint64_t id = next_waiter_++;
  // The record owns its waiters, so they must not own it.
  record->waiters[id] = [this, asked = std::move(entered.asked), weak = std::weak_ptr(record),
                         is_fresh = entered.is_fresh, done = std::move(done)]() mutable {
    done(answer_to({std::move(asked), weak.lock(), is_fresh}));
  };
  if (!patience) return;
  parts_.loop.after(*patience, lifetime_.guard([weak = std::weak_ptr(record), id] {
    const SharedRecord waited_for = weak.lock();
    if (!waited_for) return;
    if (auto waiter = waited_for->waiters.extract(id)) waiter.mapped()();
  }));
}

Result<Book::ByTicket> Desk::find_held(std::span<const Request> requests) const {
  if (parts_.store.failure()) return fail(*parts_.store.failure());
  PLEDGER_TRY(parts_.check_may_act());
  Book::ByTicket held;
  for (const Request& request : requests) {
    const SharedRecord record = parts_.book.find_unsealed(request.operation, request.ref);
    if (!record || !record->state().is_held || !same_content(record->request(), request)) {
      return fail("not_awaiting_approval",
                  "no such request awaits approval: it was decided or changed meanwhile");
    }
    held.emplace(record->ticket(), parts_.book.held().at(record->ticket()));
  }
  return held;
}

}  // namespace pledger::wallet
