#pragma once

#include <deque>
#include <map>
#include <set>

#include "validator/batches/cadence.h"
#include "validator/commit/sealing.h"

namespace pledger::validator {

// On the leader, puts the id of every body that it holds into the log, many to an entry.
class Proposer {
 public:
  Proposer(Context& context, Cadence& cadence, const BodyStore& bodies, BodyExchange& exchange,
           Ordering& ordering, const Sealing& sealing);

  void offer(const BodyId& id);
  void receive(ValidatorId from, const Proposal& proposal);
  void leader_changed();
  void committed(order::Index index);
  // Call it before the marks are sent, so that each leaves in one write with its commit notice.
  void progressed(const Progress& progress);
  // An entry is made just as the core may broadcast, so that every broadcast carries one.
  void propose_if_due(Instant now);

 private:
  bool propose(const std::vector<BodyId>& ids, Instant now);
  Instant due() const;
  bool is_wanted(const BodyId& id) const;

  Context& context_;
  Cadence& cadence_;
  const BodyStore& bodies_;
  BodyExchange& exchange_;
  Ordering& ordering_;
  const Sealing& sealing_;
  std::set<BodyId> offered_;
  std::map<BodyId, std::set<ValidatorId>> still_awaited_;  // Bodies that have committed, by whom.
  order::Index committed_ = 0;
  std::deque<std::pair<order::Index, Instant>> uncommitted_;
  Instant retry_at_;
  Alarm alarm_;
};

}  // namespace pledger::validator
