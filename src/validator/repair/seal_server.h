#pragma once

#include "validator/repair/pieces.h"

namespace pledger::validator {

// One reply is about this large, unless one seal is larger.
inline constexpr size_t kSealRunBytes = 1 << 20;
inline constexpr size_t kMaxSealsInRun = 256;

// Gives peers seals from the archive, which it reads off the loop.
class SealServer {
 public:
  SealServer(Context& context, std::shared_ptr<const store::Archive> archive,
             Callback<ledger::SealNumber> on_damage)
      : context_(context),
        archive_(std::move(archive)),
        on_damage_(std::move(on_damage)),
        sender_(context) {}

  void serve(ValidatorId from, const SealsWanted& wanted, ledger::SealNumber last,
             bool whole_history);

 private:
  Context& context_;
  std::shared_ptr<const store::Archive> archive_;
  Callback<ledger::SealNumber> on_damage_;
  PieceSender sender_;
  size_t reading_ = 0;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
