#pragma once

#include "validator/context.h"

namespace pledger::validator {

// Fetches certified seals from the archives that this validator's operator has named. It is the
// last resort for history that the validators have lost, and no commit waits for it.
class ArchiveReader {
 public:
  explicit ArchiveReader(Context& context) : context_(context) {}

  // False if there is none, and for a moment after all have failed.
  bool is_worth_asking() const;

  // Gives the first of those seals, perhaps none, and no more once `max_bytes` is passed. `done`
  // runs on the node's loop in a later task, unless this is destroyed first.
  void read(ledger::SealNumber first, ledger::SealNumber last, size_t max_bytes,
            Callback<std::vector<ledger::SealFiles>> done);

 private:
  Context& context_;
  size_t turn_ = context_.self();  // Validators begin with different archives.
  Instant ask_again_at_;
  Instant complain_at_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
