#pragma once

#include "base/loop.h"
#include "protocol/call.h"

namespace pledger::validator {

// Covers proofs and signatures too, unlike a record's id, so a forged copy cannot share the answer
// of the real one.
using SubmissionKey = Digest<struct SubmissionKeyTag>;

// A record of valid shape from a client.
struct Submission {
  SubmissionKey key;
  ledger::Record record;
  size_t bytes = 0;
  size_t cost = 1;  // In transactions, of which an act may hold hundreds.
  std::optional<ledger::Prepared::Effects> effects;  // Unless it is an act.
  bool is_from_afar = false;                         // See protocol::kFromAfarHeader.
};

// It checks every signature of an act, so that must have passed the Precheck first.
Result<Submission> submission_of(const ledger::LedgerId& ledger, ledger::Record record);

struct Outcome {
  enum class Source : uint8_t { ordering, precheck };

  protocol::Answer answer = protocol::Answer::unknown;
  ledger::Receipt receipt;
  Source source = Source::ordering;
};

using Respond = Callback<Outcome>;

}  // namespace pledger::validator
