#pragma once

#include <set>

#include "relay/roster.h"

namespace pledger::relay {

// Learns of changes of the validators, by asking one after another. For one loop.
class SetFollower {
 public:
  using OnChange = std::function<void(const ledger::SharedSet&)>;

  // Updates prove themselves, so `anyone` need not check who answers. It has addresses for the
  // first `configured` ids, among which may be joiners that the set does not have yet. See
  // ledger::Grounds for `governors`, which is read afresh for each reply.
  SetFollower(Loop& loop, Upstream& anyone, size_t configured, Roster& roster,
              const std::optional<ledger::GovernorsHash>& governors, OnChange on_change);

 private:
  void keep_asking();
  void ask(ValidatorId id);

  Loop& loop_;
  Upstream& anyone_;
  const size_t configured_;
  Roster& roster_;
  const std::optional<ledger::GovernorsHash>& governors_;
  const uint64_t first_version_ = roster_.validators()->version();
  OnChange on_change_;
  size_t rounds_ = 0;
  std::optional<ValidatorId> last_answered_;  // Of the voters.
  std::set<ValidatorId> unreadable_;          // Those whose later release the log has named.
  Lifetime lifetime_;
};

}  // namespace pledger::relay
