// The seals that a test ledger starts with, made here much faster than they could be fetched.
#pragma once

#include "cluster/owned_filler.h"
#include "contracts/pool/rules/reader.h"
#include "wallet/sync/commons.h"
#include "wallet/sync/found_row.h"
#include "wallet/sync/sparse_tree.h"

namespace pledger::bench {

// The genesis and the filler, as far as some members' wallets need them.
struct OldSeals {
  struct OwnRow {
    ledger::Position position = 0;
    pool::Effects effects;
  };

  struct Step {
    wallet::TreeStep tree;  // It is kept only if some member has a row in it.
    std::vector<wallet::LateNode> late_nodes;
    ledger::Position end = 0;
  };

  wallet::SharedSeal genesis;  // Without rows.
  std::shared_ptr<wallet::Commons> commons;
  std::map<notes::MemberId, std::vector<wallet::FoundRow>> opening_rows;
  std::vector<Step> filler_steps;
  wallet::SharedSeal last;  // It is the genesis if there is no filler.
  std::map<notes::MemberId, std::vector<OwnRow>> own_rows;  // Of the filler, in order.
};

// Makes every row of the filler as validators do, on all cores, and reads those of `members`.
// `seeds` are by member id.
Result<OldSeals> make_old_seals(ledger::Genesis genesis, std::span<const notes::Seed> seeds,
                                const cluster::History& history,
                                std::span<const notes::MemberId> members);

}  // namespace pledger::bench
