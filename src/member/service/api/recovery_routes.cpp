// What a recovery of the ledger has lost, and an administrator's word to go on.
#include "service/api/routes.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using wallet::Loss;

constexpr size_t kMostLosses = 1'000;

json loss_json(const Context& context, const Views& views, const Loss& loss) {
  constexpr std::array kKinds{"answer", "doubt", "transfer", "dropped", "act", "lock"};
  const char* kind = kKinds.at(static_cast<size_t>(loss.kind));
  const RequestState& state = loss.state;
  json view = loss.kind < Loss::Kind::act
                  ? views.request(state.request)
                  : json{{"operation", kind}, {"ref", ""}, {"amount", "0.00"}};
  view.update({{"number", loss.number},
               {"kind", kind},
               {"counterparty", loss.counterparty.empty() ? json() : json(loss.counterparty)},
               {"about", loss.about.empty() ? json() : json(loss.about)},
               {"entered_by", state.clerk.empty() ? json() : json(state.clerk)},
               {"was", state.outcome ? json(to_string(status_of(state))) : json()},
               {"receipt", state.outcome ? json{{"position", state.position}} : json()},
               {"may_have_been_wired", context.wallet.losses().may_have_acted_on(loss)}});
  if (loss.moved_to) view["new_receipt"] = {{"position", *loss.moved_to}};
  return view;
}

Result<> show_recovery(Context& context, const Call::Ptr& call) {
  const wallet::Losses& losses = context.wallet.losses();
  Input query = query_of(*call);
  const uint64_t after = query.number("after", 0, INT64_MAX).value_or(losses.last_confirmed());
  const size_t limit = query.number("limit", 1, kMostLosses).value_or(kMostLosses);
  PLEDGER_TRY(query.check());
  const auto certificate = context.wallet.newest_certificate();
  PLEDGER_TRY(certificate);

  const Views views = context.views();
  json lost = json::array();
  json moved = json::array();
  auto next = losses.all().upper_bound(after);
  for (; next != losses.all().end() && lost.size() + moved.size() < limit; ++next) {
    (next->second.moved_to ? moved : lost).push_back(loss_json(context, views, next->second));
  }
  json reply{
      {"epoch", context.wallet.client().validators().set()->epoch()},
      {"seal", nullptr},
      {"certificate", *certificate ? json(to_hex(encode_certificate(**certificate))) : json()},
      {"checking", !context.wallet.knows_its_losses()},
      {"stopped", !losses.check_confirmed()},
      {"last", losses.last()},
      {"next_after", next == losses.all().end() ? json() : json(std::prev(next)->first)}};
  reply["lost"] = std::move(lost);
  reply["moved"] = std::move(moved);
  if (const wallet::Follower& follower = context.wallet.follower(); follower.is_certified()) {
    const ledger::SealHeader& header = follower.head()->header;
    reply["seal"] = {
        {"number", header.number}, {"hash", to_hex(hash_of(header))}, {"end", header.end}};
  }
  call->reply(reply);
  return {};
}

// The administrator names the last loss, so that the confirmation holds only for what they saw.
Result<> confirm_recovery(Context& context, const Call::Ptr& call) {
  Input body = body_of(*call);
  const uint64_t last = body.integer("last");
  PLEDGER_TRY(body.check());
  PLEDGER_TRY(check_caught_up(context));
  if (last != context.wallet.losses().last()) {
    return fail("conflict", "`last` is not the number of the last loss: read the list again");
  }
  if (last > context.wallet.losses().last_confirmed()) {
    context.wallet.confirm_losses();
    context.audit_trail.add(call->event(EventType::recovery_confirmed),
                            "confirmed what a recovery of the ledger had lost");
  }
  context.reply_when_durable(call, json::object());
  return {};
}

}  // namespace

Routes recovery_routes() {
  return {with_query({"GET", "/v1/recovery", Role::view, show_recovery}),
          repeatable({"POST", "/v1/recovery/confirm", Role::administer, confirm_recovery})};
}

}  // namespace pledger::service
