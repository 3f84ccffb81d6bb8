#include <ranges>
#include <set>

#include "sim/lenders.h"
#include "sim/senders.h"
#include "testing/virtual_loop.h"
#include "wallet/store/memory_storage.h"

namespace pledger::sim {
namespace {

// A committed request between the two sides of a line.
struct Dealt {
  bool is_lenders = false;
  pool::Operation operation{};
  pool::Place place;
  uint64_t unix_time_ms = 0;
  std::string ref;
  Amount amount;
  pool::Details details;
  bool keeps_its_shares = false;
};

using Positions = std::set<ledger::Position>;

// These were planned on top of bookings that the ledger has later, or were overtaken by some.
Positions bookings_out_of_turn(const Founding& founding, std::span<const ledger::Seal> seals) {
  const Senders senders(founding);
  Positions found;
  std::map<pool::LineId, std::set<uint64_t>> taken;
  // With their keys' values, since the whole window was last taken.
  std::map<pool::LineId, std::map<ledger::Position, uint64_t>> orders;
  for (const ledger::Seal& seal : seals) {
    if (seal.header.format < ledger::Format::v4) continue;
    for (size_t row = 0; row < seal.scan.rows.size(); ++row) {
      if (seal.detail.rows[row].contract != pool::contract()) continue;
      const Sender* sender = senders.of(seal.scan.rows[row]);
      if (sender == nullptr) continue;
      auto keys = read_own(*founding.last_pool, sender->key, sender->member, seal.scan.rows[row],
                           seal.detail.rows[row])
                      .value()
                      .keys;
      std::erase_if(keys, [](const auto& key) { return key.series != pool::Series::window; });
      for (const pool::NumberedKey& key : keys) {
        std::set<uint64_t>& numbers = taken[{sender->member, key.line}];
        numbers.insert(key.number);
        auto& earlier = orders[{sender->member, key.line}];
        if (keys.size() > 1) {
          earlier.clear();
          continue;
        }
        const ledger::Position position = seal.header.end - seal.scan.rows.size() + row;
        if (key.number + 1 != numbers.size() || key.number != *numbers.rbegin())
          found.insert(position);
        for (const auto& [other, order] : earlier) {
          if (order > key.value) found.insert({other, position});
        }
        earlier[position] = key.value;
      }
    }
  }
  return found;
}

std::vector<Dealt> dealings_with(MemberId borrower, const HeldLoans& lender) {
  std::vector<Dealt> all;
  pool::Place next;
  ledger::Position first_by_value_dates = UINT64_MAX;
  for (const pool::Posting& posting : lender.postings) {
    if (posting.goes_by_value_dates)
      first_by_value_dates = std::min(first_by_value_dates, posting.step.position);
  }
  for (const wallet::HistoryEntry& entry : lender.history) {
    const auto* own = std::get_if<wallet::Decision>(&entry.what);
    const auto* got = std::get_if<wallet::Transfer>(&entry.what);
    const auto add = [&](const auto& what) {
      if (next.position != entry.position) next = {entry.position};
      all.push_back({own != nullptr, pool::from_wallet(what.operation), next, entry.unix_time_ms,
                     what.ref, what.amount, pool::unpack_details(what.details).value()});
      if (pool::is_addressed({{all.back().operation}})) ++next.index;
      pool::Passing& passing = all.back().details.passing;
      if (entry.position >= first_by_value_dates && !pool::is_ref_of_credit(what.ref))
        passing = std::max(passing, pool::Passing::newer_loans);
    };
    if (!pool::is_pools(entry)) continue;
    if (own != nullptr && own->request.to == borrower && own->outcome == wallet::Outcome::committed)
      add(own->request);
    if (got != nullptr && got->from == borrower) add(*got);
  }
  return all;
}

// A correction books all from its mistake on again, in the ledger's order. It moves no waiver.
void mark_kept_shares(std::vector<Dealt>& dealings, const Positions& out_of_turn) {
  ledger::Position booked_again_from = UINT64_MAX;
  for (Dealt& one : std::views::reverse(dealings)) {
    const auto mistake =
        one.operation == pool::Operation::cancel ? pool::parse_place(one.ref) : one.details.payback;
    if (mistake && one.is_lenders)
      booked_again_from = std::min(booked_again_from, mistake->position - one.details.overtaken_by);
    const bool is_out_of_turn =
        out_of_turn.contains(one.place.position) && one.place.position < booked_again_from;
    one.keeps_its_shares =
        !one.details.shares.empty() && (is_out_of_turn || is_waiver(one.details.cause));
  }
}

void strike_out_mistakes(std::vector<Dealt>& dealings) {
  using enum pool::Operation;
  const std::map<pool::Operation, pool::Operation> undoes{
      {reverse, pay}, {cancel, accept}, {write_back, write_off}};
  std::set<std::pair<pool::Operation, std::string>> mistakes;
  for (const Dealt& one : dealings) {
    if (undoes.contains(one.operation)) mistakes.emplace(undoes.at(one.operation), one.ref);
  }
  std::erase_if(dealings, [&](const Dealt& one) {
    return one.is_lenders && mistakes.contains({one.operation, one.ref});
  });
}

// An exporter's line by the manual, with arithmetic of its own. It knows no corrections.
struct PlainLine {
  std::map<pool::Place, Amount> outstanding;
  std::map<pool::Place, pool::Date> due;
  std::optional<uint16_t> tenor_days;
  Amount paid_out;
  Amount written_off;
  std::vector<pool::NamedWriteOff> named;
  Amount credit;
  std::set<std::string> paybacks{""};  // So far. What is set off has no reference.
  std::span<const pool::Loan>
      booked;  // It knows no charges, so it asks these what a credit covers.

  Amount passed_over(const pool::Place& id, const Dealt& payback) const {
    if (payback.details.passing == pool::Passing::nothing) return {};
    pool::Loan loan = *std::ranges::find(booked, id, &pool::Loan::id);
    std::erase_if(loan.instalments, [&](const pool::Instalment& one) {
      return loan.is_moved(one) ? one.step >= payback.place : !paybacks.contains(one.ref);
    });
    const auto day = payback.details.value_date;
    const auto then = standing_of(
        loan, {.unix_time_ms = day ? late_on(*day, loan.offset()) : payback.unix_time_ms,
               .extended_before = payback.place});
    const auto due = payable_on(loan, then.value(), payback.place, payback.details.passing);
    return then->outstanding - due.value_or(pool::Payable()).principal.up_to(then->outstanding);
  }

  void pay_back(Dealt payback) {
    Amount left = payback.amount;
    Amount without_room;
    for (const auto& [id, paid] : payback.details.shares) {
      if (!payback.keeps_its_shares) break;
      const Amount share = id == payback.details.shares.back().loan ? left : paid.principal;
      without_room += share - std::min(share, outstanding[id]);
      outstanding[id] -= std::min(share, outstanding[id]);
      left -= share;
    }
    if (payback.keeps_its_shares && is_waiver(payback.details.cause)) {
      left = without_room;  // As much money gives way to it, and names no loan.
      payback.details = {.value_date = payback.details.value_date,
                         .passing = pool::Passing::newer_loans};
    }
    const std::vector<pool::Place> names = payback.details.named_loans();
    std::set<std::tuple<ptrdiff_t, pool::Date, pool::Place>> in_turn;
    for (const auto& [id, amount] : outstanding)
      in_turn.emplace(std::ranges::find(names, id) - names.begin(), due.at(id), id);
    for (const bool is_left_over : {false, true}) {
      for (const auto& [place_among_names, day, id] : in_turn) {
        const Amount passed = is_left_over ? Amount{} : passed_over(id, payback);
        const Amount share = std::min(left, outstanding[id] - passed);
        outstanding[id] -= share;
        left -= share;
      }
    }
    paybacks.insert(payback.ref);

    const pool::Details& parts = payback.details;
    if (parts.cause == pool::Cause::wire) credit += parts.surplus;
    if (parts.cause == pool::Cause::credit || parts.cause == pool::Cause::wired_back)
      credit -= payback.amount + parts.interest + parts.fees + parts.surplus;
  }

  void add_write_off(const Dealt& one) {
    const std::optional<pool::Place> loan = one.details.loan;
    if (loan && (!outstanding.contains(*loan) ||
                 std::ranges::count(named, *loan, &pool::NamedWriteOff::loan) > 0))
      return;
    const Amount amount = std::clamp(paid_out - written_off, {}, one.amount);
    written_off += amount;
    if (loan) named.push_back({*loan, amount});
  }

  // A named one falls with its loan, and the rest with the whole line.
  void recover_write_offs() {
    for (auto& [loan, amount] : named) {
      const Amount recovered = std::max(amount - outstanding.at(loan), {});
      amount -= recovered;
      written_off -= recovered;
    }
    std::erase_if(named, [](const auto& one) { return one.amount == Amount{}; });
    written_off = std::min(written_off, std::max(paid_out, {}));
  }

  void apply(const Dealt& one) {
    using enum pool::Operation;
    if (one.operation == terms) tenor_days = one.details.terms->tenor_days;
    if (one.operation == extend) due.at(*one.details.loan) = *one.details.due;
    if (one.operation == write_off) add_write_off(one);
    if (one.operation == accept) {
      outstanding[pool::parse_place(one.ref).value()] =
          std::clamp(paid_out + one.amount, {}, one.amount);
      paid_out += one.amount;
    } else if (one.operation == pay && one.is_lenders) {
      pay_back(one);
      paid_out -= one.amount;
    } else if (one.operation == pay) {
      due[one.place] = one.details.due.value_or(pool::date_at(one.unix_time_ms, {}) +
                                                tenor_days.value_or(UINT16_MAX));
    }
    recover_write_offs();
  }
};

// On a far-off day, by what was booked before that time.
auto standings_on(const HeldLoans& held, const pool::LineId& id, uint64_t until_ms = UINT64_MAX) {
  std::map<pool::Place, pool::LoanStanding> all;
  for (const pool::Loan& loan :
       held.loans.contains(id) ? std::span(held.loans.at(id)) : std::span<const pool::Loan>()) {
    if (const auto standing = standing_of(loan, {until_ms, 0, pool::kLastDate}))
      all[loan.id] = *standing;
  }
  return all;
}

// Wallets refund and return on their timers, so two that are read in turn may be at different
// seals.
auto shared_view(const HeldLoans& held, const pool::LineId& id, uint64_t until_ms) {
  const bool is_lent = id.lender == held.member;
  pool::CreditLine line = held.lines.contains(id) ? held.lines.at(id) : pool::CreditLine();
  pool::CreditLine before{.limit = line.opening, .opening = line.opening};
  for (const pool::Posting& posting : held.postings) {
    if (posting.account != pool::Account{is_lent, is_lent ? id.borrower : id.lender}) continue;
    posting.unix_time_ms < until_ms ? before = posting.after : line = before;
  }
  line.written_off = {};
  line.named_write_offs = {};
  return std::pair(line, standings_on(held, id, until_ms));
}

void check_like_one_with_no_mistakes(Report& report, const HeldLoans& lender, MemberId exporter,
                                     const Positions& out_of_turn) {
  std::vector<Dealt> dealings = dealings_with(exporter, lender);
  const size_t with_mistakes = dealings.size();
  mark_kept_shares(dealings, out_of_turn);
  strike_out_mistakes(dealings);
  const pool::LineId id{lender.member, exporter};
  PlainLine plain;
  if (lender.loans.contains(id)) plain.booked = lender.loans.at(id);
  for (const Dealt& one : dealings) plain.apply(one);

  std::map<pool::Place, Amount> outstanding;
  for (const auto& [place, loan] : standings_on(lender, id)) {
    if (loan.status != pool::LoanStatus::cancelled) outstanding[place] = loan.outstanding;
  }
  report.require(outstanding == plain.outstanding &&
                     lender.lines.at(id).paid_out == plain.paid_out &&
                     lender.lines.at(id).written_off == plain.written_off &&
                     lender.lines.at(id).named_write_offs.value == plain.named &&
                     lender.lines.at(id).credit.value == plain.credit,
                 Promise::loans_agree,
                 "a line is not as it would be with neither its mistakes nor their corrections");
  report[Count::loans_checked] += outstanding.size();
  report[Count::corrections_checked] += with_mistakes - dealings.size();
  report[Count::servicing_checked] += std::ranges::count_if(dealings, [](Dealt one) {
    one.details.shares.clear();
    return one.details.needs_format4() ||
           (one.operation == pool::Operation::write_off && one.details.loan);
  });
}

std::vector<pool::Loan> loans_in(const wallet::Store& store) {
  auto loans = store.list_as<pool::Loan>(pool::LoanBook::kTable).value();
  for (pool::Loan& loan : loans) loan = with_all_instalments(loan, store).value();
  return loans;
}

// A wallet shows nobody a line while it is booking a correction. What it will show afterwards is
// found on a copy of its tables, as a restart at this very moment would find it.
std::vector<pool::Loan> loans_once_mended(const wallet::Store& store) {
  testing::VirtualLoop loop;
  wallet::Store copy(loop, loop, std::make_shared<wallet::MemoryStorage>());
  for (const char* table : {"postings.1", "loans.1", "open_loans.1", "charged_loans.1",
                            "loan_backlogs.1", "written_off_loans.1", "filed_instalments.1"}) {
    auto rows = store.list(table);
    for (wallet::Row& row : rows.value()) copy.put(table, std::move(row.key), std::move(row.value));
  }
  pool::LoanBook book(copy);
  PLEDGER_CHECK(book.load() && loop.run_until([&] { return !book.is_mending(); }, 60s));
  return loans_in(copy);
}

}  // namespace

bool is_mending(const wallet::Wallet& wallet, std::optional<pool::Account> account) {
  const auto book = wallet.contract<pool::Engine>().lending().loans();
  return book && (account ? (*book)->is_mending(*account) : (*book)->is_mending());
}

HeldLoans loans_held_by(wallet::Wallet& wallet) {
  HeldLoans held{wallet.follower().self()->id, wallet.contract<pool::Engine>().book().lines(),
                 wallet.follower().head()->header.unix_time_ms + 1};
  auto loans = loans_in(wallet.store());
  if (is_mending(wallet)) {
    std::erase_if(loans, [&](const pool::Loan& loan) { return is_mending(wallet, loan.account); });
    for (const pool::Loan& loan : loans_once_mended(wallet.store())) {
      if (is_mending(wallet, loan.account)) loans.push_back(loan);
    }
  }
  for (const pool::Loan& loan : loans) {
    const auto [is_lent, other] = loan.account;
    const auto id = is_lent ? pool::LineId{held.member, other} : pool::LineId{other, held.member};
    held.loans[id].push_back(loan);
  }
  return held;
}

void check_sums(Report& report, const HeldLoans& held) {
  for (const auto& [id, line] : held.lines) {
    Amount outstanding;
    for (const auto& [place, loan] : standings_on(held, id)) outstanding += loan.outstanding;
    report.require(outstanding == std::max(line.paid_out, {}), Promise::loans_agree,
                   "a line's open loans do not add up to what it has paid out");
    Amount written_off;
    for (const pool::Loan& loan :
         held.loans.contains(id) ? std::span(held.loans.at(id)) : std::span<const pool::Loan>())
      written_off += impairment_of(loan, {}, final_standing(loan)).written_off;
    report.require(written_off == line.written_off, Promise::loans_agree,
                   "a line's loans do not add up to what it has written off");
  }
}

void check_agreement(World& world, std::span<const HeldLoans> all,
                     std::span<const ledger::Seal> seals) {
  Report& report = world.report;
  const Positions out_of_turn = bookings_out_of_turn(world.founding, seals);
  for (const HeldLoans& one : all) {
    check_sums(report, one);
    for (const auto& [id, line] : one.lines) {
      for (const HeldLoans& other : all) {
        if (other.member != id.lender && other.member != id.borrower) continue;
        const uint64_t until_ms = std::min(one.until_ms, other.until_ms);
        report.require(shared_view(one, id, until_ms) == shared_view(other, id, until_ms),
                       Promise::loans_agree,
                       fmt::format("members {} and {} differ on a line", one.member, other.member));
      }
      if (id.lender == one.member && id.borrower >= kBanks)
        check_like_one_with_no_mistakes(report, one, id.borrower, out_of_turn);
    }
  }
}

}  // namespace pledger::sim
