// Makes a wallet on one machine the first member of a group.
#include <fmt/format.h>

#include "crypto/random.h"
#include "group/entries.h"
#include "group/folder/member_disk.h"
#include "group/folder/source.h"
#include "service/folder/store_file.h"

namespace pledger::group {
namespace {

namespace fs = std::filesystem;

// What kFormingFile holds.
struct Forming {
  GroupId group;
  std::string plan;
  NewCertificates unused{};  // Release 0.4 kept them here.
};

std::string plan_of(const NewGroup& group) {
  std::string plan = "member 0 at " + to_string(group.first);
  for (const NewMember& other : group.others) {
    plan += fmt::format(", {} for {}", fs::absolute(other.folder).lexically_normal().string(),
                        to_string(other.address));
  }
  for (const std::string& host : group.hosts) plan += ", a certificate for " + host;
  return plan;
}

Result<> make_log(const fs::path& data, const GroupId& group) {
  PLEDGER_TRY(remove_tree(data / kLogFolder));
  return store::open_folder(data / kLogFolder).and_then([&](const auto& folder) {
    return found_log(*folder, group);
  });
}

// Every member shows clerks the same certificate, so that one address can stand in front of them.
Result<NewCertificates> prepare_certificate(const Source& source, const Roster& roster,
                                            std::vector<std::string> hosts) {
  if (!hosts.empty()) {
    for (const Seat& seat : roster.seats) hosts.push_back(seat.address.host);
    return service::Certificates::make(source.config, hosts);
  }
  const auto certificate = read_text_file(source.config.certificate);
  PLEDGER_TRY(certificate);
  for (const Seat& seat : roster.seats) {
    const auto called = source.kind.address_for_clients(source, seat);
    PLEDGER_TRY(called);
    if (net::names_host(*certificate, called->host)) continue;
    return fail("bad_host",
                fmt::format("the wallet's certificate does not name {}. Put one in its place that "
                            "names every member, or have one made: give --host for each other "
                            "name by which clerks reach the wallet",
                            called->host));
  }
  return std::nullopt;
}

// These are written only once the wallet is a member, which is too late to refuse. So each is first
// replaced by itself.
Result<> check_can_replace_files(const Source& source, const NewCertificates& certificates) {
  std::vector<fs::path> files{source.folder / source.kind.login_file()};
  if (certificates) {
    files.insert(files.end(), {source.config.certificate, source.folder / service::kAuthorityFile,
                               source.folder / service::kAuthorityKeyFile});
  }
  for (const fs::path& file : files) {
    const bool is_public = file.filename() == service::kAuthorityFile;
    const auto copied =
        copy_if_there(file, file, is_public ? Access::everyone : Access::owner_only);
    if (copied) continue;
    return fail(copied.error().code, copied.error().message +
                                         ". Forming replaces that file, so nothing was changed, "
                                         "and the wallet can be started as it was");
  }
  return {};
}

Result<Kind::Founding> open_for_forming(const Source& source) {
  if (!service::is_in_group(source.config.data)) return source.kind.open_for_forming(source);
  return fail("exists", "this " + source.kind.noun() + " is a member of a group already");
}

fs::path partial_of(const NewMember& member) {
  return (member.folder / "").parent_path().concat(".partial");
}

// Under a name of its own, so that half a folder is never started, and never in a second try's way.
Result<> write_founder(const Source& source, wallet::Storage& storage, const NewMember& target,
                       const Member& member, const NewCertificates& certificates) {
  const NewMember partial{target.address, partial_of(target)};
  PLEDGER_TRY(remove_tree(partial.folder));
  PLEDGER_TRY(write_folder(source, partial, member, certificates));
  PLEDGER_TRY(storage.back_up(data_of(partial) / source.kind.stores(source).main.path.filename()));
  return make_log(data_of(partial), member.roster.group);
}

Result<Forming> load_forming(const Source& source) {
  return read_file(source.config.data / kFormingFile).and_then(decode<Forming>);
}

// A folder from a try that did not make this wallet a member belongs to a group that never served.
Result<> discard_earlier_try(const Source& source, const NewMember& target) {
  const auto forming = load_forming(source);
  const auto member = MemberFile(data_of(target), source.seed).load();
  if (!forming || !member || member->roster.group != forming->group) return {};
  PLEDGER_TRY(remove_tree(partial_of(target)));
  PLEDGER_TRY(rename_durably(target.folder, partial_of(target)));
  return remove_tree(partial_of(target));
}

Result<> check_same_plan(const Source& source, const NewGroup& group) {
  const auto forming = load_forming(source);
  PLEDGER_TRY(forming);
  if (forming->plan == plan_of(group)) return {};
  return fail("exists", fmt::format("an interrupted form has made {}. Finish it with the same "
                                    "--members, --into and --host",
                                    forming->plan));
}

// What clerks see changes only once the wallet is a member.
Result<> finish_forming(const Source& source, const Member& member,
                        const NewCertificates& certificates) {
  PLEDGER_TRY(MemberFile(source.config.data, source.seed).save(member));
  PLEDGER_TRY(write_login(source, source.folder, member, certificates));
  if (certificates) PLEDGER_TRY(certificates->write(source.folder, source.config));
  PLEDGER_TRY(remove_tree(source.config.data / kFormingFile));
  return sync_folder_of(source.config.data / kFormingFile);
}

}  // namespace

Result<> form(const fs::path& config_file, const NewGroup& group, const Kind& kind) {
  const auto source = Source::open(config_file, kind);
  PLEDGER_TRY(source);
  const fs::path& data = source->config.data;
  // This member has never started, so that group never served, and it can be begun afresh.
  if (is_forming(data)) {
    PLEDGER_TRY(check_same_plan(*source, group));
    PLEDGER_TRY(remove_tree(data / service::kMemberFile));
  }
  const net::Address& listen = source->config.listen;
  if (group.first.port != listen.port) {
    return fail("bad_address", fmt::format("the first address is this {}'s, which listens at {}",
                                           kind.noun(), to_string(listen)));
  }
  Roster roster{crypto::random<GroupId>(), std::vector<Seat>(kMembers)};
  std::array<net::Identity, kMembers> authorities{fill_seat(roster, 0, group.first)};
  for (NodeId id = 1; id < kMembers; ++id) {
    authorities[id] = fill_seat(roster, id, group.others[id - 1].address);
  }
  PLEDGER_TRY(check_addresses(roster, kind.ports()));
  const auto founding = open_for_forming(*source);
  PLEDGER_TRY(founding);
  for (const NewMember& other : group.others) PLEDGER_TRY(discard_earlier_try(*source, other));
  for (const NewMember& other : group.others) PLEDGER_TRY(check_is_free(other.folder));
  const auto certificates = prepare_certificate(*source, roster, group.hosts);
  PLEDGER_TRY(certificates);
  PLEDGER_TRY(check_can_replace_files(*source, *certificates));
  PLEDGER_TRY(write_file(data / kFormingFile, encode(Forming{roster.group, plan_of(group)}),
                         Access::owner_only));
  PLEDGER_TRY(founding->found(roster.group));
  Result<> written = make_log(data, roster.group);
  for (NodeId id = 1; id < kMembers && written; ++id) {
    written = write_founder(*source, *founding->main, group.others[id - 1],
                            {id, authorities[id], roster}, *certificates);
  }
  for (const NewMember& other : group.others) {
    if (written) written = rename_durably(partial_of(other), other.folder);
    if (!written) (void)remove_tree(partial_of(other));  // Otherwise the next try does.
  }
  PLEDGER_TRY(written);
  PLEDGER_TRY(remove_tree(data / kLeavingFile));
  // After a failure up to here the wallet still runs on one machine, as it did.
  return finish_forming(*source, {0, authorities[0], roster}, *certificates);
}

bool is_forming(const fs::path& data) {
  std::error_code missing;
  return service::is_in_group(data) && fs::exists(data / kFormingFile, missing);
}

}  // namespace pledger::group
