// An approver's vote stands while its proposal is open and the approver's warrant holds. A new
// format, or another list of exporters that is admitted first, calls for another act, which the
// wallet reviews and signs by itself.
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
  void add(const consortium::ProposalHash& proposal, const Warrant& approver);

 private:
  struct Vote {
    std::vector<Warrant> approvers;
    Bytes grounds{};  // What the act depended on when it was last signed.
  };

  void save(const consortium::ProposalHash& proposal);
  void forget(const consortium::ProposalHash& proposal);
  void forget_lapsed();
  void look_later();
  void look();
  void sign_again(const consortium::ProposalHash& proposal, const Slots::Slot& turn);
  void enact_if_carried(const consortium::ProposalHash& proposal);

  Context* context_ = nullptr;
  const Slots* turns_ = nullptr;
  std::map<consortium::ProposalHash, Vote> votes_;
  bool will_look_ = false;
};

}  // namespace pledger::service
