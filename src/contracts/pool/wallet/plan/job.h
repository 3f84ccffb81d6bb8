// What the planner is asked for, and what it answers.
#pragma once

#include "contracts/pool/rules/batch.h"
#include "contracts/pool/rules/builder.h"
#include "contracts/pool/wallet/plan/sums.h"

namespace pledger::pool::plan {

using Ticket = uint64_t;  // The caller's name for a request. It rises in order of entry.
using JobId = uint64_t;
// A file, or one clerk's single requests. Each keeps its order.
using LaneId = std::pair<uint64_t, bool /*is a file*/>;

// What a transaction can spend: a note, or one piece of a counted note from format 1.
struct Piece {
  notes::PieceId id;
  Balances balances;
  bool operator==(const Piece&) const = default;
};

// Where a request stands in the line. Its ticket breaks a tie. Unless a place was saved, it is just
// behind the request's own ticket, so that the line is in order of entry.
struct Place {
  Ticket behind = 0;
  auto operator<=>(const Place&) const = default;
};

using Pieces = std::vector<Piece>;

inline Sums sum_of(const Pieces& pieces) {
  Sums sum;
  for (const Piece& piece : pieces) sum += Sums::of(piece.balances);
  return sum;
}

// How a transaction that commits a request went ahead of an earlier request that was kept back.
enum class Lead : uint8_t {
  none,
  in_run,  // It commits only with the earlier requests of its lane, so those need not yield to it.
  alone,
};

// The cash of a draw that has a payment is no part of the balance against which others are judged.
enum class Cash : uint8_t {
  common,
  for_payment,  // Of such a draw.
  awaited,      // Of its payment, which is held until the draw is sealed, or goes with it.
  funded,       // Of the payment from then on.
};

// A request that needs an outcome.
struct Want {
  Ticket ticket = 0;
  LedgerRequest request;
  uint64_t lane = 0;  // Its file, or else its clerk.
  bool in_file = false;
  // It awaits approval, and may or may not go ahead. A file's row keeps its place meanwhile. A
  // single request has none, and is entered under a new ticket once it is approved.
  bool is_held = false;
  bool awaits_line = false;       // A single request that keeps its place, but may not go yet.
  std::optional<Outcome> ruling;  // An outcome that is already fixed. Never `committed`.
  // The part of the reserve that is kept for this request. Releases to one bank share theirs.
  Balances reserved{};
  std::optional<Piece> note{};  // One that was set aside, which it must spend, alone.
  Cash cash{};
  Lead lead{};  // From before a restart. That transaction may still commit.
  // For a request from before a restart. The planner gives any other one a place.
  std::optional<Place> place{};
  // Of a draw: the payment that commits in the same transaction, and takes its cash.
  std::optional<LedgerRequest> payment{};

  LaneId lane_id() const { return {lane, in_file}; }
  bool was_sent() const { return lead != Lead::none; }
  // What it adds to the cash that is kept for payments or the room that is set aside, and to the
  // rest of the balance.
  Sums earmark() const {
    if (request.operation == Operation::return_release) return Sums::of({.room = -request.amount});
    const Sums amount = Sums::of({.cash = cash == Cash::common ? Amount{} : request.amount});
    return cash == Cash::for_payment ? amount : Sums{} - amount;
  }
  Sums change() const {
    return Sums::of(change_for_sender(request.operation, request.amount)) - earmark();
  }
};

// One transaction. With no requests it only merges notes.
struct Job {
  struct Item {
    Ticket ticket = 0;
    Outcome outcome{};
    bool operator==(const Item&) const = default;
  };

  JobId id = 0;
  std::vector<Item> items;       // The inputs cover each committed one in its turn.
  std::vector<Ticket> paying{};  // The draws among them that bring their Want::payment.
  std::vector<Piece> inputs;     // All sealed.
  std::vector<Output> outputs;
  bool is_full = false;   // It had no space for another request, or a note that one needs.
  bool is_merge = false;  // Its inputs were chosen for a request that needs more than six notes.
  std::optional<LaneId> run_of;  // The lane of which it carries a Run.
  std::vector<JobId> replaces;   // Their proofs are abandoned, and must never be sent.
};

}  // namespace pledger::pool::plan
