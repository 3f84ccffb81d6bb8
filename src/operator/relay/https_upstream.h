#pragma once

#include "relay/upstream.h"

namespace pledger::relay {

enum class Trust : uint8_t {
  charter,  // Each validator must show a certificate from its own root.
  anyone,
};

// `configured` has addresses by id. Those of later joiners come from the ledger.
std::unique_ptr<Upstream> open_https_upstream(net::EventLoop& loop,
                                              std::vector<net::Address> configured, Trust trust);

}  // namespace pledger::relay
