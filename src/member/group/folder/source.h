// The folder on which a command of folders.h runs, and the members' folders made from it.
#pragma once

#include "base/files.h"
#include "group/folder/folders.h"
#include "group/folder/member_disk.h"
#include "service/folder/folder.h"

namespace pledger::group {

using NewCertificates = std::optional<service::Certificates>;

// In the data of a member that has begun to go on alone, and not finished.
inline constexpr const char* kLeavingFile = "group.leaving";
// In the data of a wallet that has begun to form a group, and not finished.
inline constexpr const char* kFormingFile = "group.forming";

struct Source {
  std::filesystem::path config_file;
  std::filesystem::path folder;
  service::Config config;
  notes::Seed seed;
  const Kind& kind;

  static Result<Source> open(const std::filesystem::path& config_file,
                             const Kind& kind = wallets());
  Result<std::unique_ptr<Disk>> open_disk() const;
};

// A wallet, or a host.
class Kind {
 public:
  virtual ~Kind() = default;

  virtual std::string noun() const = 0;
  virtual unsigned ports() const = 0;  // In a row, for each member.
  virtual Result<service::Config> load_config(const std::filesystem::path& file) const = 0;
  // The source's settings, but for those in `changed`.
  virtual Result<> write_config(const Source& source, const service::Config& changed,
                                const std::filesystem::path& folder) const = 0;
  virtual StoreLayout stores(const Source& source) const = 0;
  // The operator's or administrator's, which commands use.
  virtual const char* login_file() const = 0;
  // The name under which a client reaches this member, and which the certificate must have.
  virtual Result<net::Address> address_for_clients(const Source& source,
                                                   const Seat& seat) const = 0;

  struct Founding {
    std::shared_ptr<wallet::Storage> main;
    // Makes every store the group's, in a way that leaves them fit to run on one machine.
    std::function<Result<>(const GroupId&)> found;
  };
  // Fails if it is running, or is not fit to form a group.
  virtual Result<Founding> open_for_forming(const Source& source) const = 0;

  // These three are for going on alone, and each may be repeated.
  virtual Result<std::shared_ptr<wallet::Storage>> open_main_as_it_is(
      const Source& source) const = 0;
  virtual Result<> mark_as_restored(const Source& source) const = 0;
  virtual Result<> finish_leaving(const Source& source, const service::Repair& restore) const = 0;
};

// Has the leader make it. See folders.h.
Result<Repaired> repair(const Source& source, const service::Repair& repair);

Result<bool> member_is_running(const Source& source);

std::filesystem::path data_of(const NewMember& member);
Result<> copy_if_there(const std::filesystem::path& from, const std::filesystem::path& to,
                       Access access = Access::owner_only);
Result<> remove_tree(const std::filesystem::path& path);
Result<> check_is_free(const std::filesystem::path& folder);

Result<> check_addresses(const Roster& roster, unsigned ports);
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
