#include "validator/intake/batching.h"

#include "base/codec.h"

namespace pledger::validator {
namespace {

// The gap is an average. Arrivals bunch by chance, and at light load none should wait for that.
constexpr int kBurstOfBatches = 8;

}  // namespace

Batching::Batching(Context& context, const Cadence& cadence, Events events)
    : context_(context),
      cadence_(cadence),
      events_(std::move(events)),
      fresh_alarm_(context.threads.loop, [this] { pass_on(); }),
      cut_alarm_(context.threads.loop, [this] { pass_on(); }) {}

void Batching::add(Submission submission) {
  fresh_.push_back(std::move(submission));
  fresh_alarm_.ring_soon();
}

void Batching::pass_on() {
  Records records;
  for (; !fresh_.empty() && has_room_for(fresh_.front()); fresh_.pop_front()) {
    keys_.push_back(fresh_.front().key);
    joined_at_.push_back(context_.now());
    bytes_ += fresh_.front().bytes;
    records.push_back(std::move(fresh_.front().record));
  }
  if (keys_.empty()) return;
  const bool is_full = !fresh_.empty() || keys_.size() == kMaxBatchRecords;
  if (is_full || context_.now() >= cut_due()) return cut(std::move(records));
  if (!records.empty()) events_.grew(std::move(records));
  cut_alarm_.ring_by(cut_due());
}

bool Batching::has_room_for(const Submission& submission) const {
  return keys_.size() < kMaxBatchRecords &&
         encoded_size(Batch{}) + bytes_ + submission.bytes <= kMaxBatchBytes;
}

// A debt that was run up under a longer gap holds no batch for more than the present one.
Instant Batching::cut_due() const {
  const Duration gap = cadence_.batch_gap();
  return std::min(paid_until_ - (kBurstOfBatches - 1) * gap, last_cut_ + gap);
}

// A batch that filled early leaves no debt, or a flood would hold up the records that follow it.
void Batching::cut(Records last) {
  PLEDGER_CHECK(!keys_.empty() && keys_.size() <= kMaxBatchRecords && bytes_ <= kMaxBatchBytes);
  const Instant now = context_.now();
  const Duration gap = cadence_.batch_gap();
  paid_until_ = std::clamp(paid_until_ + gap, now + gap, now + kBurstOfBatches * gap);
  last_cut_ = now;
  for (const Instant joined_at : std::exchange(joined_at_, {})) {
    context_.metrics.observe(Stage::queue, now - joined_at);
  }
  context_.metrics.batches.Increment();
  bytes_ = 0;
  events_.cut(std::move(last), std::exchange(keys_, {}));
  if (!fresh_.empty()) fresh_alarm_.ring_soon();
}

}  // namespace pledger::validator
