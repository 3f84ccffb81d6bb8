#pragma once

#include <map>

#include "validator/context.h"

namespace pledger::validator {

// Says whether a snapshot is worth fetching, which it is only if enough voters can vouch for it.
// Otherwise a validator replays the certified seals, which is slow but takes nobody's word. This
// outlasts a replica, so that a giver whose snapshot failed cannot interrupt that for ever.
class SnapshotGivers {
 public:
  explicit SnapshotGivers(Context& context) : context_(context) {}

  // Asks the peers how far their snapshots reach, unless it has just done so.
  void call_roll();
  bool awaits_answers() const { return context_.now() < answered_by_; }  // To its first call.
  void heard(ValidatorId peer, ledger::Position snapshot_end, bool is_ahead);
  bool is_worth_fetching(ValidatorId giver, ledger::Position snapshot_end) const;
  // Whether so many voters have lately said that they have none that the rest are too few. One that
  // is ahead of this validator has not lost the ledger, and so does not count.
  bool are_too_few() const;
  void failed(ValidatorId giver, Duration spent);

  // No certificate covers the seals that a recovery act brings until its epoch has begun, and a
  // snapshot may be among them. A voter that is past them has judged them again. Once as many are
  // as must vouch for the nullifiers, the last of those seals proves a snapshot too.
  void heard_head(ValidatorId peer, ledger::SealNumber head);
  std::optional<ledger::KeptSeal> vouched_kept_seal() const;

 private:
  struct Peer {
    ledger::Position snapshot_end = 0;
    bool is_ahead = false;
    Instant heard_until;  // Its answer counts until then.
    Instant shunned_until;
    Duration shunned_for{};
    ledger::Epoch has_begun = 0;  // The newest epoch whose first seals it has said that it has.
  };

  Context& context_;
  std::map<ValidatorId, Peer> peers_;
  Instant call_at_;
  Instant answered_by_;
};

}  // namespace pledger::validator
