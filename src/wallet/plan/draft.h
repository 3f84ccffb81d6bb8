// A job whose inputs and requests are still being chosen.
#pragma once

#include "wallet/plan/backlog.h"
#include "wallet/plan/stock.h"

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
  void serve(const Want& want) {
    wants.push_back(want);
    left += want.change();
  }
};

}  // namespace pledger::wallet::plan
