// Entering requests, and asking after them.
#include "service/api/call_parts.h"
#include "service/api/lookalikes.h"
#include "service/api/open_requests.h"
#include "service/api/orders.h"
#include "service/api/routes.h"
#include "service/api/tries.h"

namespace pledger::service {
namespace {

using nlohmann::json;

void reply_once_presentable(Context& context, const Call::Ptr& call, const wallet::Answer& answer) {
  note_freshness(context, *call, answer);
  when_presentable(context, call, answer.state, answer.novelty == wallet::Novelty::repeat,
                   [&context, call, answer](const Result<>& holds) {
                     if (holds) return reply_with_answer(context, *call, answer);
                     call->send_error(holds.error(),
                                      {{"request", view_for(context, *call, answer.state)}});
                   });
}

Result<Duration> wait_of(const Call& call) {
  Input query = query_of(call);
  const Duration wait = read_wait(query);
  return query.check().map([&] { return wait; });
}

// The commit that a request repeats, unless that is the newest round of its reference.
Result<std::optional<RequestState>> find_replaced_commit(const Context& context,
                                                         const wallet::Request& request) {
  if (!context.wallet.catalogue().commits_last(request.operation)) return std::nullopt;
  const auto newest = context.approvals.find(name_of(request));
  PLEDGER_TRY(newest);
  if (!*newest || (*newest)->request.round == 0) return std::nullopt;
  if ((*newest)->outcome == wallet::Outcome::committed &&
      context.wallet.catalogue().same_content(request, (*newest)->request)) {
    return std::nullopt;
  }
  return context.wallet.find_lasting_commit(request);
}

Result<> enter_from(Context& context, const Call::Ptr& call, Input body, Duration wait) {
  const Retry retry = read_retry(body);
  const bool is_different = body.flag("different");
  const wallet::Catalogue& catalogue = context.wallet.catalogue();
  const bool is_pair = catalogue.find_second_of(Input(body).text("operation")).has_value();
  const auto request = read_request(context, body, is_pair, is_pair ? Retry() : retry);
  PLEDGER_TRY(request);
  if (is_pair) {
    return context.plugins.owner_of(request->operation, catalogue)
        .enter_pair(context, call, *request, retry, is_different, wait);
  }
  PLEDGER_TRY(check_unlike_unless(is_different, context, *request, retry));
  const auto earlier = retry.is_asked ? find_answer(context, name_of(*request))
                                      : find_replaced_commit(context, *request);
  PLEDGER_TRY(earlier);
  if (*earlier && !retry.is_asked) {
    reply_once_presentable(context, call, {wallet::Novelty::repeat, **earlier});
    return {};
  }
  PLEDGER_TRY(retry.check_books(context, *call, *earlier));
  return enter_and_wait(context, *call, *request,
                        retry.is_asked && retry.starts_afresh(context, *earlier), wait,
                        std::bind_front(reply_once_presentable, std::ref(context), call));
}

Result<> enter(Context& context, const Call::Ptr& call) {
  const Result<Duration> wait = wait_of(*call);
  PLEDGER_TRY(wait);
  return enter_from(context, call, body_of(*call), *wait);
}

struct Entries {
  Call::Ptr call;
  CallParts parts;
  std::vector<Input> bodies;
  Duration wait;
  size_t next = 0;
  bool has_awaited_books = false;
};

Result<> enter_a_slice(Context& context, const std::shared_ptr<Entries>& entries) {
  const auto go_on = [&context, entries] {
    context.in_next_slice(entries->call,
                          std::bind_front(enter_a_slice, std::ref(context), entries));
  };
  auto& [call, parts, bodies, wait, next, has_awaited_books] = *entries;
  for (const size_t end = std::min(bodies.size(), next + Slicer::kRows); next < end; ++next) {
    const Call::Ptr part = parts.part(next);
    Result<> entered = enter_from(context, part, bodies[next], wait);
    if (needs_fresh_books(*part, entered)) {
      // The later ones wait too, so that all keep their order.
      if (!std::exchange(has_awaited_books, true)) {
        context.fresh_books.await(call, go_on);
        return {};
      }
      entered = check_fresh(context, *part);
    }
    entered ? context.disk_watch.watch(part, wait) : part->send_error(entered.error());
  }
  if (next < bodies.size()) go_on();
  return {};
}

Result<> enter_many(Context& context, const Call::Ptr& call) {
  constexpr size_t kMostRequests = 1000;
  const Result<Duration> wait = wait_of(*call);
  PLEDGER_TRY(wait);
  Input body = body_of(*call);
  std::vector<Input> bodies = body.objects("requests", kMostRequests);
  PLEDGER_TRY(body.check());
  // The member that holds the call then waits for the new leader to catch up.
  if (net::find_header(call->request.headers, kInDoubtHeader)) PLEDGER_TRY(current_seal(context));
  call->is_owed_an_answer = true;  // Each part is refused by itself.
  const auto entries = std::make_shared<Entries>(
      Entries{call, CallParts(context.loop, call, bodies.size()), std::move(bodies), *wait});
  return enter_a_slice(context, entries);
}

// Another copy of the wallet may give the reference to the other operation while the call waits.
void reply_if_asked_for(Context& context, const Call::Ptr& call, wallet::Operation asked,
                        const RequestState& state) {
  if (state.request.operation != asked) {
    return call->send_error(held_by_another_operation(context, state),
                            {{"request", context.views().state(state)}});
  }
  when_presentable(
      context, call, state, /*is_repeat=*/false,
      [&context, call, state](const Result<>&) { reply_with_tries(context, call, state); });
}

Result<> show(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const Duration wait = read_wait(query);
  const auto name = read_name(context, query, /*may_be_pair=*/true);
  PLEDGER_TRY(name);
  const auto found = find_answer(context, *name);
  PLEDGER_TRY(found);
  if (!*found) PLEDGER_TRY(check_caught_up(context));  // An old image of the store may lack it.
  if (!*found) return fail("not_found", "no request has this operation and reference");
  const auto reply = std::bind_front(reply_if_asked_for, std::ref(context), call, name->first);
  if ((*found)->outcome) {
    reply(**found);
    return {};
  }
  return context.wallet.when_final((*found)->request,
                                   (*found)->request.operation == name->first ? wait : Duration{},
                                   [reply](const wallet::Answer& answer) { reply(answer.state); });
}

Result<> list_pending(Context& context, const Call::Ptr& call) {
  const wallet::RecordsByTicket& pending = context.wallet.pending();
  if (!pending.empty()) {
    // This fails if the oldest may have had its answer before a restart.
    const wallet::Request& oldest = pending.begin()->second->request();
    PLEDGER_TRY(context.wallet.find(oldest.operation, oldest.ref));
  }
  return list_open(context, call, pending);
}

}  // namespace

Routes request_routes() {
  return {repeatable(with_query(
              {"POST", "/v1/requests", Role::enter, denying<enter>, kMaxJsonBytes, true})),
          repeatable(with_query({"POST", "/v1/requests/many", Role::enter, enter_many})),
          with_query({"GET", "/v1/requests", Role::view, show}),
          with_query({"GET", "/v1/requests/pending", Role::view, list_pending})};
}

}  // namespace pledger::service
