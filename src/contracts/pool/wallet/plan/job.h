// What the planner answers.
#pragma once

#include <map>

#include "contracts/pool/rules/batch.h"
#include "contracts/pool/rules/builder.h"
#include "contracts/pool/rules/serial.h"
#include "contracts/pool/wallet/judge/docket.h"

namespace pledger::pool::plan {

using judging::JobId;
using judging::Rank;
using judging::Want;

// What a transaction can spend: a note, or one of its equal pieces. The planner calls both notes.
struct Piece {
  notes::PieceId id;
  Balances balances;

  bool operator==(const Piece&) const = default;
};

using Pieces = std::vector<Piece>;

inline Sums sum_of(const Pieces& pieces) {
  Sums sum;
  for (const Piece& piece : pieces) sum += Sums::of(piece.balances);
  return sum;
}

// Those that are worth something.
inline std::vector<Balances> pieces_of(const Output& output) {
  std::vector<Balances> pieces;
  for (uint16_t index = 0; index < output.pieces; ++index) {
    const auto piece = Balances::of(notes::piece_values(content_of(output), index));
    if (piece != Balances{}) pieces.push_back(piece);
  }
  return pieces;
}

// One transaction. With no requests it only merges notes.
struct Job {
  struct Item {
    Rank rank;
    Outcome outcome{};
    bool only_pays = false;  // As in Run::Offer.
    bool operator==(const Item&) const = default;
  };

  JobId id{};
  std::vector<Item> items;    // The inputs cover each committed one in its turn.
  std::vector<Piece> inputs;  // All sealed.
  std::vector<Output> outputs;
  bool is_full = false;   // It had no space for another request, or a note that one needs.
  bool is_merge = false;  // Its inputs were chosen for a request that needs more than six notes.
  bool awaits_others = false;   // It began behind a job that must commit first, and is unsent.
  std::vector<JobId> replaces;  // Their proofs are abandoned, and must never be sent.
  std::optional<MemberId> receiver{};  // Of its note for another member.
  ledger::SealNumber anchor = 0;
  std::optional<Serial> serial{};  // With window keys, it only says whose loans the job books.
  std::vector<NumberedKey> window_keys{};
  bool needs_a_listener = false;      // As in Batch.
  std::map<Rank, uint64_t> stamps{};  // The numbers of those that its requests need.
  std::vector<NumberedKey> refusal_keys{};
  std::optional<Knock> knock{};  // Such a job has nothing else.

  // Whether another copy could take one of its numbered keys first.
  bool competes() const { return serial || !refusal_keys.empty() || !stamps.empty(); }
};

}  // namespace pledger::pool::plan
