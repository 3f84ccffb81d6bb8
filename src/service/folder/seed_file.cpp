#include "service/folder/seed_file.h"

#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <absl/strings/ascii.h>

#include "base/codec.h"
#include "base/files.h"
#include "crypto/random.h"
#include "service/clerks/password.h"

namespace pledger::service {
namespace {

constexpr uint8_t kVersion = 1;
constexpr uint64_t kNonce = 0;  // A fresh salt gives each encryption a key of its own.

struct EncryptedSeed {
  Salt salt;
  Bytes ciphertext;
};

Result<crypto::Key> key_of_seed_file(const Config& config, const Salt& salt) {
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

Result<> save_seed(const Config& config, const notes::Seed& seed) {
  const auto salt = crypto::random<Salt>();
  const auto key = key_of_seed_file(config, salt);
  PLEDGER_TRY(key);
  const EncryptedSeed file{salt, crypto::encrypt(*key, kNonce, as_bytes(notes::export_seed(seed)))};
  return write_file(config.data / kSeedFile, encode_versioned(kVersion, file), Access::owner_only);
}

Result<notes::Seed> load_seed(const Config& config) {
  if (std::error_code error; !std::filesystem::exists(config.data / kSeedFile, error) && !error) {
    return fail("io", "cannot read " + (config.data / kSeedFile).string() +
                          ", which is missing. Restore a backup or, if this is a member of a "
                          "group, replace it with `pledger wallet group replace`");
  }
  const auto bytes = read_file(config.data / kSeedFile);
  PLEDGER_TRY(bytes);
  const auto file = decode_versioned<EncryptedSeed>(kVersion, *bytes);
  PLEDGER_TRY(file);
  const auto key = key_of_seed_file(config, file->salt);
  PLEDGER_TRY(key);
  const auto text = crypto::decrypt(*key, kNonce, file->ciphertext);
  if (!text) {
    return fail("wrong_passphrase", "the passphrase in " + config.passphrase_file.string() +
                                        " does not decrypt " + (config.data / kSeedFile).string());
  }
  return notes::import_seed(as_text(*text));
}

Result<> check_user_owns_wallet(const std::filesystem::path& config_file) {
  const auto config = config::load<Config>(config_file);
  PLEDGER_TRY(config);
  struct stat seed{};
  if (::geteuid() != 0 || ::stat((config->data / kSeedFile).c_str(), &seed) != 0 ||
      seed.st_uid == 0) {
    return {};
  }
  const passwd* owner = ::getpwuid(seed.st_uid);
  const std::string name = owner != nullptr ? owner->pw_name : "#" + std::to_string(seed.st_uid);
  return fail("wrong_user", "this wallet belongs to the user " + name +
                                ", and could not read the files that root writes. Nothing "
                                "was changed: run the command again after `sudo -u " +
                                name + "`");
}

}  // namespace pledger::service
