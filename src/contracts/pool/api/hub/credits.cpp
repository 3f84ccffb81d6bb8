#include "contracts/pool/api/hub/credits.h"

#include <fmt/format.h>

#include "contracts/pool/api/hub/invoice_names.h"
#include "contracts/pool/api/plugin.h"
#include "contracts/pool/rules/wire.h"
#include "contracts/pool/wallet/codes.h"
#include "contracts/pool/wallet/loans/filed_instalments.h"
#include "notes/ref.h"
#include "service/api/error_statuses.h"

namespace pledger::hub {
namespace {

using notes::Amount;

// So that one credit cannot take the loop for long.
constexpr size_t kMostNamesTried = 16 * kMostParts;

bool is_the_wallets(const Error& error) {
  const auto status = service::error_statuses().find(error.code);
  return status != service::error_statuses().end() && status->second >= 500;
}

Error too_long() { return {"ambiguous", "Its remittance is too long for the wallet to match."}; }

constexpr auto is_stated = [](const auto& named) { return named.paid.has_value(); };

Error for_a_clerk(const Error& error) {
  if (!service::error_statuses().contains(error.code)) return error;
  return {"not_bookable", "It cannot be booked as it stands: " + error.message + "."};
}

}  // namespace

Credits::Credits(Hub& hub) : hub_(hub), coming_(hub.context.wallet) {
  for (const wallet::SharedRecord& record : hub.context.wallet.unsealed()) {
    if (record->request().operation == to_wallet(pool::Operation::pay))
      note_coming(record->request(), /*is_entered=*/true);
  }
}

void Credits::note_coming(const wallet::Request& payback, bool is_entered) {
  const pool::Details details = pool::unpack_details(payback.details).value();
  for (const pool::Place& loan : details.named_loans()) {
    under_way_[loan].push_back({payback.ref, whole_sum_of(pool::from_wallet(payback)), is_entered});
  }
}

std::vector<std::pair<std::string, notes::MemberId>> Credits::payers_of(
    const iso20022::ListedMovement& credit) const {
  const wallet::SharedSeal head = hub_.context.wallet.follower().head();
  service::MemberNames names(head->registry());
  std::vector<std::pair<std::string, notes::MemberId>> payers;
  for (std::string& holder :
       hub_.accounts.holders_of(credit.party_account, credit.party_bic, credit.party_routing)) {
    if (const auto id = names.find(holder)) payers.emplace_back(std::move(holder), *id);
  }
  return payers;
}

Result<bool> Credits::prepare_for(const iso20022::ListedMovement& credit) {
  if (!others_) PLEDGER_TRY(others_.emplace(hub_).read_open());
  const Result<pool::Date> day = pool::parse_date(credit.date);
  if (!day) return false;
  for (const auto& [name, id] : payers_of(credit)) {
    if (Result<bool> has_read = others_->read_more(id, *day); !has_read || *has_read)
      return has_read;
  }
  return false;
}

Result<Credits::Reading> Credits::read(BankEntry& entry, const iso20022::ListedMovement& credit) {
  auto requests = paybacks_for(entry, credit);
  if (requests) return std::move(*requests);
  if (is_the_wallets(requests.error())) return fail(requests.error());
  return for_a_clerk(requests.error());
}

// A clerk must hear of a possible repeat whatever else is wrong, so that comes first.
Result<std::vector<wallet::Request>> Credits::paybacks_for(BankEntry& entry,
                                                           const iso20022::ListedMovement& credit) {
  const auto payers = payers_of(credit);
  if (payers.size() == 1) entry.borrower = payers.front().first;
  if (payers.empty()) {
    return fail("unknown_payer",
                credit.party_account.empty()
                    ? "The statement does not say from which account it came."
                    : "No borrower is known to have its account at the bank that it came from.");
  }
  const Result<pool::Date> day = pool::parse_date(credit.date);
  if (!day) return fail("no_date", "The statement gives it no value date that a loan can have.");
  const auto check_is_new = [&](notes::MemberId borrower, Amount sum) -> Result<> {
    const Verdict other = others_.value().doubt_about(credit, borrower, *day, sum);
    return other ? fail(*other) : Result<>();
  };
  const Amount amount = amount_of(credit.money).value();
  const Amount sent = amount_of(credit.gross.value_or(credit.money)).value_or(amount);
  for (const auto& [name, id] : payers) {
    PLEDGER_TRY(check_is_new(id, amount));
    if (sent != amount) PLEDGER_TRY(check_is_new(id, sent));
  }

  Naming naming;
  for (const auto& [name, id] : payers) {
    auto its = loans_named(id, credit);
    if (!its && (payers.size() == 1 || its.error().code != "unknown_invoice"))
      return fail(its.error());
    if (!its || its->loans.empty()) continue;
    if (!naming.loans.empty()) {
      entry.borrower.clear();
      return fail("ambiguous", "It names invoices of several borrowers that share its account.");
    }
    naming = std::move(*its);
    entry.borrower = name;
  }
  if (naming.loans.empty()) return fail("unknown_invoice", "It names no invoice of its payer's.");
  const auto parts = split(naming, {amount, sent}, *day);
  PLEDGER_TRY(parts);
  for (const Part& part : *parts) PLEDGER_TRY(check_is_new(part.borrower, part.amount));
  return requests_for(hub_.context, entry.id, *parts, {}, coming_);
}

// An invoice that is settled counts too, or its share would go to another that the credit names.
Result<std::optional<pool::Loan>> Credits::loan_named(notes::MemberId borrower,
                                                      const std::string& name) const {
  const auto ref = notes::normalise_ref(name).map(notes::plain_ref);
  if (!ref) return std::nullopt;
  const auto book = service::engine_of(hub_.context).lending().loans_of({true, borrower});
  auto loans = book.and_then([&](auto* found) { return found->find_all({true, borrower}, *ref); });
  PLEDGER_TRY(loans);
  std::erase_if(*loans, [](const pool::Loan& loan) { return loan.cancelled_ms.has_value(); });
  if (loans->size() > 1)
    return fail("ambiguous", "Its payer has several loans for the invoice " + *ref + ".");
  if (loans->empty()) return std::nullopt;
  return with_all_instalments(std::move(loans->front()), hub_.context.wallet.store());
}

Result<Credits::Naming> Credits::loans_named(notes::MemberId borrower,
                                             const iso20022::ListedMovement& credit) const {
  if (credit.names_other_documents)
    return fail("ambiguous", "It names a document that is no invoice, such as an order.");
  std::map<std::string, std::optional<pool::Loan>> tried;
  const auto is_a_loan = [&](const std::string& name) -> Result<bool> {
    if (const auto known = tried.find(name); known != tried.end()) return known->second.has_value();
    if (tried.size() == kMostNamesTried) return fail(too_long());
    return loan_named(borrower, name).map([&](std::optional<pool::Loan>&& loan) {
      return tried.emplace(name, std::move(loan)).first->second.has_value();
    });
  };
  Naming naming;
  const auto add = [&](const std::string& name) {
    const pool::Loan& loan = tried.at(name).value();
    const auto is_it = [&](const Named& one) { return one.loan.id == loan.id; };
    if (std::ranges::none_of(naming.loans, is_it)) naming.loans.push_back({loan});
  };
  const auto unknown = [](const std::string& name) {
    return fail("unknown_invoice", "It names " + name + ", which is no invoice of its payer's.");
  };

  for (const iso20022::Invoice& invoice : credit.invoices) {
    const size_t before = naming.loans.size();
    bool is_known = false;
    for (const std::string& name : invoice.names) {
      const Result<bool> is_one = is_a_loan(name);
      PLEDGER_TRY(is_one);
      if (*is_one) add(name);
      is_known |= *is_one;
    }
    if (!is_known) return unknown(invoice.names.front());
    if (naming.loans.size() != before + 1)
      return fail("ambiguous", "It names an invoice twice, or two in one place.");
    if (invoice.paid) naming.loans.back().paid = amount_of(*invoice.paid);
  }
  const bool are_stated = !naming.loans.empty() && std::ranges::all_of(naming.loans, is_stated);
  const Result<NamesInText> text = names_in_text(credit, is_a_loan);
  PLEDGER_TRY(text);
  std::ranges::for_each(text->refs, add);
  if (text->missing && !are_stated) return unknown(*text->missing);
  if (!are_stated) naming.stray = text->stray;
  if (naming.loans.empty() && credit.remittance.empty()) {
    const Result<bool> is_one = is_a_loan(credit.ids.end_to_end);
    PLEDGER_TRY(is_one);
    if (*is_one) add(credit.ids.end_to_end);
  }
  if (naming.loans.size() > kMostParts) return fail(too_long());
  return naming;
}

std::vector<Credits::Payback> Credits::under_way_for(const pool::Loan& loan) const {
  const auto found = under_way_.find(loan.id);
  if (found == under_way_.end()) return {};
  std::vector<Payback> open = found->second;
  std::erase_if(open, [&](const Payback& one) {
    if (!one.is_entered) return false;
    const wallet::RecordView record =
        hub_.context.wallet.find_unsealed(to_wallet(pool::Operation::pay), one.ref);
    return !record || service::status_of(record->state()) > service::Status::committed;
  });
  return open;
}

// A payout that comes back has the text that a payback would have, and its bank may not mark it.
// The banks on its way may have taken their charges.
Result<> Credits::check_is_not_the_payout(const pool::Loan& loan, Sums sums, Amount owed,
                                          pool::Date day) const {
  const bool is_like_it =
      sums.sent == loan.amount ||
      (NearAmounts(loan.amount).least <= sums.arrived && sums.arrived <= loan.amount);
  if (!is_like_it) return {};
  const auto found = hub_.orders.find(loan.id);
  PLEDGER_TRY(found);
  if (!*found) return {};
  const Order& order = **found;
  const bool is_in_doubt = order.stage == OrderStage::rejected || order.setback != Setback::none;
  // A restore may have lost its file.
  const bool may_have_gone = !order.file.empty() || order.may_have_been_wired();
  const bool repays_it = owed == loan.amount || owed == sums.arrived || owed == sums.sent;
  if (!is_in_doubt && (!may_have_gone || repays_it || day - loan.value_date > kDaysApart))
    return {};
  return fail("returned", "It is what was wired for " + loan.ref +
                              ", or that less a charge, so it may be that wire coming back.");
}

Result<std::vector<Part>> Credits::split(const Naming& naming, Sums sums, pool::Date day) const {
  const Amount amount = sums.arrived;
  const std::vector<Named>& named = naming.loans;
  const bool are_stated = std::ranges::all_of(named, is_stated);
  std::vector<Part> parts;
  Amount left = amount;
  for (const auto& [loan, paid] : named) {
    const auto standing = standing_of(loan, {.on = day});
    if (!standing)
      return fail("too_early", "It is dated before the invoice " + loan.ref + " was paid out.");
    pool::Charge owed = standing->owed();
    for (const Payback& one : under_way_for(loan)) owed = owed.less(pool::Charge::of(one.amount));
    for (const pool::Instalment& one : loan.instalments) {
      if (!one.undone_ms && one.value_date > day)
        owed = owed.less(pool::Charge::of(one.paid.principal));
    }
    const Amount most = owed.up_to(notes::kMaxAmount);
    // Less than was stated may arrive, since banks on the way take their charges.
    const Amount share = named.size() == 1 ? std::min(amount, paid.value_or(amount))
                         : are_stated      ? *paid
                                           : most;
    if (naming.stray && share != most) {
      return fail("unknown_invoice",
                  "Its text also has " + *naming.stray + ", which may be another invoice.");
    }
    PLEDGER_TRY(check_is_not_the_payout(loan, sums, most, day));
    if (share > Amount() && most == Amount())
      return fail("settled", "It pays the invoice " + loan.ref + ", which owes nothing.");
    left -= share;
    if (left < Amount()) break;
    if (share > Amount()) {
      parts.push_back(
          {loan.account.other, share, {{"invoice", loan.ref}, {"value_date", to_string(day)}}});
    }
  }
  if (left == Amount() && !parts.empty()) return parts;
  return fail("ambiguous", are_stated ? "The amounts of its invoices do not add up to it."
                                      : "It names several invoices with no amounts, and is not "
                                        "just what they owe.");
}

}  // namespace pledger::hub
