#include "service/desk/desk.h"

#include <set>

namespace pledger::service {
namespace {

using wallet::Novelty;

wallet::Order order_of(const pool::Request& request, std::string clerk, bool try_again) {
  return {request.operation, request.ref, request.amount, request.to, std::move(clerk), try_again};
}

// Another copy of the wallet may have answered it, or this one after the backup that it runs from.
bool is_answered(const Held& held, const wallet::RequestState& state) {
  return state.outcome && state.request.round >= held.request.round;
}

}  // namespace

Desk::Desk(Loop& loop, wallet::Wallet& wallet, std::function<void(const Ticket&)> on_final)
    : loop_(loop), wallet_(wallet), approvals_(wallet.store()), on_final_(std::move(on_final)) {}

Result<> Desk::load() {
  PLEDGER_TRY(approvals_.load());
  // A crash may have come between an outcome and the news of it.
  wallet_.when_ready(lifetime_.guard([this] {
    std::vector<wallet::RequestState> answers;
    for (const auto& [sequence, held] : approvals_.waiting()) {
      const auto state = wallet_.find(held.request.operation, held.request.ref);
      if (state && *state && is_answered(held, **state)) answers.push_back(**state);
    }
    for (const wallet::RequestState& state : answers) on_outcome(state);
  }));
  return {};
}

void Desk::on_outcome(const wallet::RequestState& state) {
  const RequestKey key = key_of(state.request);
  const Held* held = approvals_.find_waiting(key);
  if (held != nullptr && is_answered(*held, state)) approvals_.release(key);
  on_final_(state);
}

Result<> Desk::enter(const pool::Request& request, const std::string& clerk, bool try_again,
                     Saved saved) {
  const auto answer_held = [&](Novelty novelty, const Held& held) {
    wallet_.store().when_durable(
        [novelty, held, saved = std::move(saved)]() mutable { saved(novelty, held); });
    return Result<>();
  };
  const auto waiting = find_waiting(key_of(request));
  PLEDGER_TRY(waiting);
  if (const Held* held = *waiting) {
    return answer_held(same_content(held->request, request) ? Novelty::repeat : Novelty::conflict,
                       *held);
  }
  const auto held = to_hold(request, clerk, try_again);
  PLEDGER_TRY(held);
  if (*held) {
    PLEDGER_TRY(check_can_hold(1));
    return answer_held(Novelty::fresh, approvals_.hold(**held));
  }
  return wallet_.enter(order_of(request, clerk, try_again),
                       {.saved = [saved = std::move(saved)](const wallet::Answer& answer) mutable {
                         saved(answer.novelty, answer.state);
                       }});
}

Result<> Desk::enter_many(std::span<const pool::Request> requests, const std::string& clerk) {
  std::vector<Held> to_approve;
  std::vector<wallet::Order> orders;
  for (const pool::Request& request : requests) {
    if (approvals_.find_waiting(key_of(request)) != nullptr) continue;
    auto held = to_hold(request, clerk, false);
    PLEDGER_TRY(held);
    if (*held) {
      to_approve.push_back(std::move(**held));
    } else {
      orders.push_back(order_of(request, clerk, false));
    }
  }
  PLEDGER_TRY(check_can_hold(to_approve.size()));
  if (!orders.empty()) PLEDGER_TRY(wallet_.enter_file(std::move(orders), {}, {}));
  for (Held& held : to_approve) approvals_.hold(std::move(held));
  return {};
}

Result<> Desk::approve(std::span<const pool::Request> requests, const Clerk& approver) {
  const auto waiting = find_restated(requests);
  PLEDGER_TRY(waiting);
  std::vector<wallet::Order> orders;
  for (const Held& held : *waiting) {
    if (held.clerk == approver.name) {
      return fail("own_request", "you entered this request, so another clerk must approve it");
    }
    orders.push_back(
        order_of(held.request, Signatures{held.clerk, approver.name}.joined(), held.try_again));
  }
  // Another copy of the wallet may have answered it meanwhile, and then no new outcome follows.
  const auto on_answer = [this](const wallet::Answer& answer) {
    if (answer.state.outcome) on_final_(answer.state);
  };
  if (orders.size() == 1) {
    PLEDGER_TRY(wallet_.enter(orders.front(), {.final = on_answer}));
  } else {
    PLEDGER_TRY(wallet_.enter_file(std::move(orders), {},
                                   [=](size_t, const auto& answer) { on_answer(answer); }));
  }
  for (const Held& held : *waiting) approvals_.release(key_of(held.request));
  return {};
}

Result<> Desk::reject(std::span<const pool::Request> requests, const Clerk& clerk) {
  const auto waiting = find_restated(requests);
  PLEDGER_TRY(waiting);
  for (const Held& held : *waiting) {
    if (!clerk.may(Role::approve) && held.clerk != clerk.name) {
      return fail("forbidden", "only an approver may reject another clerk's request");
    }
  }
  std::vector<Held> rejected;
  for (const Held& held : *waiting) {
    rejected.push_back(approvals_.reject(key_of(held.request), clerk.name));
  }
  wallet_.store().when_durable([this, rejected = std::move(rejected)] {
    for (const Held& held : rejected) on_final_(held);
  });
  return {};
}

Result<std::optional<Ticket>> Desk::find(const RequestKey& key) const {
  const auto held = find_waiting(key);
  PLEDGER_TRY(held);
  if (*held != nullptr) return **held;
  const auto state = wallet_.find(key.first, key.second);
  PLEDGER_TRY(state);
  if (*state) return **state;
  return approvals_.find_rejected(key);
}

Result<const Held*> Desk::find_waiting(const RequestKey& key) const {
  const Held* held = approvals_.find_waiting(key);
  if (held == nullptr) return nullptr;
  return wallet_.find(key.first, key.second).map([&](const auto& state) {
    return state && is_answered(*held, *state) ? nullptr : held;
  });
}

Result<std::optional<Held>> Desk::to_hold(const pool::Request& request, const std::string& clerk,
                                          bool try_again) const {
  if (!needs_approval(request.amount, approvals_.threshold())) return std::nullopt;
  const auto known = wallet_.find(request.operation, request.ref);
  PLEDGER_TRY(known);
  const bool is_new_round = *known && try_again && status_of(**known) == Status::refused;
  // The wallet answers a repeat or a conflict from what it knows, and nothing moves.
  if (*known && !is_new_round) return std::nullopt;
  PLEDGER_TRY(check_fit(request));
  Held held{.request = request,
            .clerk = clerk,
            .entered_ms = loop_.unix_time_ms(),
            .try_again = is_new_round};
  if (is_new_round) held.request.round = (*known)->request.round + 1;
  return held;
}

Result<> Desk::check_can_hold(size_t more) const {
  if (const auto& failure = wallet_.store().failure()) return fail(*failure);
  if (approvals_.waiting().size() + more <= kMaxAwaitingApproval) return {};
  return fail("too_many_pending", "too many requests await approval: approve or reject some");
}

Result<> Desk::check_fit(const pool::Request& request) const {
  const notes::Member* self = wallet_.follower().self();
  if (self == nullptr) return fail("not_a_member", "the consortium has not admitted this party");
  return pool::check_request(wallet_.pool_state()->registry(), self->id, request);
}

Result<std::vector<Held>> Desk::find_restated(std::span<const pool::Request> requests) const {
  std::vector<Held> waiting;
  std::set<uint64_t> seen;
  for (const pool::Request& request : requests) {
    const auto found = find_waiting(key_of(request));
    PLEDGER_TRY(found);
    const Held* held = *found;
    if (held == nullptr || !same_content(held->request, request)) {
      return fail("not_awaiting_approval",
                  "no such request awaits approval: it was decided or changed meanwhile");
    }
    if (seen.insert(held->sequence).second) waiting.push_back(*held);
  }
  return waiting;
}

}  // namespace pledger::service
