#include "contracts/pool/rules/request.h"

#include <algorithm>

#include "contracts/pool/rules/body.h"
#include "contracts/pool/rules/place.h"

namespace pledger::pool {
namespace {

constexpr std::array<std::string_view, 19> kOperationNames{
    "draw",           "repay",  "grant",      "release", "pay",       "accept", "return",
    "return-release", "stop",   "resume",     "cut",     "write-off", "terms",  "extend",
    "reverse",        "cancel", "write-back", "refund",  "reprice"};
constexpr std::array<std::string_view, 9> kOutcomeNames{"committed", "no_room",   "no_debt",
                                                        "no_cash",   "frozen",    "suspended",
                                                        "rejected",  "withdrawn", "overtaken"};

bool is_a_bank(const notes::Member* member) {
  return member != nullptr && member->role == notes::Role::bank;
}

Result<> check_roles(const notes::Member& sender, const notes::Member& receiver,
                     Operation operation) {
  if (operation == Operation::grant && sender.role != notes::Role::bank) {
    return fail("not_allowed", "only a bank can grant a limit");
  }
  if (operation == Operation::refund) {
    if (sender.role != notes::Role::bank && receiver.role == notes::Role::bank) return {};
    return fail("not_allowed", "a refund goes from an exporter to its bank");
  }
  if (operation > Operation::pay && !is_notice(operation) && sender.role != notes::Role::bank) {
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

struct Fields {
  unsigned needed = 0;
  unsigned optional = 0;
  const char* rule = "this operation has no details";
};

Fields fields_of(Operation operation, bool is_to_bank) {
  using enum Details::Field;
  switch (operation) {
    case Operation::pay:
      if (is_to_bank) {
        return {0, has_due | has_loan,
                "a payment to a bank takes only a due date, or the loan that it pays back"};
      }
      return {0, has_value_date | has_loan | has_interest | has_fees | has_servicing | has_surplus,
              "a payback takes only its loans, a value date, interest and fees"};
    case Operation::accept:
      if (is_to_bank) return {0, has_value_date, "an acceptance takes only a value date"};
      return {0, has_value_date | has_opening,
              "an acceptance takes only a value date, and whether it is an opening"};
    case Operation::write_off:
      return {0, has_loan, "a write-off takes only its loan"};
    case Operation::reprice:
      return {has_new_rate | has_value_date, has_loan,
              "a repricing takes a new rate and its value date, and at most one loan"};
    case Operation::terms:
      return {has_terms, 0, "terms need a rate, and are about no single loan"};
    case Operation::extend:
      return {has_loan | has_due, 0, "an extension takes a loan and its new due date"};
    case Operation::reverse:
      return {has_payback, has_surplus | has_overtaken_by,
              "a reversal takes only the id of its payback"};
    default:
      return {};
  }
}

Result<> bad_amount() {
  return fail("bad_amount", "an amount is from 0.01 to " + to_string(notes::kMaxAmount));
}

Result<> check_amount(const LedgerRequest& request, bool is_to_bank) {
  if (!has_amount(request.operation) && request.amount != Amount{})
    return fail("bad_amount", "this operation has no amount");
  const bool may_be_zero = !has_amount(request.operation) || is_notice(request.operation) ||
                           request.operation == Operation::reverse ||
                           (request.operation == Operation::pay && !is_to_bank);
  if ((request.amount == Amount{} && !may_be_zero) || !notes::in_range(request.amount))
    return bad_amount();
  return {};
}

Result<> check_details(const LedgerRequest& request, bool is_to_bank) {
  const std::optional<Details> details = unpack_details(request.details);
  if (!details) return fail("bad_request", "one of the details is out of range");
  const unsigned fields = details->fields();
  const auto [needed, optional, rule] = fields_of(request.operation, is_to_bank);
  if ((fields & ~optional) != needed) return fail("bad_request", rule);
  const Amount beside = details->interest + details->fees + details->surplus;
  if (request.operation == Operation::pay && request.amount == Amount{} && beside == Amount{})
    return bad_amount();
  return {};
}

}  // namespace

bool read_any_details(Decoder& in, Bytes& details) {
  details.clear();
  if (in.rest().empty() || in.rest()[0] != kDetailsFollow) return true;
  uint8_t mark = 0;
  return in.read(mark) && in.read(details) && !details.empty();
}

bool read_custom(Decoder& in, LedgerRequest& request) {
  return read_any_details(in, request.details) && in.read(request.operation) &&
         in.read(request.ref) && in.read(request.amount) && in.read(request.to) &&
         in.read(request.round);
}

Result<> check_has_loans(ledger::Format format) {
  if (format >= ledger::Format::v3) return {};
  return fail("old_format",
              "dates, interest, terms and corrections need format 3, and the banks have not "
              "yet passed the act `new-format` on this ledger");
}

Result<> check_format_holds(ledger::Format format, const LedgerRequest& request) {
  if (format >= ledger::Format::v4 || !request.is_about_loans()) return {};
  PLEDGER_TRY(check_has_loans(format));
  if (request.operation != Operation::reprice && request.operation != Operation::write_off &&
      !unpack_details(request.details).value_or(Details{}).needs_format4()) {
    return {};
  }
  return fail("old_format",
              "this kind of servicing needs format 4, and the banks have not yet passed the act "
              "`new-format` on this ledger");
}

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
  PLEDGER_TRY(check_details(request, is_a_bank(receiver)));
  return check_head(sender, receiver, request);
}

Result<> check_head(const notes::Member& sender, const notes::Member* receiver,
                    const LedgerRequest& request) {
  if (request.operation > last_value(Operation{}) && !is_notice(request.operation))
    return fail("bad_operation", "no such operation");
  PLEDGER_TRY(check_amount(request, is_a_bank(receiver)));
  const Result<std::string> ref = notes::normalise_ref(request.ref);
  PLEDGER_TRY(ref);
  if (*ref != request.ref) return fail("bad_ref", "the reference is not in its normal form");
  // A box can hold no larger number.
  if (names_a_place(request.operation) &&
      parse_place(request.ref).value_or(Place{UINT64_MAX}).position > INT64_MAX) {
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

Bytes details_in_body(Operation operation, bool is_to_bank, ByteView body) {
  const Fields allowed = fields_of(operation, is_to_bank);
  const Details all = unpack_body(body);
  Details kept;
  const auto keep = [&](Details::Field field, auto Details::* part) {
    if (((allowed.needed | allowed.optional) & field) != 0) kept.*part = all.*part;
  };
  const auto keep_or_zero = [&]<class T>(Details::Field field, std::optional<T> Details::* part) {
    keep(field, part);
    if ((allowed.needed & field) != 0 && !(kept.*part)) kept.*part = T{};
  };
  keep_or_zero(Details::has_due, &Details::due);
  keep_or_zero(Details::has_value_date, &Details::value_date);
  keep_or_zero(Details::has_loan, &Details::loan);
  keep_or_zero(Details::has_payback, &Details::payback);
  keep_or_zero(Details::has_terms, &Details::terms);
  keep(Details::has_interest, &Details::interest);
  keep(Details::has_fees, &Details::fees);
  keep(Details::has_servicing, &Details::more_loans);
  keep(Details::has_servicing, &Details::shares);
  keep(Details::has_servicing, &Details::cause);
  keep(Details::has_servicing, &Details::holds_surplus);
  keep(Details::has_surplus, &Details::surplus);
  keep_or_zero(Details::has_new_rate, &Details::new_rate);
  keep(Details::has_opening, &Details::is_opening);
  keep(Details::has_overtaken_by, &Details::overtaken_by);
  if (operation == Operation::pay) {
    kept.passing = all.passing;
    kept.is_asked_again = all.is_asked_again;
  }
  return pack(kept);
}

Balances change_for_sender(Operation operation, Amount amount) {
  if (operation == Operation::draw) return {-amount, amount, amount};
  if (operation == Operation::repay) return {amount, -amount, -amount};
  return Balances{} - change_for_receiver(operation, amount);
}

Balances change_for_receiver(Operation operation, Amount amount) {
  using enum Operation;
  if (operation == pay || operation == return_payment || operation == cancel ||
      operation == refund) {
    return {.cash = amount};
  }
  if (operation == grant || operation == release || operation == return_release) {
    return {.room = amount};
  }
  return {};
}

Amount most_cut_by(std::span<const Decision> decisions) {
  Amount sum;
  for (const auto& [request, outcome] : decisions) {
    if (outcome != Outcome::committed) continue;
    if (request.operation == Operation::reverse) return notes::kMaxAmount;
    if (request.operation == Operation::stop || request.operation == Operation::terms)
      sum = std::max(sum, Amount{1});
    if (request.operation == Operation::cut)
      sum = std::min(sum + request.amount, notes::kMaxAmount);
  }
  return sum;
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
