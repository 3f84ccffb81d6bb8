// What /metrics shows. Nothing here depends on a private value. Thread-safe.
#pragma once

#include <prometheus/histogram.h>

#include "base/loop.h"
#include "net/metric_set.h"
#include "protocol/call.h"
#include "validator/status.h"

namespace pledger::validator {

// The first three follow one another, and add up to `total`.
enum class Stage : uint8_t {
  queue,      // A record waits for its batch.
  check,      // A batch gets its signatures.
  order,      // A body is sent, ordered and replayed.
  total,      // From taking a record to its receipt.
  commit,     // On the leader, from proposing an entry to its commit.
  log_sync,   // One write of the log.
  replay,     // From an entry's commit to its verdicts.
  unpack,     // From a body's arrival until it is held.
  body_wait,  // A follower has an entry, and lacks one of its bodies.
  seal_sync,  // One sync of new seals.
  certify,    // From making a seal until it has a certificate.
  loop_lag,   // How late a timer runs on the thread that votes.
};
constexpr Stage last_value(Stage) { return Stage::loop_lag; }

class Metrics : public net::MetricSet {
 public:
  Metrics();

  void observe(Stage stage, Duration time);
  void count(protocol::Answer answer);
  void show(const Status& status, const Setup& setup);

  prometheus::Counter& batches;
  prometheus::Counter& proofs_verified;
  prometheus::Counter& proofs_sampled;
  prometheus::Counter& sampling_cpu_seconds;
  prometheus::Gauge& sample_chance;
  prometheus::Counter& hedges;
  prometheus::Counter& checks_declined;
  prometheus::Counter& bodies_handed_over;
  prometheus::Counter& bodies_fetched;
  prometheus::Counter& seals_fetched;
  prometheus::Counter& segments_coded;
  prometheus::Counter& shards_rebuilt;
  prometheus::Counter& snapshots_fetched;
  prometheus::Counter& bad_messages;
  prometheus::Counter& restarts;
  prometheus::Counter& fetches;
  prometheus::Counter& fetches_missed;
  prometheus::Gauge& cache_first_position;
  prometheus::Gauge& cache_end_position;
  prometheus::Gauge& pace_seconds;
  prometheus::Gauge& pending_records;
  prometheus::Gauge& body_bytes;

 private:
  std::vector<prometheus::Histogram*> stages_;
  std::vector<prometheus::Counter*> answers_;
};

}  // namespace pledger::validator
