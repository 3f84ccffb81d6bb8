#include "contracts/pool/api/pair_views.h"

#include "contracts/pool/wallet/engine.h"

namespace pledger::service {

using nlohmann::json;

void add_pair(const wallet::Wallet& wallet, const RequestState& state, json& view) {
  const auto& engine = wallet.contract<pool::Engine>();
  const auto pair = engine.pairs().pair_of(wallet, state).value_or(std::nullopt);
  if (!pair) return;
  const auto draw = wallet.find(pair->draw.operation, pair->draw.ref).value_or(std::nullopt);
  view["pair"] = {{"attempt", pair->pay.round},
                  {"counterparty", engine.pairs().name_of_bank(*pair)},
                  {"drawn", draw && draw->request == pair->draw &&
                                draw->outcome == wallet::Outcome::committed}};
  if (state.outcome != to_wallet(pool::Outcome::no_room)) return;
  view["reason"] = {
      {"code", "no_room"},
      {"message", "The amount is more than the unused limit, or than the bank's line would take."}};
}

// After a failed draw it is pending until the payment has been withdrawn, since only then can both
// be tried again.
bool stands_as_payment(std::string_view status_of_draw, std::string_view status_of_pay) {
  if (status_of_draw == "committed") return true;
  if (status_of_draw == "pending") return status_of_pay == "awaiting_approval";
  return status_of_draw != "awaiting_approval" && status_of_pay == "pending";
}

json as_one_row(json draw, json pay) {
  const auto code_of = [](const json& half) {
    return half["reason"].is_null() ? json() : half["reason"]["code"];
  };
  // Rejecting the payment withdraws the draw, and the rejection names its approver.
  const bool is_pay = stands_as_payment(draw["status"].get_ref<const std::string&>(),
                                        pay["status"].get_ref<const std::string&>()) ||
                      (code_of(draw) == "withdrawn" && code_of(pay) == "rejected");
  if (draw["status"] == "committed" && !pay["reason"].is_null()) {
    pay["reason"]["message"].get_ref<std::string&>() += " The amount was drawn.";
  }
  draw["counterparty"] = pay["counterparty"];
  json row = std::move(is_pay ? pay : draw);
  row["operation"] = "draw-and-pay";
  return row;
}

}  // namespace pledger::service
