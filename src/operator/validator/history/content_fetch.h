#pragma once

#include "validator/history/shard_fetch.h"

namespace pledger::validator {

// Gets stripes of a segment from one peer that has its seals whole, as the first k shards.
class ContentFetch {
 public:
  explicit ContentFetch(Context& context);

  // One at a time. `done` runs once, in a later task.
  void fetch(ValidatorId giver, const store::SegmentPlan& plan, const store::Stripes& stripes,
             ShardFetch::Done done);
  void receive(ValidatorId from, ContentCopy copy);
  void tick();

 private:
  struct Job {
    ValidatorId giver = 0;
    store::SegmentPlan plan;
    store::Stripes stripes;
    ShardFetch::Done done;
    Instant heard_at;
    Bytes content;
    std::map<uint64_t, store::Extent> awaited;  // By request, within `content`.
  };

  void end(bool is_whole);

  Context& context_;
  std::optional<Job> job_;
  uint64_t next_request_;
};

}  // namespace pledger::validator
