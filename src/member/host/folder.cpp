#include "host/folder.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/clocks.h"
#include "base/parallel.h"
#include "crypto/hash.h"
#include "host/core/mailroom.h"
#include "service/folder/backup_folder.h"
#include "service/folder/folder.h"
#include "service/folder/seed_file.h"
#include "service/folder/unless_it_hangs.h"
#include "wallet/store/database.h"
#include "wallet/store/leftover_log.h"

namespace pledger::host {
namespace {

namespace fs = std::filesystem;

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
  if (folder.are_backups_in_doubt())
    return label + " is not restored, since it may have been removed: see `pledger host members`";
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

Result<> note_as_rebuilt(const fs::path& data) {
  const auto invitations = read_if_there(data / kInvitationsFile);
  const auto endings = read_file(data / kEndingsFile);
  const auto labels = labels_in(data);
  PLEDGER_TRY(invitations);
  PLEDGER_TRY(endings);
  PLEDGER_TRY(labels);
  return write_file(data / kAsRebuiltFile,
                    digest_of_host(invitations->value_or(Bytes()), *endings, labels->size()));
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
  PLEDGER_TRY(note_as_rebuilt(config.common.data));
  return warnings;
}

// Not so for a full disk, say, where the file is worth keeping.
bool is_damage(const Error& error) {
  return error.code == "wrong_key" || error.message == wallet::damaged_store().message ||
         error.message == wallet::unreadable_store().message;
}

// A mount that hangs must not keep the host from starting.
bool answers_soon(const fs::path& file) {
  std::stop_source impatient;
  impatient.request_stop();
  return service::unless_it_hangs([file] { return read_file(file); }, impatient.get_token())
      .has_value();
}

}  // namespace

Bytes digest_of_host(const Bytes& sealed_invitations, const Bytes& sealed_endings,
                     uint64_t members) {
  return encode(crypto::hash<Digest<struct HostTag>>("pledger.host.as_rebuilt", sealed_invitations,
                                                     sealed_endings, members));
}

Result<std::shared_ptr<wallet::Storage>> open_mail(const fs::path& data,
                                                   const notes::Seed& host_seed) {
  // A start reads all the tag keys, which are among the first rows that were written, and then
  // the mail that wallets had not saved, which is among the last.
  auto mail = wallet::open_database(data / kMailFile, key_for("mail", host_seed), {},
                                    {.read_ahead_bytes = 160 << 20});
  if (!mail && mail.error().code == "in_use")
    return fail("in_use", "another host is running on " + data.string());
  if (!mail) return fail(fault_of_mail());
  return mail;
}

Result<> remove_store(const fs::path& store) {
  for (const fs::path& file : {wallet::mark_of(store), wallet::log_of(store), store}) {
    if (std::error_code error; !fs::remove(file, error) && error)
      return fail("io", fmt::format("cannot remove {}: {}", file.string(), error.message()));
  }
  return {};
}

Result<> replace_damaged_mail(const Config& config, const notes::Seed& host_seed) {
  const fs::path mail = config.common.data / kMailFile;
  const crypto::Key key = key_for("mail", host_seed);
  const auto check = [&] {
    const Result<> checked = wallet::check_database(mail, key);
    return checked || is_damage(checked.error()) ? checked : Result<>();
  };
  if (service::passes_in_two_tries(check)) return {};
  PLEDGER_TRY(remove_store(mail));
  const fs::path& backups = config.common.backups.folder;
  const bool is_from_backup = !backups.empty() && answers_soon(backups / service::kSeedFile) &&
                              wallet::check_backup_file(backups / kMailFile, key) &&
                              copy_back(config, kMailFile);
  spdlog::warn("mail.db was damaged, so the host goes on from {}. Check its disk",
               is_from_backup ? "that file's backup" : "the ledger's beginning");
  return {};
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

service::Login new_operators_login(const fs::path& folder, const Config& config) {
  service::Login login = config::load<service::Login>(folder / kOperatorLoginFile)
                             .value_or(service::Login{{config.domain, config.common.listen.port},
                                                      service::kAuthorityFile});
  login.token = service::random_token();
  return login;
}

Result<> reset_operator(const fs::path& folder, const Config& config) {
  const service::Login login = new_operators_login(folder, config);
  PLEDGER_TRY(
      write_file(config.common.data / kOperatorFile, encode(service::hash_token(login.token))));
  return write_file(folder / kOperatorLoginFile, as_bytes(config::to_toml(login)),
                    Access::owner_only);
}

bool is_operators_token(const DataFolder& data, std::string_view token) {
  const auto hash = data.read(data.root() / kOperatorFile);
  return hash && *hash == encode(service::hash_token(token));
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
