#pragma once

#include "validator/commit/ordering.h"

namespace pledger::validator {

// Finds out when the ledger may move to the format that an act has named. A validator stops at a
// format that it does not know, so the leader waits until every voter says that it can write it.
class FormatSwitch {
 public:
  FormatSwitch(Context& context, const Ordering& ordering, const Head& head, Task switch_due);

  void receive(ValidatorId from, const FormatReport& report);
  void tick();

  // On the leader: the format to which the next seal should raise the ledger.
  std::optional<ledger::Format> due() const;
  // On the leader: the names of the voters that a switch is waiting for.
  std::vector<std::string> awaited() const;

 private:
  struct Heard {
    ledger::Format newest{};
    Instant at;
  };

  bool is_wanted() const { return head_.wanted_format > head_.format; }
  bool can_write_it(ValidatorId id) const;

  Context& context_;
  const Ordering& ordering_;
  const Head& head_;
  Task switch_due_;
  std::map<ValidatorId, Heard> heard_;
  Instant report_at_;
};

}  // namespace pledger::validator
