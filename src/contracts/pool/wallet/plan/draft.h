// A job whose inputs and requests are still being chosen.
#pragma once

#include "contracts/pool/wallet/plan/backlog.h"
#include "contracts/pool/wallet/plan/stock.h"

namespace pledger::wallet::plan {

struct Draft {
  Wave wants;
  std::vector<Piece> inputs;
  Balances left;  // What is not in `outputs` yet.
  std::vector<pool::Output> outputs;

  size_t free_positions() const { return kPositions - wants.size() - inputs.size(); }
  // One note goes to a counterparty, if there is one.
  size_t most_outputs() const {
    return ledger::kNotesPerTx - (!wants.empty() && wants.front().to ? 1 : 0);
  }

  void spend(const Piece& piece) {
    inputs.push_back(piece);
    left += piece.balances;
  }
  // An item that was taken from a side's sealed pieces.
  void spend(Side side, const Shelf::Item& item) { spend(Claim{side, true, item}.piece()); }
  void serve(const Want& want) {
    wants.push_back(want);
    left += want.change();
  }
};

// Moves `value` from what is left to a note of about so many pieces.
void cut_note(Draft& draft, Side side, Amount value, double pieces, const Policy& policy);
// Moves all that is left to one piece for each side.
void leave_whole(Draft& draft);
// Spends the claims on the requests, and leaves the change whole.
Draft draft_of(const Wave& wants, const Claims& claims);
// How many pieces to cut for a blocked request.
double pieces_for(const Want& want, const Policy& policy);

}  // namespace pledger::wallet::plan
