#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "validator/batches/body_store.h"
#include "validator/batches/proof_checks.h"

namespace pledger::validator {

// Checks the bodies that arrive and puts them in the store, asks for those that are needed and
// have not come, and gives peers those that they ask for.
class BodyExchange {
 public:
  BodyExchange(Context& context, BodyStore& store, ProofChecks& checks, Callback<BodyId> on_held)
      : context_(context), store_(store), checks_(checks), on_held_(std::move(on_held)) {}

  void receive(Bringer from, BodyCopy copy);
  void serve(ValidatorId from, const BodiesWanted& wanted);
  bool takes_bodies(ValidatorId peer) const;  // See BodyRefusal.
  // Runs `task` at once, unless that body is being checked. Then it runs if the check passes.
  void when_checked(const BodyId& id, Task task);
  bool is_checking(const BodyId& id) const { return checking_.contains(id); }

  // Asks for those of `ids` that are neither held, nor being checked, nor on their way.
  void fetch(ValidatorId holder, std::vector<BodyId> ids);
  // Tells the origin of a body that had to be asked for, so that it can choose another way.
  void report_late(const BodyId& id);
  // Bodies that it asked for are arriving a second time, so others may be queued behind them.
  bool is_receiving_surplus() const { return context_.now() < surplus_until_; }

 private:
  struct Ask {
    Instant at;           // The latest.
    unsigned copies = 0;  // That may still come after the first, as answers or from the origin.
  };

  bool may_be_queued(const BodyId& id) const;
  void note_ask(const BodyId& id);
  void note_surplus(const BodyId& id);
  void unpack(Bringer from, const BodyCopy& copy, Instant arrived);
  void verify_and_unpack(Bringer from, const BodyCopy& copy, Instant arrived);
  void take(Bringer from, const BodyCopy& copy, Instant arrived, Result<PreparedBatch> records);
  void finish(Bringer from, const BodyCopy& copy, Instant arrived, Result<PreparedBatch> records);

  Context& context_;
  BodyStore& store_;
  ProofChecks& checks_;
  Callback<BodyId> on_held_;
  absl::flat_hash_map<BodyId, std::vector<Task>> checking_;  // With what waits for each.
  size_t checking_bytes_ = 0;
  std::map<ValidatorId, Instant> refused_at_;
  std::map<ValidatorId, Instant> next_report_at_;  // By origin.
  absl::flat_hash_map<BodyId, Ask> asks_;
  std::deque<std::pair<Instant, BodyId>> asked_;  // Oldest first. Some were asked for again.
  Instant surplus_until_ = Instant::min();
  Lifetime lifetime_;
};

// Has peers keep new bodies from a validator that fetches seals or a snapshot. Those bring the same
// records, and its link may have no room for them twice.
class BodyRefusal {
 public:
  explicit BodyRefusal(Context& context) : context_(context) {}

  void renew();  // Call it at each tick. The refusal lapses soon after the last call.

 private:
  Context& context_;
  Instant due_at_;
};

// What `BodyExchange` makes of a body that was checked before. It blocks.
PreparedBatch prepare_again(const Context& context, const Body& body);

}  // namespace pledger::validator
