#pragma once

#include "protocol/scan_reply.h"
#include "relay/upstream.h"

namespace pledger::relay {

// A validator's reply of scan files, or of their headers.
struct SignedScans : protocol::ScanReply {
  ValidatorId signer = 0;
  std::string signature;
  bool is_certified = false;  // The present voters have certified the last seal, and so all.
};

// None unless the files are whole, a present validator has signed them, and any certificate holds.
// Of a summary it checks only the header.
std::optional<SignedScans> signed_scans_in(const ledger::ValidatorSet& validators,
                                           const protocol::FeedRange& range,
                                           const net::HttpResponse& reply);

inline protocol::FeedRange header_of(ledger::SealNumber seal) {
  return {.first = seal, .is_header_only = true, .with_certificate = true};
}

}  // namespace pledger::relay
