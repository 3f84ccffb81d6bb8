#pragma once

#include "base/codec.h"
#include "wallet/upgrade/version1.h"

namespace pledger::wallet {

// What release 0.1 stored for `count` committed draws, INV-1 onwards, by ana and approved by bo.
inline WriteBatch old_draws(uint64_t count) {
  WriteBatch batch;
  for (uint64_t at = 1; at <= count; ++at) {
    const version1::Request request{.ref = "INV-" + std::to_string(at), .amount = {int64_t(at)}};
    batch.tables["answers"][encode(request.operation, request.ref)] =
        encode(version1::RequestState{request, "ana+bo", at, Outcome::committed, at});
    const version1::Entry entry{at, at, at, version1::Decision{request, Outcome::committed},
                                "ana+bo"};
    batch.history.push_back({at, at, kCommittedLabel | label_of(request.operation),
                             request.ref + "\nana+bo\n", encode(entry)});
  }
  return batch;
}

}  // namespace pledger::wallet
