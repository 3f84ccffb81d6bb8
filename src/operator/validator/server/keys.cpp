#include "validator/server/keys.h"

#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "base/files.h"
#include "net/identity_file.h"

namespace pledger::validator {
namespace {

constexpr uint8_t kVersion = 1;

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

}  // namespace

Result<ledger::ValidatorInfo> make_keys(const std::filesystem::path& folder,
                                        const std::string& name, const std::string& operator_name) {
  if (std::error_code ignored; std::filesystem::exists(folder / kSecretsFile, ignored)) {
    return fail("keys_exist", folder.string() + " already holds keys; choose another folder");
  }
  const Secrets secrets{crypto::random_key(), crypto::random_key()};
  const net::Identity authority = net::make_authority(name);
  const auto certificate = net::issue(authority, {.name = name});
  PLEDGER_TRY(certificate);
  ledger::ValidatorInfo info{name, operator_name, crypto::Signer(secrets.signer).key(),
                             crypto::exchange_key(secrets.envelope), authority.certificate_pem};
  PLEDGER_TRY(net::write_identity(folder / kAuthorityFile, authority));
  PLEDGER_TRY(net::write_identity(folder / kCertificateFile, *certificate));
  PLEDGER_TRY(write_file(folder / kPublicFile, as_bytes(to_json(info))));
  const SavedSecrets saved{secrets.signer.reveal(), secrets.envelope.reveal()};
  PLEDGER_TRY(
      write_file(folder / kSecretsFile, encode_versioned(kVersion, saved), Access::owner_only));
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

Result<Keys> read_keys(const std::filesystem::path& folder) {
  const auto bytes = read_file(folder / kSecretsFile);
  PLEDGER_TRY(bytes);
  const auto saved = decode_versioned<SavedSecrets>(kVersion, *bytes);
  if (!saved) {
    return fail(saved.error().code,
                (folder / kSecretsFile).string() + ": " + saved.error().message);
  }
  const auto certificate = net::IdentityFile::follow(folder / kCertificateFile);
  PLEDGER_TRY(certificate);
  return Keys{{crypto::Key(saved->signer), crypto::Key(saved->envelope)}, *certificate};
}

}  // namespace pledger::validator
