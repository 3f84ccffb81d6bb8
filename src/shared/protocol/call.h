// What a wallet asks of a validator, and the answers.
#pragma once

#include "ledger/record.h"
#include "protocol/fetch.h"

namespace pledger::protocol {

// Asks how far the ledger has committed, as a quorum confirms after the call arrives.
struct Confirm {
  // If this is the next seal, the ledger closes it soon, even with nothing in it. The answer does
  // not wait for that.
  ledger::SealNumber wanted_seal = 0;
};

// Also asks whether a record would be taken: a validator whose disk has no room answers `busy`.
// No seal has this number, so none is closed for it.
inline constexpr Confirm kConfirmWithRoom{.wanted_seal = ~ledger::SealNumber{0}};

// A Fetch is answered with a Fetched, and the others with a Reply.
using Call = std::variant<Confirm, ledger::Record, Fetch>;

enum class Answer : uint8_t {
  judged,       // The committed order gave `receipt`.
  confirmed,    // To Confirm: `receipt.position` records have committed.
  invalid,      // Malformed, or a proof fails.
  unavailable,  // Not taken and not passed on: this validator has no quorum or is recovering.
  busy,         // Not taken and not passed on: a queue or the disk is full.
  unknown,      // Taken, with no outcome yet. Send the same bytes again.
};
constexpr Answer last_value(Answer) { return Answer::unknown; }

// Every reply has one size, so the relay cannot tell answers apart.
struct Reply {
  Answer answer = Answer::unknown;
  ledger::Receipt receipt;
  // The newest seal that the validator would serve, or 0. It vouches for a feed from a cache.
  ledger::SealNumber seal = 0;
  ledger::SealHash seal_hash;
  // Wallets choose validators and time their hedges by these two. The rest of a call's wait is time
  // on the network.
  uint32_t held_us = 0;        // How long the validator held this call.
  uint32_t usual_wait_us = 0;  // How long it has held records lately, or 0 if it has had none.
  // The newest seal that holds a ledger::PublicState, or 0. It may be later than `seal`.
  ledger::SealNumber state_seal = 0;
};

}  // namespace pledger::protocol
