#include "service/api/orders.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "notes/ref.h"
#include "service/api/member_names.h"

namespace pledger::service {

Result<wallet::Operation> operation_named(const Context& context, std::string_view name) {
  if (const auto operation = context.wallet.catalogue().find(name)) return *operation;
  std::vector<std::string_view> names;
  for (const auto& contract : context.wallet.contracts()) {
    for (const auto& known : contract->vocabulary().operations) names.push_back(known.name);
  }
  return fail("bad_operation", fmt::format("an operation is one of {}", fmt::join(names, ", ")));
}

Duration read_wait(Input& query) {
  constexpr uint64_t kMaxWaitSeconds = 60;
  return std::chrono::seconds(query.number("wait", 0, kMaxWaitSeconds).value_or(0));
}

bool Retry::has_seen(const Context& context, const RequestState& state) const {
  return state.position == after_receipt ||
         context.wallet.losses().first_receipt_of(state) <= after_receipt;
}

bool Retry::starts_afresh(const Context& context,
                          const std::optional<RequestState>& earlier) const {
  if (!earlier) return true;
  const size_t contract = context.wallet.catalogue().index_of_contract(earlier->request.operation);
  return is_asked && has_seen(context, *earlier) &&
         context.wallet.contracts()[contract]->takes_another_round(*earlier);
}

Result<> Retry::check_books(const Context& context, const Call& call,
                            const std::optional<RequestState>& earlier) const {
  if (!is_asked || call.has_fresh_books) return {};
  const bool has_given_every_answer = context.wallet.ready() && context.restore.is_only_copy();
  const bool knows_the_answer = after_receipt == kAnyReceipt
                                    ? has_given_every_answer
                                    : after_receipt < context.wallet.follower().head()->header.end;
  const bool may_be_undone = earlier && earlier->outcome && has_seen(context, *earlier) &&
                             !starts_afresh(context, earlier);
  if (knows_the_answer && !may_be_undone) return {};
  return fail("old_books", "the wallet may not have read the failure");
}

Retry read_retry(Input& body) {
  Retry retry{body.flag("try_again")};
  if (body.has("after_receipt")) retry.after_receipt = body.integer("after_receipt");
  return retry;
}

Result<RequestName> read_name(const Context& context, Input& input, bool may_be_pair) {
  const std::string name = input.text("operation");
  const auto second = may_be_pair ? context.wallet.catalogue().find_second_of(name) : std::nullopt;
  const auto operation = second ? *second : operation_named(context, name);
  const auto ref = notes::normalise_ref(input.text("ref"));
  PLEDGER_TRY(input.check());
  PLEDGER_TRY(operation);
  PLEDGER_TRY(ref);
  return RequestName(*operation, *ref);
}

Result<wallet::Request> read_request(const Context& context, Input& input, bool may_be_pair,
                                     const Retry& retry) {
  const std::optional<std::string> stated = input.optional_text("amount");
  const auto amount = notes::parse_amount(stated.value_or("0"));
  const std::optional<std::string> counterparty = input.optional_text("counterparty");
  Input details(input.object("details"));
  const auto name = read_name(context, input, may_be_pair);
  PLEDGER_TRY(name);
  PLEDGER_TRY(amount);
  const auto head = current_seal(context);
  PLEDGER_TRY(head);
  wallet::Request request{name->first, name->second, *amount};
  if (counterparty) {
    const auto member = MemberNames((*head)->registry()).find(*counterparty);
    PLEDGER_TRY(member);
    request.to = *member;
  }
  const Plugin& owner = context.plugins.owner_of(request.operation, context.wallet.catalogue());
  if (!stated && owner.needs_amount(request.operation, details)) {
    return fail("bad_request", "`amount` is missing");
  }
  PLEDGER_TRY(owner.complete(context, details, retry, request));
  PLEDGER_TRY(details.check());
  return request;
}

Result<std::optional<RequestState>> find_answer(const Context& context, const RequestName& name) {
  auto own = context.wallet.find_last_of(name.first, name.second);
  return !own || *own ? own : context.approvals.find(name);
}

Error held_by_another_operation(const Context& context, const RequestState& holder) {
  return {"conflict",
          fmt::format("there is no such request: {} has a `{}` instead", holder.request.ref,
                      context.wallet.catalogue().name_of(holder.request.operation))};
}

nlohmann::json view_for(const Context& context, const Call& call, const RequestState& state) {
  nlohmann::json view = context.views().state(state);
  for (const auto& plugin : context.plugins.all()) {
    plugin->add_for_caller(context, call, state, view);
  }
  return view;
}

namespace {

Result<> check_quota_for(const Context& context, const wallet::Request& request, bool try_again) {
  Result<> quota = context.setup.check_quota();
  if (quota) return {};
  const auto known = context.approvals.find(name_of(request));
  PLEDGER_TRY(known);
  return Retry{try_again}.starts_afresh(context, *known) ? quota : Result<>();
}

Result<> enter_within_quota(Context& context, Call& call, const wallet::Request& request,
                            bool try_again, Duration patience, Callback<const wallet::Answer&> done,
                            bool is_pair = false) {
  PLEDGER_TRY(call.check_rights_hold());
  call.is_owed_an_answer = true;
  const std::string& clerk = call.clerk.name;
  const auto known = context.approvals.find(name_of(request));
  PLEDGER_TRY(known);
  if (*known && !try_again && (*known)->request.operation != request.operation) {
    const auto own = find_answer(context, name_of(request));
    PLEDGER_TRY(own);
    if (same_content(own->value().request, request)) {
      done({wallet::Novelty::repeat, **own});
      return {};
    }
  }
  const Bytes name = encode(request.operation, request.ref, is_pair);
  if (*known && context.recent_calls.has_entered(call, name)) {
    auto as_first_try = [clerk, done = std::move(done)](wallet::Answer answer) mutable {
      // Another copy of the wallet may have got the request through meanwhile.
      if (!answer.is_conflict() && answer.state.clerk == clerk) {
        answer.novelty = wallet::Novelty::fresh;
      }
      done(answer);
    };
    return context.approvals.enter(request, clerk, false, patience, std::move(as_first_try));
  }
  const bool is_new = Retry{try_again}.starts_afresh(context, *known);
  if (is_new) PLEDGER_TRY(context.approvals.claims.check_not_reserved(request));
  const Plugin& owner = context.plugins.owner_of(request.operation, context.wallet.catalogue());
  if (is_new && !call.has_fresh_books && owner.is_taken_only_on_fresh_books(request.operation))
    return fail("old_books", "the wallet may not have read what another copy has done");
  PLEDGER_TRY(
      context.approvals.enter(request, clerk, try_again, patience, std::move(done), is_pair));
  if (is_new) context.recent_calls.note(call, name);
  return {};
}

}  // namespace

Result<> enter_and_wait(Context& context, Call& call, const wallet::Request& request,
                        bool try_again, Duration patience, Callback<const wallet::Answer&> done,
                        bool is_pair) {
  PLEDGER_TRY(check_quota_for(context, request, try_again));
  return enter_within_quota(context, call, request, try_again, patience, std::move(done), is_pair);
}

bool awaits_fresh_books(const Context& context, const Call& call, const RequestState& state) {
  return std::ranges::any_of(context.plugins.all(), [&](const auto& plugin) {
    return plugin->awaits_fresh_books(context, call, state);
  });
}

void when_presentable(Context& context, const Call::Ptr& call, const RequestState& state,
                      bool is_repeat, Callback<Result<>> done) {
  if (state.outcome != wallet::Outcome::committed) return done(Result<>());
  auto go_on = [&context, state, is_repeat, done = std::move(done)]() mutable {
    context.plugins.owner_of(state.request.operation, context.wallet.catalogue())
        .when_presentable(context, state, is_repeat, std::move(done));
  };
  if (!awaits_fresh_books(context, *call, state)) return go_on();
  context.fresh_books.await(call, [&context, call, go_on = std::move(go_on)]() mutable {
    const Result<> fresh = check_fresh(context, *call);
    fresh ? go_on() : call->send_error(fresh.error());
  });
}

void note_freshness(const Context& context, Call& call, const wallet::Answer& answer) {
  call.has_fresh_books |= answer.novelty == wallet::Novelty::fresh && answer.state.outcome &&
                          context.wallet.ready() &&
                          answer.state.position < context.wallet.follower().progress().reached;
}

Result<> enter_all(Context& context, const Call::Ptr& call,
                   std::span<const wallet::Request> requests, const std::vector<bool>& try_again,
                   Duration patience, std::function<nlohmann::json(const nlohmann::json&)> shape) {
  struct Gathered {
    nlohmann::json views;
    size_t left = 0;
    Status least = Status::committed;
  };
  PLEDGER_TRY(context.approvals.check_room_for(requests, call->clerk.name, try_again));
  for (size_t index = 0; index < requests.size(); ++index)
    PLEDGER_TRY(check_quota_for(context, requests[index], try_again.at(index)));
  const auto gathered = std::make_shared<Gathered>(nlohmann::json::array(), requests.size());
  for (size_t index = 0; index < requests.size(); ++index) {
    const auto take = [&context, call, gathered, index, shape](const wallet::Answer& answer) {
      nlohmann::json& view = gathered->views[index] = view_for(context, *call, answer.state);
      view["repeat"] = answer.novelty == wallet::Novelty::repeat;
      view["conflict"] = answer.is_conflict();
      gathered->least = std::min(gathered->least, status_of(answer.state));
      if (--gathered->left > 0) return;
      nlohmann::json reply = shape(gathered->views);
      reply["status"] = is_final(gathered->least) ? "final" : to_string(gathered->least);
      call->reply(reply, is_final(gathered->least) ? 200 : 202);
    };
    PLEDGER_TRY(enter_within_quota(context, *call, requests[index], try_again.at(index), patience,
                                   [&context, call, take](const wallet::Answer& answer) {
                                     note_freshness(context, *call, answer);
                                     when_presentable(
                                         context, call, answer.state, /*is_repeat=*/false,
                                         [take, answer](const Result<>&) { take(answer); });
                                   }));
  }
  return {};
}

void reply_with_answer(const Context& context, Call& call, const wallet::Answer& answer) {
  nlohmann::json view = view_for(context, call, answer.state);
  if (answer.is_conflict()) {
    return call.send_error(
        {"conflict",
         "this reference was already used for another amount or counterparty, or other details"},
        {{"request", std::move(view)}});
  }
  view["repeat"] = answer.novelty == wallet::Novelty::repeat;
  // Whether a clerk must wire depends on the clerks and on later requests.
  const wallet::Operation operation = answer.state.request.operation;
  const Plugin& owner = context.plugins.owner_of(operation, context.wallet.catalogue());
  if (answer.novelty == wallet::Novelty::fresh && !owner.leaves_its_clerk_a_duty(operation))
    call.expect_reply_to_own_entry();
  call.reply(view, answer.state.outcome ? 200 : 202);
}

}  // namespace pledger::service
