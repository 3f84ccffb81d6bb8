#include "contracts/pool/rules/request.h"

#include <algorithm>

#include "contracts/pool/rules/place.h"

namespace pledger::pool {
namespace {

constexpr std::array<std::string_view, 12> kOperationNames{
    "draw",   "repay",          "grant", "release", "pay", "accept",
    "return", "return-release", "stop",  "resume",  "cut", "write-off"};
constexpr std::array<std::string_view, 8> kOutcomeNames{
    "committed", "no_room", "no_debt", "no_cash", "frozen", "suspended", "rejected", "withdrawn"};

Result<> check_roles(const notes::Member& sender, const notes::Member& receiver,
                     Operation operation) {
  if (operation == Operation::grant && sender.role != notes::Role::bank) {
    return fail("not_allowed", "only a bank can grant a limit");
  }
  if (operation > Operation::pay && sender.role != notes::Role::bank) {
    return fail("not_allowed", "only a bank can answer a payment or change a line");
  }
  if (operation == Operation::release && receiver.role != notes::Role::bank) {
    return fail("not_allowed", "a limit can be released only to a bank");
  }
  if (!notes::may_deal(sender, receiver)) {
    return fail("not_allowed", "a payment goes to or from a bank");
  }
  return {};
}

}  // namespace

std::string_view to_string(Operation operation) {
  return kOperationNames.at(static_cast<size_t>(operation));
}

Result<Operation> parse_operation(std::string_view text) {
  const auto* found = std::ranges::find(kOperationNames, text);
  if (found == kOperationNames.end()) {
    return fail("bad_operation", "the pool has no operation of this name");
  }
  return static_cast<Operation>(found - kOperationNames.begin());
}

std::string_view to_string(Outcome outcome) {
  return kOutcomeNames.at(static_cast<size_t>(outcome));
}

Result<> check_request(const notes::Registry& registry, MemberId sender,
                       const LedgerRequest& request) {
  const notes::Member* member = registry.find(sender);
  if (member == nullptr) return fail("not_allowed", "this party is not a member of the pool");
  return check_request(*member, request.to ? registry.find(*request.to) : nullptr, request);
}

Result<> check_request(const notes::Member& sender, const notes::Member* receiver,
                       const LedgerRequest& request) {
  if (request.operation > last_value(Operation{}))
    return fail("bad_operation", "no such operation");
  if (!has_amount(request.operation)) {
    if (request.amount != Amount{}) return fail("bad_amount", "this operation has no amount");
  } else if (request.amount == Amount{} || !notes::in_range(request.amount)) {
    return fail("bad_amount", "an amount is from 0.01 to " + to_string(notes::kMaxAmount));
  }
  const Result<std::string> ref = notes::normalise_ref(request.ref);
  PLEDGER_TRY(ref);
  if (*ref != request.ref) return fail("bad_ref", "the reference is not in its normal form");
  if (is_answer(request.operation) && !parse_place(request.ref)) {
    return fail("bad_ref", "name the payment by its id, such as P1042-0");
  }

  if (!has_counterparty(request.operation)) {
    if (request.to) return fail("bad_counterparty", "a draw or repayment has no counterparty");
    return {};
  }
  if (receiver == nullptr || request.to != receiver->id || receiver->id == sender.id) {
    return fail("bad_counterparty", "name another member of the pool as the counterparty");
  }
  return check_roles(sender, *receiver, request.operation);
}

Balances change_for_sender(Operation operation, Amount amount) {
  if (operation == Operation::draw) return {-amount, amount, amount};
  if (operation == Operation::repay) return {amount, -amount, -amount};
  return Balances{} - change_for_receiver(operation, amount);
}

Balances change_for_receiver(Operation operation, Amount amount) {
  using enum Operation;
  if (operation == pay || operation == return_payment) return {.cash = amount};
  if (operation == grant || operation == release || operation == return_release) {
    return {.room = amount};
  }
  return {};
}

std::optional<Outcome> shortfall(const Balances& balances, Operation operation, Amount amount) {
  const Balances after = balances + change_for_sender(operation, amount);
  if (after.room < Amount{}) return Outcome::no_room;
  if (after.drawn < Amount{}) return Outcome::no_debt;
  if (after.cash < Amount{}) return Outcome::no_cash;
  return std::nullopt;
}

std::optional<Outcome> bar(bool frozen, const notes::Member& sender, Operation operation) {
  if (operation != Operation::draw && operation != Operation::grant) return std::nullopt;
  if (!sender.may_start_business()) return Outcome::suspended;
  if (frozen) return Outcome::frozen;
  return std::nullopt;
}

}  // namespace pledger::pool
