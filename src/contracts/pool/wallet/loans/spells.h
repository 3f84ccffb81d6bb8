// A spell is a time in which an open loan had one due date and one amount outstanding. The loans
// that were open at a past time are the spells that had begun by then, of those that still last and
// those that have ended since. So a screen of a recent day need not read every loan.
#pragma once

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

struct Spell {
  Account account;
  LoanTurn turn;
  Amount outstanding;
  UtcOffset offset;
  uint64_t since_ms = 0;
};

class EndedSpells {
  struct Ended {
    Spell spell;
    uint64_t end_ms = 0;
  };
  struct Part {
    Date day;
    uint32_t number = 0;
    std::vector<Ended> spells{};
  };

 public:
  // For any one thread, once the store has saved all that was written before it was made.
  class Reader {
   public:
    // It says whether there are more.
    Result<bool> read_some(wallet::Storage& storage, absl::FunctionRef<void(const Spell&)> visit);

   private:
    friend EndedSpells;

    uint64_t until_ms_ = 0;
    wallet::KeyRange rest_;
    Part last_;  // A copy, since that row may grow.
  };

  explicit EndedSpells(wallet::Store& store) : store_(store) {}

  Result<> erase_saved();
  void add(const Spell& spell, uint64_t end_ms);
  // Of those that have ended by now, the ones that lasted just before that time. None that is added
  // afterwards may end earlier than one of these.
  Result<Reader> lasting_at(uint64_t until_ms) const;

 private:
  Result<std::optional<Part>> last_in(wallet::KeyRange keys) const;

  wallet::Store& store_;
  std::optional<Part> growing_;
};

}  // namespace pledger::pool
