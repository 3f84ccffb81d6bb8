// An approver's vote stands while its proposal is open. A new format, or another list of exporters
// that is admitted first, calls for another act, which the wallet reviews and signs by itself.
#pragma once

#include "consortium/agenda.h"
#include "consortium/api/public_view.h"

namespace pledger::service {

// Used from the wallet's loop.
class StandingVotes {
 public:
  // `turns` are those of with_turn_to_post.
  Result<> open(Context& context, const Slots& turns);
  // The bank has posted its signature of this proposal.
  void add(const consortium::ProposalHash& proposal);

 private:
  void look_later();
  void look();
  void sign_again(const consortium::ProposalHash& proposal, const Slots::Slot& turn);
  void enact_if_carried(const consortium::ProposalHash& proposal);

  Context* context_ = nullptr;
  const Slots* turns_ = nullptr;
  // With what the act depended on when each was last signed.
  std::map<consortium::ProposalHash, Bytes> votes_;
  bool will_look_ = false;
};

}  // namespace pledger::service
