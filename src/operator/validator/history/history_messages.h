// What validators send one another about coded history and snapshots. Any message may be lost.
#pragma once

#include "ledger/ledger.h"
#include "order/types.h"
#include "store/coded/shard_file.h"
#include "store/nullifier_transfer.h"

namespace pledger::validator {

// From the leader to all, twice a second.
struct HoldingWanted {
  order::Term term = 0;
  std::optional<store::SegmentPlan> plan;  // The segment to code now.
  order::NodeId may_fail = 0;              // Counting only validators that hold all their shards.
};

struct CodedSegment {
  store::SegmentIndex index = 0;
  ledger::SegmentHash hash;
  crypto::Signature signature;  // As commit/holders.h describes.
  bool operator==(const CodedSegment&) const = default;
};

struct HoldingReport {
  order::Term term = 0;
  order::Nonce nonce = 0;
  bool holds_all = false;               // Its shard of every segment that the ledger records.
  std::optional<CodedSegment> planned;  // Its shard of the leader's plan is synced.
};

// Asks for the descriptions of some segments, from this one down.
struct SegmentsWanted {
  store::SegmentIndex newest = 0;
};

struct SegmentCopies {
  std::vector<store::Segment> segments;
};

struct SegmentRun {
  store::SegmentIndex first = 0;
  store::SegmentIndex last = 0;
};

// Coded history of which a recovery has left too few shards, and that a disk has whole.
struct OnlyWhole {
  ledger::SealNumber first = 0;  // 0 if there is none.
  ledger::SealNumber last = 0;
  SegmentRun segments;
};

inline bool covers(const std::vector<SegmentRun>& runs, store::SegmentIndex index) {
  return std::ranges::any_of(
      runs, [&](const SegmentRun& run) { return run.first <= index && index <= run.last; });
}

// The indexes must come in rising order. Those that would need too many runs are left out.
inline void add_to(std::vector<SegmentRun>& runs, store::SegmentIndex index) {
  constexpr size_t kMaxRuns = 1024;
  if (!runs.empty() && runs.back().last + 1 == index) {
    runs.back().last = index;
  } else if (runs.size() < kMaxRuns) {
    runs.push_back({index, index});
  }
}

// From a validator to all, for as long as it lacks shards on a ledger that has had a recovery,
// or asks what others lack, or hears a peer do either.
struct ShardsLacking {
  std::vector<SegmentRun> lacking;
  std::vector<SegmentRun> gone;         // Those among them that it has found nobody can rebuild.
  ledger::SealNumber content_from = 0;  // It offers the content of the segments from there on.
  store::SegmentIndex known = 0;        // It holds those below this that it does not lack.
  bool asks = false;
};

inline constexpr uint64_t kMaxContentBytes = 192 << 10;

// Asks for some of a segment's content, if too few shards of it are left.
struct ContentWanted {
  uint64_t request = 0;
  store::SegmentIndex index = 0;
  store::Extent extent;
};

struct ContentCopy {
  uint64_t request = 0;
  Bytes content;  // Empty if the sender cannot give it.
};

// Asks for one chunk of the receiver's shard.
struct BlocksWanted {
  uint64_t request = 0;
  store::ShardLabel label;
  store::Stripes stripes;
};

struct BlocksCopy {
  uint64_t request = 0;
  Bytes blocks;  // Empty if the sender cannot give them now.
};

struct SnapshotWanted {};

struct SnapshotCopy {
  ledger::Snapshot snapshot;
};

// Asks for one of `portions` portions of the nullifiers that were spent before position `end`.
struct SpentWanted {
  ledger::Position end = 0;
  uint32_t portions = 0;
  uint32_t portion = 0;
};

struct SpentCopy {
  SpentWanted wanted;
  Bytes entries;
};

// Each validator cuts its set in its own way, so only the sums of all portions can be compared.
struct SpentSumWanted {
  SpentWanted spent;
  store::SpentSalt salt;
};

struct SpentSum {
  SpentSumWanted wanted;
  ledger::SpentHash sum;
};

}  // namespace pledger::validator
