#include "contracts/pool/wallet/postings.h"

#include <ranges>
#include <set>

#include "contracts/pool/rules/wire.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kFirstWriteOffsTable = "first_write_offs.1";  // A position, by account.

std::optional<ledger::Position> first_write_off(const wallet::Store& store,
                                                const Account& account) {
  return store.get_as<ledger::Position>(kFirstWriteOffsTable, prefix_of(account))
      .value_or(std::nullopt);
}

}  // namespace

Bytes prefix_of(const Account& account) {
  return encode(account.is_lent, __builtin_bswap32(account.other));
}

wallet::KeyRange keys_of(bool is_lent, std::optional<MemberId> other) {
  if (!other) return {{uint8_t(is_lent)}, {uint8_t(uint8_t(is_lent) + 1)}};
  return {prefix_of(Account{is_lent, *other}), prefix_of(Account{is_lent, *other + 1})};
}

Amount Posting::change_of_paid_out() const {
  if (kind == payout || kind == reversal) return amount;
  return kind == payback || kind == cancellation ? -amount : Amount{};
}

Amount Posting::change_of_credit() const {
  if (kind != payback && kind != reversal) return {};
  const Amount change = pool::change_of_credit(amount, unpack_details(details).value());
  return kind == payback ? change : -change;
}

ledger::Position Posting::first_position_booked_again() const {
  return id.value().position - unpack_details(details).value().overtaken_by;
}

Amount Posting::change_of_loans() const {
  const Amount change = change_of_paid_out();
  if (!is_between_banks) return change;
  return std::max(Amount{}, after.paid_out) - std::max(Amount{}, after.paid_out - change);
}

std::string_view to_string(Posting::Kind kind) {
  constexpr std::array<std::string_view, Posting::repricing + 1> kNames{
      "grant",    "release",      "payment",    "payout",    "return",   "payback",
      "stop",     "resume",       "cut",        "write-off", "terms",    "extension",
      "reversal", "cancellation", "write-back", "refund",    "repricing"};
  return kNames.at(kind);
}

std::string_view name_of_entry(const Posting& posting) {
  const Details details = unpack_details(posting.details).value();
  if (details.is_opening) return "opening";
  const Cause cause = posting.kind == Posting::payback ? details.cause : Cause::wire;
  if (is_waiver(cause)) return "waiver";
  if (cause == Cause::wire) return to_string(posting.kind);
  return cause == Cause::credit ? "credit applied" : "credit wired back";
}

Bytes Postings::key(const Account& account, const Place& step) {
  Bytes key = prefix_of(account);
  append_encoded(key, __builtin_bswap64(step.position), step.index);
  return key;
}

Result<> Postings::erase_saved() { return store_->clear({kTable, kFirstWriteOffsTable}); }

void Postings::put(const Posting& posting) {
  store_->put(kTable, key(posting.account, posting.step), encode(posting));
  if (posting.kind == Posting::write_off &&
      posting.step.position < first_write_off(*store_, posting.account).value_or(UINT64_MAX)) {
    store_->put(kFirstWriteOffsTable, prefix_of(posting.account), encode(posting.step.position));
  }
}

Result<std::vector<Posting>> Postings::read(const wallet::KeyRange& keys, size_t most) const {
  return store_->range(kTable, keys, most).and_then(wallet::values_in<Posting>);
}

Result<std::optional<Posting>> Postings::find_payback(const Account& account,
                                                      ledger::Position position,
                                                      const std::string& ref) const {
  const auto made = read({key(account, {position}), key(account, {position + 1})}, SIZE_MAX);
  PLEDGER_TRY(made);
  const auto found = std::ranges::find_if(*made, [&](const Posting& one) {
    return one.kind == Posting::payback && one.id && !one.is_between_banks && one.ref == ref;
  });
  return found != made->end() ? std::optional(*found) : std::nullopt;
}

Result<std::vector<Account>> Postings::with_write_offs() const {
  const auto rows = store_->list(kFirstWriteOffsTable);
  PLEDGER_TRY(rows);
  std::vector<Account> accounts;
  for (const wallet::Row& row : *rows) {
    PLEDGER_TRY(decode<Account>(row.key).map([&](const Account& swapped) {
      accounts.push_back({swapped.is_lent, __builtin_bswap32(swapped.other)});
    }));
  }
  return accounts;
}

// A payback may have recovered a write-off, so a correction of either changes what came after it.
// This goes back to the earliest mistake that matters, and then forward without the mistakes.
CreditLine Postings::with_write_offs_after(const Posting& last,
                                           const Outstanding& outstanding) const {
  const std::optional<ledger::Position> first = first_write_off(*store_, last.account);
  if (!first) return last.after;
  struct Effect {
    Amount written_off;
    Amount paid_out;
    Place step;
    std::vector<Place> loans;  // That it pays, or else names.
  };
  std::vector<Effect> newest_first;
  std::set<Place> undone;
  ledger::Position booked_again_from = UINT64_MAX;
  std::set<std::string> written_back;
  CreditLine line{.paid_out = last.after.paid_out};
  const auto goes_on_past = [&](const Posting& posting) {
    if (posting.step != last.step && written_back.empty() &&
        posting.step.position < booked_again_from) {
      line.written_off = posting.after.written_off;
      line.named_write_offs = posting.after.named_write_offs;
      return false;
    }
    if (posting.is_correction()) {
      undone.insert(posting.id.value());
      booked_again_from = std::min(booked_again_from, posting.first_position_booked_again());
    } else if (posting.kind == Posting::write_back) {
      written_back.insert(posting.ref);
    } else if (posting.kind == Posting::write_off) {
      const bool has_lost_its_loan = posting.id && undone.contains(*posting.id);
      if (written_back.erase(posting.ref) > 0 || has_lost_its_loan) return true;
      newest_first.push_back({posting.amount, {}, posting.step});
      if (posting.id) newest_first.back().loans = {*posting.id};
    } else if (!posting.id || !undone.contains(*posting.id)) {
      newest_first.push_back({{}, posting.change_of_paid_out(), posting.step, posting.loans});
      line.paid_out -= posting.change_of_paid_out();
    }
    return true;
  };
  wallet::KeyRange rest{key(last.account, {*first}), key(last.account, step_after(last.step)),
                        true};
  for (;;) {
    const auto page = read(rest, Slicer::kRows);
    if (!page || page->empty() || !std::ranges::all_of(*page, goes_on_past)) break;
    rest.pass(key(last.account, page->back().step));
  }
  for (const Effect& effect : newest_first | std::views::reverse) {
    line.write_off(effect.written_off,
                   effect.loans.empty() ? std::nullopt : std::optional(effect.loans.front()));
    for (const Place& loan : effect.loans) {
      if (outstanding && line.has_written_off(loan))
        line.keep_write_off_within(loan, outstanding(loan, effect.step));
    }
    line.pay_back(-effect.paid_out);
  }
  CreditLine after = last.after;
  after.written_off = line.written_off;
  after.named_write_offs = line.named_write_offs;
  return after;
}

}  // namespace pledger::pool
