// A change of passphrase succeeds only once it has read every backup within reach, and has moved
// each that the old passphrase opens to this seed. After that the old one may be destroyed.
#pragma once

#include "passphrase/passphrase.h"
#include "service/folder/config.h"

namespace pledger::service {

struct PassphraseChange {
  size_t backups_changed = 0;
  // The backups that are closed to both passphrases or to this user, as other wallets' are.
  std::vector<std::filesystem::path> closed;
};

// Puts the seed of a stopped wallet or host under the passphrase that its configuration now names,
// and likewise the copies in its backups. A second run does whatever is left.
Result<PassphraseChange> change_passphrase(const Config& config, const passphrase::Source& old);

}  // namespace pledger::service
