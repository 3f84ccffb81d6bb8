// What the planner is asked for, and what it answers.
#pragma once

#include "contracts/pool/rules/builder.h"
#include "contracts/pool/wallet/plan/side.h"

namespace pledger::wallet::plan {

using Ticket = uint64_t;  // The caller's name for a request.
using JobId = uint64_t;

inline constexpr size_t kPositions = ledger::kNullifiersPerTx;  // For pieces and markers together.
inline constexpr size_t kMaxInputs = kPositions - 1;            // Beside one marker.

struct Want {
  Ticket ticket = 0;
  Operation operation{};
  Amount amount;
  std::optional<notes::MemberId> to;
  uint64_t lane = 0;  // Its file, or else its clerk. Files take turns.
  bool in_file = false;

  Balances needs() const { return needs_of(operation, amount); }
  Balances change() const { return pool::change_for_sender(operation, amount); }
};

struct Piece {
  notes::PieceId id;
  Balances balances;
  bool operator==(const Piece&) const = default;
};

// One transaction. With no tickets it only merges or cuts notes.
struct Job {
  JobId id = 0;
  std::vector<Ticket> tickets;  // Each is covered in its turn.
  std::vector<Piece> inputs;    // All sealed.
  std::vector<pool::Output> outputs;
  bool refuses = false;   // Its requests are refused, and it moves nothing.
  bool can_wait = false;  // It serves a file or tidies up, so single requests go first.
};

struct Policy {
  size_t slots = 1;  // Proofs at once.
  size_t spare_slots = 0;
  bool share_transactions = true;
  uint16_t max_pieces_in_note = notes::kMaxPieces;

  size_t max_requests() const { return share_transactions ? ledger::kNullifiersPerTx - 1 : 1; }
};

}  // namespace pledger::wallet::plan
