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

// Running out of time is no error: `done` then gets the ticket as it stands.
void wait_for_final(Context& context, const Ticket& known, Duration limit,
                    Callback<const Ticket&> done) {
  const auto current = [&context, known] {
    const auto found = context.desk.find(key_of(request_of(known)));
    return found && *found ? **found : known;
  };
  if (is_final(status_of(known))) return done(known);
  const Ticket now = current();
  if (is_final(status_of(now)) || limit == Duration{}) return done(now);
  context.waiters.wait(key_of(request_of(known)), limit,
                       [current, done = std::move(done)](std::optional<Ticket> final) mutable {
                         done(final ? *final : current());
                       });
}

void refuse_as_conflict(const Context& context, Call& call, const Ticket& holder) {
  call.refuse({"conflict", "this reference was already used for another amount or counterparty"},
              {{"request", context.views().ticket(holder)}});
}

void answer_entry(Context& context, Call& call, const pool::Request& asked, bool is_repeat,
                  const Ticket& ticket) {
  // Another copy of the wallet may have won the reference while this call waited.
  if (!same_content(asked, request_of(ticket))) return refuse_as_conflict(context, call, ticket);
  json view = context.views().ticket(ticket);
  view["repeat"] = is_repeat;
  call.reply(view, is_final(status_of(ticket)) ? 200 : 202);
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
      *request, call->clerk.name, try_again,
      [&context, call, wait, asked = *request](wallet::Novelty novelty, const Ticket& saved) {
        if (novelty == wallet::Novelty::conflict) return refuse_as_conflict(context, *call, saved);
        const bool needs_a_person = status_of(saved) == Status::awaiting_approval;
        wait_for_final(context, saved, needs_a_person ? Duration{} : wait,
                       [&context, call, asked, novelty](const Ticket& ticket) {
                         answer_entry(context, *call, asked, novelty == wallet::Novelty::repeat,
                                      ticket);
                       });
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
  wait_for_final(context, **found, wait, [&context, call](const Ticket& ticket) {
    call->reply(context.views().ticket(ticket));
  });
  return {};
}

Result<> list_pending(Context& context, const Call::Ptr& call) {
  Input query = Input::of_query(*call);
  const size_t limit = query.number("limit", 1, kMaxListed).value_or(50);
  PLEDGER_TRY(query.check());
  const auto standing = context.wallet.standing();
  PLEDGER_TRY(standing);
  json requests = json::array();
  for (const auto& state : context.wallet.pending(limit)) {
    requests.push_back(context.views().ticket(state));
  }
  call->reply({{"count", standing->pending}, {"requests", std::move(requests)}});
  return {};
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
