#include "contracts/pool/wallet/codes.h"

#include "contracts/pool/rules/pair.h"
#include "contracts/pool/rules/wire.h"

namespace pledger::pool {
namespace {

static_assert(to_wallet(Outcome::committed) == wallet::Outcome::committed);
static_assert(to_wallet(Outcome::rejected) == wallet::Outcome::rejected);
static_assert(to_wallet(Outcome::withdrawn) == wallet::Outcome::withdrawn);

bool is_asked_again_as(const wallet::Request& asked, wallet::Request held) {
  std::optional<Details> details = unpack_details(held.details);
  if (!details || !std::exchange(details->is_asked_again, false)) return false;
  if (!unpack_details(asked.details).value_or(Details()).due) details->due.reset();
  held.details = pack(*details);
  return same_content(asked, held);
}

bool repeats(const wallet::Request& asked, const wallet::Request& held) {
  return same_content(asked, held) || is_asked_again_as(asked, held) ||
         may_be_completed_as(from_wallet(asked), from_wallet(held));
}

wallet::Vocabulary make_vocabulary() {
  wallet::Vocabulary words{"pool", contract()};
  words.same_content = repeats;
  words.whole_sum = [](const wallet::Request& one) {
    return one.details.empty() ? one.amount : whole_sum_of(from_wallet(one));
  };
  for (uint8_t code = 0; is_pools(wallet::Operation{code}); ++code) {
    words.operations.push_back({wallet::Operation{code}, to_string(Operation{code})});
    words.operations.back().clerk_acts_on_it = Operation{code} == Operation::accept;
    if (is_answer(Operation{code})) {
      words.operations.back().shares_refs_with = to_wallet(Operation::accept);
      words.operations.back().has_lookalikes = false;
    }
  }
  words.operations.at(size_t(Operation::pay)).follows = to_wallet(Operation::draw);
  words.operations.at(size_t(Operation::pay)).name_of_pair = kNameOfPair;
  words.operations.at(size_t(Operation::repay)).commits_last = true;

  const auto refusal_of = [&](std::optional<Operation> of, Outcome outcome, const char* message) {
    const auto operation = of ? std::optional(to_wallet(*of)) : std::nullopt;
    words.refusals.push_back({to_wallet(outcome), to_string(outcome), message, operation});
  };
  refusal_of(Operation::accept, Outcome::no_room,
             "The payment is over the line, or the line is stopped.");
  refusal_of(Operation::cut, Outcome::no_room,
             "The amount is more than is left of the line's limit.");
  for (const Operation operation : {Operation::extend, Operation::reprice})
    refusal_of(operation, Outcome::no_debt, "The payment is no loan, since it was not accepted.");
  refusal_of(Operation::pay, Outcome::no_debt, "The loans that it can pay do not owe that much.");
  refusal_of(Operation::pay, Outcome::no_room,
             "The amount is more than the unused limit, or than the bank's line would take. "
             "A line takes nothing beyond its tenor or its expiry.");
  refusal_of(
      Operation::reverse, Outcome::no_debt,
      "The surplus of this wire has been applied or wired back, so reverse that first. "
      "Or, before format 4, a later payback would move to a loan that was not yet paid out.");
  refusal_of(Operation::write_off, Outcome::no_debt,
             "The amount is more than is paid out on the line and not yet written off.");
  refusal_of(
      Operation::cancel, Outcome::no_debt,
      "The payment was not accepted, or its loan has a waiver, or the line has less paid out than "
      "it. Reverse that waiver or a payback first. Or, before format 4, a later payback would "
      "move to a loan that was not yet paid out.");
  refusal_of({}, Outcome::no_room, "The amount is more than the unused limit.");
  refusal_of({}, Outcome::no_debt, "The amount is more than what is drawn.");
  refusal_of({}, Outcome::no_cash, "The amount is more than the cash held in the pool.");
  refusal_of({}, Outcome::frozen, "The pool is frozen.");
  refusal_of({}, Outcome::suspended, "The party is suspended.");
  return words;
}

}  // namespace

const wallet::Vocabulary& vocabulary() {
  static const wallet::Vocabulary words = make_vocabulary();
  return words;
}

bool is_pools(const wallet::HistoryEntry& entry) {
  if (const auto* own = std::get_if<wallet::Decision>(&entry.what))
    return is_pools(own->request.operation);
  const auto* received = std::get_if<wallet::Transfer>(&entry.what);
  return received == nullptr || is_pools(received->operation);
}

std::vector<wallet::HistoryLine> lines_of(const Effects& effects) {
  std::vector<wallet::HistoryLine> lines;
  if (effects.opened != Balances{}) lines.push_back({wallet::Opening{}, effects.opened.values()});
  const Decision* previous = nullptr;
  for (const Decision& written : effects.decisions) {
    const bool is_second = previous != nullptr && are_halves(*previous, written);
    const Decision decision{written.request, (is_second ? *previous : written).outcome};
    previous = &written;
    const LedgerRequest& request = decision.request;
    const Amount moved = decision.outcome == Outcome::committed ? request.amount : Amount{};
    lines.push_back({to_wallet(decision), change_for_sender(request.operation, moved).values()});
  }
  for (const auto& [from, operation, amount, ref, details] : effects.received) {
    lines.push_back({wallet::Transfer{from, to_wallet(operation), amount, ref, details},
                     change_for_receiver(operation, amount).values()});
  }
  return lines;
}

}  // namespace pledger::pool
