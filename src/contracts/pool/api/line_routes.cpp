// Drawing on a line in a single step.
#include "contracts/pool/api/plugin.h"
#include "service/api/lookalikes.h"
#include "service/api/orders.h"
#include "wallet/sync/ledger_clock.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using pool::CreditLine;
using pool::Operation;

// Answers the call. There is no payment if a draw under its reference had already failed.
using SendPair = void (*)(const Context&, Call&, const wallet::Answer& draw,
                          const std::optional<wallet::Answer>& pay);

struct DrawAndPay {
  wallet::Request draw;
  wallet::Request pay;
  Retry retry;
  Duration wait{};
  SendPair send = nullptr;
};

std::optional<std::string> why_not_taken(const Context& context, const wallet::Request& pay) {
  const pool::Engine& engine = engine_of(context);
  const notes::MemberId bank = pay.to.value();
  const CreditLine line = engine.book().borrowed_from(bank);
  if (line.is_stopped) return "the bank has stopped this line";
  const uint64_t now_ms = engine.lending().now_ms();
  const auto due = pool::unpack_details(pay.details).value_or(pool::Details()).due;
  // If the date is in doubt, the judge decides once it no longer is.
  if (const auto objection = objection_of_terms(line, due, now_ms);
      objection && context.wallet.clock().is_sure()) {
    return objection == pool::Objection::expired
               ? "this line expired on " + to_string(*line.terms->expiry)
               : "this line takes no due date after " + to_string(*line.terms->latest_due(now_ms));
  }
  if (pay.amount <= engine.most_on_line(bank)) return std::nullopt;
  return "the line at this bank has only " + to_string(engine.most_on_line(bank)) + " available";
}

using MaybeState = std::optional<RequestState>;

// Halves that were two requests have two receipts, and the caller may name either.
Retry for_both_halves(const Context& context, Retry retry, const MaybeState& draw,
                      const MaybeState& pay) {
  if (!draw || !pay || status_of(*draw) <= Status::committed ||
      status_of(*pay) <= Status::committed) {
    return retry;
  }
  const bool went_with_draw =
      status_of(*pay) == Status::rejected || status_of(*draw) == Status::rejected;
  if (went_with_draw && (retry.has_seen(context, *draw) || retry.has_seen(context, *pay))) {
    retry.after_receipt = std::max(draw->position, pay->position);
  }
  return retry;
}

json half_view(const Context& context, const Call& call, const wallet::Answer& answer) {
  json view = view_for(context, call, answer.state);
  view["repeat"] = answer.novelty == wallet::Novelty::repeat;
  view["conflict"] = answer.is_conflict();
  return view;
}

void send_pair(const Context& context, Call& call, const wallet::Answer& draw,
               const std::optional<wallet::Answer>& pay) {
  const Status least = std::min(status_of(draw.state), status_of(pay.value_or(draw).state));
  call.reply({{"status", is_final(least) ? "final" : to_string(least)},
              {"draw", half_view(context, call, draw)},
              {"pay", pay ? half_view(context, call, *pay) : json()}},
             is_final(least) ? 200 : 202);
}

// The payment stands for both, as it does when a pair is asked after.
void send_as_one(const Context& context, Call& call, const wallet::Answer& draw,
                 const std::optional<wallet::Answer>& pay) {
  reply_with_answer(context, call, draw.is_conflict() ? draw : pay.value_or(draw));
}

// `earlier` is the draw that had the reference before the call.
void reply_with_pair(Context& context, const Call::Ptr& call, const wallet::Request& asked_draw,
                     SendPair send, const MaybeState& earlier, const wallet::Answer& pay) {
  using enum wallet::Novelty;
  const auto found = context.approvals.find(name_of(asked_draw));
  if (!found) return call->send_error(found.error());
  wallet::Answer draw{repeat, found->value()};
  const bool is_new = !earlier || earlier->request.round < draw.state.request.round ||
                      draw.state.entered_ms == pay.state.entered_ms;
  if (is_new && pay.novelty == fresh) draw.novelty = fresh;
  const bool stood_before = earlier && status_of(*earlier) == Status::committed;
  if (!stood_before && !same_content(asked_draw, draw.state.request)) draw.novelty = conflict;
  when_presentable(context, call, pay.state, /*is_repeat=*/false,
                   [=, &context](const Result<>&) { send(context, *call, draw, pay); });
}

// Nothing is drawn for a payment that could not be made.
Result<> enter_checked(Context& context, const Call::Ptr& call, const DrawAndPay& asked) {
  const pool::Engine& engine = engine_of(context);
  const auto draw = context.approvals.find(name_of(asked.draw));
  const auto pay = context.approvals.find(name_of(asked.pay));
  PLEDGER_TRY(draw);
  PLEDGER_TRY(pay);
  const Retry retry = for_both_halves(context, asked.retry, *draw, *pay);
  PLEDGER_TRY(retry.check_books(context, *call, *pay));
  const bool is_new_pay = retry.starts_afresh(context, *pay);
  const bool is_new_draw =
      retry.starts_afresh(context, *draw) || (is_new_pay && *pay && has_served(**draw, **pay));
  // A retry that paid with its draw's cash may have had a smaller amount. The ledger has it as a
  // payment alone, and every copy must answer alike.
  const bool repeats_a_retry =
      *draw && *pay && (*pay)->request.round > 0 && status_of(**draw) == Status::committed &&
      (has_served(**draw, **pay) || engine.pair_of((*pay)->request).value_or(std::nullopt));
  const auto refuse = [&](const RequestState& holder, const char* why) {
    call->send_error({"conflict", why}, {{"request", view_for(context, *call, holder)}});
    return Result<>();
  };
  constexpr const char* kOtherContent =
      "this reference was already used for another amount or counterparty, or other details";
  if (!is_new_draw && (is_new_pay || !repeats_a_retry) &&
      !same_content((*draw)->request, asked.draw))
    return refuse(**draw, kOtherContent);
  if (is_new_draw && *draw && *pay && !(*pay)->outcome &&
      engine.record_of((*pay)->request)->saved.after) {
    return fail("catching_up", "the last payment is still being withdrawn; try again in a moment");
  }
  if (!is_new_pay && !context.wallet.catalogue().same_content(asked.pay, (*pay)->request))
    return refuse(**pay, kOtherContent);
  if (!is_new_pay && is_new_draw) {
    return refuse(**pay, "this reference was already used for a payment with no draw");
  }
  if (is_new_pay && !is_new_draw && status_of(**draw) > Status::committed) {
    asked.send(context, *call, {wallet::Novelty::repeat, **draw}, std::nullopt);
    return {};
  }
  // Unread mail may widen the line. If the call cannot wait for that, the judge decides.
  const bool is_checked =
      is_new_pay && (call->has_fresh_books || !does_mail_outlast(context, asked.wait));
  if (const auto why = is_checked ? why_not_taken(context, asked.pay) : std::nullopt) {
    return fail("over_line", *why);
  }
  return enter_and_wait(
      context, *call, asked.pay, is_new_pay, asked.wait,
      std::bind_front(reply_with_pair, std::ref(context), call, asked.draw, asked.send, *draw),
      /*is_pair=*/true);
}

Result<> check_and_enter(Context& context, const Call::Ptr& call, DrawAndPay asked,
                         bool is_different) {
  const wallet::Request& pay = asked.pay;
  if (!pay.to ||
      context.wallet.follower().head()->registry().find(*pay.to)->role != notes::Role::bank) {
    return fail("bad_counterparty", "name the bank that is to pay out");
  }
  asked.draw = {to_wallet(Operation::draw), pay.ref, pay.amount};
  PLEDGER_TRY(check_unlike_unless(is_different, context, asked.draw, asked.retry));
  PLEDGER_TRY(check_unlike_unless(is_different, context, pay, asked.retry));
  return enter_checked(context, call, asked);
}

Result<> draw_and_pay(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const Duration wait = read_wait(query);
  PLEDGER_TRY(query.check());
  json stated = json_in(*call);
  if (stated.is_object()) stated["operation"] = "pay";
  Input body(std::move(stated));
  const Retry retry = read_retry(body);
  const bool is_different = body.flag("different");
  const auto pay = read_request(context, body);
  PLEDGER_TRY(pay);
  return check_and_enter(context, call, {{}, *pay, retry, wait, send_pair}, is_different);
}

}  // namespace

Result<> PoolPlugin::enter_pair(Context& context, const Call::Ptr& call,
                                const wallet::Request& second, const Retry& retry,
                                bool is_different, Duration wait) const {
  return check_and_enter(context, call, {{}, second, retry, wait, send_as_one}, is_different);
}

Routes line_routes() {
  return {repeatable(with_query({"POST", "/v1/draw-and-pay", Role::enter, denying<draw_and_pay>}))};
}

}  // namespace pledger::service
