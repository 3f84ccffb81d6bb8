// The seals that aged a test ledger, made here much faster than they could be fetched.
#pragma once

#include <deque>

#include "bench/known_filler.h"
#include "wallet/link/client.h"
#include "wallet/sync/file_stream.h"
#include "wallet/sync/seal_source.h"

namespace pledger::bench {

// Gives the filler's seals and ends. It fetches only the last, whose signed root covers every leaf,
// and fails with `other_filler` if that root is not its own. Filler that has no owners becomes one
// view without rows.
class FillerReplay final : public wallet::SealSource {
 public:
  FillerReplay(Loop& loop, Workers& workers, wallet::Transport& transport, wallet::Client& client,
               KnownFiller filler);

  // `from` is the genesis.
  void start(const wallet::SharedSeal& from, Receiver receiver) override;
  void acknowledge(const wallet::SealView& seal) override;

 private:
  using Making = std::shared_ptr<std::optional<wallet::FetchedSeal>>;

  void pump();
  Result<> link_next();
  void give(Result<wallet::SharedSeal> seal);

  Loop& loop_;
  Workers& workers_;
  wallet::Client& client_;
  KnownFiller filler_;
  wallet::FileStream scans_;
  std::optional<ledger::SealHeader> last_header_;
  Receiver receiver_;  // Empty once it has failed.
  wallet::Backlog backlog_;
  std::deque<Making> makings_;
  ledger::SealNumber next_ = 2;
  wallet::SharedSeal view_;  // The last that was given. The next two are what has come since.
  wallet::TreeStep tree_;
  std::vector<ledger::FieldChange> changes_;
  Lifetime lifetime_;
};

}  // namespace pledger::bench
