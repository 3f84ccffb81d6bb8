#pragma once

#include "validator/history/archive_reader.h"
#include "validator/history/content_fetch.h"
#include "validator/history/inventory.h"
#include "validator/history/shard_census.h"
#include "validator/history/shard_fetch.h"
#include "validator/history/shard_jobs.h"
#include "validator/timing.h"

namespace pledger::validator {

// Brings this disk into line with the coded history that the ledger records: it checks the
// descriptions, makes the shards that are missing or that the leader plans, and drops whole seals.
//
// It takes one short step at a time, on the archive thread, and rests after each. That keeps it out
// of the way of votes, and means that no two of its steps can race for a file.
class ShardKeeper {
 public:
  struct Events {
    Task changed;  // What it would report to the leader.
    Callback<ledger::SealNumber> seal_damaged;
    std::function<bool()> may_drop_whole_seals = [] { return true; };
  };

  // `recorded` follows the ledger's last seal.
  ShardKeeper(Context& context, std::shared_ptr<store::StoredLedger> stored,
              const ledger::CodedHistory& recorded, ShardFetch& fetch, Events events);

  const Inventory& inventory() const { return inventory_; }
  const ShardCensus& census() const { return census_; }
  // Whether the disk has, for every recorded segment that is not gone, its shard or the whole
  // seals.
  bool holds_all() const;
  bool has_work() const;

  // Replaces the last. Only the present leader's, and only while this validator is trusted: its
  // shard replaces any other of that index that the ledger has not recorded.
  void set_plan(std::optional<store::SegmentPlan> plan);
  std::optional<CodedSegment> coded_plan() const { return coded_plan_; }

  void receive(SegmentCopies copies);
  void receive(ValidatorId from, ShardsLacking report);
  void receive(ValidatorId from, ContentCopy copy) { content_.receive(from, std::move(copy)); }
  // These stripes could not be read. With none, the whole shard is known to be wrong.
  void suspect_shard(store::SegmentIndex index, const std::optional<store::Stripes>& stripes);
  void suspect_description(store::SegmentIndex index);
  void tick();

 private:
  void work();
  template <class Job, class Done>
  void run(Job job, Done done);
  Duration rest_after(Duration step) const;
  void pause_after(const Error& error);

  bool must_check() const;
  void check_chain();
  void walked(ChainWalk walk);
  void check_suspect();
  void note_lost(store::SegmentIndex index);
  void note_held(store::SegmentIndex index);
  void save_gone_segments();
  bool can_code_plan() const;
  void start_coding(store::SegmentIndex index, std::optional<store::SegmentPlan> plan);
  void code();
  void coded(const CodingJob& job, const Result<std::optional<ledger::SegmentHash>>& hash);
  void start_rebuilding();
  void fetch_for_rebuild();
  void fetch_failed(const Error& error);
  void code_from_archive(const store::SegmentPlan& plan, const Error& error);
  bool give_up_if_gone(const store::SegmentPlan& plan);
  void rebuild(std::vector<store::Chunk> chunks);
  ledger::SealNumber unwanted_through() const;
  ledger::SealNumber droppable_through() const;
  void drop_whole_seals();

  Context& context_;
  std::shared_ptr<store::StoredLedger> stored_;
  const ledger::CodedHistory& recorded_;
  ShardFetch& fetch_;
  Events events_;
  const store::HolderDisk own_;

  Inventory inventory_;
  ShardCensus census_{context_, inventory_};
  ContentFetch content_{context_};
  ArchiveReader archives_{context_};
  std::optional<ChainWalk> walk_;
  std::vector<store::Segment> copies_;          // From a peer, for the walk.
  std::optional<store::SegmentIndex> recheck_;  // The oldest description that is in doubt.
  std::map<store::SegmentIndex, store::Stripes> suspects_;
  std::optional<store::SegmentPlan> plan_;
  std::optional<CodedSegment> coded_plan_;
  std::shared_ptr<CodingJob> coding_;
  std::shared_ptr<RebuildJob> rebuilding_;
  std::optional<ValidatorId> giver_;  // Of that segment's content, once its shards were too few.
  ledger::SealNumber dropped_through_ = 0;

  bool has_giver_failed_ = false;   // For the last segment that it tried.
  bool has_gone_changed_ = false;   // Since they were saved.
  bool has_given_up_more_ = false;  // It is not ready until a restart would know that too.
  bool working_ = false;
  Instant resume_at_;
  Instant retry_gone_at_;
  Instant complain_at_;
  Alarm alarm_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
