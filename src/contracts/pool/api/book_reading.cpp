#include "contracts/pool/api/book_reading.h"

#include "contracts/pool/api/plugin.h"
#include "contracts/pool/api/statement.h"
#include "service/api/member_names.h"

namespace pledger::service {
namespace {

using MomentAnswer = std::function<Result<>(const BookMoment&)>;

bool is_mending(const Context& context) {
  const auto book = engine_of(context).lending().loans();
  return book && (*book)->is_mending();
}

Result<> find_moment(Context& context, const Call::Ptr& call, BookMoment moment,
                     const MomentAnswer& answer) {
  if (!context.wallet.follower().has_applied_head() || is_mending(context)) {
    context.in_next_slice(call,
                          [=, &context] { return find_moment(context, call, moment, answer); });
    return {};
  }
  moment.head = context.wallet.follower().head();
  if (moment.heading.empty()) {
    moment.until_ms = moment.head->header.unix_time_ms + 1;
    moment.unix_time_ms = engine_of(context).lending().now_ms();
  }
  context.wallet.more_history({.until_time_ms = moment.until_ms, .limit = 1},
                              [=, &context](const auto& newest) mutable {
                                const Result<> answered = newest.and_then([&](const auto& entries) {
                                  if (is_mending(context))
                                    return find_moment(context, call, moment, answer);
                                  moment.end = entries.empty() ? 0 : entries.front().position + 1;
                                  return answer(moment);
                                });
                                if (!answered) call->send_error(answered.error());
                              });
  return {};
}

void take_step(Context& context, const Call::Ptr& call, const Slots::Slot& slot,
               const std::shared_ptr<ReadingStep>& step) {
  offload(
      context.setup.workers, context.loop,
      [step, storage = context.wallet.store().storage()] { return (*step)(*storage); },
      context.lifetime.guard([=, &context](const Result<bool>& goes_on) {
        if (!goes_on) return call->send_error(goes_on.error());
        if (!*goes_on) return;
        context.in_next_slice(call, [=, &context] {
          take_step(context, call, slot, step);
          return Result<>();
        });
      }));
}

}  // namespace

Result<Accounts> read_accounts(const Context& context, Input& query) {
  const wallet::Follower& follower = context.wallet.follower();
  const bool is_bank = follower.self()->role == notes::Role::bank;
  const std::string side = query.optional_text("side").value_or(is_bank ? "lent" : "borrowed");
  const auto member = query.optional_text("member");
  PLEDGER_TRY(query.check());
  if (side != "lent" && side != "borrowed")
    return fail("bad_request", "`side` is lent or borrowed");
  if (!member) return Accounts{side == "lent"};
  return MemberNames(follower.head()->registry()).find(*member).map([&](notes::MemberId id) {
    return Accounts{side == "lent", id};
  });
}

Result<> at_moment(Context& context, const Call::Ptr& call, std::optional<uint64_t> until_ms,
                   MomentAnswer answer) {
  if (!until_ms) return find_moment(context, call, {}, answer);
  context.close_period(*until_ms, [=, &context, answer = std::move(answer)](const auto& closed) {
    const Result<> found = closed.and_then([&](uint64_t closed_ms) -> Result<> {
      PLEDGER_TRY(check_key_is_present(context));
      return find_moment(
          context, call,
          {.until_ms = closed_ms,
           .unix_time_ms = closed_ms,
           .heading = {{"until", time_text(closed_ms)}, {"complete", closed_ms == until_ms}}},
          answer);
    });
    if (!found) call->send_error(found.error());
  });
  return {};
}

Result<> keep_reading(Context& context, const Call::Ptr& call, ReadingStep step) {
  return context.download_slots.take().map([&](const Slots::Slot& slot) {
    take_step(context, call, slot, std::make_shared<ReadingStep>(std::move(step)));
  });
}

Result<> keep_reading_spells(Context& context, const Call::Ptr& call, const BookMoment& moment,
                             ReadingStep step) {
  if (moment.is_present()) return keep_reading(context, call, std::move(step));
  context.wallet.store().when_durable(
      context.lifetime.guard([&context, call, step = std::move(step)]() mutable {
        const Result<> begun = keep_reading(context, call, std::move(step));
        if (!begun) call->send_error(begun.error());
      }));
  return {};
}

}  // namespace pledger::service
