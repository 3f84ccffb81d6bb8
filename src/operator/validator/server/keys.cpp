#include "validator/server/keys.h"

#include <sys/stat.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "base/files.h"
#include "crypto/random.h"
#include "net/identity_file.h"

namespace pledger::validator {
namespace {

constexpr uint8_t kVersion = 1;
constexpr uint8_t kSealedVersion = 2;  // Of the secrets, when they have a passphrase.

struct SavedSecrets {
  crypto::KeyBytes signer;
  crypto::KeyBytes envelope;
};

std::string to_json(const ledger::ValidatorInfo& info) {
  const nlohmann::ordered_json json{{"version", kVersion},
                                    {"name", info.name},
                                    {"operator", info.operator_name},
                                    {"signer", to_hex(info.signer)},
                                    {"envelope", to_hex(info.envelope)},
                                    {"authority", info.authority_pem}};
  return json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

template <class Key>
Key key_at(const nlohmann::json& json, const char* name) {
  const auto key = decode<Key>(from_hex(json.at(name).get<std::string>()).value_or(Bytes{}));
  if (!key) throw std::invalid_argument(std::string(name) + " is not 64 hexadecimal digits");
  return *key;
}

Result<Bytes> bytes_of(const SavedSecrets& secrets, const passphrase::Source& source) {
  if (!source.is_given()) return encode_versioned(kVersion, secrets);
  return passphrase::read_to_seal(source).map([&](const std::string& given) {
    return encode_versioned(
        kSealedVersion,
        passphrase::seal(given, crypto::random<passphrase::Salt>(), encode(secrets)));
  });
}

Result<SavedSecrets> read_secrets(const std::filesystem::path& file,
                                  const passphrase::Source& source) {
  const auto bytes = read_file(file);
  PLEDGER_TRY(bytes);
  const auto with_name = [&](const Error& error) {
    return Error{error.code, file.string() + ": " + error.message};
  };
  if (bytes->empty() || bytes->front() != kSealedVersion) {
    auto plain = decode_versioned<SavedSecrets>(kVersion, *bytes).map_error(with_name);
    if (!plain || !source.is_given()) return plain;
    return fail(
        "wrong_passphrase",
        file.string() +
            " has no passphrase yet: run `pledger validator change-passphrase` with no old one");
  }
  if (!source.is_given()) {
    return fail("wrong_passphrase",
                file.string() + " has a passphrase: name its file or its command");
  }
  const auto sealed =
      decode_versioned<passphrase::Sealed>(kSealedVersion, *bytes).map_error(with_name);
  PLEDGER_TRY(sealed);
  const Result<std::string> given = passphrase::read(source);
  PLEDGER_TRY(given);
  if (const auto plain = passphrase::unseal(*given, *sealed)) return decode<SavedSecrets>(*plain);
  return fail("wrong_passphrase", source.description() + " does not decrypt " + file.string());
}

}  // namespace

Result<ledger::ValidatorInfo> make_keys(const std::filesystem::path& folder,
                                        const std::string& name, const std::string& operator_name,
                                        const passphrase::Source& source) {
  if (std::error_code ignored; std::filesystem::exists(folder / kSecretsFile, ignored)) {
    return fail("keys_exist", folder.string() + " already holds keys; choose another folder");
  }
  const Secrets secrets{crypto::random_key(), crypto::random_key()};
  const auto saved = bytes_of({secrets.signer.reveal(), secrets.envelope.reveal()}, source);
  PLEDGER_TRY(saved);
  const net::Identity authority = net::make_authority(name);
  const auto certificate = net::issue(authority, {.name = name});
  PLEDGER_TRY(certificate);
  ledger::ValidatorInfo info{name, operator_name, crypto::Signer(secrets.signer).key(),
                             crypto::exchange_key(secrets.envelope), authority.certificate_pem};
  PLEDGER_TRY(net::write_identity(folder / kAuthorityFile, authority));
  PLEDGER_TRY(net::write_identity(folder / kCertificateFile, *certificate));
  PLEDGER_TRY(write_file(folder / kPublicFile, as_bytes(to_json(info))));
  PLEDGER_TRY(write_file(folder / kSecretsFile, *saved, Access::owner_only));
  return info;
}

Result<ledger::ValidatorInfo> read_public_file(const std::filesystem::path& file) {
  const auto bytes = read_file(file);
  PLEDGER_TRY(bytes);
  try {
    const auto json = nlohmann::json::parse(*bytes);
    if (json.at("version") != kVersion) throw std::invalid_argument("its version is not known");
    return ledger::ValidatorInfo{
        json.at("name"), json.at("operator"), key_at<crypto::SignerKey>(json, "signer"),
        key_at<crypto::ExchangeKey>(json, "envelope"), json.at("authority")};
  } catch (const std::exception& error) {
    return fail("malformed", file.string() + " is not a validator's public file: " + error.what());
  }
}

Result<Keys> read_keys(const std::filesystem::path& folder, const passphrase::Source& source) {
  const auto saved = read_secrets(folder / kSecretsFile, source);
  PLEDGER_TRY(saved);
  const auto certificate = net::IdentityFile::follow(folder / kCertificateFile);
  PLEDGER_TRY(certificate);
  return Keys{{crypto::Key(saved->signer), crypto::Key(saved->envelope)}, *certificate};
}

Result<> change_passphrase(const std::filesystem::path& folder, const passphrase::Source& old,
                           const passphrase::Source& next) {
  const std::filesystem::path file = folder / kSecretsFile;
  if (struct stat facts{}; ::stat(file.c_str(), &facts) == 0 && facts.st_uid != ::geteuid()) {
    return fail("wrong_user", file.string() +
                                  " is another user's, who could not read a new one: run this "
                                  "again with `sudo -u` and that user");
  }
  const auto secrets = read_secrets(file, old);
  if (!secrets) return read_secrets(file, next) ? Result<>() : fail(secrets.error());
  return bytes_of(*secrets, next).and_then([&](const Bytes& bytes) {
    return write_file(file, bytes, Access::owner_only);
  });
}

}  // namespace pledger::validator
