// What the commands that form and dissolve a group do for a host.
#include <absl/time/time.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/clocks.h"
#include "base/parallel.h"
#include "group/folder/source.h"
#include "host/folder.h"
#include "host/in_group.h"
#include "host/register_rows.h"
#include "service/clerks/provenance.h"
#include "service/folder/store_file.h"
#include "wallet/store/leftover_log.h"

namespace pledger::host {
namespace {

namespace fs = std::filesystem;
using group::Source;

constexpr unsigned kStoresAtOnce = 64;  // They mostly wait for syncs.

Result<Config> config_of(const Source& source) { return config::load<Config>(source.config_file); }

std::vector<fs::path> own_small_files(const fs::path& data) {
  return {data / kInvitationsFile, data / kEndingsFile, data / kHasBackupsFile,
          data / kOperatorFile};
}

// The backup folder then refuses whatever ran before, such as an old image of this machine.
Result<> take_backups_over(RegisterRows& rows, const notes::Seed& host_seed) {
  Bytes& sealed = rows.files[kEndingsFile];
  const std::optional<Bytes> content = unseal(host_seed, sealed);
  if (!content)
    return fail("storage", "endings.sealed is missing or damaged: run this host once first");
  return decode<Endings>(*content).map([&](Endings endings) {
    endings.rebuilt_ms = std::max(endings.rebuilt_ms + 1, wall_clock_ms());
    sealed = seal(host_seed, encode(endings));
  });
}

Result<> first_error_of(size_t count, const std::function<Result<>(size_t)>& work) {
  std::vector<Result<>> results(count);
  for_each_index(count, kStoresAtOnce, [&](size_t index) { results[index] = work(index); });
  for (const Result<>& result : results) PLEDGER_TRY(result);
  return {};
}

Result<> move_store(const fs::path& from, const fs::path& to) {
  std::error_code missing;
  if (from == to || !fs::exists(from, missing)) return {};
  // The store goes last, so a second try begins again.
  for (const auto name : {wallet::log_of, wallet::mark_of}) {
    if (fs::exists(name(from), missing)) PLEDGER_TRY(rename_durably(name(from), name(to)));
  }
  return rename_durably(from, to);
}

// How far the member's store has come. Nothing if it is missing, damaged or cannot be read.
std::optional<group::Applied> reach_of_store(const MemberFolder& folder, const notes::Seed& seed) {
  if (!service::check_store_is_there(folder.data())) return std::nullopt;
  const auto applied = service::open_store_file(folder.data(), seed).and_then([](const auto& own) {
    return group::Applied::load_any(*own);
  });
  if (!applied || applied->point.index == 0) return std::nullopt;
  const bool is_whole =
      service::check_store_copy(folder.data() / service::kStoreFile, seed).has_value();
  return is_whole ? std::optional(*applied) : std::nullopt;
}

// A store that has not reached entry `last` is named. It is served only if no backup is newer.
// Any other is left for `pledger host restore`.
Result<> bring_out_member(const Config& config, const notes::Seed& host_seed,
                          const RegisterRows& rows, const std::string& label, order::Index last) {
  const DataFolder data(config.common.data);
  const MemberFolder folder(config, host_seed, label);
  const fs::path place = (data.root() / rows.stores.at(label).file).parent_path();
  if (std::error_code missing; place != folder.data() && fs::exists(place, missing)) {
    PLEDGER_TRY(folder.set_aside());
    PLEDGER_TRY(rename_durably(place.parent_path(), folder.data().parent_path()));
  }
  for (const fs::path& file : folder.small_files()) {
    const auto row = rows.files.find(data.name_of(file));
    if (row == rows.files.end()) data.clear(file);
    if (row != rows.files.end()) PLEDGER_TRY(data.write(file, row->second));
  }
  folder.set(MemberFolder::Flag::restored);
  folder.set(MemberFolder::Flag::awake);
  const auto seed = folder.read_seed();
  PLEDGER_TRY(seed);
  const std::optional<group::Applied> reach = reach_of_store(folder, seed->seed);
  const bool is_old = reach && reach->point.index < last;
  if (is_old && folder.last_backup_ms().value_or(0) > reach->unix_time_ms) {
    const fs::path store = folder.data() / service::kStoreFile;
    PLEDGER_TRY(move_store(store, fs::path(store).concat(".old")));
  } else if (reach && service::mark_as_backup(folder.data(), seed->seed)) {
    if (!is_old) return {};
    spdlog::warn("member {}: its store has its changes only up to {}, and no backup is newer",
                 label,
                 absl::FormatTime("%Y-%m-%d %H:%M:%S UTC",
                                  absl::FromUnixMillis(reach->unix_time_ms), absl::UTCTimeZone()));
    return {};
  }
  spdlog::warn(
      "member {0}: its store is not whole here, or its disk fails. Unless mending the disk brings "
      "it back, run `pledger host restore {0}`",
      label);
  return service::write_generation(folder.data(), wall_clock_ms());  // In case it reads again.
}

class HostKind final : public group::Kind {
 public:
  std::string noun() const override { return "host"; }
  unsigned ports() const override { return group::kPortsOfHost; }

  Result<service::Config> load_config(const fs::path& file) const override {
    return config::load<Config>(file).map([](const Config& config) { return config.common; });
  }

  // The port of the metrics moves as far as the clerks', so that three members fit on one machine.
  Result<> write_config(const Source& source, const service::Config& changed,
                        const fs::path& folder) const override {
    auto config = config_of(source);
    PLEDGER_TRY(config);
    config->metrics_listen.port += changed.listen.port - source.config.listen.port;
    if (config->metrics_listen.host == source.config.listen.host)
      config->metrics_listen.host = changed.listen.host;
    config->common = changed;
    config->common.backups.folder = source.config.backups.folder;  // All three write to one.
    return write_file(folder / kConfigFile, as_bytes(config::to_toml(*config)));
  }

  group::StoreLayout stores(const Source& source) const override {
    return stores_of_host(source.config.data, source.seed);
  }

  const char* login_file() const override { return kOperatorLoginFile; }

  Result<net::Address> address_for_clients(const Source& source,
                                           const group::Seat& seat) const override {
    return config_of(source).map(
        [&](const Config& config) { return net::Address{config.domain, seat.address.port}; });
  }

  // The mail stays open, which keeps a host from starting meanwhile.
  Result<Founding> open_for_forming(const Source& source) const override {
    const fs::path& data = source.config.data;
    PLEDGER_TRY(service::check_is_alone(data));
    if (DataFolder().is_set(data / kAsRebuiltFile)) {
      return fail("restored",
                  "this host was rebuilt, and may be a rehearsal: run it until a member has "
                  "confirmed its restore");
    }
    if (const auto config = config_of(source); config && has_port_of_members(*config)) {
      return fail("bad_address",
                  "members meet two ports above `listen`, so give `metrics_listen` another");
    }
    const auto mail = open_mail(data, source.seed);
    PLEDGER_TRY(mail);
    PLEDGER_TRY(MemberFolder::finish_replacements(data));
    PLEDGER_TRY(remove_store(data / kRegisterFile));
    const auto main = stores(source).main.open();
    PLEDGER_TRY(main);
    const auto found = [=](const group::GroupId& group) {
      return group::found_store(**mail, group).and_then([&] {
        return found_members(source, **main, group);
      });
    };
    return Founding{*main, found};
  }

  static Result<> found_members(const Source& source, wallet::Storage& main,
                                const group::GroupId& group) {
    const auto config = config_of(source);
    const auto charter = read_file(source.config.charter).and_then(ledger::decode_charter);
    const auto labels = labels_in(source.config.data);
    PLEDGER_TRY(config);
    PLEDGER_TRY(charter);
    PLEDGER_TRY(labels);
    const DataFolder data(source.config.data);
    std::vector<fs::path> files = own_small_files(data.root());
    RegisterRows rows{{{kLedgerFile, encode(id_of(*charter))}}, {{kOwnerOfMail, {1, kMailFile}}}};
    std::vector<group::SideRecord> sides{{1, encode(StoreAddress{kMailFile})}};
    sides.resize(1 + labels->size());
    PLEDGER_TRY(first_error_of(labels->size(), [&](size_t index) {
      const std::string& label = (*labels)[index];
      return found_member({*config, source.seed, label}, data, group, index + 2)
          .map([&](group::SideRecord side) { sides[1 + index] = std::move(side); })
          .map_error([&](const Error& error) {
            return Error{error.code,
                         fmt::format("member {0}: {1}. Start the host, and run `pledger "
                                     "host restore {0}` or `remove {0}` first",
                                     label, error.message)};
          });
    }));
    for (size_t index = 0; index < labels->size(); ++index) {
      const MemberFolder folder(*config, source.seed, (*labels)[index]);
      rows.stores[(*labels)[index]] = {sides[1 + index].store,
                                       data.name_of(folder.data() / service::kStoreFile)};
      std::ranges::move(folder.small_files(), std::back_inserter(files));
    }
    for (const fs::path& file : files) {
      auto content = data.read(file);
      PLEDGER_TRY(content);
      if (*content) rows.files[data.name_of(file)] = std::move(**content);
    }
    PLEDGER_TRY(take_backups_over(rows, source.seed));
    PLEDGER_TRY(main.apply(rows.to_batch()));
    return group::found_store(main, group, sides);
  }

  Result<std::shared_ptr<wallet::Storage>> open_main_as_it_is(const Source& source) const override {
    return stores(source).main.open();
  }

  // It lays the data folder out as a lone host's.
  Result<> mark_as_restored(const Source& source) const override {
    const auto config = config_of(source);
    const auto main = open_main_as_it_is(source);
    PLEDGER_TRY(config);
    PLEDGER_TRY(main);
    auto rows = RegisterRows::load(**main);
    const auto records = group::load_side_records(**main);
    PLEDGER_TRY(rows);
    PLEDGER_TRY(records);
    std::map<group::StoreId, order::Index> last_entries;
    for (const group::SideRecord& record : *records) last_entries[record.store] = record.last;
    const DataFolder data(source.config.data);
    const auto mail = rows->stores.extract(kOwnerOfMail);
    PLEDGER_TRY(move_store(data.root() / mail.mapped().file, data.root() / kMailFile));
    const auto on_disk = data.labels();
    PLEDGER_TRY(on_disk);
    for (const std::string& label : *on_disk) {
      if (!rows->stores.contains(label))
        PLEDGER_TRY(MemberFolder(*config, source.seed, label).set_aside());
    }
    const auto keys = std::views::keys(rows->stores);
    const std::vector<std::string> labels(keys.begin(), keys.end());
    PLEDGER_TRY(first_error_of(labels.size(), [&](size_t index) {
      const order::Index last = last_entries.at(rows->stores.at(labels[index]).store);
      return bring_out_member(*config, source.seed, *rows, labels[index], last)
          .map_error([&](const Error& error) {
            return Error{error.code, fmt::format("member {}: {}", labels[index], error.message)};
          });
    }));
    PLEDGER_TRY(take_backups_over(*rows, source.seed));
    for (const fs::path& file : own_small_files(data.root())) {
      const auto row = rows->files.find(data.name_of(file));
      if (row != rows->files.end()) PLEDGER_TRY(data.write(file, row->second));
    }
    return {};
  }

  // The other two may have known of a later token.
  Result<> finish_leaving(const Source& source, const service::Repair&) const override {
    PLEDGER_TRY(config_of(source).and_then(std::bind_front(reset_operator, source.folder)));
    return remove_store(source.config.data / kRegisterFile);
  }

 private:
  static bool has_port_of_members(const Config& config) {
    const net::Address& listen = config.common.listen;
    const net::Address& metrics = config.metrics_listen;
    return metrics.port == listen.port + group::kPortsOfHost - 1 &&
           (metrics.host == listen.host || metrics.is_wildcard() || listen.is_wildcard());
  }

  static Result<group::SideRecord> found_member(const MemberFolder& folder, const DataFolder& data,
                                                const group::GroupId& group, group::StoreId store) {
    const auto seed = folder.read_seed();
    PLEDGER_TRY(seed);
    const bool was_awake = folder.is_set(MemberFolder::Flag::awake);
    PLEDGER_TRY(folder.open_store(seed->seed).and_then([&](const auto& storage) {
      return group::found_store(*storage, group);
    }));
    if (!was_awake) folder.clear(MemberFolder::Flag::awake);
    return group::SideRecord{
        store,
        encode(StoreAddress{data.name_of(folder.data() / service::kStoreFile), seed->sealed})};
  }
};

}  // namespace

const group::Kind& hosts() {
  static const HostKind kKind;
  return kKind;
}

Result<group::Repaired> reset_operator_of_group(const fs::path& config_file) {
  const auto source = Source::open(config_file, hosts());
  PLEDGER_TRY(source);
  const auto config = config_of(*source);
  PLEDGER_TRY(config);
  const service::Login login = new_operators_login(source->folder, *config);
  const service::Clerk holder{.token = service::hash_token(login.token)};
  auto repaired = group::repair(*source, {.administrator = holder});
  PLEDGER_TRY(repaired);
  PLEDGER_TRY(write_file(source->folder / kOperatorLoginFile, as_bytes(config::to_toml(login)),
                         Access::owner_only));
  return repaired;
}

}  // namespace pledger::host
