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
};

struct Outcome {
  protocol::Answer answer = protocol::Answer::unknown;
  ledger::Receipt receipt;
};

using Respond = Callback<Outcome>;

}  // namespace pledger::validator
