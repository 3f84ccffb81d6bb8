// Turns the rows that a notes::Scanner matched into notes and requests.
#pragma once

#include "contracts/pool/rules/request.h"
#include "contracts/pool/rules/state.h"
#include "ledger/seal.h"

namespace pledger::pool {

// What a counterparty sent in one transaction: its requests of one kind arrive as their sum.
struct Transfer {
  MemberId from = 0;
  Operation operation{};
  Amount amount;
  bool operator==(const Transfer&) const = default;
};

// All that one transaction does to one member.
struct Effects {
  std::vector<notes::PieceId> spent;
  std::vector<notes::HeldNote> notes;  // The member's new notes, with no dummies.
  std::vector<Decision> decisions;     // The member's own requests.
  std::vector<Transfer> received;
  Balances opened;  // What a genesis, or a raise of the capacity, gave the member.
  bool operator==(const Effects&) const = default;
};

// Both are thread-safe, check the notes against the row's leaf, and return nothing for a row that
// is not the pool's or not this member's. `state` may be from any seal that knows the members.

// For a match whose sender is the member itself.
std::optional<Effects> read_own(const State& state, const notes::ViewingKey& key, MemberId self,
                                const ledger::ScanRow& row, const ledger::DetailRow& detail);

// For any other match.
std::optional<Effects> read_received(const State& state, const notes::ViewingKey& key,
                                     MemberId self, MemberId sender, const ledger::ScanRow& row);

}  // namespace pledger::pool
