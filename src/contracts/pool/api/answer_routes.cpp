// Accepting and returning payments.
#include <absl/strings/ascii.h>

#include "contracts/pool/api/plugin.h"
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
};

// Whether an earlier answer that came to nothing is to be asked afresh.
Result<bool> check_open_to(const Context& context, const pool::Payment& payment,
                           const wallet::Request& request, const Retry& retry) {
  PLEDGER_TRY(check_answer(engine_of(context).book(), request));
  const auto earlier = context.approvals.find(name_of(request));
  PLEDGER_TRY(earlier);
  const bool has_failed =
      *earlier && (*earlier)->outcome && status_of(**earlier) != Status::committed;
  const bool is_same = *earlier && (*earlier)->request.operation == request.operation;
  if (is_same && !retry.starts_afresh(context, *earlier)) return false;
  const bool is_accepting = request.operation == to_wallet(Operation::accept);
  if (is_accepting && payment.objection) {
    return fail("over_line",
                request.ref + " cannot be accepted: " +
                    (payment.objection == pool::Objection::stopped ? "its line was stopped"
                                                                   : "it is over its line"));
  }
  if (!*earlier || has_failed) return true;
  const std::string by = (*earlier)->clerk.empty() ? "" : " by " + (*earlier)->clerk;
  return fail("conflict", request.ref + ((*earlier)->outcome ? " was already " : " is being ") +
                              (is_accepting ? "returned" : "accepted") + by);
}

Result<> enter_answers(Context& context, const Call::Ptr& call, const Answers& answers) {
  std::vector<wallet::Request> requests;
  std::vector<bool> try_again;
  for (const std::string& id : answers.ids) {
    const auto payment = received_payment(engine_of(context).book(), absl::AsciiStrToUpper(id));
    PLEDGER_TRY(payment);
    requests.push_back(answer_to(*payment, answers.operation));
    const auto is_afresh = check_open_to(context, *payment, requests.back(), answers.retry);
    PLEDGER_TRY(is_afresh);
    try_again.push_back(*is_afresh);
  }
  return enter_all(context, call, requests, try_again, answers.wait,
                   [](const json& views) -> json { return {{"requests", views}}; });
}

template <Operation kOperation>
Result<> answer(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  Input body = body_of(*call);
  const Answers answers{kOperation, body.optional_texts("ids").value_or(std::vector<std::string>()),
                        read_retry(body), read_wait(query)};
  PLEDGER_TRY(query.check());
  PLEDGER_TRY(body.check());
  if (answers.ids.empty() || answers.ids.size() > kMaxAtOnce) {
    return fail("bad_request", "`ids` lists from 1 to 1,000 payments");
  }
  PLEDGER_TRY(current_seal(context));
  Result<> entered = enter_answers(context, call, answers);
  if (entered || entered.error().code != "not_found") return entered;
  // The payer may have named a payment that is in no seal yet.
  return with_fresh_seal(context, call, [&context, call, answers](const wallet::SealView&) {
    return enter_answers(context, call, answers);
  });
}

}  // namespace

Routes answer_routes() {
  return {
      repeatable({"POST", "/v1/payments/accept", Role::enter, answer<Operation::accept>}),
      repeatable({"POST", "/v1/payments/return", Role::enter, answer<Operation::return_payment>})};
}

}  // namespace pledger::service
