#include "validator/history/stripe_hash_source.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxWaitingForHashes = 40;

}  // namespace

void StripeHashSource::make(const store::Segment& segment, Done done) {
  if (waiters_.size() == kMaxWaitingForHashes)
    return done(fail("busy", "other segments are being checked"));
  waiters_.push_back({segment, std::move(done)});
  if (waiters_.size() == 1) begin();
}

void StripeHashSource::begin() {
  fetch(std::make_shared<store::SegmentCheck>(waiters_.front().segment));
}

void StripeHashSource::fetch(const SharedCheck& check) {
  fetch_.fetch(check->segment(), check->wanted(),
               lifetime_.guard([this, check](Result<std::vector<store::Chunk>> chunks) {
                 if (!chunks) return end(fail(chunks.error()));
                 offload(
                     context_.threads.readers, context_.threads.loop,
                     [check, chunks = std::move(*chunks)] { return check->step(chunks); },
                     lifetime_.guard(std::bind_front(&StripeHashSource::stepped, this, check)));
               }));
}

void StripeHashSource::stepped(const SharedCheck& check, const Result<bool>& is_whole) {
  if (!is_whole) {
    fetch_.blocks_were_wrong();
    return end(fail(is_whole.error()));
  }
  if (!*is_whole) return fetch(check);
  // If this fails, they are made again when they are next needed.
  context_.threads.archive.run([&disk = context_.disk, check] {
    std::ignore = save_stripe_hashes(disk, check->segment(), check->hashes());
  });
  end(check->hashes());
}

void StripeHashSource::end(const Result<store::StripeHashes>& hashes) {
  const store::SegmentIndex index = waiters_.front().segment.plan.index;
  std::vector<Waiter> served;
  for (Waiter& one : std::exchange(waiters_, {}))
    (one.segment.plan.index == index ? served : waiters_).push_back(std::move(one));
  if (!waiters_.empty()) begin();
  for (Waiter& one : served) one.done(hashes);
}

}  // namespace pledger::validator
