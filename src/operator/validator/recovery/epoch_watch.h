#pragma once

#include "validator/recovery/outage.h"
#include "validator/recovery/testimony.h"
#include "validator/supervisor.h"

namespace pledger::validator {

// A running validator's part in a recovery. It says when one is needed, gives the drafter its
// testimony, and has the disk opened again whenever new_epoch.h has work to do on it.
class EpochWatch {
 public:
  EpochWatch(Context& context, const Supervisor& supervisor);

  const std::optional<std::string>& needs_recovery() const { return outage_.cause(); }
  void testify(ByteView request, HttpRespond respond);
  void serve_feed(ByteView request, HttpRespond respond) const;
  void check_shards(ByteView request, HttpRespond respond) const;

 private:
  struct Asker {
    order::Index sealed = 0;
    ledger::Epoch epoch = 0;
  };

  void tick();
  std::optional<Asker> asker_of(ByteView summons) const;  // None unless it is a validator.
  Testimony without_log() const;
  ledger::SharedSet set_before_unsettled_act() const;
  // A log of a later epoch than `asker_in` is given as blank.
  void give_testimony(order::Index sealed, ledger::Epoch asker_in, HttpRespond respond) const;

  Context& context_;
  const Supervisor& supervisor_;
  Outage outage_;
  ledger::Epoch reopened_in_ = 0;
  Alarm ticker_;
};

}  // namespace pledger::validator
