#include "contracts/pool/api/pair_views.h"

#include "contracts/pool/rules/details_json.h"
#include "contracts/pool/wallet/engine.h"
#include "contracts/pool/wallet/upgrade/pairs_upgrade.h"

namespace pledger::service {

namespace {

using nlohmann::json;

// A try that pays with the cash of its pair's draw is on the ledger as a payment alone.
std::optional<pool::Pair> pair_tried_again_by(const wallet::Wallet& wallet,
                                              const RequestState& pay) {
  if (pay.request.operation != to_wallet(pool::Operation::pay) || pay.request.round == 0)
    return std::nullopt;
  const auto draw =
      wallet.find(to_wallet(pool::Operation::draw), pay.request.ref).value_or(std::nullopt);
  const bool is_try = draw && has_served(*draw, pay) &&
                      wallet.contract<pool::Engine>().pair_of(draw->request).value_or(std::nullopt);
  return is_try ? std::optional(pool::Pair{draw->request, pay.request}) : std::nullopt;
}

std::optional<pool::Pair> pair_of(const wallet::Wallet& wallet, const RequestState& half) {
  const auto& engine = wallet.contract<pool::Engine>();
  auto pair = engine.pair_of(half.request).value_or(std::nullopt);
  if (!pair) pair = pair_tried_again_by(wallet, half);
  if (pair) return pair;
  pair = pool::failed_pair_of(wallet, half).value_or(std::nullopt);
  return pair && engine.is_single(pair->pay).value_or(false) ? std::nullopt : pair;
}

bool is_drawn(const wallet::Wallet& wallet, const pool::Pair& pair) {
  const auto& engine = wallet.contract<pool::Engine>();
  const auto draw = wallet.find(pair.draw.operation, pair.draw.ref).value_or(std::nullopt);
  if (!draw || draw->outcome != wallet::Outcome::committed || draw->request.round > pair.draw.round)
    return false;
  const auto pay = wallet.find(pair.pay.operation, pair.pay.ref).value_or(std::nullopt);
  if (!pay) return true;
  // The cash is not followed before a payment has ended in a seal.
  const wallet::RecordView unsealed = engine.record_of(pay->request);
  const bool is_followed = unsealed ? !unsealed->first.expired() : has_served(*draw, *pay);
  const bool is_with_bank = pay->outcome && !engine.may_try_again(*pay);
  return !is_followed || is_with_bank ||
         engine.cash_of(pay->request.ref) >= std::min(draw->request.amount, pay->request.amount);
}

bool exceeds_its_draw(const wallet::Wallet& wallet, const pool::Pair& pair) {
  const auto draw = wallet.find(pair.draw.operation, pair.draw.ref).value_or(std::nullopt);
  return draw && draw->request.amount < pair.pay.amount;
}

void add_pair(const wallet::Wallet& wallet, const pool::Pair& pair, json& view) {
  view["pair"] = {{"attempt", pair.pay.round},
                  {"counterparty", wallet.contract<pool::Engine>().name_of(pair.pay.to.value())},
                  {"drawn", is_drawn(wallet, pair)}};
  if (!pair.pay.details.empty()) {
    view["pair"]["details"] = details_json(pool::unpack_details(pair.pay.details).value());
  }
  const std::string code = view.value("/reason/code"_json_pointer, "");
  if (code == "no_cash" && exceeds_its_draw(wallet, pair)) {
    view["reason"]["message"] =
        "Less was drawn under this reference. Pay no more than that, or repay it and try again.";
  }
  if (code != "no_room") return;
  view["reason"]["message"] =
      wallet.catalogue().refusal(pair.pay.operation, to_wallet(pool::Outcome::no_room))->message;
}

}  // namespace

void add_pair(const wallet::Wallet& wallet, const RequestState& state, json& view) {
  if (const auto pair = pair_of(wallet, state)) add_pair(wallet, *pair, view);
}

void add_reason_of_draw(const Context& context, const RequestState& pay, json& view) {
  if (pay.request.operation != to_wallet(pool::Operation::pay) ||
      pay.outcome != wallet::Outcome::withdrawn || !pay.declined_by.empty()) {
    return;
  }
  const auto pair = pair_of(context.wallet, pay);
  if (!pair) return;
  const auto draw =
      context.wallet.find_last_try(pair->draw.operation, pair->draw.ref).value_or(std::nullopt);
  if (!draw || draw->request != pair->draw || status_of(*draw) <= Status::committed) return;
  // A request has an outcome of its own, unless release 0.4 read it and its draw in one
  // transaction.
  if (view.contains("status") && draw->position != pay.position) return;
  json shown = context.views().state(*draw);
  for (const char* name : {"status", "reason"}) view[name] = std::move(shown[name]);
}

}  // namespace pledger::service
