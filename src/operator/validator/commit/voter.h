#pragma once

#include "validator/batches/batch_jobs.h"
#include "validator/commit/ordering.h"
#include "validator/storage.h"

namespace pledger::validator {

// The validator's part in consensus: the core, its log, and the bodies that entries name. It lives
// on while the ledger is closed, mended or replaced, so no repair costs the validator its standing.
class Voter {
 public:
  // For as long as a replica lives.
  struct Listener {
    Callback<BodyId> body_held;
    std::function<bool()> is_behind;
  };

  Voter(Context& context, Storage& storage);  // It takes the log out of `storage`.

  // Says whether the message is of one of its kinds, and then takes what is in it.
  bool take(ValidatorId from, Message& message);
  void connection_closed(ValidatorId peer);
  void set_listener(std::optional<Listener> listener) { listener_ = std::move(listener); }

  BodyJobs& bodies() { return bodies_; }
  Ordering& ordering() { return ordering_; }
  const order::LinkWatch& links() const { return links_; }

 private:
  bool wants_bodies() const;
  void tick();

  Context& context_;
  std::optional<Listener> listener_;
  BodyJobs bodies_;
  Ordering ordering_;
  order::LinkWatch links_;
  BodyRefusal body_refusal_;
  Instant wanted_bodies_at_;
  Instant tick_due_;
  Alarm ticker_;
};

}  // namespace pledger::validator
