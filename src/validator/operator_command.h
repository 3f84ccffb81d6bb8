// The operator's one command: a promise that few disks are old or empty, which lets a cluster
// restart with fewer validators. The validator's own signing key authenticates it.
#pragma once

#include "base/result.h"
#include "crypto/signature.h"
#include "ledger/types.h"
#include "net/http.h"
#include "order/types.h"

namespace pledger::validator {

inline constexpr const char* kMaxOldDisksPath = "/v1/max-old-disks";

// `challenge` comes from the validator's status, and works once.
net::HttpRequest lower_max_old_disks_request(const ledger::LedgerId& ledger,
                                             const crypto::Signer& validator, uint64_t challenge,
                                             order::NodeId count);

Result<order::NodeId> read_max_old_disks(const ledger::LedgerId& ledger,
                                         const crypto::SignerKey& validator, uint64_t challenge,
                                         ByteView body);

}  // namespace pledger::validator
