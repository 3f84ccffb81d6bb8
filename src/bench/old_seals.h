// The seals that a test ledger starts with, made here much faster than they could be fetched.
#pragma once

#include "cluster/owned_filler.h"
#include "contracts/pool/rules/reader.h"
#include "wallet/sync/seal_view.h"

namespace pledger::bench {

// The genesis and the filler, as far as some members' wallets need them.
struct OldSeals {
  struct OwnRow {
    ledger::Position position = 0;
    pool::Effects effects;
  };

  ledger::SealFiles genesis_files;
  std::vector<wallet::TreeStep> filler_steps;
  wallet::SharedSeal last;  // Without rows. It is the genesis if there is no filler.
  std::map<notes::MemberId, std::vector<OwnRow>> own_rows;  // Of the filler, in order.
};

// Makes every row of the filler as validators do, on all cores, and reads those of `members`.
// `seeds` are by member id.
Result<OldSeals> make_old_seals(const ledger::Genesis& genesis, std::span<const notes::Seed> seeds,
                                const cluster::History& history,
                                std::span<const notes::MemberId> members);

}  // namespace pledger::bench
