// Chaum and Pedersen's proof that key = x·G and product = x·base for one x, which it keeps secret.
// It is a real proof, not a mock.
#pragma once

#include "crypto/group.h"

namespace pledger::consortium {

struct EqualLogs {
  crypto::ScalarBytes challenge;
  crypto::ScalarBytes response;
  bool operator==(const EqualLogs&) const = default;
};

// The proof holds only in `context`.
EqualLogs prove_equal_logs(const crypto::Scalar& secret, const crypto::Point& base,
                           ByteView context);

bool has_equal_logs(const EqualLogs& proof, const crypto::Point& key, const crypto::Point& base,
                    const crypto::Point& product, ByteView context);

}  // namespace pledger::consortium
