#pragma once

#include "validator/context.h"

namespace pledger::validator {

// Chooses whom a validator that is behind asks for seals: peers of the nearest region that has
// them. When most of a region is behind, its validators tell each other how far they have come, and
// form a tree by their ids. Only its root goes abroad, so each seal crosses once, and each of the
// others copies from its parent, so none has more than two to serve.
//
// Nothing rests on what they say. One that gains too little from its neighbours asks anyone,
// unless the links are full and it still gains some.
class SealSources {
 public:
  SealSources(const Context& context, const ledger::SealHeader& head)
      : context_(context), head_(head), neighbours_(context.id_limit()) {}

  void tick(bool is_behind);
  void receive(ValidatorId from, const CatchingUp& news);

  // Those of `peers` that are worth asking for this seal. With none, it should wait.
  std::vector<ValidatorId> best_for(ledger::SealNumber seal, std::vector<ValidatorId> peers) const;
  bool is_far(ValidatorId peer) const;

 private:
  struct Neighbour {
    ledger::SealNumber head = 0;
    Instant behind_until;
  };

  std::optional<ledger::SealNumber> head_if_behind(ValidatorId peer) const;
  std::optional<ValidatorId> parent() const;

  const Context& context_;
  const ledger::SealHeader& head_;
  std::vector<Neighbour> neighbours_;
  ledger::SealNumber told_ = 0;
  Instant tell_at_;
  ledger::SealNumber head_at_review_ = 0;
  std::optional<Instant> review_at_;  // While it is behind.
  Instant gained_at_;
  Instant links_full_until_ = Instant::min();
  Instant alone_until_;
};

}  // namespace pledger::validator
