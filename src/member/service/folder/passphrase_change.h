// A change of passphrase succeeds only once it has read every backup within reach, and has moved
// each that the old passphrase opens to this seed. After that the old one may be destroyed.
//
// Another copy of the wallet may share the backup folder. Its seed is sealed to other bytes, but so
// was this wallet's before a rebuild. If a backup with such bytes is newer than this wallet's seed
// file, they are the other copy's, and are left alone. Otherwise nothing tells, so they are moved.
// Every backup is named either way.
#pragma once

#include "passphrase/passphrase.h"
#include "service/folder/config.h"

namespace pledger::service {

struct PassphraseChange {
  std::vector<std::filesystem::path> changed;
  std::vector<std::filesystem::path> changed_in_doubt;  // They may be another copy's.
  std::vector<std::filesystem::path> of_other_copies;
  // The backups that are closed to both passphrases or to this user, as other wallets' are.
  std::vector<std::filesystem::path> closed;
};

// Puts the seed of a stopped wallet or host under the passphrase that its configuration now names,
// and likewise the copies in its backups. A second run does whatever is left.
Result<PassphraseChange> change_passphrase(const Config& config, const passphrase::Source& old);

}  // namespace pledger::service
