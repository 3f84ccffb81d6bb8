#pragma once

#include "relay/config.h"

namespace pledger::relay {

// The file in the scratch folder that holds this validator's authority.
std::string authority_file(size_t validator);

// The text of haproxy.cfg. The paths in `config` must be absolute.
std::string haproxy_text(const Config& config);

}  // namespace pledger::relay
