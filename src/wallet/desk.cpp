#include "wallet/desk.h"

#include <algorithm>
#include <limits>

namespace pledger::wallet {
namespace {

constexpr size_t kMaxClerkBytes = 256;
constexpr size_t kMaxWaiters = 10'000;  // For one request.

bool starts_a_round(const Order& order, const SharedRecord& earlier) {
  if (!earlier) return true;
  const auto& outcome = earlier->state().outcome;
  return order.try_again && outcome && outcome != pool::Outcome::committed &&
         earlier->request().round < std::numeric_limits<uint16_t>::max();
}

}  // namespace

Result<Desk::Checked> Desk::check(const notes::Registry& registry, MemberId self,
                                  Order order) const {
  auto ref = notes::normalise_ref(order.ref);
  if (!ref) return fail(ref.error());
  order.ref = std::move(*ref);
  PLEDGER_TRY(
      pool::check_request(registry, self, {order.operation, order.ref, order.amount, order.to}));
  if (order.clerk.size() > kMaxClerkBytes) return fail("bad_clerk", "the clerk's name is too long");
  auto earlier = parts_.book.find(order.operation, order.ref);
  if (!earlier) return fail(earlier.error());
  return Checked{std::move(order), std::move(*earlier)};
}

Result<> Desk::check_room(std::span<const Checked> orders) const {
  if (parts_.store.failure()) return fail(*parts_.store.failure());
  for (const Checked& checked : orders) {
    if (checked.earlier && checked.earlier->waiters.size() >= kMaxWaiters) {
      return fail("too_many_pending",
                  "too many repeats of this request are waiting for its answer");
    }
  }
  const size_t fresh = std::ranges::count_if(orders, [](const Checked& checked) {
    return starts_a_round(checked.order, checked.earlier);
  });
  if (fresh > 0 && parts_.book.pending().size() + fresh > parts_.max_pending) {
    return fail("too_many_pending", "a wallet holds at most " + std::to_string(parts_.max_pending) +
                                        " pending requests; wait until some are answered");
  }
  return {};
}

Desk::Slip Desk::take(Checked checked, uint64_t file) {
  Order& order = checked.order;
  Slip slip{.record = std::move(checked.earlier), .amount = order.amount, .to = order.to};
  // An earlier row of the same file may have taken the ref.
  if (auto newer = parts_.book.find_unsealed(order.operation, order.ref)) slip.record = newer;
  if (starts_a_round(order, slip.record)) {
    const auto round = static_cast<uint16_t>(slip.record ? slip.record->request().round + 1 : 0);
    slip.record = parts_.book.add(
        {.request = {order.operation, std::move(order.ref), order.amount, order.to, round},
         .clerk = std::move(order.clerk),
         .entered_ms = parts_.loop.unix_time_ms()},
        file);
    parts_.on_entered(*slip.record);
    return slip;
  }
  const pool::Request& holder = slip.record->request();
  const bool is_same = holder.amount == order.amount && holder.to == order.to;
  slip.novelty = is_same ? Novelty::repeat : Novelty::conflict;
  ++(is_same ? parts_.counters.repeats : parts_.counters.conflicts);
  return slip;
}

// Another copy of the wallet may give the ref other content meanwhile, so compare again.
void Desk::await_outcome(const Slip& slip, Callback<const Answer&> final) {
  auto answer = [amount = slip.amount, to = slip.to, novelty = slip.novelty,
                 final = std::move(final)](const RequestState& state) mutable {
    const bool is_same = state.request.amount == amount && state.request.to == to;
    const Novelty if_same = novelty == Novelty::fresh ? novelty : Novelty::repeat;
    final({is_same ? if_same : Novelty::conflict, state});
  };
  if (slip.record->state().outcome) return answer(slip.record->state());
  slip.record->waiters.emplace_back(std::move(answer));
}

Result<> Desk::enter(const notes::Registry& registry, MemberId self, Order order,
                     Wallet::Replies replies) {
  auto checked = check(registry, self, std::move(order));
  if (!checked) return fail(checked.error());
  PLEDGER_TRY(check_room({&*checked, 1}));
  Slip slip = take(std::move(*checked), 0);
  // An outcome comes only after its attempt is saved, which saves the request too.
  const bool can_wait = !replies.saved && slip.novelty == Novelty::fresh;
  parts_.store.when_durable(
      [slip = std::move(slip), replies = std::move(replies)]() mutable {
        if (replies.saved) replies.saved({slip.novelty, slip.record->state()});
        if (replies.final) await_outcome(slip, std::move(replies.final));
      },
      can_wait ? Store::kLinger : Duration{});
  return {};
}

Result<> Desk::enter_file(const notes::Registry& registry, MemberId self, std::vector<Order> orders,
                          Callback<std::vector<Novelty>> saved, Wallet::FileReply final) {
  std::vector<Checked> all;
  for (Order& order : orders) {
    auto checked = check(registry, self, std::move(order));
    if (!checked) {
      const Error& error = checked.error();
      return fail(error.code, "order " + std::to_string(all.size() + 1) + ": " + error.message);
    }
    all.push_back(std::move(*checked));
  }
  PLEDGER_TRY(check_room(all));
  const uint64_t file = parts_.book.next_ticket();
  std::vector<Slip> slips;
  slips.reserve(all.size());
  for (Checked& checked : all) slips.push_back(take(std::move(checked), file));
  auto reply = final ? std::make_shared<Wallet::FileReply>(std::move(final)) : nullptr;
  parts_.store.when_durable([slips = std::move(slips), saved = std::move(saved), reply]() mutable {
    std::vector<Novelty> novelties;
    novelties.reserve(slips.size());
    for (const Slip& slip : slips) novelties.push_back(slip.novelty);
    if (saved) saved(std::move(novelties));
    for (size_t index = 0; reply && index < slips.size(); ++index) {
      await_outcome(slips[index],
                    [reply, index](const Answer& answer) { (*reply)(index, answer); });
    }
  });
  return {};
}

}  // namespace pledger::wallet
