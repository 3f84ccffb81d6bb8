#pragma once

#include "passphrase/passphrase.h"
#include "service/folder/config.h"

namespace pledger::service {

// Puts the seed of a stopped wallet or host under the passphrase that its configuration now names,
// and likewise the copies in its backups. Gives the number of those. It may be run again.
Result<size_t> change_passphrase(const Config& config, const passphrase::Source& old);

}  // namespace pledger::service
