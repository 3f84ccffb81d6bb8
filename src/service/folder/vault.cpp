#include "service/folder/vault.h"

#include <absl/strings/ascii.h>

#include "base/files.h"
#include "crypto/hash.h"
#include "crypto/random.h"
#include "service/clerks/password.h"
#include "wallet/store/database.h"

namespace pledger::service {
namespace {

constexpr uint8_t kVersion = 1;
constexpr uint64_t kNonce = 0;  // A fresh salt gives each sealing a key of its own.

struct SealedSeed {
  Salt salt;
  Bytes sealed;
};

Result<crypto::Key> sealing_key(const Config& config, const Salt& salt) {
  const auto content = read_text_file(config.passphrase_file);
  PLEDGER_TRY(content);
  const std::string passphrase(absl::StripAsciiWhitespace(*content));
  if (!check_new_password(passphrase)) {
    return fail("weak_password",
                config.passphrase_file.string() + " must hold 12 to 256 characters");
  }
  return key_from_passphrase(passphrase, salt);
}

}  // namespace

Result<> seal_seed(const Config& config, const notes::Seed& seed) {
  const auto salt = crypto::random<Salt>();
  const auto key = sealing_key(config, salt);
  PLEDGER_TRY(key);
  const SealedSeed file{salt, crypto::encrypt(*key, kNonce, as_bytes(notes::export_seed(seed)))};
  return write_file(config.data / kSeedFile, encode_versioned(kVersion, file), Access::owner_only);
}

Result<notes::Seed> unseal_seed(const Config& config) {
  const auto bytes = read_file(config.data / kSeedFile);
  PLEDGER_TRY(bytes);
  const auto file = decode_versioned<SealedSeed>(kVersion, *bytes);
  PLEDGER_TRY(file);
  const auto key = sealing_key(config, file->salt);
  PLEDGER_TRY(key);
  const auto text = crypto::decrypt(*key, kNonce, file->sealed);
  if (!text) {
    return fail("wrong_passphrase", "the passphrase in " + config.passphrase_file.string() +
                                        " does not unseal " + (config.data / kSeedFile).string());
  }
  return notes::import_seed(as_text(*text));
}

Result<std::shared_ptr<wallet::Storage>> open_storage(const Config& config,
                                                      const notes::Seed& seed) {
  const crypto::Key key(crypto::hash<crypto::KeyBytes>("pledger.wallet.store", seed.reveal()));
  return wallet::open_database(config.data / kStoreFile, key);
}

}  // namespace pledger::service
