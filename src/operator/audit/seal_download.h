#pragma once

#include "ledger/seal.h"
#include "net/address.h"
#include "net/tls.h"

namespace pledger::audit {

// All three files of at least one seal from `first` on, out of one validator's feed. It blocks and
// checks nothing, which suits tools. A wallet needs wallet::SealFetch, which trusts no one source.
Result<std::vector<ledger::SealFiles>> download_seals(const net::Address& address,
                                                      const net::Tls& tls,
                                                      ledger::SealNumber first);

}  // namespace pledger::audit
