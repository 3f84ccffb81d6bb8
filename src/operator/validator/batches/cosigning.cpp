#include "validator/batches/cosigning.h"

#include "base/codec.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxWaitingRecords = 2048;

bool follows(const CheckRequest& request, const Batch& batch) {
  return request.salt == batch.salt && request.first == batch.records.size();
}

bool fits(const Records& records, const Batch& batch) {
  size_t bytes = encoded_size(batch);
  for (const ledger::Record& record : records) bytes += encoded_size(record);
  return batch.records.size() + records.size() <= kMaxBatchRecords && bytes <= kMaxBatchBytes;
}

}  // namespace

void Cosigning::receive(ValidatorId from, CheckRequest request) {
  std::unique_ptr<BatchCheck>& open = open_[from];
  if (request.first > 0) {
    if (open && follows(request, open->batch())) go_on(from, open, std::move(request));
  } else if (agrees_to(from, request)) {
    // A whole batch may be an earlier one, so it leaves the open one alone.
    auto check = std::make_unique<BatchCheck>(checks_, request.salt);
    go_on(from, check, std::move(request));
    if (check) open = std::move(check);
  }
}

bool Cosigning::agrees_to(ValidatorId from, const CheckRequest& request) const {
  if (request.patience_us && checks_.backlog() > Duration(*request.patience_us)) {
    context_.metrics.checks_declined.Increment();
    context_.send(from, CheckDeclined{request.salt});
    return false;
  }
  return checks_.waiting_records() <= kMaxWaitingRecords;
}

// Leaves `check` empty unless more parts may follow.
void Cosigning::go_on(ValidatorId from, std::unique_ptr<BatchCheck>& check, CheckRequest request) {
  if (!fits(request.records, check->batch())) {
    check.reset();
    return context_.refuse(from, {"bad_body", "the batch is too large"});
  }
  if (!request.is_last) return check->add(std::move(request.records));
  const auto closed = closed_.insert(closed_.end(), std::move(check));
  (*closed)->close(std::move(request.records), [this, from, closed](Places bad) {
    sign(from, (*closed)->batch(), std::move(bad));
    closed_.erase(closed);
  });
}

void Cosigning::sign(ValidatorId origin, const Batch& batch, Places bad) const {
  const BatchHash hash = context_.rules.hash_of(context_.rules.encode_batch(batch));
  const Attestation own =
      context_.rules.attest(hash, std::move(bad), context_.self(), context_.signer);
  context_.send(origin, CheckReply{batch.salt, own, tags_of(hash, own, context_.pair_keys)});
}

}  // namespace pledger::validator
