// The party's seed in a wallet's data folder. It rests encrypted under a passphrase that is kept
// elsewhere, so a copy of the folder alone opens nothing.
#pragma once

#include "notes/keys.h"
#include "passphrase/passphrase.h"
#include "service/folder/config.h"

namespace pledger::service {

inline constexpr const char* kSeedFile = "seed.sealed";

struct OpenedSeed {
  notes::Seed seed;
  // The file's bytes. Backups get these, since the file may go bad while the wallet runs.
  Bytes sealed;
  std::string passphrase;
};

inline passphrase::Source passphrase_of(const Config& config) {
  return {config.passphrase_file, config.passphrase_command};
}

// The bytes of its file.
Bytes seal_seed(const notes::Seed& seed, std::string_view passphrase, const passphrase::Salt& salt);
Result<> save_seed(const Config& config, const notes::Seed& seed);
// Fails with `wrong_passphrase`, among others.
Result<notes::Seed> load_seed(const Config& config);
Result<OpenedSeed> open_seed(const Config& config);
// The steps of that, for a caller with several files or passphrases.
Result<Bytes> read_sealed_seed(const Config& config);
Result<std::vector<std::string>> spellings_of(const passphrase::Source& source);
Result<OpenedSeed> unseal_seed(const Bytes& sealed, std::span<const std::string> passphrases);
Error wrong_passphrase(const Config& config, const passphrase::Source& source);
// Gives the file other bytes, so that the wallet takes no earlier backup for its own.
Result<> seal_afresh(const Config& config, const OpenedSeed& opened);
// For a command that writes the wallet's files. It refuses root if the wallet is another user's.
Result<> check_user_owns_wallet(const std::filesystem::path& config_file);
Result<> check_user_owns(const Config& config);

}  // namespace pledger::service
