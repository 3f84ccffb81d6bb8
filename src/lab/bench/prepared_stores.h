// Fills wallets' stores as if they had followed a test ledger through its genesis and filler.
#pragma once

#include "bench/old_seals.h"
#include "bench/roster.h"
#include "wallet/store/storage.h"

namespace pledger::bench {

// `storage` is empty, and `member` is one that `old` was made for. It needs no running cluster, and
// blocks until the storage is synced. One that is asleep reads only the genesis. Thread-safe.
Result<> prepare_store(const std::shared_ptr<wallet::Storage>& storage, const OldSeals& old,
                       const notes::Seed& seed, notes::MemberId member, Mode mode = Mode::full);

struct Prepared {
  wallet::SharedSeal last;                   // The seal that the stores have reached.
  std::shared_ptr<wallet::Commons> commons;  // Their wallets need it.
};

// The same for each of `parties`, in the layout's folder and on all cores.
Result<Prepared> prepare_stores(const cluster::Layout& layout, const Workload& workload,
                                const Roster& roster, std::span<const notes::Seed> seeds,
                                const cluster::History& history, std::span<const MemberId> parties);

// The store of the host that this driver is, which has read up to `last`.
Result<> prepare_mail(const cluster::Layout& layout, uint32_t driver, const wallet::SealView& last);
Result<std::shared_ptr<wallet::Storage>> open_mail(const cluster::Layout& layout, uint32_t driver);

// Where a driver keeps a party's store.
Result<std::shared_ptr<wallet::Storage>> open_store(const cluster::Layout& layout,
                                                    const std::string& party,
                                                    const notes::Seed& seed,
                                                    bool is_hosted = false);

}  // namespace pledger::bench
