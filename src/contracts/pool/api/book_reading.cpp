#include "contracts/pool/api/book_reading.h"

#include "contracts/pool/api/payment_views.h"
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

// A correction waits for the disk, so a call must not wait for it while the disk fails.
Result<> between_changes(Context& context, const Call::Ptr& call,
                         const std::function<Result<>()>& go_on) {
  if (context.wallet.follower().has_applied_head() && !is_mending(context)) return go_on();
  if (const auto failure = context.wallet.store().failure()) return fail(*failure);
  context.in_next_slice(call, [=, &context] { return between_changes(context, call, go_on); });
  return {};
}

Result<> at_past_moment(Context& context, const Call::Ptr& call, BookMoment moment,
                        const MomentAnswer& answer) {
  moment.head = context.wallet.follower().head();
  context.wallet.more_history(
      {.until_time_ms = moment.until_ms, .limit = 1}, [=, &context](const auto& newest) mutable {
        const Result<> answered = newest.and_then([&](const auto& entries) {
          moment.end = entries.empty() ? 0 : entries.front().position + 1;
          return between_changes(context, call, std::bind_front(answer, moment));
        });
        if (!answered) call->send_error(answered.error());
      });
  return {};
}

BookMoment present_of(const Context& context) {
  const wallet::SharedSeal& head = context.wallet.follower().head();
  return {head, head->header.unix_time_ms + 1, head->header.end,
          engine_of(context).lending().now_ms()};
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

Result<std::vector<Accounts>> read_sides(const Context& context, Input& query) {
  const wallet::Follower& follower = context.wallet.follower();
  const bool is_bank = follower.self()->role == notes::Role::bank;
  const std::string side = query.optional_text("side").value_or(is_bank ? "lent" : "borrowed");
  const auto member = query.optional_text("member");
  PLEDGER_TRY(query.check());
  std::optional<notes::MemberId> other;
  if (member) {
    PLEDGER_TRY(
        MemberNames(follower.head()->registry()).find(*member).map([&](auto id) { other = id; }));
  }
  if (side == "both") return std::vector<Accounts>{{true, other}, {false, other}};
  if (side == "lent" || side == "borrowed") return std::vector<Accounts>{{side == "lent", other}};
  return fail("bad_request", "`side` is lent or borrowed, or in a period's CSV also both");
}

Result<Accounts> read_accounts(const Context& context, Input& query) {
  const auto sides = read_sides(context, query);
  PLEDGER_TRY(sides);
  if (sides->size() > 1) return fail("bad_request", "`side` is lent or borrowed");
  return sides->front();
}

ReportEnd read_report_end(Input& query) {
  const std::optional<uint64_t> until_ms = query.time_ms("until");
  const std::optional<uint64_t> as_of_ms = query.time_ms("as_of");
  if (until_ms && as_of_ms)
    query.value_of("as_of", Result<bool>(fail("bad_request", "give it or `until`, not both")));
  return {until_ms ? until_ms : as_of_ms, as_of_ms.has_value()};
}

// A time that is still to come asks for no seal, so an open page does not keep the ledger sealing.
Result<> at_moment(Context& context, const Call::Ptr& call, const ReportEnd& end,
                   MomentAnswer answer) {
  const std::optional<uint64_t> until_ms = end.time_ms;
  if (!until_ms || (end.looks_ahead && *until_ms > engine_of(context).lending().now_ms())) {
    return between_changes(context, call, [answer, until_ms, &context] {
      BookMoment moment = present_of(context);
      if (until_ms && *until_ms >= moment.until_ms) {
        moment.kind = BookMoment::foreseen;
        moment.unix_time_ms = *until_ms;
        moment.heading = {{"as_of", time_text(*until_ms)}, {"complete", false}};
      }
      return answer(moment);
    });
  }
  context.close_period(*until_ms, [=, &context, answer = std::move(answer)](const auto& closed) {
    const Result<> found = closed.and_then([&](uint64_t closed_ms) -> Result<> {
      PLEDGER_TRY(check_key_is_present(context));
      const BookMoment moment{
          .until_ms = closed_ms,
          .unix_time_ms = closed_ms,
          .kind = BookMoment::past,
          .heading = {{"until", time_text(closed_ms)}, {"complete", closed_ms == until_ms}}};
      return between_changes(
          context, call, [=, &context] { return at_past_moment(context, call, moment, answer); });
    });
    if (!found) call->send_error(found.error());
  });
  return {};
}

Result<> keep_reading(Context& context, const Call::Ptr& call, ReadingStep step) {
  const auto shared = std::make_shared<ReadingStep>(std::move(step));
  return once_saved(context, call, [&context, call, shared] {
    return context.download_slots.take().map(
        [&](const Slots::Slot& slot) { take_step(context, call, slot, shared); });
  });
}

}  // namespace pledger::service
