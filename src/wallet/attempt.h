// One try at committing a job: a statement, its proof, and what has become of them.
#pragma once

#include "contracts/pool/wallet/plan/job.h"
#include "wallet/link/client.h"

namespace pledger::wallet {

struct Attempt {
  // What survives a restart. It is durable before the transaction is sent.
  struct Saved {
    ledger::TreeHash leaf;
    pool::Effects effects;
    std::optional<ledger::Transaction> transaction;  // Only if its verdict was slow to come.
  };

  enum class Stage : uint8_t {
    dormant,    // From before a restart. It may have been sent, and waits for the wallet to sync.
    preparing,  // Being built, proved and saved. A refusal then waits until it is certain.
    sent,
    committed,  // It waits for its seal.
    failed,     // It cannot commit, and waits for the wallet to see why.
  };

  plan::Job job;
  std::vector<pool::Decision> decisions;
  Stage stage = Stage::preparing;
  std::optional<Saved> saved;  // Once it is built.
  bool is_durable = false;
  bool has_synced = false;  // To a position that a quorum confirmed since it began.
  std::optional<ledger::Transaction> transaction;
  std::optional<Client::CallId> call;
  Instant sent_at;

  bool overlaps(const pool::Effects& other) const;
};

// The attempt that was saved, with `inputs` for the pieces that it spends. Its job has no id.
Attempt revive(Attempt::Saved saved, std::vector<plan::Piece> inputs);

}  // namespace pledger::wallet
