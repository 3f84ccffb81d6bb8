#include "contracts/pool/wallet/loans/write_offs.h"

#include <ranges>

namespace pledger::pool {
namespace {

struct WrittenOffLoan {
  Account account;
  Place id;
  Amount amount;
};

}  // namespace

void WriteOffs::note_if_named(const Posting& posting) {
  if (posting.kind != Posting::write_off || !posting.id) return;
  named_[posting.account].insert(*posting.id);
  store_.put(kNamedTable, encode(posting.account, *posting.id),
             encode(WrittenOffLoan{posting.account, *posting.id, posting.amount}));
}

bool WriteOffs::may_change_a_named_one(const Posting& booked) const {
  const auto line = named_.find(booked.account);
  if (line == named_.end()) return false;
  const auto is_named = [&](const Place& loan) { return line->second.contains(loan); };
  return booked.is_correction() || booked.kind == Posting::write_off ||
         booked.kind == Posting::write_back || std::ranges::any_of(booked.loans, is_named);
}

Result<> WriteOffs::load() {
  const auto named = store_.list_as<WrittenOffLoan>(kNamedTable);
  PLEDGER_TRY(named);
  for (const WrittenOffLoan& one : *named) named_[one.account].insert(one.id);
  return store_.list_as<WrittenOffLoan>(kTable).map([this](const auto& saved) {
    for (const auto& [account, id, amount] : saved) keep(account, id, amount);
  });
}

Amount WriteOffs::of(const Account& account, const Place& loan) const {
  const auto line = lines_.find(account);
  if (line == lines_.end()) return {};
  const auto found = line->second.loans.find(loan);
  return found != line->second.loans.end() ? found->second : Amount{};
}

void WriteOffs::keep(const Account& account, const Place& loan, Amount amount) {
  OfLine& line = lines_[account];
  line.total += amount - std::exchange(line.loans[loan], amount);
  if (amount == Amount{}) line.loans.erase(loan);
}

void WriteOffs::set(Loan& loan, Amount amount, uint64_t now_ms) {
  loan.write_offs.push_back({amount, now_ms});
  keep(loan.account, loan.id, amount);
  const Bytes key = encode(loan.account, loan.id);
  if (amount == Amount{}) return store_.erase(kTable, key);
  store_.put(kTable, key, encode(WrittenOffLoan{loan.account, loan.id, amount}));
}

// A loan has at least what names it. Beyond that, what is written back leaves the loan that it
// named, or else those that a write-off would reach last.
std::vector<std::pair<Place, Amount>> WriteOffs::changes_for(const Posting& posting,
                                                             const OpenLoans& open) const {
  const Account& account = posting.account;
  const auto known = lines_.find(account);
  Amount missing =
      posting.after.written_off - (known != lines_.end() ? known->second.total : Amount{});
  std::map<Place, Amount> changes;
  std::map<Place, Amount> named;
  const auto share_of = [&](const Place& id) {
    return changes.contains(id) ? changes.at(id) : of(account, id);
  };
  const auto change = [&](const Place& id, Amount amount) {
    if (amount == share_of(id)) return;
    missing -= amount - share_of(id);
    changes[id] = amount;
  };
  for (const auto& [id, amount] : posting.after.named_write_offs.value)
    change(id, std::max(share_of(id), named[id] = amount));
  const auto least_of = [&](const Place& id) {
    return named.contains(id) ? named.at(id) : Amount{};
  };
  if (posting.kind == Posting::write_back && posting.id && missing < Amount{})
    change(*posting.id, std::max(share_of(*posting.id) + missing, least_of(*posting.id)));
  const auto spread_over = [&](auto&& loans) {
    for (const auto& [turn, brief] : loans) {
      if (missing == Amount{}) return;
      const Place id = turn.id();
      change(id, std::min(std::max(share_of(id) + missing, least_of(id)), brief.outstanding));
    }
  };
  for (const auto& [its_account, loans] : open.of_lines(account.is_lent, account.other))
    missing > Amount{} ? spread_over(loans) : spread_over(loans | std::views::reverse);
  return {changes.begin(), changes.end()};
}

}  // namespace pledger::pool
