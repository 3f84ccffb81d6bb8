// Accepting and returning payments.

#include "contracts/pool/api/plugin.h"
#include "contracts/pool/rules/details_json.h"
#include "contracts/pool/wallet/line_rules.h"
#include "service/api/orders.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using pool::Operation;

constexpr size_t kMaxAtOnce = 1'000;

struct Answers {
  Operation operation{};
  std::vector<std::string> ids;
  Retry retry;
  Duration wait{};
  Bytes details;
};

// What a call would do about one payment.
struct Step {
  bool is_new = false;           // It starts a round.
  bool is_repeat = false;        // It gets an earlier round's answer.
  bool has_holder = false;       // Some request has the payment's id.
  std::optional<Error> refusal;  // It can do neither.
};

std::optional<Error> refusal_of(const pool::Payment& payment, const wallet::Request& request,
                                const std::optional<RequestState>& holder) {
  const bool is_accepting = request.operation == to_wallet(Operation::accept);
  if (is_accepting && payment.objection) {
    return Error{"over_line", request.ref + " cannot be accepted: " + in_words(*payment.objection)};
  }
  if (!holder || status_of(*holder) > Status::committed) return std::nullopt;
  const std::string by = holder->clerk.empty() ? "" : " by " + holder->clerk;
  return Error{"conflict", request.ref + (holder->outcome ? " was already " : " is being ") +
                               (is_accepting ? "returned" : "accepted") + by};
}

Result<Step> step_for(const Context& context, const Call& call, const pool::Payment& payment,
                      const wallet::Request& request, const Retry& retry) {
  PLEDGER_TRY(check_answer(engine_of(context).book(), request));
  const auto holder = context.approvals.find(name_of(request));
  const auto own = context.wallet.find_last_of(request.operation, request.ref);
  PLEDGER_TRY(holder);
  PLEDGER_TRY(own);
  PLEDGER_TRY(retry.check_books(context, call, *own));
  if (!retry.starts_afresh(context, *own)) return Step{.is_repeat = true, .has_holder = true};
  std::optional<Error> refusal = refusal_of(payment, request, *holder);
  return Step{.is_new = !refusal, .has_holder = holder->has_value(), .refusal = std::move(refusal)};
}

// A refusal says that none was entered. A call that enters nothing, and repeats some, may be the
// second sending of one that entered them all. So it is answered for each payment instead.
Result<> check_all_or_none(std::span<const Step> steps) {
  const auto refused =
      std::ranges::find_if(steps, [](const Step& step) { return step.refusal.has_value(); });
  if (refused == steps.end()) return {};
  const bool is_sent_again = std::ranges::any_of(steps, &Step::is_repeat) &&
                             std::ranges::none_of(steps, &Step::is_new) &&
                             std::ranges::all_of(steps, &Step::has_holder);
  return is_sent_again ? Result<>() : fail(refused->refusal.value());
}

Result<> enter_answers(Context& context, const Call::Ptr& call, const Answers& answers) {
  std::vector<wallet::Request> requests;
  std::vector<Step> steps;
  std::vector<bool> try_again;
  std::set<pool::Place> named;
  for (const std::string& id : answers.ids) {
    const auto payment = received_payment(engine_of(context).book(), pool::respell_id(id));
    PLEDGER_TRY(payment);
    // Each answer could tell the caller to wire.
    if (!named.insert(payment->place).second) {
      return fail("bad_request", "`ids` has " + to_string(payment->place) + " twice");
    }
    requests.push_back(answer_to(*payment, answers.operation));
    requests.back().details = answers.details;
    const auto step = step_for(context, *call, *payment, requests.back(), answers.retry);
    PLEDGER_TRY(step);
    steps.push_back(*step);
    try_again.push_back(step->is_new);
  }
  PLEDGER_TRY(check_all_or_none(steps));
  return enter_all(context, call, requests, try_again, answers.wait,
                   [](const json& views) -> json { return {{"requests", views}}; });
}

template <Operation kOperation>
Result<> answer(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  Input body = body_of(*call);
  const Answers answers{kOperation, body.optional_texts("ids").value_or(std::vector<std::string>()),
                        read_retry(body), read_wait(query),
                        pool::pack({.value_date = pool::date_in(body, "value_date"),
                                    .is_opening = body.flag("opening")})};
  PLEDGER_TRY(query.check());
  PLEDGER_TRY(body.check());
  if (answers.ids.empty() || answers.ids.size() > kMaxAtOnce) {
    return fail("bad_request", "`ids` lists from 1 to 1,000 payments");
  }
  PLEDGER_TRY(current_seal(context));
  return enter_answers(context, call, answers);
}

}  // namespace

Routes answer_routes() {
  return {repeatable(with_query(
              {"POST", "/v1/payments/accept", Role::enter, denying<answer<Operation::accept>>})),
          repeatable(with_query({"POST", "/v1/payments/return", Role::enter,
                                 denying<answer<Operation::return_payment>>}))};
}

}  // namespace pledger::service
