#include "host/folder.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/clocks.h"
#include "base/parallel.h"
#include "service/folder/folder.h"
#include "service/folder/seed_file.h"
#include "wallet/store/database.h"

namespace pledger::host {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOperatorFile = "operator.hash";

bool is_there(const fs::path& path) {
  std::error_code unknown;
  return fs::exists(path, unknown) || unknown;
}

Result<> copy_back(const Config& config, const char* file) {
  return copy_large_file(config.common.backups.folder / file, config.common.data / file,
                         Access::owner_only, [] { return false; });
}

// It gives a warning, or nothing.
Result<std::string> restore_member(const MemberFolder& folder, const std::string& label,
                                   const Endings& endings) {
  const auto restored = folder.restore(std::nullopt, endings);
  if (!restored) {
    const auto& [code, why] = restored.error();
    if (code == "removed") return "";
    if (code == "not_found") return label + " is not restored: " + why;
    return fail(code, fmt::format("{} is not restored: {}. Run this again, after moving away any "
                                  "backup that never reads",
                                  label, why));
  }
  if (!restored->is_from_backup)
    return label + " has no whole backup, and is rebuilt from its seed";
  if (restored->passed_over.empty()) return "";
  return fmt::format("{} is restored from an older backup, since these are damaged: {}", label,
                     fmt::join(restored->passed_over, ", "));
}

// A file that is damaged is left out, since the members matter more.
Result<std::optional<Bytes>> read_backup_of(const char* name, const Config& config,
                                            const notes::Seed& seed,
                                            std::vector<std::string>& warnings) {
  auto sealed = read_if_there(config.common.backups.folder / name);
  if (!sealed || !*sealed) return sealed;
  std::optional<Bytes> content = unseal(seed, **sealed);
  if (!content)
    warnings.push_back(fmt::format("{} is damaged, so check the list of members", name));
  return content;
}

Result<Endings> restore_own_files(const Config& config, const service::OpenedSeed& own,
                                  std::vector<std::string>& warnings) {
  const fs::path& data = config.common.data;
  const auto there = read_if_there(data / service::kSeedFile);
  PLEDGER_TRY(there);
  if (there->value_or(own.sealed) != own.sealed)
    return fail("exists", data.string() + " holds another host's data");
  PLEDGER_TRY(write_file(data / service::kSeedFile, own.sealed, Access::owner_only));

  const auto invitations = read_backup_of(kInvitationsFile, config, own.seed, warnings);
  PLEDGER_TRY(invitations);
  if (*invitations) PLEDGER_TRY(SealedFile(data / kInvitationsFile, own.seed).write(**invitations));

  const auto saved = read_backup_of(kEndingsFile, config, own.seed, warnings);
  PLEDGER_TRY(saved);
  Result<Endings> endings = *saved ? decode<Endings>(**saved) : Endings();
  PLEDGER_TRY(endings);
  endings->rebuilt_ms = std::max(endings->rebuilt_ms + 1, wall_clock_ms());
  PLEDGER_TRY(SealedFile(data / kEndingsFile, own.seed).write(encode(*endings)));
  return endings;
}

Result<std::vector<std::string>> restore_data(const Config& config) {
  const fs::path& backups = config.common.backups.folder;
  service::Config of_backups = config.common;
  of_backups.data = backups;
  const auto own = service::open_seed(of_backups);
  PLEDGER_TRY(own);
  std::vector<std::string> warnings;
  const auto endings = restore_own_files(config, *own, warnings);
  PLEDGER_TRY(endings);
  const auto labels = labels_in(backups);
  PLEDGER_TRY(labels);
  std::vector<Result<std::string>> remarks(labels->size());
  for_each_index(labels->size(), 0, [&](size_t index) {
    const std::string& label = (*labels)[index];
    remarks[index] = restore_member({config, own->seed, label}, label, *endings);
  });
  for (const Result<std::string>& remark : remarks) {
    PLEDGER_TRY(remark);
    if (!remark->empty()) warnings.push_back(*remark);
  }
  if (wallet::check_backup_file(backups / kMailFile, key_for("mail", own->seed))) {
    PLEDGER_TRY(copy_back(config, kMailFile));
  } else {
    warnings.emplace_back("mail.db has no whole backup, so the host will read the ledger's past");
  }
  return warnings;
}

}  // namespace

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
