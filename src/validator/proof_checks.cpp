#include "validator/proof_checks.h"

#include <atomic>

namespace pledger::validator {
namespace {

constexpr size_t kMaxWaitingRecords = 2048;

}  // namespace

struct ProofChecks::Job {
  Records records;
  std::vector<uint8_t> valid;
  std::atomic<size_t> unchecked;
  Callback<Records, Places> done;

  void finish() {
    Places bad;
    for (uint32_t place = 0; place < valid.size(); ++place) {
      if (valid[place] == 0) bad.push_back(place);
    }
    done(std::move(records), std::move(bad));
  }
};

void ProofChecks::verify(Records records, Callback<Records, Places> done) {
  const size_t count = records.size();
  auto job = std::make_shared<Job>();
  job->records = std::move(records);
  job->valid.resize(count);
  job->unchecked = count;
  job->done = std::move(done);
  waiting_records_ += count;
  const auto finish = lifetime_.guard([this, job, count] {
    waiting_records_ -= count;
    job->finish();
  });
  if (count == 0) context_.threads.loop.post(finish);
  for (size_t place = 0; place < count; ++place) {
    context_.threads.verifiers.run([&context = context_, job, place, finish] {
      job->valid[place] = context.verifier.verify_all(context.rules.ledger(), job->records[place]);
      context.metrics.proofs_verified.Increment();
      if (--job->unchecked == 0) context.threads.loop.post(finish);
    });
  }
}

void ProofChecks::serve(ValidatorId from, const CheckRequest& request) {
  if (waiting_records_ > kMaxWaitingRecords) return;
  auto records = decode_batch(request.batch);
  if (!records) return context_.refuse(from, records.error());
  const BatchHash batch = context_.rules.hash_of(request.batch);
  verify(std::move(*records), [this, from, batch](const Records&, Places bad) {
    context_.send(from, CheckReply{batch, context_.rules.attest(batch, std::move(bad),
                                                                context_.self(), context_.signer)});
  });
}

}  // namespace pledger::validator
