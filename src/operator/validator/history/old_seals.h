#pragma once

#include "validator/history/coding_rounds.h"
#include "validator/history/content_server.h"
#include "validator/history/scrub.h"
#include "validator/history/seal_reader.h"
#include "validator/status.h"

namespace pledger::validator {

// One replica's jobs for old history, and the events between them, all on the node's loop.
class OldSeals {
 public:
  struct Events {
    std::function<bool()> is_ready;  // Trusted, in a quorum and not behind.
    Task record_due;
    Callback<ledger::SealNumber> seal_damaged;  // A whole one, which a peer's copy would mend.
  };

  // `only_whole` is as in Storage.
  OldSeals(Context& context, const std::shared_ptr<store::StoredLedger>& stored,
           const Ordering& ordering, const Head& head, ShardServer& server,
           const OnlyWhole& only_whole, Events events);

  ReadSeals reader() { return std::bind_front(&SealReader::read, &reader_); }
  std::optional<RecordSegment> due_record() const { return rounds_.due_record(); }
  HistoryStatus status() const;

  void receive(ValidatorId from, const HoldingWanted& wanted);
  void receive(ValidatorId from, const HoldingReport& report) { rounds_.receive(from, report); }
  void receive(SegmentCopies copies) { keeper_.receive(std::move(copies)); }
  void receive(ValidatorId from, ShardsLacking report) { keeper_.receive(from, std::move(report)); }
  void receive(ValidatorId from, const ContentWanted& wanted) { content_.serve(from, wanted); }
  void receive(ValidatorId from, ContentCopy copy) { keeper_.receive(from, std::move(copy)); }
  void receive(ValidatorId from, BlocksCopy copy) { fetch_.receive(from, std::move(copy)); }
  void suspect_shard(store::SegmentIndex index, const store::Stripes& stripes) {
    keeper_.suspect_shard(index, stripes);
  }
  void leader_changed();
  void progressed() { rounds_.progressed(); }
  void tick();

 private:
  Callback<ledger::SealNumber> on_damage();
  void report();
  bool may_drop_whole_seals() const;

  Context& context_;
  std::shared_ptr<store::StoredLedger> stored_;
  std::shared_ptr<const store::Archive> archive_;
  const Ordering& ordering_;
  const Head& head_;
  Events events_;
  std::optional<HoldingWanted> asked_;  // By the present leader.
  const OnlyWhole only_whole_;
  ContentServer content_;
  ShardFetch fetch_;
  ShardKeeper keeper_;
  SealReader reader_;
  CodingRounds rounds_;
  ShardScrub shard_scrub_;
  SealScrub seal_scrub_;
  RunScrub run_scrub_;
};

}  // namespace pledger::validator
