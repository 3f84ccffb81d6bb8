// Fills wallets' stores as if they had followed a test ledger through its genesis and filler.
#pragma once

#include "bench/old_seals.h"
#include "bench/workload.h"
#include "wallet/store/storage.h"

namespace pledger::bench {

// `storage` is empty, and `member` is one that `old` was made for. It needs no running cluster, and
// blocks until the storage is synced. Thread-safe.
Result<> prepare_store(const std::shared_ptr<wallet::Storage>& storage, const OldSeals& old,
                       const notes::Seed& seed, notes::MemberId member);

// The same for each of `parties`, in the layout's folder and on all cores. Returns the seal that
// the stores have reached.
Result<ledger::SealHeader> prepare_stores(const cluster::Layout& layout, const Workload& workload,
                                          std::span<const notes::Seed> seeds,
                                          const cluster::History& history,
                                          std::span<const MemberId> parties);

// Where a driver keeps a party's store.
Result<std::shared_ptr<wallet::Storage>> open_store(const cluster::Layout& layout,
                                                    const std::string& party,
                                                    const notes::Seed& seed);

}  // namespace pledger::bench
