// Entering requests, and asking after them.
#include "service/api/orders.h"
#include "service/api/routes.h"

namespace pledger::service {
namespace {

using nlohmann::json;

constexpr uint64_t kMaxWaitSeconds = 60;
constexpr size_t kMaxListed = 1'000;

Duration read_wait(Input& query) {
  return std::chrono::seconds(query.number("wait", 0, kMaxWaitSeconds).value_or(0));
}

// Running out of time is no error: the call then gets the request as it stands.
Result<> wait_for_final(Context& context, const Ticket& known, Duration limit,
                        Callback<const wallet::Answer&> done) {
  return context.wallet.when_final(known.request, limit, std::move(done));
}

void answer_entry(const Context& context, Call& call, const wallet::Answer& answer,
                  bool is_repeat) {
  json view = context.views().ticket(answer.state);
  if (answer.is_conflict()) {
    return call.refuse(
        {"conflict", "this reference was already used for another amount or counterparty"},
        {{"request", std::move(view)}});
  }
  view["repeat"] = is_repeat;
  call.reply(view, answer.state.outcome ? 200 : 202);
}

Result<> enter(Context& context, const Call::Ptr& call) {
  Input query = Input::of_query(*call);
  const Duration wait = read_wait(query);
  PLEDGER_TRY(query.check());
  Input body = Input::of_body(*call);
  const bool try_again = body.flag("try_again");
  const auto request = read_request(context, body);
  PLEDGER_TRY(request);
  if (context.restore.is_unconfirmed()) {
    const auto known = context.desk.find(key_of(*request));
    PLEDGER_TRY(known);
    if (!*known || try_again) return context.restore.check_confirmed();
  }
  return context.desk.enter(
      *request, call->clerk.name, try_again, [&context, call, wait](const wallet::Answer& saved) {
        const auto reply = [&context, call, is_repeat = saved.novelty == wallet::Novelty::repeat](
                               const wallet::Answer& answer) {
          answer_entry(context, *call, answer, is_repeat);
        };
        const bool can_wait = !saved.is_conflict() && !saved.state.is_held && !saved.state.outcome;
        if (!can_wait || !wait_for_final(context, saved.state, wait, reply)) reply(saved);
      });
}

Result<> show(Context& context, const Call::Ptr& call) {
  Input query = Input::of_query(*call);
  const Duration wait = read_wait(query);
  const auto key = read_key(query);
  PLEDGER_TRY(key);
  const auto found = context.desk.find(*key);
  PLEDGER_TRY(found);
  if (!*found) return fail("not_found", "no request has this operation and reference");
  return wait_for_final(context, **found, wait, [&context, call](const wallet::Answer& answer) {
    call->reply(context.views().ticket(answer.state));
  });
}

Result<> list_pending(Context& context, const Call::Ptr& call) {
  return list_open(context, *call, context.wallet.pending(), kMaxListed);
}

Result<> list_members(Context& context, const Call::Ptr& call) {
  const auto state = pool_state(context);
  PLEDGER_TRY(state);
  json members = json::array();
  for (const notes::Member& member : (*state)->registry().members()) {
    members.push_back(
        {{"name", member.name}, {"role", to_string(member.role)}, {"suspended", member.suspended}});
  }
  call->reply({{"members", std::move(members)}});
  return {};
}

}  // namespace

Routes request_routes() {
  return {{"POST", "/v1/requests", Role::enter, enter, kMaxJsonBytes, true},
          {"GET", "/v1/requests", Role::view, show},
          {"GET", "/v1/requests/pending", Role::view, list_pending},
          {"GET", "/v1/members", Role::view, list_members}};
}

}  // namespace pledger::service
