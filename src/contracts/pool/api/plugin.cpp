#include "contracts/pool/api/plugin.h"

#include "contracts/list.h"
#include "contracts/pool/api/aftermath.h"
#include "contracts/pool/api/loan_requests.h"
#include "contracts/pool/api/pair_views.h"
#include "contracts/pool/api/wiring.h"
#include "contracts/pool/rules/details_json.h"
#include "contracts/pool/wallet/line_rules.h"
#include "contracts/pool/wallet/loans/payback_cash.h"
#include "service/api/orders.h"
#include "wallet/sync/ledger_clock.h"

namespace pledger::service {

std::unique_ptr<wallet::Contract> PoolPlugin::make_contract() {
  return std::make_unique<pool::Engine>();
}

Result<> PoolPlugin::open(Context& context) {
  imports.emplace(context);
  import_counts.emplace(context, *imports);
  payment_waits.emplace(context);
  return imports->load();
}

Result<> PoolPlugin::add_unfinished(std::vector<UnfinishedFile>& files) const {
  for (const ImportId& id : imports->being_entered()) {
    const auto found = imports->find(id);
    PLEDGER_TRY(found);
    const Import& import = found->value();
    files.push_back({file_of(id), import.name, import.clerk, import.entered_ms});
  }
  return {};
}

Instant PoolPlugin::waits_since(const Context& /*context*/,
                                const wallet::RequestRecord& record) const {
  return payment_waits->since(record);
}

void PoolPlugin::on_hold_ended(const wallet::RequestState& state) {
  payment_waits->on_hold_ended(state);
  import_counts->on_changed(state);
}

void PoolPlugin::on_tried_again(const wallet::RequestState& state) {
  import_counts->on_changed(state);
}

void PoolPlugin::on_outcome(const wallet::RequestState& state) {
  payment_waits->on_final(state);
  import_counts->on_changed(state);
}

Routes PoolPlugin::routes() const {
  Routes all;
  for (const auto group :
       {ageing_routes, answer_routes, balance_routes, import_policy_routes, import_routes,
        import_result_routes, journal_routes, line_list_routes, line_routes, line_statement_routes,
        loan_routes, payment_routes, statement_routes}) {
    std::ranges::move(group(), std::back_inserter(all));
  }
  return all;
}

void PoolPlugin::add_metrics(const Context& context, const AddMetric& add) const {
  // A wallet that is catching up has not read the banks' answers yet.
  if (!context.wallet.ready() || context.wallet.follower().self() == nullptr) return;
  const auto& open = engine_of(context).book().payments().open();
  const uint64_t now_ms = context.wallet.clock().now_ms();
  const uint64_t made_ms = open.empty() ? now_ms : open.begin()->second.unix_time_ms;
  add("oldest_payment_seconds", static_cast<double>(now_ms - std::min(now_ms, made_ms)) / 1000,
      "The age of the oldest payment, sent or received, that its bank has not decided.");
}

bool PoolPlugin::needs_amount(wallet::Operation operation, const Input& details) const {
  const pool::Operation asked = pool::from_wallet(operation);
  return has_amount(asked) && !answers_a_payment(asked) && !is_correction(asked) &&
         !imply_an_amount(operation, details);
}

// A payment's id is enough to answer it.
Result<> PoolPlugin::complete(const Context& context, Input& details, const Retry& retry,
                              wallet::Request& request) const {
  const pool::Operation operation = pool::from_wallet(request.operation);
  if (!has_counterparty(operation)) return {};
  if (names_a_payment(operation)) request.ref = pool::respell_id(request.ref);
  ComingLoans coming(context.wallet);
  PLEDGER_TRY(complete_about_loans(context, details, retry, coming, request));
  if (const Result<> in_turn = imports->check_awaits_no_row(request).and_then(
          [&] { return engine_of(context).cancellations().check(request); });
      !in_turn) {
    const auto known = context.wallet.find(request.operation, request.ref);
    if (!known || !*known || retry.starts_afresh(context, *known)) return in_turn;
  }
  if (!names_a_payment(operation)) return {};
  return received_payment(engine_of(context).book(), request.ref).map([&](const auto& payment) {
    if (request.amount == notes::Amount{}) request.amount = payment.amount;
    if (!request.to) request.to = payment.line.borrower;
  });
}

nlohmann::json PoolPlugin::show_details(wallet::Operation /*operation*/, ByteView details) const {
  return details_json(pool::unpack_details(details).value());
}

namespace {

// So that no other copy of the wallet repays with the cash of a payback that is being refunded.
bool is_a_closing(const wallet::HistoryEntry& entry) {
  const auto* own = std::get_if<wallet::Decision>(&entry.what);
  return own != nullptr && own->outcome == wallet::Outcome::withdrawn &&
         own->request.operation == to_wallet(pool::Operation::repay) &&
         pool::payback_of_repayment(own->request.ref).has_value();
}

}  // namespace

void PoolPlugin::add_to_view(const wallet::HistoryEntry& entry, nlohmann::json& view) const {
  const auto change = pool::Balances::of(entry.change);
  if (std::holds_alternative<wallet::Opening>(entry.what))
    view["amount"] = to_string(change.limit());
  view["change"] = balances_json(change);
  view["balances"] = balances_json(pool::Balances::of(entry.after));
  if (is_a_closing(entry)) {
    view["reason"] = {
        {"code", "closed"},
        {"message",
         "The wallet closed this reference when its payback was reversed. Nothing moved."}};
  }
  if (entry.about.empty()) return;
  // A payment is about its id, and an answer, whose `ref` is that id, about the payment's `ref`.
  const bool is_payment = view["operation"] == "pay";
  view["payment"][is_payment ? "id" : "ref"] = entry.about;
  view["payment"][is_payment ? "ref" : "id"] = view["ref"];
}

void PoolPlugin::when_presentable(Context& context, const RequestState& state, bool is_repeat,
                                  Callback<Result<>> done) const {
  when_aftermath_is_known(context, state, is_repeat, std::move(done));
}

void PoolPlugin::add_present(const wallet::Wallet& wallet, const wallet::HistoryEntry& entry,
                             nlohmann::json& view) const {
  add_aftermath(wallet.contract<pool::Engine>(), entry, view);
}

void PoolPlugin::add_present(const wallet::Wallet& wallet, const RequestState& state,
                             nlohmann::json& view) const {
  add_aftermath(wallet.contract<pool::Engine>(), state, view);
  add_pair(wallet, state, view);
  if (state.request.operation == to_wallet(pool::Operation::repay) &&
      state.outcome == wallet::Outcome::committed &&
      wallet.contract<pool::Engine>().takes_another_round(state)) {
    const wallet::RecordView later =
        wallet.find_unsealed(state.request.operation, state.request.ref);
    if (!later || later->request().round == state.request.round) view["may_repay_again"] = true;
  }
}

bool PoolPlugin::leaves_its_clerk_a_duty(wallet::Operation operation) const {
  return operation == to_wallet(pool::Operation::accept);
}

bool PoolPlugin::awaits_fresh_books(const Context& context, const Call& call,
                                    const RequestState& state) const {
  if (call.has_fresh_books) return false;
  // It may have told of a return or a correction just before it stopped, and not have saved that.
  if (!context.wallet.ready()) return may_be_undone(state);
  return leaves_its_clerk_a_duty(state.request.operation) && state.clerk == call.clerk.name &&
         wiring_of(context, call, state).by == Wirer::you_if_fresh;
}

void PoolPlugin::add_for_caller(const Context& context, const Call& call, const RequestState& state,
                                nlohmann::json& view) const {
  add_wiring(context, call, state, view);
  // An entry of history cannot have these, since it must read the same on a copy of the wallet.
  if (!view.contains("status")) {
    add_correction(engine_of(context), state, view);
    add_pair(context.wallet, state, view);
  }
  add_reason_of_draw(context, state, view);
}

namespace {

// At a busy party some outcome is always waiting for its seal, which a screen need not do.
bool is_fresh_enough(const Context& context, const Call& call) {
  constexpr uint64_t kOldestSealMs = 1'000;
  const wallet::Follower& follower = context.wallet.follower();
  const auto [earlier, later] =
      std::minmax({follower.head()->header.unix_time_ms, context.wallet.clock().now_ms()});
  return net::find_header(call.request.headers, "Cache-Control") == "max-stale=1" &&
         follower.has_applied_head() && later - earlier <= kOldestSealMs;
}

}  // namespace

Result<> with_book(Context& context, const Call::Ptr& call,
                   std::function<Result<>(const pool::LineBook&)> answer) {
  PLEDGER_TRY(current_seal(context));
  auto go_on = [&context, call, answer = std::move(answer)](const Result<>& current) {
    const Result<> answered = current.and_then([&]() -> Result<> {
      if (context.wallet.follower().self() != nullptr) {
        return deny_only_on_fresh_books(
            context, call, [&context, answer] { return answer(engine_of(context).book()); });
      }
      return fail("not_a_member", "no member of this ledger has this wallet's seed");
    });
    if (!answered) call->send_error(answered.error());
  };
  is_fresh_enough(context, *call) ? go_on({}) : context.wallet.when_current(std::move(go_on));
  return {};
}

Result<bool> wants_csv(Input& query) {
  const std::string format = query.optional_text("format").value_or("json");
  if (format != "json" && format != "csv") return fail("bad_request", "`format` is json or csv");
  return format == "csv";
}

}  // namespace pledger::service

std::unique_ptr<pledger::service::Plugin> pledger::pool::make_plugin() {
  return std::make_unique<service::PoolPlugin>();
}
