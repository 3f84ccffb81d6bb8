// Finds out whether a seal that would stop the wallet is the ledger's. Validators keep few old
// certificates, so it follows the chain of headers on from that seal until one is certified.
#pragma once

#include <set>

#include "wallet/link/client.h"
#include "wallet/sync/file_stream.h"

namespace pledger::wallet {

// Used from one loop.
class SealInquiry {
 public:
  // `done` runs once, in a task of its own. It gets false if a source contradicts the seal, or
  // what follows it. Until one or the other happens, the inquiry goes on.
  SealInquiry(Loop& loop, Client& client, const ledger::SealHeader& header, const Error& fault,
              Callback<bool> done);

 private:
  void read();
  void review();
  void end(bool is_true);

  Loop& loop_;
  Client& client_;
  const ledger::SealHeader header_;
  const bool is_last_readable_;  // It announces what only a later release reads.
  Callback<bool> done_;
  ledger::SealHash last_hash_;
  std::set<ledger::ValidatorId> signers_;  // Of the seal itself.
  bool has_moved_ = false;                 // Since the last review.
  FileStream scans_;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
