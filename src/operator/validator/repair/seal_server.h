#pragma once

#include "validator/history/seal_reader.h"
#include "validator/message_limits.h"
#include "validator/repair/fragments.h"

namespace pledger::validator {

// One reply is about this large, unless one seal is larger.
inline constexpr size_t kSealRunBytes = 1 << 20;

// Gives peers seals, whole or rebuilt from shards.
class SealServer {
 public:
  SealServer(Context& context, ReadSeals read, FragmentSender& sender)
      : context_(context), read_(std::move(read)), sender_(sender) {}

  // `reply` says what this validator has. The seals are put into it.
  void serve(ValidatorId from, const SealsWanted& wanted, SealCopies reply);

 private:
  void send(ValidatorId to, SealCopies reply);

  Context& context_;
  ReadSeals read_;
  FragmentSender& sender_;
  size_t reading_ = 0;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
