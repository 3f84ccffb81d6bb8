#include "validator/batches/proof_checks.h"

namespace pledger::validator {
namespace {

// This many records are always quick to check, even if the whole process has just been held up.
constexpr size_t kFewRecords = 8;
constexpr Duration kShortBacklog = 15ms;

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
  waiting_since_.insert(waiting_since_.end(), count, context_.now());
  const auto finish = lifetime_.guard([this, job, count, queued = std::ssize(waiting_since_),
                                       since = context_.now()] {
    PLEDGER_CHECK(count <= waiting_since_.size());
    if (count > 0)
      wait_per_record_.add(std::max(context_.now() - since - kCostOfProof, Duration{}) / queued);
    waiting_since_.erase(waiting_since_.begin(), std::next(waiting_since_.begin(), count));
    job->finish();
  });
  *unverified_ += count;
  if (count == 0) context_.threads.loop.post(finish);
  for (size_t place = 0; place < count; ++place) {
    context_.threads.verifiers.run([&context = context_, unverified = unverified_, job, place,
                                    finish] {
      job->valid[place] = context.verifier.verify_all(context.rules.ledger(), job->records[place]);
      context.metrics.proofs_verified.Increment();
      --*unverified;
      if (--job->unchecked == 0) context.threads.loop.post(finish);
    });
  }
}

double ProofChecks::share_in_use() const {
  return std::min(static_cast<double>(*unverified_) / context_.setup.policy.verifiers, 1.0);
}

Duration ProofChecks::backlog() const {
  if (waiting_since_.empty()) return {};
  return std::max(context_.now() - waiting_since_.front(),
                  wait_per_record_.get() * std::ssize(waiting_since_));
}

// When everyone verifies, a record meets the backlog twice: for its own proof, and then for those
// of all the bodies that are ordered before it.
bool ProofChecks::is_behind() const {
  const Duration wait = backlog() * (context_.rules.everyone_verifies() ? 2 : 1);
  return waiting_records() > kFewRecords && wait > context_.setup.policy.longest_backlog;
}

bool ProofChecks::has_time_to_spare() const {
  return waiting_records() <= kFewRecords || backlog() <= kShortBacklog;
}

}  // namespace pledger::validator
