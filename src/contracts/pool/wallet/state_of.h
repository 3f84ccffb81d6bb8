// The pool's state as of a seal that a wallet has read.
#pragma once

#include "base/check.h"
#include "contracts/pool/rules/state.h"
#include "wallet/sync/seal_view.h"

namespace pledger::pool {

// It is one object for all seals between two acts, so comparing pointers shows new terms.
inline const State::Ptr& state_of(const wallet::SealView& seal) {
  return seal.cache->get([&]() -> State::Ptr {
    Result<State::Ptr> state = State::read(seal.ledger, seal.fields, seal.members);
    PLEDGER_CHECK(state.has_value());  // The feed stops at an act that would break it.
    return *state;
  });
}

}  // namespace pledger::pool
