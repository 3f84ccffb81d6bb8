#include "group/folder/folders.h"

#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/files.h"
#include "crypto/random.h"
#include "group/entries.h"
#include "group/folder/member_disk.h"
#include "group/folder/repair_file.h"
#include "net/http_client.h"
#include "service/clerks/provenance.h"
#include "service/client/login.h"
#include "service/folder/folder.h"
#include "service/folder/seed_file.h"
#include "service/folder/store_file.h"
#include "wallet/marks.h"

namespace pledger::group {
namespace {

namespace fs = std::filesystem;

using NewCertificates = std::optional<service::Certificates>;

// In the data of a member that has begun to go on alone, and not finished.
constexpr const char* kLeavingFile = "group.leaving";
// In the data of a wallet that has begun to form a group, and not finished. It holds a Forming.
constexpr const char* kFormingFile = "group.forming";
// In a new member's folder, if the certificate that clerks see is the company's own.
constexpr const char* kCompanyAuthorityFile = "admin-authority.pem";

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

// An existing wallet's folder.
struct Source {
  fs::path folder;
  service::Config config;
  notes::Seed seed;

  static Result<Source> open(const fs::path& config_file) {
    const auto config = config::load<service::Config>(fs::absolute(config_file));
    PLEDGER_TRY(config);
    return service::load_seed(*config).map([&](const notes::Seed& seed) {
      return Source{fs::absolute(config_file).parent_path(), *config, seed};
    });
  }
};

fs::path data_of(const NewMember& member) { return member.folder / service::Config().data; }

Result<> copy_if_there(const fs::path& from, const fs::path& to,
                       Access access = Access::owner_only) {
  std::error_code missing;
  if (!fs::is_regular_file(from, missing)) return {};
  return read_file(from).and_then(
      [&](const Bytes& content) { return write_file(to, content, access); });
}

Result<> remove_tree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (!error) return {};
  return fail("storage", fmt::format("cannot remove {}: {}", path.string(), error.message()));
}

Result<> check_is_free(const fs::path& folder) {
  std::error_code error;
  if (!fs::exists(folder, error) || fs::is_empty(folder, error)) return {};
  return fail("exists", folder.string() + " is not empty: choose another folder");
}

Result<> check_addresses(const Roster& roster) {
  for (const Seat& seat : roster.seats) {
    const auto overlaps = [&](const Seat& other) {
      return &other != &seat && (other.address == seat.address || other.address == seat.peer());
    };
    if (seat.address.port == 0 || seat.peer().port == 0 ||
        std::ranges::any_of(roster.seats, overlaps)) {
      return fail("bad_address",
                  fmt::format("the member at {} needs that port and the next to itself",
                              to_string(seat.address)));
    }
  }
  return {};
}

// Gives seat `id` a new key, and returns it.
net::Identity fill_seat(Roster& roster, NodeId id, const net::Address& address) {
  net::Identity authority = net::make_authority(fmt::format("wallet group member {}", id));
  roster.seats[id].address = address;
  roster.seats[id].authority_pem = authority.certificate_pem;
  return authority;
}

// `certificates` are about to take the place of the source's.
Result<> write_login(const Source& source, const fs::path& to, const Member& member,
                     const NewCertificates& certificates = {}) {
  std::error_code missing;
  if (!fs::exists(source.folder / service::kAdminLoginFile, missing)) return {};
  auto login = config::load<service::Login>(source.folder / service::kAdminLoginFile);
  PLEDGER_TRY(login);
  login->authority = service::kAuthorityFile;
  if (const auto company = service::company_authority(source.folder, source.config);
      company && *company != service::kAuthorityFile && !certificates) {
    login->authority = *company;
    if (to != source.folder) {  // It is for another machine.
      login->authority = kCompanyAuthorityFile;
      PLEDGER_TRY(copy_if_there(source.folder / *company, to / kCompanyAuthorityFile));
    }
  }
  login->wallet = member.roster.seats[member.self].address;
  login->others.clear();
  for (const Seat& seat : member.roster.seats) {
    if (seat.address != login->wallet) login->others.push_back(seat.address);
  }
  return write_file(to / service::kAdminLoginFile, as_bytes(config::to_toml(*login)),
                    Access::owner_only);
}

// All but the store and the log, with each file that the configuration names. A passphrase that the
// source keeps outside its folder, as it should, must be put at the same path on the new machine.
Result<> write_folder(const Source& source, const NewMember& target, const Member& member,
                      const NewCertificates& certificates = {}) {
  service::Config config = source.config;
  config.data = service::Config().data;
  config.listen.port = target.address.port;
  if (!config.listen.is_wildcard()) config.listen.host = target.address.host;
  for (const config::Setting& setting : settings_of(config)) {
    auto* const* path = std::get_if<fs::path*>(&setting.value);
    if (path == nullptr || !(*path)->is_absolute()) continue;
    if (*path == &config.backups.folder) {  // It may be a mount that hangs.
      const fs::path within = (*path)->lexically_relative(fs::absolute(source.folder));
      if (!within.empty() && *within.begin() != "..") **path = within;
      continue;
    }
    std::error_code missing;
    fs::path inside = fs::relative(**path, source.folder, missing);  // It resolves links and `..`.
    if (inside.empty() || *inside.begin() == "..") {
      if (*path == &config.passphrase_file || !fs::is_regular_file(**path, missing)) continue;
      inside = fs::path(setting.key).replace_extension((*path)->extension());
    }
    PLEDGER_TRY(copy_if_there(**path, target.folder / inside));
    **path = inside;
  }
  for (const char* name : {service::kAuthorityFile, service::kAuthorityKeyFile}) {
    PLEDGER_TRY(copy_if_there(source.folder / name, target.folder / name));
  }
  if (certificates) PLEDGER_TRY(certificates->write(target.folder, config));
  PLEDGER_TRY(
      copy_if_there(source.config.data / service::kSeedFile, data_of(target) / service::kSeedFile));
  PLEDGER_TRY(MemberFile(data_of(target), source.seed).save(member));
  PLEDGER_TRY(write_login(source, target.folder, member, certificates));
  return write_file(target.folder / service::kConfigFile, as_bytes(config::to_toml(config)));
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
    if (net::names_host(*certificate, seat.address.host)) continue;
    return fail("bad_host",
                fmt::format("the wallet's certificate does not name {}. Put one in its place that "
                            "names every member, or have one made: give --host for each other "
                            "name by which clerks reach the wallet",
                            seat.address.host));
  }
  return std::nullopt;
}

// These are written only once the wallet is a member, which is too late to refuse. So each is first
// replaced by itself.
Result<> check_can_replace_files(const Source& source, const NewCertificates& certificates) {
  std::vector<fs::path> files{source.folder / service::kAdminLoginFile};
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

Result<std::shared_ptr<wallet::Storage>> open_for_forming(const Source& source) {
  if (service::is_in_group(source.config.data)) {
    return fail("exists", "this wallet is a member of a group already");
  }
  PLEDGER_TRY(service::check_store_is_there(source.config.data));
  auto storage = service::open_storage(source.config.data, source.seed);
  const auto provenance =
      storage.and_then([](const auto& opened) { return service::Provenance::load(*opened); });
  PLEDGER_TRY(provenance);
  if (provenance->stage == service::Provenance::Stage::current) return storage;
  return fail("restored", "this wallet was restored: run it and confirm its clerks first");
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
  PLEDGER_TRY(storage.back_up(data_of(partial) / service::kStoreFile));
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

// The answer only decides refusals, so it needs no proof of who gave it.
Result<net::HttpResponse> ask(const net::Tls& tls, const net::Address& address, const char* path) {
  return net::fetch(address, tls, {.target = path}, std::chrono::seconds(3));
}

Result<net::Tls> tls_for_asking() {
  return net::Tls::make({.any_host = true, .admits_strangers = true});
}

// Null if no member answers there.
Result<nlohmann::json> ask_status_at(const net::Address& address) {
  const auto tls = tls_for_asking();
  PLEDGER_TRY(tls);
  const auto response = ask(*tls, address, "/groupz");
  if (!response) return nlohmann::json();
  auto status = nlohmann::json::parse(response->body, nullptr, false);
  return status.is_object() && status.contains("member") ? status : nlohmann::json();
}

// Null if that member does not answer at its address.
Result<nlohmann::json> ask_status(const Roster& roster, NodeId id) {
  return ask_status_at(roster.seats[id].address).map([&](const nlohmann::json& status) {
    return !status.is_null() && status["member"] == id ? status : nlohmann::json();
  });
}

// If another member answers at its address, the two may have been given each other's machines.
Result<> check_is_gone(const Roster& roster, NodeId id) {
  net::Address address = roster.seats[id].address;
  auto status = ask_status_at(address);
  PLEDGER_TRY(status);
  for (NodeId other = 0; other < kMembers; ++other) {
    if (other == id || (*status)["member"] != other) continue;
    address = roster.seats[other].address;
    status = ask_status_at(address);
    break;
  }
  PLEDGER_TRY(status);
  if ((*status)["member"] != id) return {};
  return fail("alive", fmt::format("member {} is running at {}, so nothing was changed. If it is "
                                   "really to be given up, stop it first",
                                   id, to_string(address)));
}

Result<bool> member_is_running(const Source& source) {
  const auto disk = open_member_disk(source.config.data, source.seed);
  if (!disk && disk.error().code != "in_use") return fail(disk.error());
  return !disk;
}

auto refusal_for_blank(NodeId blank, NodeId replaced) {
  return fail("alone", fmt::format("member {} is blank, and a new member needs both others, so "
                                   "nothing was changed. Bring member {} back. If it is lost, stop "
                                   "member {} and run `pledger wallet group go-alone` on member {}",
                                   blank, replaced, blank, 0 + 1 + 2 - blank - replaced));
}

Result<LogExtent> ask_extent(const Source& source, const Seat& seat) {
  return tls_for_asking()
      .and_then([&](const net::Tls& tls) { return ask(tls, seat.address, kExtentPath); })
      .and_then([&](const auto& answer) { return decrypt(key_of_group(source.seed), answer.body); })
      .and_then(decode<LogExtent>);
}

// A replaced member that runs again is never told so, and its address may lead to its successor.
Result<> check_is_not_replaced(const Source& source, const Member& member) {
  const auto tls = tls_for_asking();
  PLEDGER_TRY(tls);
  Roster newest = member.roster;
  for (const Seat& seat : member.roster.seats) {
    const auto theirs = ask(*tls, seat.address, kRosterPath)
                            .and_then([&](const auto& answer) {
                              return decrypt(key_of_group(source.seed), answer.body);
                            })
                            .and_then(decode<Roster>);
    if (theirs) newest.merge(*theirs);
  }
  if (newest.seats[member.self].authority_pem == member.authority.certificate_pem) return {};
  return fail(
      "replaced",
      "this member has itself been replaced, so nothing was changed. Wipe this machine, and "
      "run this on one of the present members");
}

// The taker's store must reach the start of its log. If the giver's log ends before that, neither
// has the entries between, and no leader that they elect can change that.
Result<> check_can_give_copy(const Source& source, const Roster& roster, NodeId giver,
                             NodeId taker) {
  // In this order, so that a group which is moving on is not refused.
  const auto wanted = ask_extent(source, roster.seats[taker]);
  const auto held = ask_extent(source, roster.seats[giver]);
  if (!wanted || !held || held->last >= wanted->base) return {};
  return fail("alone",
              fmt::format("member {0} needs a copy of the store, and member {1} is too far behind "
                          "to give one, so nothing was changed. Bring member {2} back. If it is "
                          "lost, restore a backup, or stop both and run `pledger wallet group "
                          "go-alone` on member {1}",
                          taker, giver, 0 + 1 + 2 - taker - giver));
}

// A new member's disk is blank, so it counts only once the other two have elected a leader.
Result<> check_two_are_left(const Source& source, const Member& survivor, NodeId replaced) {
  auto own = ask_status(survivor.roster, survivor.self);
  PLEDGER_TRY(own);
  const bool answers = !own->is_null();
  // Whether or not it answers, since its successor may have its address.
  if (member_is_running(source) == false) {
    return fail("stopped",
                "this member is stopped, and a new member needs both others, so nothing was "
                "changed. Start it, and run this again");
  }
  PLEDGER_TRY(check_is_not_replaced(source, survivor));
  if ((*own)["blank"] == true) return refusal_for_blank(survivor.self, replaced);
  const NodeId third = 0 + 1 + 2 - survivor.self - replaced;
  auto status = ask_status(survivor.roster, third);
  PLEDGER_TRY(status);
  const bool third_answers = !status->is_null();
  if ((*status)["blank"] == true) return refusal_for_blank(third, replaced);
  if ((*own)["state"] == "copying" && (*status)["state"] == "copying") {
    return fail("alone",
                fmt::format("both other members need a copy of the store, which only "
                            "member {0} can give, so nothing was changed. Bring member {0} "
                            "back. If it is lost, restore a backup",
                            replaced));
  }
  if ((*own)["state"] == "copying" && third_answers) {
    PLEDGER_TRY(check_can_give_copy(source, survivor.roster, third, survivor.self));
  }
  if ((*status)["state"] == "copying" && answers) {
    PLEDGER_TRY(check_can_give_copy(source, survivor.roster, survivor.self, third));
  }
  if (third_answers || !answers || !(*own)["leader"].is_null())
    return {};  // A firewall may hide it.
  return fail("alone", fmt::format("member {} does not answer either, and a new member needs both "
                                   "others, so nothing was changed. Start that member. If it is "
                                   "lost too, run `pledger wallet group go-alone`",
                                   third));
}

// Brings the store as far as the log goes, marks it as restored, and ends the membership.
Result<Applied> leave_group(const Source& source) {
  const fs::path& data = source.config.data;
  const auto member = MemberFile(data, source.seed).load();
  PLEDGER_TRY(member);
  const auto disk = open_member_disk(data, source.seed);
  PLEDGER_TRY(disk);
  for (NodeId id = 0; id < kMembers; ++id) {
    if (id != member->self) PLEDGER_TRY(check_is_gone(member->roster, id));
  }
  // A member would take the mark of an earlier try for a backup's, and give up the store.
  const bool is_resumed = is_leaving(data);
  auto storage = is_resumed ? service::open_store_file(data, source.seed) : (*disk)->open_store();
  PLEDGER_TRY(storage);
  PLEDGER_TRY(write_file(data / kLeavingFile, {}));
  auto applied = apply_whole_log((*disk)->folder(), **storage, member->roster.group,
                                 key_of_group(source.seed));
  if (!applied && applied.error().code == "no_store") PLEDGER_TRY(remove_tree(data / kLeavingFile));
  PLEDGER_TRY(applied);
  storage->reset();
  // The mark goes first, so that no crash leaves a wallet that trusts its old list of clerks.
  PLEDGER_TRY(service::mark_as_backup(data, source.seed));
  PLEDGER_TRY(remove_tree(service::sign_of_group(data)));
  PLEDGER_TRY(sync_folder_of(service::sign_of_group(data)));
  PLEDGER_TRY(remove_tree(data / service::kMemberFile));
  return applied;
}

Result<Repaired> repair(const Source& source, const service::Repair& repair) {
  using namespace std::chrono_literals;
  const auto running = member_is_running(source);
  PLEDGER_TRY(running);
  const bool is_running = *running;
  if (!is_running && !repair.is_restore) {
    return fail("stopped",
                "this member is stopped, so nothing was changed. Only a group that serves can make "
                "the change: run this on a member that is running");
  }
  const RepairFile file(source.config.data, source.seed);
  auto asked = file.add(repair);
  PLEDGER_TRY(asked);
  const auto give_up_at = std::chrono::steady_clock::now() + (is_running ? 30s : 0s);
  while (file.is_there() && std::chrono::steady_clock::now() < give_up_at) {
    std::this_thread::sleep_for(50ms);
  }
  const bool outlasts_command = repair.administrator && asked->repair.is_restore;
  ::flock(asked->lock.get(), LOCK_UN);
  const bool may_be_sent = file.may_be_sent();
  if (!file.is_there()) return Repaired::made;
  if (outlasts_command) return Repaired::waiting;
  if (may_be_sent) return Repaired::unknown;
  return fail("no_leader",
              "the group can save nothing now, so nothing was changed. Run this again once it "
              "serves");
}

}  // namespace

Result<> form(const fs::path& config_file, const NewGroup& group) {
  const auto source = Source::open(config_file);
  PLEDGER_TRY(source);
  const fs::path& data = source->config.data;
  // This member has never started, so that group never served, and it can be begun afresh.
  if (is_forming(data)) {
    PLEDGER_TRY(check_same_plan(*source, group));
    PLEDGER_TRY(remove_tree(data / service::kMemberFile));
  }
  const net::Address& listen = source->config.listen;
  if (group.first.port != listen.port) {
    return fail(
        "bad_address",
        fmt::format("the first address is this wallet's, which listens at {}", to_string(listen)));
  }
  Roster roster{crypto::random<GroupId>(), std::vector<Seat>(kMembers)};
  std::array<net::Identity, kMembers> authorities{fill_seat(roster, 0, group.first)};
  for (NodeId id = 1; id < kMembers; ++id) {
    authorities[id] = fill_seat(roster, id, group.others[id - 1].address);
  }
  PLEDGER_TRY(check_addresses(roster));
  const auto storage = open_for_forming(*source);
  PLEDGER_TRY(storage);
  for (const NewMember& other : group.others) PLEDGER_TRY(discard_earlier_try(*source, other));
  for (const NewMember& other : group.others) PLEDGER_TRY(check_is_free(other.folder));
  const auto certificates = prepare_certificate(*source, roster, group.hosts);
  PLEDGER_TRY(certificates);
  PLEDGER_TRY(check_can_replace_files(*source, *certificates));
  PLEDGER_TRY(write_file(data / kFormingFile, encode(Forming{roster.group, plan_of(group)}),
                         Access::owner_only));
  // An image of this machine from before today then finds that it is a restored one.
  PLEDGER_TRY(wallet::Marks::want(**storage));
  PLEDGER_TRY(found_store(**storage, roster.group));
  Result<> written = make_log(data, roster.group);
  for (NodeId id = 1; id < kMembers && written; ++id) {
    written = write_founder(*source, **storage, group.others[id - 1], {id, authorities[id], roster},
                            *certificates);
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

Result<Replaced> replace(const fs::path& config_file, NodeId id, const NewMember& member) {
  const auto source = Source::open(config_file);
  PLEDGER_TRY(source);
  const MemberFile file(source->config.data, source->seed);
  auto survivor = file.load();
  PLEDGER_TRY(survivor);
  if (id >= kMembers || id == survivor->self) {
    return fail("bad_member", fmt::format("the members are 0, 1 and 2, and this is member {}: name "
                                          "another",
                                          survivor->self));
  }
  PLEDGER_TRY(check_is_free(member.folder));
  Roster& roster = survivor->roster;
  PLEDGER_TRY(check_is_gone(roster, id));
  PLEDGER_TRY(check_two_are_left(*source, *survivor, id));
  const net::Identity authority = fill_seat(roster, id, member.address);
  ++roster.seats[id].replacements;
  PLEDGER_TRY(check_addresses(roster));
  PLEDGER_TRY(write_folder(*source, member, {id, authority, roster}));
  PLEDGER_TRY(write_login(*source, source->folder, *survivor));
  PLEDGER_TRY(file.save(*survivor));
  const auto certificate = read_text_file(source->config.certificate);
  return Replaced{certificate && net::names_host(*certificate, member.address.host)};
}

Result<Repaired> reset_administrator(const fs::path& config_file, service::Repair occasion) {
  const auto source = Source::open(config_file);
  PLEDGER_TRY(source);
  const auto member = MemberFile(source->config.data, source->seed).load();
  PLEDGER_TRY(member);
  const auto administrator = service::NewAdministrator::of(source->config);
  occasion.administrator = administrator.clerk;
  auto repaired = repair(*source, occasion);
  PLEDGER_TRY(repaired);
  PLEDGER_TRY(administrator.write_login(source->folder, source->config));
  PLEDGER_TRY(write_login(*source, source->folder, *member));
  return repaired;
}

Result<Repaired> end_approvals(const fs::path& config_file) {
  return Source::open(config_file).and_then([](const Source& source) {
    return repair(source, {.ends_approvals = true});
  });
}

Result<std::optional<uint64_t>> go_alone(const fs::path& config_file,
                                         const service::Repair& restore) {
  const auto source = Source::open(config_file);
  PLEDGER_TRY(source);
  const fs::path& data = source->config.data;
  if (!is_leaving(data) && service::check_is_alone(data)) return std::nullopt;
  const bool has_left = is_leaving(data) && !service::is_in_group(data);
  const auto applied =
      has_left ? service::open_store_file(data, source->seed).and_then([](const auto& storage) {
        return Applied::load_any(*storage);
      })
               : leave_group(*source);
  PLEDGER_TRY(applied);
  PLEDGER_TRY(remove_tree(data / kLogFolder));
  PLEDGER_TRY(remove_tree(data / kRepairFile));
  PLEDGER_TRY(remove_tree(data / kFormingFile));
  PLEDGER_TRY(service::reset_administrator(config_file, restore));
  PLEDGER_TRY(remove_tree(data / kLeavingFile));
  return applied->unix_time_ms;
}

bool is_forming(const fs::path& data) {
  std::error_code missing;
  return service::is_in_group(data) && fs::exists(data / kFormingFile, missing);
}

bool is_leaving(const fs::path& data) {
  std::error_code missing;
  return fs::exists(data / kLeavingFile, missing);
}

}  // namespace pledger::group
