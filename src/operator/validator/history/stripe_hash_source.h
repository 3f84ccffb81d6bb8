#pragma once

#include "store/coded/stripe_hashes.h"
#include "validator/history/shard_fetch.h"

namespace pledger::validator {

// Makes a segment's stripe hashes where the disk lacks them, as it does for segments that release
// 0.5 or an earlier one coded. That fetches the whole segment, so it takes them one at a time.
class StripeHashSource {
 public:
  using Done = Callback<Result<store::StripeHashes>>;

  StripeHashSource(Context& context, ShardFetch& fetch) : context_(context), fetch_(fetch) {}

  // `done` runs once, on the loop. If too many wait already, it runs at once.
  void make(const store::Segment& segment, Done done);

 private:
  struct Waiter {
    store::Segment segment;
    Done done;
  };
  using SharedCheck = std::shared_ptr<store::SegmentCheck>;

  void begin();
  void fetch(const SharedCheck& check);
  void stepped(const SharedCheck& check, const Result<bool>& is_whole);
  void end(const Result<store::StripeHashes>& hashes);

  Context& context_;
  ShardFetch& fetch_;
  std::vector<Waiter> waiters_;  // It is at work on the first one's segment.
  Lifetime lifetime_;
};

}  // namespace pledger::validator
