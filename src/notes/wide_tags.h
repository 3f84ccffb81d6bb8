// find_tags on processors that encrypt four AES blocks with one instruction. OpenSSL 3.0 does not
// use those instructions for single blocks, and finding tags is most of a wallet's work.
#pragma once

#include "notes/tag.h"

namespace pledger::notes {

// None if this processor lacks VAES or AVX-512.
std::optional<std::vector<TagHit>> find_tags_wide(std::span<const TagKey> keys,
                                                  std::span<const ledger::Salt> salts,
                                                  std::span<const ledger::Tag> tags);

}  // namespace pledger::notes
