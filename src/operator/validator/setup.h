#pragma once

#include "chain/source.h"
#include "discovery/joiner_addresses.h"
#include "ledger/genesis.h"
#include "ledger/grounds.h"
#include "net/process_metrics.h"
#include "order/config.h"
#include "store/coded/history_sizes.h"
#include "store/stored_ledger.h"

namespace pledger::validator {

struct Secrets {
  crypto::Key signer;    // The seed of ValidatorInfo::signer.
  crypto::Key envelope;  // The secret half of ValidatorInfo::envelope.
};

// How much stays whole, and the pace of the work on the rest.
struct HistoryPolicy {
  store::HistorySizes sizes = store::HistorySizes::keeping_whole(store::kWholeHistoryMib);
  uint64_t cached_rows = 0;  // Their seals stay whole for light wallets, even once they are coded.
  uint64_t chapter_rows = store::kChapterRows;
  double share_of_core = 0.25;              // For coding and rebuilding.
  uint64_t rebuild_bytes_per_s = 64 << 20;  // Of peers' shards.
  uint64_t scrub_bytes_per_s = 8 << 20;     // Of shards, and as much again of whole seals.
  uint64_t spent_bytes_per_s = 128 << 20;   // Of a snapshot's nullifiers.
  size_t spent_portion_bytes = 256 << 10;
  chain::Sources archives;  // For what the validators have lost.
};

// Local policy. Tests lower the sizes, to reach every path with a few seals.
struct Policy {
  // The node fills in `self`, `voters` and `old_disks`, and slows the pace under load.
  order::Config order;
  store::Sizes sizes;
  HistoryPolicy history;
  uint64_t log_segment_bytes = 16 << 20;
  size_t seals_in_log = 12;          // A follower that lags by more must fetch seals.
  size_t fragment_bytes = 48 << 10;  // Of seals on their way to a peer.
  // So many bytes of bodies close a seal even if nothing in them committed.
  size_t max_unsealed_bytes = 32 << 20;
  uint64_t disk_reserve_bytes = 0;
  unsigned verifiers = 4;  // How many proofs can be checked at once.
  ledger::Format newest_format =
      ledger::kCurrentFormat;  // Tests raise it, to play a later release.
  // For what bodies and entries cost whatever their size. With less, batches wait longer. The
  // ledger's records take their own cost out of the first, down to the second.
  double cores_for_overhead = 2;
  double least_cores_for_overhead = 0.25;
  // For a leader's messages. One thread sends them all, and every commit waits in its queue.
  double cores_for_leading = 0.5;
  double cores_for_sampling = 0.25;  // For proofs that others have attested.
  Duration longest_backlog = std::chrono::milliseconds(60);  // Of proofs. Then it answers `busy`.
  Duration longest_clock_doubt = std::chrono::hours(1);      // See Calendar.
};

// What a Node is started with.
struct Setup {
  std::shared_ptr<const ledger::Genesis> genesis;
  order::NodeId self = 0;
  Secrets secrets;
  Policy policy;
  net::Expiry certificate_expiry;  // Zero if it has no certificate, as in tests.
  // The newest that this machine knows of. Null stands for the founders, so a joiner needs one.
  ledger::SharedSet validators;
  discovery::ConfiguredAddresses addresses;  // Only for judging those of joiners.
  ledger::Grounds grounds;

  // As it was at the start. A recovery may since have left out its admission.
  const ledger::ValidatorInfo& own_info() const {
    return validators ? validators->ever().at(self).info : genesis->charter.validators.at(self);
  }
  bool is_known_to(const ledger::ValidatorSet& set) const {
    return self < set.ever().size() && set.ever()[self].info.signer == own_info().signer;
  }
};

}  // namespace pledger::validator
