// Layout::create: makes the keys, the genesis and each part's folder.
#include <fmt/format.h>

#include "archive/config.h"
#include "base/clocks.h"
#include "base/cores.h"
#include "base/files.h"
#include "cluster/files.h"
#include "cluster/host_folders.h"
#include "cluster/owned_filler.h"
#include "cluster/validator_folder.h"
#include "crypto/random.h"
#include "discovery/discovery.h"
#include "group/folder/folders.h"
#include "relay/config.h"
#include "service/folder/folder.h"
#include "store/ageing.h"
#include "store/identity.h"
#include "validator/server/server.h"

namespace pledger::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOfficeCertificateFile = "office-certificate.pem";
constexpr const char* kNameOfHost = "host";

Result<> make_empty_folder(const fs::path& folder) {
  std::error_code error;
  create_directories(folder, error);
  if (!error && is_empty(folder, error)) return {};
  return fail("bad_folder", fmt::format("{}: {}", folder.string(),
                                        error ? error.message() : "choose an empty folder"));
}

net::Address listen_address(const net::Address& address, bool on_other_machines) {
  return {on_other_machines ? "0.0.0.0" : address.host, address.port};
}

}  // namespace

class Builder {
 public:
  Builder(const fs::path& folder, const Plan& plan) : plan_(plan) {
    layout_.folder_ = fs::absolute(folder);
    layout_.office_ = net::ClientIssuer::make(office_).value();
  }

  Result<Layout> build() {
    PLEDGER_TRY(choose_addresses());
    PLEDGER_TRY(make_empty_folder(layout_.folder()));
    PLEDGER_TRY(make_charter());
    PLEDGER_TRY(make_genesis());
    for (const Part part : layout_.parts()) PLEDGER_TRY(make_part(part));
    PLEDGER_TRY(make_ledgers());
    PLEDGER_TRY(net::write_identity(layout_.folder() / kOfficeFile, office_));
    // Last, since it marks the folder as complete.
    PLEDGER_TRY(
        write_text(layout_.folder() / kAddressesFile, config::to_toml(layout_.addresses())));
    return layout_;
  }

 private:
  static Result<> write_text(const fs::path& file, const std::string& text) {
    return write_file(file, as_bytes(text));
  }

  Result<> choose_addresses() {
    const size_t validators = plan_.validator_hosts.empty() ? plan_.validators : 0;
    const size_t relays = plan_.relay_hosts.empty() ? plan_.relays : 0;
    std::vector<std::string> wallets;
    for (const std::string& party : plan_.wallets) {
      const bool is_group = std::ranges::count(plan_.groups, party) > 0;
      wallets.insert(wallets.end(), is_group ? group::kMembers : 1, party);
    }
    const size_t hosts = plan_.hosted.empty() || !plan_.host_machines.empty() ? 0
                         : plan_.is_host_in_group                             ? group::kMembers
                                                                              : 1;
    auto ports = net::ReservedPorts::reserve(
        hosts * group::kPortsOfHost + validators * kPortsOfValidator + relays * kPortsOfRelay +
        wallets.size() * group::kPortsOfMember + size_t{plan_.archives} * kPortsOfArchive);
    PLEDGER_TRY(ports);
    net::Address next{plan_.local_host, ports->first()};
    const auto extend = [&](std::vector<net::Address> list, size_t count, unsigned ports_each) {
      for (; count > 0; --count) list.push_back(std::exchange(next, next.plus(ports_each)));
      return list;
    };
    peers_ = extend(plan_.validator_hosts, validators, kPortsOfValidator);
    layout_.addresses_ = {.relays = extend(plan_.relay_hosts, relays, kPortsOfRelay),
                          .wallet_names = wallets,
                          .wallets = extend({}, wallets.size(), group::kPortsOfMember),
                          .archives = extend({}, plan_.archives, kPortsOfArchive),
                          .hosts = extend(plan_.host_machines, hosts, group::kPortsOfHost),
                          .hosted_names = plan_.hosted};
    std::ranges::sort(layout_.addresses_.hosted_names);
    for (const net::Address& peer : peers_) {
      layout_.addresses_.validators.push_back(peer.plus(kPortsOfValidator - 1));
    }
    layout_.ports_ = std::make_shared<net::ReservedPorts>(std::move(*ports));
    return {};
  }

  Result<> make_charter() {
    ledger::Charter& charter = layout_.charter_;
    charter.name = "test cluster";
    charter.test = true;
    charter.nonce = crypto::random<decltype(charter.nonce)>();
    charter.founded_unix_ms = wall_clock_ms();
    charter.verifiers = plan_.verifiers.value_or(peers_.size() > 1 ? 2 : 1);
    for (uint32_t id = 0; id < peers_.size(); ++id) {
      const auto info = make_validator_keys(layout_, {Kind::validator, id});
      PLEDGER_TRY(info);
      charter.validators.push_back(*info);
    }
    PLEDGER_TRY(ledger::check(charter));
    layout_.validators_ = ledger::ValidatorSet::of_founders(charter);
    PLEDGER_TRY(write_charter(layout_.folder()));
    return discovery::trust_members(*layout_.validators_).map([&](const net::Tls& tls) {
      layout_.validator_tls_ = tls;
    });
  }

  Result<> write_charter(const fs::path& folder) const {
    return write_file(folder / kCharterFile, ledger::encode_charter(layout_.charter()));
  }

  Result<> make_genesis() {
    consortium::TestConsortium founders = plan_.consortium;
    founders.old_disks = plan_.old_disks;
    founders.format = plan_.format;
    auto made = consortium::make_test_genesis(layout_.charter(), founders);
    PLEDGER_TRY(made);
    made_ = std::move(*made);
    std::string seeds;
    for (const notes::Seed& seed : made_.seeds) seeds += notes::export_seed(seed) + "\n";
    PLEDGER_TRY(write_file(layout_.folder() / kSeedsFile, as_bytes(seeds), Access::owner_only));
    return write_file(layout_.folder() / kGenesisFile, ledger::encode_genesis(made_.genesis));
  }

  Result<> make_part(Part part) const {
    if (part.kind == Kind::validator) return make_validator(part);
    if (part.kind == Kind::archive) return make_archive(part);
    if (part.kind == Kind::wallet && part != members_beside(part).front()) return {};
    if (part.kind == Kind::host && part.index > 0) return {};
    const fs::path folder = layout_.folder_of(part);
    PLEDGER_TRY(write_charter(folder));
    PLEDGER_TRY(write_text(folder / kOfficeCertificateFile, office_.certificate_pem));
    if (part.kind == Kind::host) {
      return config_for(part, kNameOfHost).and_then([&](service::Config config) {
        config.listen = listen_address(config.listen, !plan_.host_machines.empty());
        return make_host(layout_, plan_, std::move(config), made_.seeds);
      });
    }
    return part.kind == Kind::relay ? make_relay(part) : make_wallet(part);
  }

  Result<> make_validator(Part part) const {
    const bool remote = !plan_.validator_hosts.empty();
    validator::Config config;
    config.peer_listen = listen_address(peers_[part.index], remote);
    config.client_listen = listen_address(layout_.addresses().validators[part.index], remote);
    config.peers = peers_;
    config.join = layout_.addresses().validators;
    config.archives = layout_.addresses().archives;
    config.validators_on_machine =
        plan_.hosts_share_machine
            ? std::ssize(peers_)
            : std::ranges::count(peers_, peers_[part.index].host, &net::Address::host);
    config.whole_history_mib = plan_.history.whole_mib;
    if (config.whole_history_mib != store::kWholeHistoryMib) config.cached_rows = 0;

    return configure_validator(layout_, part, std::move(config));
  }

  Result<> make_archive(Part part) const {
    const Addresses& addresses = layout_.addresses();
    archive::Config config{.validators = addresses.validators,
                           .archives = addresses.archives,
                           .listen = addresses.archives[part.index],
                           .metrics_listen = addresses.archives[part.index].plus(1)};
    std::erase(config.archives, config.listen);
    PLEDGER_TRY(write_file(layout_.folder_of(part) / config.genesis,
                           ledger::encode_genesis(made_.genesis)));
    return write_text(layout_.config_of(part), config::to_toml(config));
  }

  Result<> make_relay(Part part) const {
    constexpr uint32_t kMostLocalThreads = 4;
    constexpr uint32_t kCallsOfFastSenders = 5000;
    const bool remote = !plan_.relay_hosts.empty();
    const net::Address& address = layout_.addresses().relays[part.index];
    relay::Config config{.listen = listen_address(address, remote),
                         .metrics_listen = listen_address(address.plus(1), remote),
                         .member_authority = kOfficeCertificateFile,
                         .charter = kCharterFile,
                         .validators = layout_.addresses().validators,
                         .feed_mbit = plan_.relay_mbit};
    while (config.hosts.size() < plan_.hosts)
      config.hosts.push_back(host_name(config.hosts.size()));
    if (!plan_.hosted.empty()) config.hosts.emplace_back(kNameOfHost);
    // A wallet's rate follows its prover's.
    if (plan_.has_fast_senders || plan_.proving_time < Plan{}.proving_time) {
      config.calls_per_second = kCallsOfFastSenders;
    }
    if (!remote || plan_.hosts_share_machine)
      config.threads = std::min(kMostLocalThreads, usable_cores());

    const auto identity =
        net::issue(office_, {.name = "relay",
                             .hosts = {address.host},
                             .operator_name = fmt::format("carrier-{}", part.index)});
    PLEDGER_TRY(identity);
    PLEDGER_TRY(net::write_identity(layout_.folder_of(part) / config.certificate, *identity));
    return write_text(layout_.config_of(part), config::to_toml(config));
  }

  Result<> make_wallet(Part part) const {
    const std::string& name = layout_.addresses().wallet_names[part.index];
    const auto& members = plan_.consortium.members;
    const auto member = std::ranges::find(members, name, &consortium::TestMember::name);
    if (member == members.end())
      return fail("no_member", fmt::format("'{}' is not a member", name));

    auto config = config_for(part, name);
    PLEDGER_TRY(config);
    if (plan_.has_light_exporters && member->role == notes::Role::exporter) config->feed = "light";
    PLEDGER_TRY(service::create_folder(layout_.folder_of(part),
                                       {*config, made_.seeds[member - members.begin()]}));
    return form_group(members_beside(part));
  }

  // For a wallet or a host. It also issues the certificate by which the relays know that.
  Result<service::Config> config_for(Part part, const std::string& name) const {
    const Addresses& addresses = layout_.addresses();
    service::Config config{.listen = addresses.of(part.kind)[part.index],
                           .passphrase_file = "passphrase",
                           .charter = kCharterFile,
                           .relays = addresses.relays,
                           .provers = plan_.provers,
                           .proving_time = plan_.proving_time};
    if (addresses.relays.empty()) {
      config.validators = addresses.validators;
    } else {
      config.relay_authority = kOfficeCertificateFile;
      config.relay_certificate = "member.pem";
      PLEDGER_TRY(
          net::issue(office_, net::client_leaf(name)).and_then([&](const net::Identity& identity) {
            return net::write_identity(layout_.folder_of(part) / config.relay_certificate,
                                       identity);
          }));
    }
    return config;
  }

  std::vector<Part> members_beside(Part wallet) const {
    return layout_.wallets_of(layout_.addresses().wallet_names[wallet.index]);
  }

  // The first member's folder is made as a wallet's, and the others from it.
  Result<> form_group(const std::vector<Part>& parts) const {
    if (parts.size() == 1) return {};
    const auto member = [&](size_t id) {
      return group::NewMember{layout_.addresses().wallets[parts[id].index],
                              layout_.folder_of(parts[id])};
    };
    return group::form(layout_.config_of(parts[0]), {member(0).address, {member(1), member(2)}});
  }

  Result<> age() const {
    const auto owners = owners_of(plan_.history, made_.genesis, made_.seeds);
    PLEDGER_TRY(owners);
    std::vector<std::unique_ptr<store::FileSystem>> disks;
    store::AgedShards shards{store::HistorySizes::keeping_whole(plan_.history.whole_mib)};
    for (const Part part : layout_.parts(Kind::validator)) {
      auto disk = store::open_folder(layout_.folder_of(part) / validator::Config{}.data);
      PLEDGER_TRY(disk);
      shards.disks.push_back({static_cast<ledger::HolderId>(part.index), disk->get()});
      disks.push_back(std::move(*disk));
    }
    return store::age(*disks.front(), made_.genesis, plan_.history.notes, owners->write, {},
                      ledger::is_coded_among(disks.size()) ? std::optional(shards) : std::nullopt,
                      plan_.history.format);
  }

  // The first validator checks the genesis and makes the history. The others share its files,
  // apart from the shards.
  Result<> make_ledgers() const {
    const auto first = config::load<validator::Config>(layout_.config_of({Kind::validator, 0}));
    PLEDGER_TRY(first);
    PLEDGER_TRY(validator::init(*first));
    if (plan_.history.notes > 0) PLEDGER_TRY(age());
    for (uint32_t id = 1; id < peers_.size(); ++id) {
      const auto config = config::load<validator::Config>(layout_.config_of({Kind::validator, id}));
      PLEDGER_TRY(config);
      PLEDGER_TRY(store::share_history(first->data, config->data));
      PLEDGER_TRY(store::open_folder(config->data).and_then([&](const auto& disk) {
        return store::init_disk(*disk, ledger::id_of(layout_.charter()));
      }));
    }
    return {};
  }

  const Plan& plan_;
  const net::Identity office_ =
      net::make_authority("office");  // Issues relays' and members' certificates.
  Layout layout_;
  std::vector<net::Address> peers_;
  consortium::TestGenesis made_;
};

Result<Layout> Layout::create(const fs::path& folder, const Plan& plan) {
  return Builder(folder, plan).build();
}

}  // namespace pledger::cluster
