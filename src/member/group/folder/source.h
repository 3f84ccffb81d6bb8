// The wallet's folder on which a command of folders.h runs, and the members' folders made from it.
#pragma once

#include "base/files.h"
#include "group/folder/folders.h"
#include "service/folder/folder.h"

namespace pledger::group {

using NewCertificates = std::optional<service::Certificates>;

// In the data of a member that has begun to go on alone, and not finished.
inline constexpr const char* kLeavingFile = "group.leaving";
// In the data of a wallet that has begun to form a group, and not finished.
inline constexpr const char* kFormingFile = "group.forming";

struct Source {
  std::filesystem::path folder;
  service::Config config;
  notes::Seed seed;

  static Result<Source> open(const std::filesystem::path& config_file);
};

Result<bool> member_is_running(const Source& source);

std::filesystem::path data_of(const NewMember& member);
Result<> copy_if_there(const std::filesystem::path& from, const std::filesystem::path& to,
                       Access access = Access::owner_only);
Result<> remove_tree(const std::filesystem::path& path);
Result<> check_is_free(const std::filesystem::path& folder);

Result<> check_addresses(const Roster& roster);
// Gives seat `id` a new key, and returns it.
net::Identity fill_seat(Roster& roster, NodeId id, const net::Address& address);

// `certificates` are about to take the place of the source's.
Result<> write_login(const Source& source, const std::filesystem::path& to, const Member& member,
                     const NewCertificates& certificates = {});
// All but the store and the log, with each file that the configuration names. A passphrase that the
// source keeps outside its folder, as it should, must be put at the same path on the new machine.
Result<> write_folder(const Source& source, const NewMember& target, const Member& member,
                      const NewCertificates& certificates = {});

}  // namespace pledger::group
