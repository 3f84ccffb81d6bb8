#include "contracts/pool/api/aftermath.h"

#include "contracts/pool/api/loan_requests.h"
#include "contracts/pool/api/plugin.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using pool::Operation;
using pool::PaymentStatus;

constexpr std::chrono::seconds kPatienceForPresentLine{5};

void add_payment(const pool::Payment& payment, json& view) {
  view["payment"] = {{"id", to_string(payment.place)},
                     {"ref", payment.ref},
                     {"status", to_string(payment.status)},
                     {"reason", payment.objection ? json(to_string(*payment.objection)) : json()}};
}

void add_undoing(const std::optional<wallet::Undoing>& undoing, json& view) {
  if (!undoing) return;
  view["undone"] = {{"code", undoing->code},
                    {"message", undoing->message},
                    {"may_try_again", undoing->may_try_again}};
}

// A payment is about its id, and an answer has that id as its reference.
std::optional<pool::Place> payment_named_in(const wallet::HistoryEntry& entry) {
  if (entry.about.empty()) return std::nullopt;
  const auto* own = std::get_if<wallet::Decision>(&entry.what);
  const auto* got = std::get_if<wallet::Transfer>(&entry.what);
  const bool is_payment =
      (own ? own->request.operation : got->operation) == to_wallet(Operation::pay);
  return pool::parse_place(is_payment ? entry.about : own ? own->request.ref : got->ref);
}

// So that the answer to an acceptance which came too late shows that it has been undone.
void when_cancelled(Context& context, wallet::Request acceptance, Callback<Result<>> done) {
  constexpr std::chrono::seconds kPatienceForCancellation{5};
  const auto go_on = [&context, done = std::make_shared<decltype(done)>(std::move(done))] {
    context.wallet.when_current([done](const Result<>&) { (*done)(Result<>()); });
  };
  acceptance.operation = to_wallet(Operation::cancel);
  if (!context.wallet.when_final(acceptance, kPatienceForCancellation,
                                 [go_on](const wallet::Answer&) { go_on(); })) {
    go_on();
  }
}

}  // namespace

void add_aftermath(const pool::Engine& engine, const RequestState& state, json& view) {
  add_undoing(engine.undoing_of(state), view);
  if (state.request.operation == to_wallet(Operation::pay) &&
      state.outcome == to_wallet(pool::Outcome::no_debt)) {
    const notes::MemberId borrower = state.request.to.value();
    const notes::Amount paid_out = std::max({}, engine.book().lent_to(borrower).paid_out);
    view["reason"]["message"].get_ref<std::string&>() += engine.lending().advice_on(
        pool::from_wallet(state.request), paid_out - engine.left_to_pay_back(borrower));
  }
  if (state.request.operation == to_wallet(Operation::write_off) &&
      state.outcome == to_wallet(pool::Outcome::no_debt)) {
    view["reason"]["message"].get_ref<std::string&>() +=
        engine.lending().advice_on_write_off(pool::from_wallet(state.request));
  }
  if (is_correction(pool::from_wallet(state.request.operation)) &&
      state.outcome == to_wallet(pool::Outcome::no_debt)) {
    view["reason"]["message"].get_ref<std::string&>() +=
        engine.lending().advice_on_correction(state.request.ref);
  }
  if (state.request.operation == to_wallet(Operation::reverse) &&
      state.outcome == wallet::Outcome::committed) {
    add_reversal(engine, state.request.details, view);
  }
  if (!engine.is_payment_to_a_bank(state)) return;
  if (const auto payment = engine.payment_of(state)) return add_payment(*payment, view);
  // Its seal has not been read, so the wallet knows of no answer to it.
  view["payment"] = {{"id", nullptr},
                     {"ref", state.request.ref},
                     {"status", to_string(PaymentStatus::awaiting)},
                     {"reason", nullptr}};
}

void add_aftermath(const pool::Engine& engine, const wallet::HistoryEntry& entry, json& view) {
  const auto* own = std::get_if<wallet::Decision>(&entry.what);
  if (own != nullptr && own->request.operation == to_wallet(Operation::release) &&
      own->outcome == wallet::Outcome::committed) {
    add_undoing(engine.undoing_of_release(entry.position, own->request), view);
  }
  const auto place = payment_named_in(entry);
  const auto payment = place ? engine.book().payments().find(*place) : std::nullopt;
  if (!payment || !*payment) return;
  add_payment(**payment, view);
  if (own != nullptr && own->request.operation == to_wallet(Operation::pay)) {
    add_undoing(undoing_of(**payment), view);
  }
}

void add_correction(const pool::Engine& engine, const RequestState& state, json& view) {
  if (!may_be_undone(state)) return;
  add_undoing(engine.lending().undoing_of(pool::from_wallet(state.request)), view);
}

bool may_be_undone(const RequestState& state) {
  if (!pool::is_pools(state.request.operation) || state.outcome != wallet::Outcome::committed)
    return false;
  using enum Operation;
  const Operation operation = pool::from_wallet(state.request.operation);
  return is_switch(operation) ||
         std::ranges::count(std::array{pay, accept, write_off, reverse}, operation) > 0;
}

void when_aftermath_is_known(Context& context, const RequestState& state, bool is_repeat,
                             Callback<Result<>> done) {
  const Operation operation = pool::from_wallet(state.request.operation);
  if (operation == Operation::accept && engine_of(context).late_acceptances().will_cancel(
                                            pool::parse_place(state.request.ref).value())) {
    return when_cancelled(context, state.request, std::move(done));
  }
  if (operation == Operation::release || is_correction(operation) ||
      engine_of(context).is_payment_to_a_bank(state)) {
    // The request is final whether or not its seal comes in time, and the caller must hear so.
    constexpr std::chrono::seconds kPatienceForMail{3};
    if (context.wallet.follower().progress().reached <= state.position &&
        does_mail_outlast(context, kPatienceForMail)) {
      return done(Result<>());
    }
    return context.wallet.when_current(
        [done = std::move(done)](const Result<>&) mutable { done(Result<>()); });
  }
  if (!is_repeat || !is_switch(operation)) return done(Result<>());
  // The clerk means the line as it is now, and another copy of the wallet may have changed it.
  context.fresh_seal.await(kPatienceForPresentLine, [&context, state, done = std::move(done)](
                                                        const Result<uint64_t>& read) mutable {
    if (!read) return done(fail(read.error()));
    const auto undoing = engine_of(context).undoing_of(state);
    if (!undoing) return done(Result<>());
    done(fail(
        "undone",
        undoing->message + " Repeating it changed nothing: try it again, or use a new reference."));
  });
}

Result<std::optional<PaymentStatus>> payment_status_at(const pool::Engine& engine,
                                                       const wallet::HistoryEntry& entry,
                                                       uint64_t time_ms) {
  const std::optional<pool::Place> place = payment_named_in(entry);
  if (!place) return std::nullopt;
  const auto payment = engine.book().payments().find(*place);
  PLEDGER_TRY(payment);
  const bool was_decided = *payment && (*payment)->decided_ms.value_or(time_ms) < time_ms;
  return was_decided ? (*payment)->before(time_ms).status : PaymentStatus::awaiting;
}

}  // namespace pledger::service
