#include "validator/metrics.h"

namespace pledger::validator {
namespace {

constexpr std::array kStageNames{"queue",     "check",     "order",   "total",
                                 "commit",    "log_sync",  "replay",  "unpack",
                                 "body_wait", "seal_sync", "certify", "loop_lag"};
static_assert(kStageNames.size() == static_cast<size_t>(last_value(Stage{})) + 1);

constexpr std::array kAnswerNames{"judged",      "confirmed", "invalid",
                                  "unavailable", "busy",      "unknown"};
static_assert(kAnswerNames.size() == static_cast<size_t>(last_value(protocol::Answer{})) + 1);

constexpr std::array kBucketSeconds{0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01,  0.015, 0.02,
                                    0.03,   0.05,  0.075, 0.1,   0.125, 0.15,   0.175, 0.2,   0.225,
                                    0.25,   0.3,   0.35,  0.4,   0.5,   0.75,   1.0,   2.0,   4.0};

}  // namespace

Metrics::Metrics()
    : MetricSet("validator"),
      batches(counter("batches", "Batches that this validator made")),
      proofs_verified(counter("proofs_verified", "Proofs that this validator verified")),
      proofs_sampled(counter("proofs_sampled", "Committed proofs that it verified again")),
      sampling_cpu_seconds(counter("sampling_cpu_seconds", "The CPU time that those took")),
      sample_chance(gauge("sample_chance", "The share of committed proofs that it draws now")),
      hedges(counter("hedges", "Further signers asked because one was slow")),
      checks_declined(counter("checks_declined", "Batches of peers declined for a backlog")),
      bodies_handed_over(counter("bodies_handed_over", "Own bodies that a courier was to spread")),
      bodies_fetched(counter("bodies_fetched", "Bodies asked for because they had not arrived")),
      seals_fetched(counter("seals_fetched", "Seals taken from peers")),
      segments_coded(counter("segments_coded", "Shards made from whole seals")),
      shards_rebuilt(counter("shards_rebuilt", "Shards made from other validators' shards")),
      snapshots_fetched(counter("snapshots_fetched", "Snapshots taken from peers")),
      bad_messages(counter("bad_messages", "Messages from peers that were refused")),
      restarts(counter("restarts", "Times that the validator started again from its disk")),
      fetches(counter("fetches", "Calls for a row or its path")),
      fetches_missed(counter("fetches_missed", "Those that the cache did not answer in time")),
      cache_first_position(gauge("cache_first_position", "The oldest that light wallets can get")),
      cache_end_position(gauge("cache_end_position", "How far the cache of rows has come")),
      pace_seconds(gauge("pace_seconds",
                         "The least gap between transactions that it last asked of wallets")),
      pending_records(gauge("pending_records", "Records taken and not yet judged")),
      body_bytes(gauge("body_bytes", "Bytes of batch bodies in memory")) {
  auto& stages = prometheus::BuildHistogram()
                     .Name("pledger_validator_stage_seconds")
                     .Help("Time spent in each stage")
                     .Register(registry());
  for (const char* name : kStageNames) {
    stages_.push_back(&stages.Add(
        {{"stage", name}},
        prometheus::Histogram::BucketBoundaries(kBucketSeconds.begin(), kBucketSeconds.end())));
  }
  auto& answers = prometheus::BuildCounter()
                      .Name("pledger_validator_answers_total")
                      .Help("Answers to calls")
                      .Register(registry());
  for (const char* name : kAnswerNames) answers_.push_back(&answers.Add({{"answer", name}}));
}

void Metrics::observe(Stage stage, Duration time) {
  stages_[static_cast<size_t>(stage)]->Observe(std::chrono::duration<double>(time).count());
}

void Metrics::count(protocol::Answer answer) { answers_[static_cast<size_t>(answer)]->Increment(); }

void Metrics::show(const Status& status, const Setup& setup) {
  gauge("ready", "1 while it takes transactions and holds all its shards").Set(status.ready);
  gauge("leading", "1 on the leader").Set(status.order.role == order::Role::leader);
  gauge("term", "The consensus term").Set(status.order.term);
  gauge("may_fail", "How many more validators may fail with commits going on")
      .Set(status.may_fail());
  gauge("voters", "How many validators vote").Set(status.validators->voters().size());
  gauge("coded_through", "The last seal that is coded").Set(status.history.coded_through);
  gauge("shards_missing", "Shards that it has yet to rebuild").Set(status.history.shards_missing);
  gauge("segments_gone", "Segments that nobody can rebuild").Set(status.history.segments_gone);
  gauge("disk_free_bytes", "Free space in the data folder").Set(status.disk_free_bytes);
  gauge("checks_syncs", "Whether each sync is read back from the disk").Set(status.checks_syncs);
  gauge("disk_reserve_bytes", "With less free space, it takes no transactions")
      .Set(setup.policy.disk_reserve_bytes);
  gauge("clock_error_seconds", "How far its clock is ahead of the majority's; 0 if they agree")
      .Set(status.clock_error_ms / 1000.0);
  gauge("seal", "The newest seal").Set(status.seal);
  gauge("certified_seal", "The newest seal that it has a certificate of").Set(status.certified);
  gauge("needs_recovery", "1 while most validators run and cannot resume by themselves")
      .Set(status.needs_recovery.has_value());
  gauge("diverged", "1 if it has halted since a certificate contradicts its seals")
      .Set(status.has_diverged);
  gauge("position", "Where the next record goes. A recovery skips some").Set(status.position);
}

}  // namespace pledger::validator
