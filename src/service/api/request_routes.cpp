// Entering requests, and asking after them.
#include "service/api/open_requests.h"
#include "service/api/orders.h"
#include "service/api/routes.h"

namespace pledger::service {
namespace {

using nlohmann::json;

void reply_once_presentable(Context& context, const Call::Ptr& call, const wallet::Answer& answer) {
  when_presentable(context, answer.state, answer.novelty == wallet::Novelty::repeat,
                   [&context, call, answer](const Result<>& holds) {
                     if (holds) return reply_with_answer(context, *call, answer);
                     call->send_error(holds.error(),
                                      {{"request", context.views().state(answer.state)}});
                   });
}

Result<> enter(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const Duration wait = read_wait(query);
  PLEDGER_TRY(query.check());
  Input body = body_of(*call);
  const Retry retry = read_retry(body);
  const auto request = read_request(context, body);
  PLEDGER_TRY(request);
  const auto earlier = retry.is_asked ? context.approvals.find(name_of(*request)) : std::nullopt;
  PLEDGER_TRY(earlier);
  return enter_and_wait(context, *call, *request,
                        retry.is_asked && retry.starts_afresh(context, *earlier), wait,
                        std::bind_front(reply_once_presentable, std::ref(context), call));
}

Result<> show(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const Duration wait = read_wait(query);
  const auto name = read_name(context, query);
  PLEDGER_TRY(name);
  const auto found = context.approvals.find(*name);
  PLEDGER_TRY(found);
  if (!*found) return fail("not_found", "no request has this operation and reference");
  return context.wallet.when_final(
      (*found)->request, wait, [&context, call](const wallet::Answer& answer) {
        when_presentable(context, answer.state, /*is_repeat=*/false,
                         [&context, call, state = answer.state](const Result<>&) {
                           call->reply(context.views().state(state));
                         });
      });
}

Result<> list_pending(Context& context, const Call::Ptr& call) {
  return list_open(context, call, context.wallet.pending());
}

Result<> list_members(Context& context, const Call::Ptr& call) {
  const auto head = current_seal(context);
  PLEDGER_TRY(head);
  json members = json::array();
  for (const notes::Member& member : (*head)->registry().members()) {
    members.push_back(member_json(member));
  }
  call->reply({{"members", std::move(members)}});
  return {};
}

}  // namespace

Routes request_routes() {
  return {repeatable({"POST", "/v1/requests", Role::enter, enter, kMaxJsonBytes, true}),
          {"GET", "/v1/requests", Role::view, show},
          {"GET", "/v1/requests/pending", Role::view, list_pending},
          {"GET", "/v1/members", Role::view, list_members}};
}

}  // namespace pledger::service
