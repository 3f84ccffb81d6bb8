#pragma once

#include <deque>
#include <map>

#include "validator/history/shard_server.h"

namespace pledger::validator {

// Gets the same stripes from any k holders of a segment. Each reply is one short chunk, and only a
// few chunks are asked for at a time, so that neither a sender's link nor this one fills.
class ShardFetch {
 public:
  using Done = Callback<Result<std::vector<store::Chunk>>>;

  ShardFetch(Context& context, ShardServer& own, KnownLeader leader);

  // `done` runs once, on the loop, in a later task.
  void fetch(const store::Segment& segment, const store::Stripes& stripes, Done done);
  void receive(ValidatorId from, BlocksCopy copy);
  // Some blocks were wrong, and nothing says whose. So from now on it keeps to one choice of
  // holders, which it draws again each time, until that leaves the culprit out.
  void blocks_were_wrong();
  void tick();

 private:
  struct Job {
    store::SegmentPlan plan;
    store::ShardLabel label;
    std::vector<store::Chunk> chunks;
    size_t started = 0;
    size_t finished = 0;
    Done done;  // Empty once it has failed.
  };

  // The fetching of one chunk.
  struct Request {
    std::shared_ptr<Job> job;
    store::Chunk* chunk = nullptr;
    std::vector<ValidatorId> unasked;  // The best come last.
    std::vector<ValidatorId> awaited;
    Instant heard_at;
    Instant hedged_at;

    size_t lacking() const { return job->plan.needed - chunk->numbers.size(); }
    size_t shard_bytes() const { return chunk->stripes.count * job->plan.block_bytes; }
  };
  using Requests = std::map<uint64_t, Request>;

  void start_more();
  std::vector<ValidatorId> reachable_holders() const;
  std::vector<ValidatorId> rank_holders(const store::SegmentPlan& plan) const;
  void ask_more(Requests::iterator request, size_t count);
  void ask(Requests::iterator request, ValidatorId holder);
  void hedge(Requests::iterator request);
  void end(Requests::iterator request);

  Context& context_;
  ShardServer& own_;
  KnownLeader leader_;
  std::deque<std::shared_ptr<Job>> waiting_;  // Those with chunks that are not started.
  Requests requests_;
  size_t requested_bytes_ = 0;
  uint64_t next_request_;
  std::map<ValidatorId, Instant> avoided_until_;
  std::optional<ValidatorId> first_holder_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
