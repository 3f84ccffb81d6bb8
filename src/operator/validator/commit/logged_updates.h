#pragma once

#include <map>

#include "validator/context.h"

namespace pledger::validator {

// The updates of the validators' set that entries of the log record, committed or not.
class LoggedUpdates {
 public:
  // The context adopts those that the log itself shows to have committed.
  LoggedUpdates(Context& context, const order::Saved& saved);

  void follow(const order::Write& write);
  uint64_t version() const;  // Of the set after the latest of them. Zero if there is none.
  // The context's set, and those of them that follow it and are signed. It has the keys of all who
  // may have signed what the log holds.
  const ledger::ValidatorSet& signed_set() const;

 private:
  void note(order::Index index, const order::Entry& entry);

  const Context& context_;
  std::map<order::Index, ledger::SignedUpdate> updates_;
  mutable ledger::SharedSet signed_set_;
  mutable ledger::SharedSet made_from_;  // Null once the updates have changed since.
};

}  // namespace pledger::validator
