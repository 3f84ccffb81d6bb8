// A wallet and its workers each have a key of their own, and trust only the other end's.
#pragma once

#include "net/tls.h"

namespace pledger::provers {

// Writes a new key, and its certificate beside it. Returns the certificate's path.
Result<std::filesystem::path> make_key(const std::filesystem::path& key);

// `pinned` has the certificates of the other end, one after another.
Result<net::Tls> read_pinned_tls(const std::filesystem::path& key,
                                 const std::filesystem::path& pinned);

}  // namespace pledger::provers
