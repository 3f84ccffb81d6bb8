#include "host/folder.h"

#include <fmt/format.h>

#include "base/parallel.h"
#include "crypto/hash.h"
#include "crypto/random.h"
#include "service/folder/folder.h"
#include "service/folder/seed_file.h"
#include "wallet/store/database.h"

namespace pledger::host {
namespace {

namespace fs = std::filesystem;

constexpr uint8_t kSealedVersion = 1;
constexpr const char* kOperatorFile = "operator.hash";

struct SealedFile {
  Digest<struct SealedSaltTag> salt;
  Bytes ciphertext;

  crypto::Key key(const notes::Seed& host_seed) const { return key_for(as_text(salt), host_seed); }
};

bool is_there(const fs::path& path) {
  std::error_code unknown;
  return fs::exists(path, unknown) || unknown;
}

Result<> copy_back(const Config& config, const char* file) {
  return copy_large_file(config.common.backups.folder / file, config.common.data / file,
                         Access::owner_only, [] { return false; });
}

Result<std::vector<std::string>> restore_data(const Config& config) {
  const fs::path& backups = config.common.backups.folder;
  service::Config of_backups = config.common;
  of_backups.data = backups;
  const auto seed = service::load_seed(of_backups);
  PLEDGER_TRY(seed);
  if (is_there(config.common.data / service::kSeedFile) &&
      read_file(config.common.data / service::kSeedFile).value_or(Bytes()) !=
          read_file(backups / service::kSeedFile).value_or(Bytes())) {
    return fail("exists", config.common.data.string() + " holds another host's data");
  }
  PLEDGER_TRY(copy_back(config, service::kSeedFile));
  if (is_there(backups / kInvitationsFile)) PLEDGER_TRY(copy_back(config, kInvitationsFile));
  const auto labels = labels_in(backups);
  PLEDGER_TRY(labels);
  std::vector<std::string> warnings(labels->size());
  for_each_index(labels->size(), 0, [&](size_t index) {
    const std::string& label = (*labels)[index];
    const Result<bool> was_whole = MemberFolder(config, *seed, label).restore();
    if (was_whole.value_or(false)) return;
    warnings[index] = was_whole ? label + " has no whole backup, and is rebuilt from its seed"
                                : label + " is not restored: " + was_whole.error().message;
  });
  std::erase(warnings, "");
  if (wallet::check_backup_file(backups / kMailFile, key_for("mail", *seed))) {
    PLEDGER_TRY(copy_back(config, kMailFile));
  } else {
    warnings.emplace_back("mail.db has no whole backup, so the host will read the ledger's past");
  }
  return warnings;
}

}  // namespace

crypto::Key key_for(std::string_view purpose, const notes::Seed& host_seed) {
  return crypto::Key(
      crypto::hash<crypto::KeyBytes>("pledger.host", host_seed.reveal(), as_bytes(purpose)));
}

Result<> write_sealed(const fs::path& file, const notes::Seed& host_seed, ByteView content) {
  SealedFile sealed{crypto::random<decltype(SealedFile::salt)>()};
  sealed.ciphertext = crypto::encrypt(sealed.key(host_seed), 0, content);
  return write_file(file, encode_versioned(kSealedVersion, sealed), Access::owner_only);
}

Result<Bytes> read_sealed(const fs::path& file, const notes::Seed& host_seed) {
  const auto sealed = read_file(file).and_then(
      [](const Bytes& bytes) { return decode_versioned<SealedFile>(kSealedVersion, bytes); });
  PLEDGER_TRY(sealed);
  auto content = crypto::decrypt(sealed->key(host_seed), 0, sealed->ciphertext);
  if (!content) return fail("storage", file.string() + " is damaged, or is another host's");
  return std::move(*content);
}

Result<std::vector<std::string>> create_folder(const fs::path& folder, const Config& config,
                                               bool from_backups) {
  PLEDGER_TRY(check_settings(config));
  Config placed = config;
  service::Config& common = placed.common;
  common.data = fs::absolute(folder / common.data);
  if (is_there(folder / kConfigFile))
    return fail("exists", folder.string() + " already holds a host: choose another folder");
  Result<std::vector<std::string>> warnings;
  if (from_backups) {
    PLEDGER_TRY(warnings = restore_data(placed));
  } else if (!is_there(common.data / service::kSeedFile)) {
    PLEDGER_TRY(service::make_passphrase_if_absent(common));
    PLEDGER_TRY(service::save_seed(common, notes::random_seed()));
  }
  const auto certificates =
      service::Certificates::make(config.common, {config.domain, "*." + config.domain});
  PLEDGER_TRY(certificates);
  PLEDGER_TRY(certificates->write(folder, config.common));
  PLEDGER_TRY(reset_operator(folder, placed));
  PLEDGER_TRY(write_file(folder / kConfigFile, as_bytes(config::to_toml(config))));
  return warnings;
}

Result<> reset_operator(const fs::path& folder, const Config& config) {
  service::Login login = config::load<service::Login>(folder / kOperatorLoginFile)
                             .value_or(service::Login{{config.domain, config.common.listen.port},
                                                      service::kAuthorityFile});
  login.token = service::random_token();
  PLEDGER_TRY(
      write_file(config.common.data / kOperatorFile, encode(service::hash_token(login.token))));
  return write_file(folder / kOperatorLoginFile, as_bytes(config::to_toml(login)),
                    Access::owner_only);
}

bool is_operators_token(const Config& config, std::string_view token) {
  return read_file(config.common.data / kOperatorFile) == encode(service::hash_token(token));
}

Result<std::vector<std::string>> labels_in(const fs::path& top) {
  std::vector<std::string> labels;
  if (!is_there(top / kMembersFolder)) return labels;
  std::error_code error;
  for (fs::directory_iterator entry(top / kMembersFolder, error);
       !error && entry != fs::directory_iterator(); entry.increment(error)) {
    if (const std::string name = entry->path().filename(); check_label(name))
      labels.push_back(name);
  }
  if (error) return fail("io", fmt::format("cannot read {}: {}", top.string(), error.message()));
  std::ranges::sort(labels);
  return labels;
}

}  // namespace pledger::host
