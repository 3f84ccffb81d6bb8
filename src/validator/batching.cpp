#include "validator/batching.h"

#include "base/codec.h"
#include "crypto/random.h"

namespace pledger::validator {

Batching::Batching(Context& context, Cut on_cut)
    : context_(context),
      on_cut_(std::move(on_cut)),
      pace_(pace_of_batches(context)),
      alarm_(context.threads.loop, [this] { cut(); }) {}

void Batching::add(Submission submission) {
  queue_.push_back({std::move(submission), context_.now()});
  schedule();
}

void Batching::schedule() {
  if (queue_.empty()) return;
  queue_.size() >= kMaxBatchRecords ? alarm_.ring_soon() : alarm_.ring_by(pace_.next());
}

void Batching::cut() {
  Batch batch{crypto::random<uint64_t>()};
  std::vector<SubmissionKey> keys;
  size_t bytes = encoded_size(batch);
  for (; !queue_.empty() && keys.size() < kMaxBatchRecords; queue_.pop_front()) {
    auto& [submission, since] = queue_.front();
    bytes += submission.bytes;
    if (bytes > kMaxBatchBytes) break;
    context_.metrics.observe(Stage::queue, context_.now() - since);
    keys.push_back(submission.key);
    batch.records.push_back(std::move(submission.record));
  }
  pace_.started(context_.now());
  context_.metrics.batches.Increment();
  on_cut_(std::move(batch), std::move(keys));
  schedule();
}

}  // namespace pledger::validator
