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
constexpr size_t kMostNamesTried = 4 * kMostParts;

bool is_the_wallets(const Error& error) {
  const auto status = service::error_statuses().find(error.code);
  return status != service::error_statuses().end() && status->second >= 500;
}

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
    under_way_[loan].push_back(
        {payback.ref, details.value_date, whole_sum_of(pool::from_wallet(payback)), is_entered});
  }
}

Result<Credits::Reading> Credits::read(BankEntry& entry) {
  auto requests = paybacks_for(entry);
  if (requests) return std::move(*requests);
  if (is_the_wallets(requests.error())) return fail(requests.error());
  return for_a_clerk(requests.error());
}

Result<std::vector<wallet::Request>> Credits::paybacks_for(BankEntry& entry) {
  const iso20022::Movement& credit = *entry.movement();
  const auto holders = hub_.accounts.holders_of(credit.party_account, credit.party_bic);
  if (holders.empty()) {
    return fail("unknown_payer", credit.party_account.empty()
                                     ? "The statement does not say from which account it came."
                                     : "It came from an account that is no borrower's.");
  }
  const wallet::SharedSeal head = hub_.context.wallet.follower().head();
  service::MemberNames names(head->registry());
  std::vector<Named> named;
  for (const std::string& holder : holders) {
    if (named.empty()) entry.borrower = holders.size() == 1 ? holder : "";
    auto its = names.find(holder).and_then([&](auto id) { return loans_named(id, credit); });
    if (!its && (holders.size() == 1 || its.error().code != "unknown_invoice"))
      return fail(its.error());
    if (!its || its->empty()) continue;
    if (!named.empty()) {
      entry.borrower.clear();
      return fail("ambiguous", "It names invoices of several borrowers that share its account.");
    }
    named = std::move(*its);
    entry.borrower = holder;
  }
  if (named.empty()) return fail("unknown_invoice", "It names no invoice of its payer's.");
  const Result<pool::Date> day = pool::parse_date(credit.date);
  if (!day) return fail("no_date", "The statement gives it no value date that a loan can have.");
  if (named.size() == 1 && !named.front().paid)
    named.front().rival = ref_like(named.front().loan.ref, credit.remittance);
  return split(named, amount_of(credit.money).value(), *day).and_then([&](const auto& parts) {
    return requests_for(hub_.context, entry.id, parts, 0, coming_);
  });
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

Result<std::vector<Credits::Named>> Credits::loans_named(notes::MemberId borrower,
                                                         const iso20022::Movement& credit) const {
  std::vector<Named> named;
  size_t tried = 0;
  const auto add = [&](const std::vector<std::string>& names) -> Result<> {
    tried += names.size();
    if (tried > kMostNamesTried || named.size() > kMostParts)
      return fail("ambiguous", "Its remittance is too long for the wallet to match.");
    const size_t first = named.size();
    for (const std::string& name : names) {
      auto loan = loan_named(borrower, name);
      PLEDGER_TRY(loan);
      const auto is_it = [&](const Named& one) { return one.loan.id == (*loan)->id; };
      if (*loan && std::ranges::none_of(std::span(named).subspan(first), is_it))
        named.push_back({std::move(**loan)});
    }
    return {};
  };
  std::set<pool::Place> listed;
  for (const iso20022::Invoice& invoice : credit.invoices) {
    PLEDGER_TRY(add(invoice.names));
    if (named.size() == listed.size()) {
      return fail("unknown_invoice",
                  "It names " + invoice.names.front() + ", which is no invoice of its payer's.");
    }
    if (named.size() > listed.size() + 1 || !listed.insert(named.back().loan.id).second)
      return fail("ambiguous", "It names an invoice twice, or two in one place.");
    if (invoice.paid) named.back().paid = amount_of(*invoice.paid);
  }
  if (named.empty() || !named.front().paid) {  // Otherwise the amounts say all.
    PLEDGER_TRY(add(possible_refs(credit.remittance)));
    const auto is_listed = [&](const Named& one) { return listed.contains(one.loan.id); };
    named.erase(std::remove_if(named.begin() + std::ssize(listed), named.end(), is_listed),
                named.end());
  }
  if (named.empty() && credit.remittance.empty()) PLEDGER_TRY(add({credit.ids.end_to_end}));
  return named;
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

// A bank may give one wire other references in its notification and its statement, and a clerk may
// have typed it in, on its day or soon after.
Result<> Credits::check_is_no_repeat(const pool::Loan& loan, Amount amount, pool::Date day) const {
  constexpr int kDaysToTypeIn = 7;
  std::vector<Payback> others = under_way_for(loan);
  for (const pool::Instalment& one : loan.instalments) {
    if (!one.undone_ms && !loan.is_waived(one))
      others.push_back({one.ref, one.value_date, one.paid.sum()});
  }
  for (const Payback& other : others) {
    const std::optional<std::string> entry = entry_of_payback(other.ref);
    const int later = other.value_date.value_or(day) - day;
    if (other.amount != amount || later < 0 || later > (entry ? 0 : kDaysToTypeIn) ||
        (entry && listed_.contains(*entry))) {
      continue;
    }
    return fail("maybe_a_repeat",
                fmt::format("The payback {} has paid the same sum on {} for that day, "
                            "so this may be the same wire.",
                            other.ref, loan.ref));
  }
  return {};
}

Result<std::vector<Part>> Credits::split(std::span<const Named> named, Amount amount,
                                         pool::Date day) const {
  const bool are_stated =
      std::ranges::all_of(named, [](const Named& one) { return one.paid.has_value(); });
  std::vector<Part> parts;
  Amount left = amount;
  for (const auto& [loan, paid, rival] : named) {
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
    if (rival && share != most)
      return fail("unknown_invoice",
                  "It also names " + *rival + ", which is no invoice of its payer's.");
    PLEDGER_TRY(check_is_no_repeat(loan, share, day));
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
