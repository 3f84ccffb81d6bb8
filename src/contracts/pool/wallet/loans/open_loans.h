// The loans that have principal outstanding, in the order in which paybacks take them. Each takes
// 32 bytes of memory, so that a million can be aged in a few milliseconds.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "contracts/pool/wallet/loans/loan.h"

namespace pledger::pool {

// The earliest due date first, then those with none, and among equals the lowest id.
struct LoanTurn {
  static constexpr Date kNeverDue{UINT16_MAX};

  ledger::Position position = 0;
  Date sorted_by;
  uint8_t index = 0;

  static LoanTurn of(std::optional<Date> due, const Place& id) {
    return {id.position, due.value_or(kNeverDue), id.index};
  }
  Place id() const { return {position, index}; }
  std::optional<Date> due() const {
    return sorted_by != kNeverDue ? std::optional(sorted_by) : std::nullopt;
  }
  bool operator<(const LoanTurn& other) const {
    return std::pair(sorted_by, id()) < std::pair(other.sorted_by, other.id());
  }
};

class OpenLoans {
 public:
  struct Brief {
    Amount outstanding;
    UtcOffset offset;
  };
  using OfLine = absl::btree_map<LoanTurn, Brief>;
  using Filter = absl::FunctionRef<bool(const LoanTurn&, const Brief&)>;

  explicit OpenLoans(wallet::Store& store) : store_(store) {}

  Result<> load();
  Result<> erase_saved();
  void add(const Loan& loan, const LoanStanding& standing);
  void erase(const Account& account, const LoanTurn& turn);

  // One line's, or those of all lines on one side.
  auto of_lines(bool is_lent, std::optional<MemberId> other) const {
    return std::ranges::subrange(lines_.lower_bound({is_lent, other.value_or(0)}),
                                 lines_.upper_bound({is_lent, other.value_or(UINT32_MAX)}));
  }
  // The first of those that pass, in their turn across all these lines.
  std::map<LoanTurn, Account> first(bool is_lent, std::optional<MemberId> other, size_t most,
                                    Filter filter) const;

 private:
  struct Saved {
    Account account;
    LoanTurn turn;
    Brief brief;
  };

  wallet::Store& store_;
  std::map<Account, OfLine> lines_;
};

}  // namespace pledger::pool
