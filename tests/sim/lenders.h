// Clerks who borrow, lend, service, make mistakes and correct them, and the check of the loans that
// result.
#pragma once

#include "sim/office.h"

namespace pledger::sim {

void schedule_loans(World& world, std::deque<Office>& offices, Duration span);

// What one copy of a wallet holds.
struct HeldLoans {
  MemberId member = 0;
  std::map<pool::LineId, pool::CreditLine> lines;
  uint64_t until_ms = 0;  // It has read every seal before this time.
  std::map<pool::LineId, std::vector<pool::Loan>> loans;
  // Only `check_agreement` needs these two.
  std::vector<wallet::HistoryEntry> history;
  std::vector<pool::Posting> postings;
};

bool is_mending(const wallet::Wallet& wallet, std::optional<pool::Account> account = {});
HeldLoans loans_held_by(wallet::Wallet& wallet);
// This holds at any time.
void check_sums(Report& report, const HeldLoans& held);
// Both sides of each line must have the same loans, which are those of a history with no mistakes.
// A payback that committed out of the order of its line's keys keeps the shares that it states.
void check_agreement(World& world, std::span<const HeldLoans> all,
                     std::span<const ledger::Seal> seals);

}  // namespace pledger::sim
