// The loans that have principal outstanding, in the order in which paybacks take them. Each takes
// 32 bytes of memory, so that a million can be aged in a few milliseconds.
#pragma once

#include <absl/container/btree_map.h>

#include "contracts/pool/wallet/loans/spells.h"

namespace pledger::pool {

// The first few loans in their turn, across lines.
struct FirstInTurn {
  size_t most = 0;
  std::map<LoanTurn, Account> found{};

  bool is_beyond(const LoanTurn& turn) const {
    return found.size() == most && found.rbegin()->first < turn;
  }
  void add(const LoanTurn& turn, const Account& account);
};

class OpenLoans {
 public:
  struct Brief {
    Amount outstanding;
    UtcOffset offset;
    uint64_t since_ms : 48 = 0;
  };
  using OfLine = absl::btree_map<LoanTurn, Brief>;
  using Filter = absl::FunctionRef<bool(const LoanTurn&, const Brief&)>;

  explicit OpenLoans(wallet::Store& store) : store_(store), ended_(store) {}

  Result<> load();
  Result<> erase_saved();
  void add(const Loan& loan, const LoanStanding& standing, uint64_t now_ms);
  void erase(const Account& account, const LoanTurn& turn, uint64_t now_ms);
  void copy_line(const OpenLoans& other, const Account& account) {  // Only in memory.
    if (other.lines_.contains(account)) lines_[account] = other.lines_.at(account);
  }
  const EndedSpells& ended() const { return ended_; }

  // One line's, or those of all lines on one side.
  auto of_lines(bool is_lent, std::optional<MemberId> other) const {
    return std::ranges::subrange(lines_.lower_bound({is_lent, other.value_or(0)}),
                                 lines_.upper_bound({is_lent, other.value_or(UINT32_MAX)}));
  }
  // The first of those that pass, in their turn across all these lines.
  FirstInTurn first(bool is_lent, std::optional<MemberId> other, size_t most, Filter filter) const;

 private:
  void keep(const Spell& spell);

  wallet::Store& store_;
  EndedSpells ended_;
  std::map<Account, OfLine> lines_;
};

}  // namespace pledger::pool
