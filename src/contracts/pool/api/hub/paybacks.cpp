#include "contracts/pool/api/hub/paybacks.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "contracts/pool/api/hub/traces.h"
#include "contracts/pool/api/loan_requests.h"
#include "contracts/pool/api/plugin.h"
#include "contracts/pool/rules/wire.h"
#include "contracts/pool/wallet/codes.h"
#include "iso20022/credit_transfer.h"
#include "notes/ref.h"
#include "service/api/orders.h"
#include "wallet/requests/book_tables.h"

namespace pledger::hub {
namespace {

constexpr size_t kMostDigits = 3;  // In the number of a payback.
constexpr size_t kMostPaybacks = 999;

// A store that was restored has only those that had got an outcome, so their numbers may have gaps.
Result<size_t> last_sealed_number(const Context& context, const std::string& entry) {
  const wallet::Operation refs =
      context.wallet.catalogue().refs_of(to_wallet(pool::Operation::pay));
  for (size_t digits = kMostDigits; digits > 0; --digits) {
    const auto key_of = [&](char filler) {
      return encode(refs, entry + "-" + std::string(digits, filler));
    };
    const auto rows =
        context.wallet.store().range(wallet::kAnswersTable, {key_of('0'), key_of(':'), true}, 1);
    PLEDGER_TRY(rows);
    size_t number = 0;
    if (!rows->empty() &&
        absl::SimpleAtoi(std::string(as_text(ByteView(rows->front().key).last(digits))), &number)) {
      return number;
    }
  }
  return 0;
}

}  // namespace

std::string ref_of_payback(const std::string& entry, size_t index) {
  return entry + "-" + std::to_string(index + 1);
}

std::optional<std::string> entry_of_payback(const std::string& ref) {
  const size_t dash = ref.find('-');
  std::string id = ref.substr(0, dash);
  const bool is_one = dash != ref.npos && is_short_id(kEntryPrefix, id) &&
                      ref.find_first_not_of("0123456789", dash + 1) == ref.npos;
  return is_one ? std::optional(std::move(id)) : std::nullopt;
}

std::optional<notes::Amount> amount_of(const iso20022::Money& money) {
  const Result<notes::Amount> amount = notes::parse_amount(money.amount);
  return amount && money.currency == iso20022::kCurrency ? std::optional(*amount) : std::nullopt;
}

bool is_a_wire_back(const wallet::Request& request) {
  if (request.operation != to_wallet(pool::Operation::pay) || !request.to) return false;
  const std::optional<pool::Details> details = pool::unpack_details(request.details);
  return details && details->cause == pool::Cause::wire;
}

pool::Date day_of(const Context& context, const wallet::Request& payback) {
  const pool::Date today = pool::date_at(context.loop.unix_time_ms(), {});
  return pool::unpack_details(payback.details).value().value_date.value_or(today);
}

std::set<pool::Place> loans_of(std::span<const wallet::Request> paybacks) {
  std::set<pool::Place> loans;
  for (const wallet::Request& one : paybacks) {
    for (const pool::Place& loan : pool::unpack_details(one.details).value().named_loans())
      loans.insert(loan);
  }
  return loans;
}

std::vector<wallet::Request> Paybacks::requests() const {
  std::vector<wallet::Request> asked;
  asked.reserve(all.size());
  for (const wallet::RequestState& state : all) asked.push_back(state.request);
  return asked;
}

void claim_paybacks(Context& context) {
  const auto is_a_banks_payback = [&context](const wallet::Request& request) {
    const notes::Member* self = context.wallet.follower().self();
    return request.operation == to_wallet(pool::Operation::pay) && self != nullptr &&
           self->role == notes::Role::bank;
  };
  context.approvals.claims.check_not_reserved = [=](const wallet::Request& request) -> Result<> {
    const auto entry = entry_of_payback(notes::plain_ref(request.ref));
    if (!entry || !is_a_banks_payback(request)) return {};
    return fail("conflict", "this reference belongs to the entry " + *entry +
                                " of the bank's statements: book what is left of that entry");
  };
  context.approvals.claims.check_unlike = [=, &context](const wallet::Request& request) {
    if (!is_a_banks_payback(request) || entry_of_payback(request.ref)) return Result<>();
    return Traces::check_is_not_booked(context, request);
  };
}

Result<Paybacks> paybacks_of(const Context& context, const std::string& entry) {
  const Result<size_t> sealed = last_sealed_number(context, entry);
  PLEDGER_TRY(sealed);
  const wallet::Operation pay = to_wallet(pool::Operation::pay);
  Paybacks paybacks;
  for (size_t index = 0;; ++index) {
    const std::string ref = ref_of_payback(entry, index);
    auto found = context.wallet.find(pay, ref);
    PLEDGER_TRY(found);
    const bool is_dropped = !*found && context.wallet.losses().has_dropped(pay, ref);
    paybacks.has_failed |= is_dropped;
    if (!*found && !is_dropped && index >= *sealed) break;
    if (!*found) continue;
    const wallet::RequestState& state = paybacks.all.emplace_back(std::move(**found));
    const bool has_failed = service::status_of(state) > service::Status::committed ||
                            (state.outcome && service::engine_of(context).undoing_of(state));
    if (!has_failed) paybacks.standing += whole_sum_of(pool::from_wallet(state.request));
    paybacks.has_open |= !state.outcome;
    paybacks.has_failed |= has_failed;
  }
  std::ranges::stable_sort(paybacks.all, {}, &wallet::RequestState::entered_ms);
  return paybacks;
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
            paybacks.has_failed
                ? ", since a payback was refused, rejected or reversed, or a recovery lost it"
                : "")};
  }
  hub.entries.put(entry, std::exchange(entry.stage, stage));
}

Result<> look_again_at(Hub& hub, const std::string& id, bool is_for_later) {
  auto found = hub.entries.find(id);
  PLEDGER_TRY(found);
  if (!*found || (*found)->stage >= EntryStage::matched) return {};  // Or dismissed.
  BankEntry& entry = **found;
  if (const iso20022::Movement* credit = entry.movement(); !credit || !credit->is_credit) return {};
  const auto paybacks = paybacks_of(hub.context, id);
  // A clerk may have chosen a reference like theirs.
  if (paybacks && paybacks->all.empty() && !paybacks->has_failed) return {};
  if (paybacks && !is_for_later) {
    follow_paybacks(hub, entry, *paybacks);
  } else if (entry.stage == EntryStage::booked) {
    hub.entries.put(entry, std::exchange(entry.stage, EntryStage::booking));
  }
  return {};
}

Result<wallet::Request> request_for(const Context& context, std::string ref, const Part& part,
                                    service::ComingLoans& coming) {
  const wallet::Follower& follower = context.wallet.follower();
  if (follower.head()->registry().members().at(part.borrower).role == notes::Role::bank) {
    return fail("bad_counterparty",
                "a bank that has borrowed pays back by accepting a payment, so no credit of its "
                "is booked");
  }
  wallet::Request request{to_wallet(pool::Operation::pay), std::move(ref), {}, part.borrower};
  nlohmann::json stated = part.details;
  stated["wired"] = to_string(part.amount);
  // So that it pays no loan but those that it names, and is never refused as too large.
  if (!stated.contains("hold_surplus")) stated["hold_surplus"] = true;
  Input details(std::move(stated));
  PLEDGER_TRY(complete_about_loans(context, details, {}, coming, request));
  return request;
}

Result<std::vector<wallet::Request>> requests_for(const Context& context, const std::string& entry,
                                                  std::span<const Part> parts,
                                                  const Paybacks& earlier,
                                                  service::ComingLoans& coming) {
  if (earlier.all.size() + parts.size() > kMostPaybacks)
    return fail("bad_request", "a credit has at most 999 paybacks");
  const wallet::Follower& follower = context.wallet.follower();
  std::set<std::string> taken;
  for (const wallet::RequestState& state : earlier.all) taken.insert(state.request.ref);
  std::vector<wallet::Request> requests;
  for (size_t index = 0; requests.size() < parts.size(); ++index) {
    std::string ref = ref_of_payback(entry, index);
    if (taken.contains(ref)) continue;
    auto request = request_for(context, std::move(ref), parts[requests.size()], coming);
    PLEDGER_TRY(request);
    PLEDGER_TRY(service::engine_of(context).check(*follower.head(), *follower.self(), *request));
    requests.push_back(std::move(*request));
  }
  return requests;
}

Result<> enter_paybacks(Hub& hub, const Call& call, const BankEntry& entry,
                        std::span<const wallet::Request> requests) {
  Context& context = hub.context;
  PLEDGER_TRY(context.setup.check_quota());
  const notes::Amount whole = amount_of(entry.movement()->money).value();
  PLEDGER_TRY(context.approvals.enter_parts_of(whole, requests, call.clerk.name));
  Traces(hub).note_paybacks(entry.id, requests);
  return {};
}

}  // namespace pledger::hub
