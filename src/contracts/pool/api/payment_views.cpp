#include "contracts/pool/api/payment_views.h"

#include "contracts/pool/api/wiring.h"
#include "contracts/pool/wallet/loans/filed_instalments.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using pool::Payment;

bool has_no_clerk_to_wire(const Context& context, const RequestState& answer) {
  return answer.request.operation == to_wallet(pool::Operation::accept) &&
         status_of(answer) <= Status::committed && !answer.clerk.empty() &&
         (answer.clerk == wallet::kUnknownClerk ||
          may_have_changed_hands(context, answer.clerk, answer.entered_ms));
}

std::optional<pool::Date> due_before(const Context& context, const Payment& payment,
                                     uint64_t until_ms) {
  const pool::Engine& engine = engine_of(context);
  std::optional<pool::Date> due = pool::unpack_details(payment.details).value().due;
  const auto book = engine.lending().loans();
  if (!due || payment.status != pool::PaymentStatus::accepted || !book) return due;
  auto loan = (*book)->find(engine.book().account_of(payment.line), payment.place);
  if (loan && *loan && until_ms != UINT64_MAX)
    loan = with_all_instalments(std::move(**loan), context.wallet.store());
  const auto standing = loan && *loan ? standing_of(**loan, {until_ms}) : std::nullopt;
  return standing ? standing->due : due;
}

}  // namespace

void add_total(json& row) {
  if (!row.contains("amount") || row["amount"].is_null()) return;
  if (row.contains(json::json_pointer("/details/cause"))) return;  // Nobody wired it.
  notes::Amount total;
  for (const char* part : {"/amount", "/details/interest", "/details/fees", "/details/surplus"})
    total += notes::parse_amount(row.value(json::json_pointer(part), "0")).value();
  row["total"] = to_string(total);
}

json payment_json(const Context& context, const Payment& payment, uint64_t until_ms) {
  const auto members = context.wallet.follower().head()->registry().members();
  const std::string id = to_string(payment.place);
  json view{{"id", id},
            {"from", members.at(payment.line.borrower).name},
            {"from_role", to_string(members.at(payment.line.borrower).role)},
            {"to", members.at(payment.line.lender).name},
            {"ref", payment.ref.empty() ? json() : json(payment.ref)},
            {"amount", to_string(payment.amount)},
            {"time", time_text(payment.unix_time_ms)},
            {"status", to_string(payment.status)},
            {"reason", payment.objection ? json(to_string(*payment.objection)) : json()},
            {"decided_at", payment.decided_ms ? json(time_text(*payment.decided_ms)) : json()},
            {"decided_by", nullptr},
            {"clerk_in_doubt", false},
            {"answer", nullptr}};
  if (payment.cancelled_ms) view["decided_at"] = time_text(*payment.cancelled_ms);
  if (const auto due = due_before(context, payment, until_ms)) view["due"] = to_string(*due);
  if (!payment.is_received) return view;
  const auto answer = context.wallet.find(decider_of(payment), id);
  if (!answer || !*answer) return view;
  const RequestState& state = **answer;
  if (payment.is_open() && !state.outcome) view["answer"] = context.views().state(state);
  if (!payment.is_open() && status_of(state) == Status::committed && !state.clerk.empty()) {
    view["decided_by"] = state.clerk;
  }
  view["clerk_in_doubt"] = !payment.cancelled_ms && has_no_clerk_to_wire(context, state);
  return view;
}

PaybackQuery paybacks_beside(const PaymentQuery& query) {
  return {.is_lender = query.filter.is_received,
          .counterparty = query.filter.counterparty,
          .limit = query.limit};
}

Result<> once_saved(Context& context, const Call::Ptr& call, std::function<Result<>()> answer) {
  if (const auto& failure = context.wallet.store().failure()) return fail(*failure);
  context.wallet.store().when_durable(context.lifetime.guard([call, answer = std::move(answer)] {
    if (const Result<> done = answer(); !done) call->send_error(done.error());
  }));
  return {};
}

}  // namespace pledger::service
