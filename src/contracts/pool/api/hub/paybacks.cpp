#include "contracts/pool/api/hub/paybacks.h"

#include <fmt/format.h>

#include "contracts/pool/api/loan_requests.h"
#include "contracts/pool/api/plugin.h"
#include "contracts/pool/rules/wire.h"
#include "contracts/pool/wallet/codes.h"
#include "iso20022/credit_transfer.h"
#include "service/api/orders.h"

namespace pledger::hub {

std::string ref_of_payback(const std::string& entry, size_t index) {
  return entry + "-" + std::to_string(index + 1);
}

std::optional<std::string> entry_of_payback(const std::string& ref) {
  std::string id = ref.substr(0, ref.rfind('-'));
  return is_short_id(kEntryPrefix, id) ? std::optional(std::move(id)) : std::nullopt;
}

std::optional<notes::Amount> amount_of(const iso20022::Money& money) {
  const Result<notes::Amount> amount = notes::parse_amount(money.amount);
  return amount && money.currency == iso20022::kCurrency ? std::optional(*amount) : std::nullopt;
}

Result<Paybacks> paybacks_of(const Context& context, const std::string& entry) {
  Paybacks paybacks;
  while (true) {
    auto found = context.wallet.find(to_wallet(pool::Operation::pay),
                                     ref_of_payback(entry, paybacks.all.size()));
    PLEDGER_TRY(found);
    if (!*found) return paybacks;
    const wallet::RequestState& state = paybacks.all.emplace_back(std::move(**found));
    const bool has_failed = service::status_of(state) > service::Status::committed ||
                            (state.outcome && service::engine_of(context).undoing_of(state));
    if (!has_failed) paybacks.standing += whole_sum_of(pool::from_wallet(state.request));
    paybacks.has_open |= !state.outcome;
    paybacks.has_failed |= has_failed;
  }
}

void follow_paybacks(Hub& hub, BankEntry& entry, const Paybacks& paybacks) {
  const notes::Amount rest =
      amount_of(entry.movement()->money).value_or(notes::Amount()) - paybacks.standing;
  const EntryStage stage = paybacks.has_open        ? EntryStage::booking
                           : rest > notes::Amount() ? EntryStage::waiting
                                                    : EntryStage::booked;
  if (stage == entry.stage && entry.number != 0) return;
  entry.reason = {};
  if (stage == EntryStage::waiting) {
    entry.reason = {
        paybacks.has_failed ? "payback_failed" : "rest",
        fmt::format(
            "{} of it is not booked{}.", to_string(rest),
            paybacks.has_failed ? ", since a payback was refused, rejected or reversed" : "")};
  }
  hub.entries.put(entry, std::exchange(entry.stage, stage));
}

Result<> look_again_at(Hub& hub, const std::string& id, bool is_for_later) {
  auto found = hub.entries.find(id);
  PLEDGER_TRY(found);
  if (!*found || (*found)->stage == EntryStage::dismissed) return {};
  BankEntry& entry = **found;
  if (const iso20022::Movement* credit = entry.movement(); !credit || !credit->is_credit) return {};
  const auto paybacks = paybacks_of(hub.context, id);
  if (paybacks && paybacks->all.empty()) return {};  // A clerk chose a reference like theirs.
  if (paybacks && !is_for_later) {
    follow_paybacks(hub, entry, *paybacks);
  } else if (entry.stage == EntryStage::booked) {
    hub.entries.put(entry, std::exchange(entry.stage, EntryStage::booking));
  }
  return {};
}

Result<std::vector<wallet::Request>> requests_for(const Context& context, const std::string& entry,
                                                  std::span<const Part> parts, size_t earlier,
                                                  service::ComingLoans& coming) {
  const wallet::Follower& follower = context.wallet.follower();
  std::vector<wallet::Request> requests;
  for (const Part& part : parts) {
    if (follower.head()->registry().members().at(part.borrower).role == notes::Role::bank) {
      return fail("bad_counterparty",
                  "a bank that has borrowed pays back by accepting a payment, so no credit of its "
                  "is booked");
    }
    wallet::Request request{to_wallet(pool::Operation::pay),
                            ref_of_payback(entry, earlier + requests.size()),
                            {},
                            part.borrower};
    nlohmann::json stated = part.details;
    stated["wired"] = to_string(part.amount);
    // So that it pays no loan but those that it names, and is never refused as too large.
    if (!stated.contains("hold_surplus")) stated["hold_surplus"] = true;
    Input details(std::move(stated));
    PLEDGER_TRY(complete_about_loans(context, details, {}, coming, request));
    PLEDGER_TRY(service::engine_of(context).check(*follower.head(), *follower.self(), request));
    requests.push_back(std::move(request));
  }
  return requests;
}

Result<> enter_paybacks(Context& context, const Call& call,
                        std::span<const wallet::Request> requests) {
  PLEDGER_TRY(check_not_removed(context, call));
  PLEDGER_TRY(context.setup.check_quota());
  if (requests.size() > 1) {
    PLEDGER_TRY(context.approvals.check_room_for(requests, call.clerk.name,
                                                 std::vector(requests.size(), false)));
  }
  for (const wallet::Request& request : requests)
    PLEDGER_TRY(context.approvals.enter(request, call.clerk.name, false, {}, {}));
  return {};
}

}  // namespace pledger::hub
