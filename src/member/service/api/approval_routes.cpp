// The second clerk's part, and the rule that calls for it.
#include "service/api/lookalikes.h"
#include "service/api/open_requests.h"
#include "service/api/orders.h"
#include "service/api/routes.h"

namespace pledger::service {
namespace {

using nlohmann::json;

constexpr size_t kMaxAtOnce = 1'000;
constexpr std::chrono::seconds kPatienceForRejection{10};

Result<> list_awaiting(Context& context, const Call::Ptr& call) {
  return list_open(context, call, context.wallet.held());
}

// Either half of a pair is enough to finance an invoice again.
Result<> check_may_approve(const wallet::Wallet& wallet, const wallet::Request& named) {
  const wallet::RecordView half = wallet.find_unsealed(named.operation, named.ref);
  if (!half || !half->state().is_held) return {};
  for (const wallet::RecordView& each :
       {half, wallet::RecordView(half->second), wallet::RecordView(half->first.lock())}) {
    if (each) PLEDGER_TRY(check_unlike_unseen_others(wallet, each->request()));
  }
  return {};
}

Result<std::vector<Restated>> read_restated(Context& context, const Call::Ptr& call,
                                            std::vector<bool>* different = nullptr) {
  Input body = body_of(*call);
  std::vector<Input> restated = body.objects("requests", kMaxAtOnce);
  PLEDGER_TRY(body.check());
  std::vector<Restated> requests;
  for (Input& input : restated) {
    const bool is_pair =
        context.wallet.catalogue().find_second_of(Input(input).text("operation")).has_value();
    const bool is_different = input.flag("different");
    auto request = read_request(context, input, /*may_be_pair=*/true);
    PLEDGER_TRY(request);
    if (different != nullptr) different->push_back(is_different);
    requests.push_back({std::move(*request), is_pair});
  }
  return requests;
}

Result<> approve(Context& context, const Call::Ptr& call) {
  std::vector<bool> different;
  const auto requests = read_restated(context, call, &different);
  PLEDGER_TRY(requests);
  for (size_t index = 0; index < requests->size(); ++index) {
    if (!different[index])
      PLEDGER_TRY(check_may_approve(context.wallet, (*requests)[index].request));
  }
  PLEDGER_TRY(context.approvals.approve(*requests, call->clerk));
  context.reply_when_durable(call, json::object());
  return {};
}

// What the ledger has made of the rejections of one call so far.
struct Rejections {
  size_t left = 0;
  bool is_any_pending = false;
  bool is_any_rejected = false;
  json overtaken = json::array();  // Those that got another outcome.
};

// An error says that the call changed nothing, so it is given only if all were overtaken.
void answer_rejections(Context& context, const Call::Ptr& call, const Rejections& rejections) {
  if (rejections.is_any_rejected || rejections.is_any_pending) {
    return context.reply_when_durable(
        call, {{"final", !rejections.is_any_pending}, {"not_rejected", rejections.overtaken}},
        rejections.is_any_pending ? 202 : 200);
  }
  call->send_error(
      {"not_awaiting_approval",
       "an earlier approval reached the ledger first, so this request was not rejected"},
      {{"request", rejections.overtaken.front()}});
}

// Either half of a pair stands for both, but another copy's request may overtake just one.
std::optional<RequestState> declined_with(const Context& context, const RequestState& half) {
  const wallet::Catalogue& catalogue = context.wallet.catalogue();
  const wallet::Operation named = half.request.operation;
  for (const auto& other : catalogue.contract_of(named).operations) {
    if (other.follows != named && catalogue.followed_by(named) != other.code) continue;
    auto state = context.wallet.find(other.code, half.request.ref).value_or(std::nullopt);
    if (state && !state->outcome && state->declined_by == half.declined_by) return state;
  }
  return std::nullopt;
}

// A rejection or withdrawal is final only on the ledger, so the reply waits a while for that.
template <auto kDecline>
Result<> decline(Context& context, const Call::Ptr& call) {
  const auto requests = read_restated(context, call);
  PLEDGER_TRY(requests);
  PLEDGER_TRY((context.approvals.*kDecline)(*requests, call->clerk));
  const auto rejections = std::make_shared<Rejections>(Rejections{requests->size()});
  const auto count = [&context, call, rejections](bool is_named, const wallet::Answer& answer) {
    if (!answer.state.outcome) {
      rejections->is_any_pending = true;
    } else if (status_of(answer.state) == Status::rejected) {
      rejections->is_any_rejected = true;
    } else if (is_named) {
      rejections->overtaken.push_back(view_for(context, *call, answer.state));
    }
    if (--rejections->left == 0) answer_rejections(context, call, *rejections);
  };
  const auto await = [&](const RequestState& state, bool is_named) {
    const auto done = std::bind_front(count, is_named);
    if (!context.wallet.when_final(state.request, kPatienceForRejection, done))
      count(is_named, {.state = state});
  };
  for (const auto& [request, is_pair] : *requests) {
    const RequestState state = context.approvals.find(name_of(request)).value().value();
    if (const auto other_half = declined_with(context, state)) {
      ++rejections->left;
      await(*other_half, false);
    }
    await(state, true);
  }
  return {};
}

json policy_json(Context& context) {
  const auto& threshold = context.approvals.threshold();
  return {{"approval_above", threshold ? json(to_string(*threshold)) : json()}};
}

Result<> show_policy(Context& context, const Call::Ptr& call) {
  context.reply_when_durable(call, policy_json(context));
  return {};
}

Result<> set_policy(Context& context, const Call::Ptr& call) {
  Input body = body_of(*call);
  const auto stated = read_threshold(body);
  PLEDGER_TRY(stated);
  const std::optional<notes::Amount> threshold = *stated;
  const auto& current = context.approvals.threshold();
  if (current && (!threshold || *threshold > *current)) {
    PLEDGER_TRY(check_may_give_access(context));
    PLEDGER_TRY(context.consents.require(
        call->clerk.name, threshold ? "raise the approval amount to " + to_string(*threshold)
                                    : "stop requiring approvals"));
  }
  const auto in_words = [](const auto& amount) { return amount ? to_string(*amount) : "none"; };
  const std::string action =
      "changed the approval amount from " + in_words(current) + " to " + in_words(threshold);
  context.approvals.set_threshold(threshold);
  context.reply_to_change_of_access(call, action, policy_json(context));
  return {};
}

Result<> list_changes(Context& context, const Call::Ptr& call) {
  json changes = json::array();
  for (const Consents::Asked& asked : context.consents.asked()) {
    if (!asked.is_open()) continue;
    changes.push_back({{"administrator", asked.administrator}, {"change", asked.change}});
  }
  call->reply({{"changes", std::move(changes)}});
  return {};
}

template <auto kDecide>
Result<> decide_change(Context& context, const Call::Ptr& call) {
  Input body = body_of(*call);
  const std::string administrator = body.text("administrator");
  const std::string change = body.text("change");
  PLEDGER_TRY(body.check());
  PLEDGER_TRY((context.consents.*kDecide)(call->clerk.name, administrator, change));
  const bool gives = kDecide == &Consents::give;
  const std::string verb = gives ? "consented" : "declined";
  context.audit_trail.add(
      call->event(gives ? EventType::consent_given : EventType::consent_declined, administrator),
      verb + " to let " + administrator + " " + change);
  context.reply_when_durable(call, json::object());
  return {};
}

}  // namespace

Result<std::optional<notes::Amount>> read_threshold(Input& body) {
  const bool is_stated = body.has("approval_above");
  const std::optional<std::string> text = body.optional_text("approval_above");
  PLEDGER_TRY(body.check());
  if (!is_stated) return fail("bad_request", "`approval_above` is missing: null asks for none");
  if (!text) return std::nullopt;
  return notes::parse_amount(*text);
}

Routes approval_routes() {
  return {with_query({"GET", "/v1/approvals", Role::view, list_awaiting}),
          {"POST", "/v1/approvals/approve", Role::approve, approve},
          {"POST", "/v1/approvals/reject", Role::view, decline<&Approvals::reject>},
          {"POST", "/v1/approvals/withdraw", Role::view, decline<&Approvals::withdraw>},
          {"GET", "/v1/consents", Role::approve, list_changes},
          {"POST", "/v1/consents", Role::approve, decide_change<&Consents::give>},
          {"POST", "/v1/consents/decline", Role::approve, decide_change<&Consents::decline>},
          {"GET", "/v1/policy", AnyClerk{}, show_policy},
          {"PUT", "/v1/policy", Role::administer, set_policy}};
}

}  // namespace pledger::service
