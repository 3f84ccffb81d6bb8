// Turns proposals into the motions that governors sign.
#pragma once

#include "consortium/proposal.h"

namespace pledger::consortium {

// The ledger as of one seal. `pool` must be that of `fields`.
struct PublicView {
  const ledger::Fields& fields;
  const pool::State::Ptr& pool;
  // A time that the ledger has reached, and that is not ahead of the reader's own clock.
  uint64_t unix_time_ms = 0;
};

struct Governor {
  std::string name;
  crypto::SignerKey key;
};

std::vector<Governor> governors_of(const ledger::Fields& fields);
uint64_t act_count(const ledger::Fields& fields);  // With the genesis.
bool is_enacted(const PublicView& view, const ledger::Motion& motion);
bool is_deployed(const ledger::Fields& fields, const ledger::ContractId& contract);

// A raise gets a fresh nonce and, if it names no takers, every active bank.
Result<Proposal> propose(const PublicView& view, Measure measure,
                         uint64_t expires_unix_ms = kLastTimeMs);

// Fails with `wrong_ledger` or `out_of_turn` if the proposal can never be enacted: its id is used,
// what it changes has changed, by an act or a member's own lock, or it has expired by the view's
// time.
Result<> check_open(const PublicView& view, const Proposal& proposal);
// The ledger holds one end of a period at a time. An earlier end may take a later one's place,
// since that can be enacted again afterwards.
Result<> check_erases_no_end(const PublicView& view, const Measure& measure);

// Fails with `wrong_ledger`, `out_of_turn`, `no_change`, or the fault in the measure. It ignores a
// lock since the proposal was made, as banks of earlier releases do, so that their acts are read.
Result<ledger::Motion> motion_of(const PublicView& view, const Proposal& proposal);

struct Review {
  ledger::Motion motion;
  std::optional<notes::Amount> own_share;  // Of a raise that this member takes part in.
};

// What one member checks before it signs. Beyond motion_of, it refuses new names that could be
// taken for others, a change of keys whose notice has not run out, and an opening in the member's
// name that the member cannot read.
Result<Review> review(const PublicView& view, const Proposal& proposal,
                      const notes::ViewingKey& key);

// A bank's opening for a raise, still to be proved.
Result<pool::Unproved> take_up(const PublicView& view, const Proposal& proposal,
                               const notes::SpendingKey& key, notes::Amount share);

// Fails with `not_allowed` unless the key is a governor's, and as review does.
Result<ledger::Endorsement> endorse(const PublicView& view, const Proposal& proposal,
                                    const notes::SpendingKey& key);

// Unless the sound ones are a majority, it fails with `bad_signature`, naming the bank, or
// `under_signed`. The ledger checks again.
Result<ledger::Act> act_of(const PublicView& view, const Proposal& proposal,
                           const std::vector<ledger::Endorsement>& endorsements);

}  // namespace pledger::consortium
